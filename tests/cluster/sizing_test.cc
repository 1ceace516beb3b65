#include "cluster/topology/sizing.h"

#include <gmock/gmock.h>

#include <random>

#include "graph/check.h"

namespace spantree {
namespace {

size_t CountNodes(const std::vector<NodeGroup>& groups) {
  size_t count = 0;
  for (const NodeGroup& group : groups) count += group.node_count;
  return count;
}

TEST(SizingTest, AgreesWithTheMeasuredClusters) {
  EXPECT_EQ(CountNodes(SizeCluster({5'000'000, 50'000'000})), 10);
  // A shard node of this cluster peaked at 2.4 GB with three slots, and must fit a fourth.
  const NodeGroup shard = SizeCluster({40'000'000, 408'000'000, 8, uint64_t{32} << 30, 64})[1];
  EXPECT_GT(shard.memory_bytes * 9 / 10, uint64_t{2'400'000'000} * 4 / 3);
  const NodeGroup forest = SizeCluster({40'000'000, 400'000'000}).back();
  EXPECT_GT(forest.memory_bytes, uint64_t{10} << 30);
  EXPECT_LT(forest.memory_bytes, uint64_t{16} << 30);
}

TEST(SizingTest, OneNodeLessThanTheResultIsRefused) {
  std::mt19937_64 random(1);
  for (int i = 0; i < 30; ++i) {
    SizingRequest request{1 + random() % 30'000'000, 60'000'000 + random() % 400'000'000};
    request.node_count = CountNodes(SizeCluster(request)) - 1;
    EXPECT_THROW(SizeCluster(request), InputError);
  }
}

}  // namespace
}  // namespace spantree
