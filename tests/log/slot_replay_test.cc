#include "log/slot_replay.h"

#include <gtest/gtest.h>

#include <random>

#include "graph/array_codec.h"
#include "log/log_cluster.h"

namespace spantree {
namespace {

constexpr uint64_t kMemoryLimitBytes = 16 << 20;
constexpr uint64_t kLinkIdCount = 200'000;
constexpr uint32_t kUpdatesPerWrite = 10'000;
constexpr Slot kSlot(1, 2);

// A checkpoint of every fourth link id, and a log with random updates of all ids.
class SlotReplayTest : public testing::Test {
 protected:
  SlotReplayTest() {
    std::vector<Link> links;
    for (uint64_t id = 0; id < kLinkIdCount; id += 4) {
      if (!kSlot.ContainsLink(LinkId(id))) continue;
      links.push_back(MakeLink(id));
      expected_links[id] = links.back();
    }
    WriteCheckpoint(runtime.GetFileSystem(), "slot-1.checkpoint", {},
                    [&](const BlockSink& sink) { sink(AsBytes(links)); });
    for (int write_index = 0; write_index < 30; ++write_index) WriteRandomUpdates();
  }

  Link MakeLink(uint64_t id) {
    return {LinkId(id), SiteId(random() % 100), SiteId(100), Cost::FromDecimal(random() % 100)};
  }

  void WriteRandomUpdates() {
    WriteRequest request{.update_count = kUpdatesPerWrite};
    for (uint32_t index = 0; index < kUpdatesPerWrite; ++index) {
      const Link link = MakeLink(random() % kLinkIdCount);
      const Update update = std::array{Update::MakePut(link), Update::MakeDelete(link.id),
                                       Update::MakeReprice(link.id, link.cost)}[random() % 3];
      AppendEncodedUpdate(update, request.encoded_updates);
      if (kSlot.ContainsLink(link.id)) ApplyUpdate(update, expected_links[link.id.value]);
    }
    last_version = cluster.Write(std::move(request)).value().last;
  }

  Result<std::monostate> ReadUpdates(SlotReplay& replay) {
    std::optional<Result<std::monostate>> result;
    replay.ReadUpdates(cluster.GetClient(), lifetime, kSlot, Version(0), last_version,
                       [&](Result<std::monostate> value) { result = std::move(value); });
    cluster.WaitUntil([&] { return result.has_value(); });
    return *result;
  }

  LogCluster cluster{1, MakeOptionsWithoutEpochs()};
  Runtime& runtime = cluster.GetClientRuntime();
  Lifetime lifetime;
  std::mt19937_64 random{1};
  std::vector<std::optional<Link>> expected_links{kLinkIdCount};
  Version last_version;
};

TEST_F(SlotReplayTest, AppliesUpdatesBeyondItsMemoryInSeveralPasses) {
  const auto replay = std::make_shared<SlotReplay>(runtime, "replay", 0, kMemoryLimitBytes);
  ASSERT_TRUE(ReadUpdates(*replay));
  const uint64_t read_count = replay->progress_count();
  EXPECT_GT(read_count, 1);

  std::vector<std::optional<Link>> links(kLinkIdCount);
  size_t max_link_count = 0;
  const auto reader = CheckpointReader::Open(runtime.GetFileSystem(), "slot-1.checkpoint");
  replay->ReplayLinks(reader.get(), kSlot, [&](std::span<const Link> block) {
    max_link_count = std::max(max_link_count, block.size());
    for (const Link& link : block) EXPECT_FALSE(std::exchange(links[link.id.value], link));
  });
  EXPECT_TRUE(links == expected_links);
  // A pass ends with all its put links. One pass over all updates would have about 30,000.
  EXPECT_LT(max_link_count * sizeof(Link), kMemoryLimitBytes / 100);
  EXPECT_EQ(runtime.GetFileSystem().ListFiles(), std::vector<std::string>{"slot-1.checkpoint"});
}

TEST_F(SlotReplayTest, LeavesTheMinimumOfDiskSpaceFree) {
  const uint64_t min_free_bytes = runtime.GetFileSystem().GetFreeBytes() - (1 << 20);
  const auto replay = std::make_shared<SlotReplay>(runtime, "replay", min_free_bytes);
  EXPECT_EQ(GetErrorCode(ReadUpdates(*replay)), wire::DISK_FULL);
  EXPECT_GE(runtime.GetFileSystem().GetFreeBytes(), min_free_bytes);
}

}  // namespace
}  // namespace spantree
