#include <gtest/gtest.h>

#include "cluster/control/bulk_version_limit.h"
#include "cluster/topology/node_table.h"

namespace spantree {
namespace {

// Of a node with all roles that is 1,000 bytes above its threshold.
double ComputeMarginMib(uint64_t limit_mib) {
  const ClusterOptions options;
  wire::NodeInfo node;
  node.set_memory_bytes(limit_mib << 20);
  SetRoles(node, {.log = true, .forest = true, .shard = true});
  wire::ServiceReport report;
  report.set_required_memory_bytes(
      static_cast<uint64_t>(options.max_memory_utilization * node.memory_bytes()) + 1000);
  return GetFreeRestoreMarginBytes(node, report, options) / (1 << 20);
}

TEST(RestoreMarginTest, SmallNodeKeepsItsReserves) {
  EXPECT_EQ(ComputeMarginMib(100), 0);
  EXPECT_EQ(ComputeMarginMib(128), 0);
  EXPECT_NEAR(ComputeMarginMib(140), 4, 0.01);
}

TEST(RestoreMarginTest, LargerNodeHasTheMarginOfPendingPuts) {
  EXPECT_NEAR(ComputeMarginMib(256), 42.67, 0.01);
}

TEST(RestoreMarginTest, OrdinaryNodeAlsoLendsItsReserveForAnEpoch) {
  EXPECT_NEAR(ComputeMarginMib(280), 49 + 24, 0.01);
  EXPECT_NEAR(ComputeMarginMib(4000), 200 + 192, 0.01);
}

}  // namespace
}  // namespace spantree
