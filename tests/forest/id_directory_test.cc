#include "forest/id_directory.h"

#include <gtest/gtest.h>

#include <numeric>

#include "graph/slot.h"
#include "graph/small_tasks.h"

namespace spantree {
namespace {

// Indexes the first `present_count` of `ids`, then looks up all of them.
void CheckLookups(const std::vector<SiteId>& ids, uint32_t present_count) {
  const auto get_id = [&](uint32_t index) { return ids[index]; };
  const IdDirectory directory(0, present_count, get_id);
  std::vector<uint32_t> expected(ids.size(), IdDirectory::kNotFound);
  std::iota(expected.begin(), expected.begin() + present_count, 0);

  std::vector<uint32_t> single;
  std::vector<uint32_t> batched(ids.size(), IdDirectory::kNotFound);
  single.reserve(ids.size());
  for (const SiteId id : ids) single.push_back(directory.FindIndex(id, get_id));
  directory.FindIndexes(std::span(ids), ids.data(), get_id,
                        [&](size_t index, uint32_t element) { batched[index] = element; });
  EXPECT_EQ(single, expected) << "present_count=" << present_count;
  EXPECT_EQ(batched, expected) << "present_count=" << present_count;
}

TEST(IdDirectoryTest, FindsExactlyThePresentIds) {
  // At the largest size, tags are short enough to collide.
  for (const uint32_t present_count : {0, 1, 2, 11, 15, 16, 17, 255, 256, 1'000'000}) {
    std::vector<SiteId> ids(2 * present_count + 5);
    for (uint64_t id = 0; id < ids.size(); ++id) ids[id] = SiteId(id);
    CheckLookups(ids, present_count);
  }
}

TEST(IdDirectoryTest, OverflowsFromTheLastBucketIntoTheFirst) {
  std::vector<SiteId> ids;
  for (uint64_t id = 0; ids.size() < 200; ++id) {
    if (HashClientId(id) >> 56 == 0xff) ids.emplace_back(id);
  }
  CheckLookups(ids, 100);
  const SmallTasks small_tasks;
  CheckLookups(ids, 100);
}

// A lookup reads an element for each matching tag, so the reads measure its overflow chain.
TEST(IdDirectoryTest, LinksOfOneSlotSpreadOverAllBuckets) {
  constexpr uint32_t kElementCount = 1 << 18;
  constexpr uint32_t kAbsentCount = 1000;
  std::vector<LinkId> ids;
  for (uint64_t value = 0; ids.size() < kElementCount + kAbsentCount; ++value) {
    if (GetSlotIndex(LinkId(value), 8) == 0) ids.emplace_back(value);
  }
  const IdDirectory directory(0, kElementCount, [&](uint32_t index) { return ids[index]; });
  uint64_t read_count = 0;
  const auto read_id = [&](uint32_t index) {
    ++read_count;
    return ids[index];
  };
  for (const LinkId id : std::span(ids).last(kAbsentCount)) {
    EXPECT_EQ(directory.FindIndex(id, read_id), IdDirectory::kNotFound);
  }
  EXPECT_LT(read_count, kAbsentCount / 10);
}

}  // namespace
}  // namespace spantree
