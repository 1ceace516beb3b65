// A PayloadResolver whose source never answers a fetch. Durations are simulated time.
#include "log/payload_resolver.h"

#include <gtest/gtest.h>

#include "log/log_cluster.h"

namespace spantree {
namespace {

using namespace std::chrono_literals;

constexpr Address kSource{1, ServiceKind::kLog};
constexpr uint64_t kChunkBytes = 10'000;

struct ResolverService : Service {
  explicit ResolverService(Runtime& runtime) : rpc(runtime) {}

  void HandleMessage(Address /*sender*/, wire::Message message) override {
    rpc.HandleReply(message);
  }

  Rpc rpc;
  Timeouts timeouts;
  ChunkCache cache{64 << 20};
  PayloadResolver resolver{rpc, timeouts, cache};
};

class PayloadResolverTest : public testing::Test {
 protected:
  PayloadResolverTest() {
    for (const NodeId node : {0, 1}) {
      world.AddMachine({ServiceKind::kLog},
                       [](Runtime& runtime) { return std::make_unique<ResolverService>(runtime); });
      world.GetMachine(node).Start();
    }
    world.RunFor(1ms);
  }

  PayloadResolver& GetResolver() {
    return dynamic_cast<ResolverService&>(*world.GetMachine(0).FindService(ServiceKind::kLog))
        .resolver;
  }
  // The payload is `prefix_bytes` inline bytes and the first `chunk_count` chunks of the stream.
  Future<wire::Message> ResolveEntry(size_t prefix_bytes, uint64_t chunk_count) {
    wire::Message message;
    wire::LogEntry& entry =
        *message.mutable_log()->mutable_raft()->mutable_append_request()->add_entries();
    entry.mutable_payload()->assign(prefix_bytes, 'p');
    entry.mutable_reference()->set_byte_count(chunk_count * kChunkBytes);
    auto future = std::make_shared<std::optional<Result<wire::Message>>>();
    GetResolver().ResolveMessage(
        kSource, std::move(message),
        [future](Result<wire::Message> result) { *future = std::move(result); });
    return future;
  }
  void AddChunk(uint64_t index) {
    wire::PayloadChunk chunk;
    chunk.set_offset(index * kChunkBytes);
    chunk.mutable_content()->assign(kChunkBytes, 'x');
    GetResolver().AddChunk(kSource, std::move(chunk));
  }

  sim::World world{1};
};

TEST_F(PayloadResolverTest, FetchContinuesAtFiftyKilobytesPerSecond) {
  const Future<wire::Message> result = ResolveEntry(/*prefix_bytes=*/1, /*chunk_count=*/100);
  for (uint64_t index = 0; index < 100; ++index) {
    world.RunFor(200ms);
    ASSERT_FALSE(result->has_value()) << "index=" << index;
    AddChunk(index);
  }
  EXPECT_TRUE(result->value().value().log().raft().append_request().entries(0).payload() ==
              "p" + std::string(100 * kChunkBytes, 'x'));
  EXPECT_EQ(GetResolver().fetched_bytes(), 100 * kChunkBytes);
}

TEST_F(PayloadResolverTest, FetchOfALargePayloadFailsSoonAfterItsLastChunk) {
  const Future<wire::Message> result = ResolveEntry(/*prefix_bytes=*/0, /*chunk_count=*/3000);
  world.RunFor(200ms);
  AddChunk(0);
  world.RunFor(700ms);
  EXPECT_EQ(GetErrorCode(result->value()), wire::UNAVAILABLE);
}

TEST_F(PayloadResolverTest, MessagesBeyondTheByteLimitAreRefusedUntilTheQueueIsEmpty) {
  constexpr size_t kPrefixBytes = PayloadResolver::kMaxHeldBytes / 4;
  for (const bool is_delivered : {false, true, false}) {
    const uint64_t chunk_count = is_delivered ? 1 : 2;
    for (int index = 0; index < 4; ++index)
      ASSERT_FALSE(ResolveEntry(kPrefixBytes, chunk_count)->has_value());
    EXPECT_EQ(GetErrorCode(ResolveEntry(kPrefixBytes, chunk_count)->value()), wire::OVERLOADED);
    if (is_delivered) AddChunk(0);
    world.RunFor(1s);
  }
}

}  // namespace
}  // namespace spantree
