#include "forest/key_sort.h"

#include <gtest/gtest.h>

#include <random>

#include "graph/small_tasks.h"

namespace spantree {
namespace {

TEST(KeySortTest, SortsEqualClusteredAndExtremeKeys) {
  std::mt19937_64 random(1);
  for (const size_t thread_count : {1, 4}) {
    const SmallTasks small_tasks(thread_count, 50);
    for (const uint64_t cost_mask : {0UL, 7UL, 1UL << 63 | 0xfffUL, ~0UL}) {
      for (const uint64_t id_mask : {0UL, 3UL, ~0UL}) {
        std::vector<LinkKey> keys(2000);
        for (LinkKey& key : keys) {
          key = {Cost::FromKey(static_cast<int64_t>(random() & cost_mask)),
                 LinkId(random() & id_mask)};
        }
        std::vector<LinkKey> expected = keys;
        std::ranges::sort(expected);
        SortByKey(keys, std::identity());
        EXPECT_TRUE(keys == expected) << "cost_mask=" << cost_mask << " id_mask=" << id_mask;
      }
    }
  }
}

}  // namespace
}  // namespace spantree
