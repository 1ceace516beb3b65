#include "cluster/topology/job_order.h"

#include <gmock/gmock.h>

#include <set>

#include "cluster/topology/cell_layout.h"
#include "cluster/topology/map_planner.h"

namespace spantree {
namespace {

using testing::ElementsAre;

// The first `forest_count` nodes are forest nodes. The last node has the other roles.
wire::Placement CreateMap(size_t forest_count) {
  wire::Placement placement;
  for (size_t index = 0; index <= forest_count; ++index) {
    const bool is_forest = index < forest_count;
    wire::NodeInfo& node = *placement.add_nodes();
    SetRoles(node, {.log = !is_forest, .forest = is_forest, .shard = !is_forest});
    node.set_has_fixed_roles(true);
    node.mutable_address()->set_port(index);
  }
  InitializePlacement(placement);
  return placement;
}

void ReassignJobs(wire::Placement& placement, const std::set<NodeId>& lost_nodes,
                  const std::set<NodeId>& slow_nodes = {}) {
  ReassignFaultyJobs(placement, {}, [&](Address address, Slot) {
    const bool is_lost = lost_nodes.contains(address.node);
    return ReplicaCondition{
        .has_replica = !is_lost, .is_lost = is_lost, .is_slow = slow_nodes.contains(address.node)};
  });
}

TEST(JobOrderTest, LostJobMovesToAReadReplicaThatIsNotSlowAndStaysThere) {
  wire::Placement placement = CreateMap(6);
  for (const std::set<NodeId>& lost_nodes : {std::set<NodeId>{1}, {1}, {}}) {
    ReassignJobs(placement, lost_nodes, /*slow_nodes=*/{3});
    EXPECT_THAT(placement.forest().home_nodes(), ElementsAre(0, 4, 2, 3, 1, 5));
    EXPECT_THAT(placement.forest().nodes(), ElementsAre(0, 4, 2, 3, 1, 5));
  }
}

TEST(JobOrderTest, SlowNodeLosesItsJobWithoutAChangeOfTheMap) {
  wire::Placement placement = CreateMap(5);
  ReassignJobs(placement, {}, /*slow_nodes=*/{0});
  EXPECT_THAT(placement.forest().home_nodes(), ElementsAre(0, 1, 2, 3, 4));
  const CellLayout layout(placement, {}, 5, /*slow_nodes=*/{0, 3});
  EXPECT_THAT(layout.takeover_order(), ElementsAre(4, 1, 2, 0, 3));
  EXPECT_THAT(layout.preferred_forests(), ElementsAre(4, 1, 2, 0, 3));
  EXPECT_FALSE(layout.HasEpochJob(0));
}

TEST(JobOrderTest, WithoutASpareTheOtherCellsTakeTheJobsOfASlowNode) {
  const wire::Placement placement = CreateMap(3);
  const CellLayout layout(placement, {}, 3, /*slow_nodes=*/{0});
  EXPECT_EQ(layout.cell_count(), 2);
  EXPECT_THAT(layout.takeover_order(), ElementsAre(1, 2, 0));
  EXPECT_THAT(layout.preferred_forests(), ElementsAre(1, 2, 0));
  EXPECT_EQ(CellLayout(placement, {}, 3, /*slow_nodes=*/{0, 1, 2}).cell_count(), 3);
}

TEST(JobOrderTest, LastReadReplicaGetsNoJob) {
  wire::Placement placement = CreateMap(5);
  ReassignJobs(placement, {0, 1});
  EXPECT_THAT(placement.forest().home_nodes(), ElementsAre(3, 1, 2, 0, 4));
}

TEST(JobOrderTest, JobOfADroppedNodeMovesWithoutAssigningThatNode) {
  wire::Placement placement = CreateMap(5);
  placement.mutable_forest()->mutable_nodes()->erase(placement.forest().nodes().begin());
  ReassignJobs(placement, {});
  EXPECT_THAT(placement.forest().home_nodes(), ElementsAre(3, 1, 2, 0, 4));
  EXPECT_THAT(placement.forest().nodes(), ElementsAre(1, 2, 3, 4));
}

}  // namespace
}  // namespace spantree
