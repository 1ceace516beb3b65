#include "forest/id_directory.h"

#include <gtest/gtest.h>

#include <numeric>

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
    if (MixBits(id) >> 56 == 0xff) ids.emplace_back(id);
  }
  CheckLookups(ids, 100);
  const SmallTasks small_tasks;
  CheckLookups(ids, 100);
}

}  // namespace
}  // namespace spantree
