#include "cluster/topology/sizing.h"

#include <gmock/gmock.h>

#include <random>

#include "cluster/topology/config.h"
#include "cluster/topology/epoch_memory.h"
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
  // An import into an existing forest takes up to 190 bytes per site.
  EXPECT_GT(forest.memory_bytes * 9 / 10, uint64_t{40'000'000} * 190);
  EXPECT_LT(forest.memory_bytes, uint64_t{10} << 30);
}

TEST(SizingTest, SmallestForestNodeIsNotFullAndTakesABurst) {
  constexpr uint64_t kOtherResidentBytes = 100 << 20;
  for (uint64_t site_count = 1'000'000; site_count <= 25'000'000; site_count += 1'000'000) {
    SCOPED_TRACE(site_count);
    const NodeGroup forest =
        SizeCluster({site_count, 2 * site_count, 2, uint64_t{64} << 30, 6}).back();
    ASSERT_EQ(forest.roles, NodeRoles{.forest = true});
    // The reserves beside the larger forest nodes, which also have the log role.
    const uint64_t used_bytes =
        kOtherResidentBytes + site_count * kMemoryBytesPerNewSite +
        std::min(ClusterOptions().history_bytes, GetMaxHistoryBytes(forest.memory_bytes));
    const EpochRole role{.has_forest = true, .slot_count = 3, .shard_node_count = 3};
    const uint64_t put_bytes = ComputePendingPutBytes(role, UpdateCounts::MakeWorstCase(400'000));
    EXPECT_LE(
        used_bytes + GetEpochReserveBytes(role, forest.memory_bytes) + put_bytes,
        forest.memory_bytes * 9 / 10 + std::max(kMaxRequestMemoryBytes, forest.memory_bytes / 20));
    EXPECT_LE(
        used_bytes + ComputeEpochBytes(role, {site_count}, UpdateCounts::MakeWorstCase(400'000)),
        forest.memory_bytes);
  }
}

TEST(SizingTest, NationalGraphFitsNodesOf32Gibibytes) {
  const SizingRequest request{115'000'000, 1'150'000'000, 8, uint64_t{32} << 30, 32};
  for (const NodeGroup& group : SizeCluster(request)) {
    EXPECT_LE(group.memory_bytes, uint64_t{26} << 30);
  }
}

TEST(SizingTest, FullGraphFitsEightNodesOf32Gibibytes) {
  const SizingRequest request{40'000'000, 408'000'000, 8, uint64_t{32} << 30, 8};
  for (const NodeGroup& group : SizeCluster(request)) {
    EXPECT_TRUE(group.roles.shard);
    EXPECT_LE(group.memory_bytes, request.memory_bytes);
  }
}

TEST(SizingTest, CheckpointBytesPerPutFollowTheReplicasOfTheFullestLogMember) {
  wire::Placement placement;
  for (NodeId node = 0; node < 8; ++node) {
    wire::ReplicaSet& replicas = *placement.add_slots();
    for (NodeId offset = 0; offset < 3; ++offset) replicas.add_nodes((node + offset) % 8);
  }
  placement.mutable_forest()->add_nodes(7);
  placement.mutable_log_members()->add_voters(8);
  EXPECT_EQ(GetCheckpointBytesPerPut(placement), 0);
  placement.mutable_log_members()->add_voters(0);
  EXPECT_EQ(GetCheckpointBytesPerPut(placement), 32 * 3 / 8);
  placement.mutable_log_members()->add_voters(7);
  EXPECT_EQ(GetCheckpointBytesPerPut(placement), 32 * 3 / 8 + kCheckpointBytesPerSite);
}

TEST(SizingTest, AnotherLargeNodeNeverReducesTheShardNodes) {
  const auto count_shards = [](size_t node_count) {
    return std::ranges::count(ChooseRoles(node_count, 8), true, &NodeRoles::shard);
  };
  for (size_t count = 1; count < 100; ++count)
    EXPECT_LE(count_shards(count), count_shards(count + 1)) << count;
  EXPECT_THAT((std::array{count_shards(8), count_shards(16), count_shards(32), count_shards(64)}),
              testing::ElementsAre(8, 13, 28, 49));
}

TEST(SizingTest, RateNeedsItsShareOfAComparableRun) {
  for (const MeasuredRate& run : kMeasuredRates) {
    SizingRequest request{run.site_count,        1,  run.core_count,
                          uint64_t{64} << 30,    {}, run.GetSustainedRate(),
                          run.has_only_tree_hits};
    const MeasuredRate basis = FindRateBasis(request);
    EXPECT_LE(basis.core_count, run.core_count);
    EXPECT_GE(basis.site_count, run.site_count);
    EXPECT_GE(basis.has_only_tree_hits, run.has_only_tree_hits);
    const size_t count = CountNodes(SizeCluster(request));
    EXPECT_LE(count, run.node_count);
    EXPECT_GE(count * basis.GetSustainedRate(), basis.node_count * run.GetSustainedRate());
    request.node_count = count - 1;
    EXPECT_THROW(SizeCluster(request), InputError);
  }
  EXPECT_THROW(SizeCluster({.site_count = 1, .link_count = 1, .updates_per_second = 100'000'000}),
               InputError);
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
