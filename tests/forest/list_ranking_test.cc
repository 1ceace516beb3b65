#include "forest/list_ranking.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "graph/small_tasks.h"

namespace spantree {
namespace {

TEST(ListRankingTest, RanksOnlyTheCycleOfNodeZero) {
  const SmallTasks small_tasks;
  std::mt19937_64 random(1);
  for (uint32_t node_count = 1; node_count < 1000; node_count += 21) {
    std::vector<ListNode> nodes(node_count);
    for (uint32_t index = 0; index < node_count; ++index) nodes[index] = {random(), index};
    std::ranges::shuffle(nodes, random);
    std::vector<ListNode> ranked = nodes;
    const uint64_t total = RankList(ranked);
    uint64_t sum = 0;
    ptrdiff_t length = 0;
    for (uint32_t index = 0; index != 0 || length == 0; index = nodes[index].next, ++length) {
      ASSERT_TRUE(ranked[index].IsReached());
      ASSERT_EQ(ranked[index].value, sum);
      sum += nodes[index].value;
    }
    EXPECT_EQ(total, sum);
    EXPECT_EQ(std::ranges::count_if(ranked, &ListNode::IsReached), length);
  }
}

}  // namespace
}  // namespace spantree
