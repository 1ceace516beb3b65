#include "cluster/topology/job_order.h"

#include <gmock/gmock.h>

#include <set>

#include "cluster/epoch/apply_speed.h"
#include "cluster/topology/cell_layout.h"
#include "cluster/topology/map_planner.h"

namespace spantree {
namespace {

using testing::ElementsAre;

// Node i is a forest node with speeds[i]. The last node has the other roles.
wire::Placement CreateMap(const std::vector<uint32_t>& speeds) {
  wire::Placement placement;
  for (size_t index = 0; index <= speeds.size(); ++index) {
    const bool is_forest = index < speeds.size();
    wire::NodeInfo& node = *placement.add_nodes();
    SetRoles(node, {.log = !is_forest, .forest = is_forest, .shard = !is_forest});
    node.set_has_fixed_roles(true);
    node.mutable_address()->set_port(index);
    if (is_forest) node.set_processor_speed(speeds[index]);
  }
  InitializePlacement(placement);
  return placement;
}

void ReassignJobs(wire::Placement& placement, const std::set<NodeId>& lost_nodes) {
  ReassignFaultyJobs(placement, {}, [&](Address address, Slot) {
    const bool is_lost = lost_nodes.contains(address.node);
    return ReplicaCondition{.has_replica = !is_lost, .is_lost = is_lost};
  });
}

TEST(JobOrderTest, FastestNodeCoordinatesAndTheNextLeadCells) {
  const CellLayout layout(CreateMap({10, 80, 30, 40, 90, 60, 70, 20}), {}, 0);
  EXPECT_THAT(layout.takeover_order(), ElementsAre(4, 1, 6, 5, 3, 2, 7, 0));
  EXPECT_FALSE(layout.IsCell(4));
  for (const NodeId node : {1, 6, 5}) EXPECT_TRUE(layout.IsCell(node)) << node;
  EXPECT_THAT(CellLayout(CreateMap({10, 30, 20}), {}, 0).takeover_order(), ElementsAre(1, 2, 0));
}

TEST(JobOrderTest, EqualSpeedsKeepTheOrderOfTheIds) {
  EXPECT_THAT(CreateMap(std::vector<uint32_t>(8)).forest().nodes(),
              ElementsAre(0, 1, 2, 3, 4, 5, 6, 7));
}

TEST(JobOrderTest, RestartWithAnotherMeasurementKeepsTheMap) {
  wire::Placement placement = CreateMap({50, 40, 30, 20});
  const std::string initial_bytes = placement.SerializeAsString();
  wire::NodeInfo restarted_node = placement.nodes(3);
  restarted_node.set_processor_speed(99);
  AdmitNode(placement, restarted_node);
  ReassignJobs(placement, {});
  EXPECT_EQ(placement.SerializeAsString(), initial_bytes);
}

TEST(JobOrderTest, LostJobMovesToTheFastestReadReplicaAndStaysThere) {
  wire::Placement placement = CreateMap({90, 80, 70, 60, 50, 40});
  placement.mutable_nodes(4)->set_processor_speed(65);
  for (const std::set<NodeId>& lost_nodes : {std::set<NodeId>{1}, {1}, {}}) {
    ReassignJobs(placement, lost_nodes);
    EXPECT_THAT(placement.forest().home_nodes(), ElementsAre(0, 4, 2, 3, 1, 5));
    EXPECT_THAT(placement.forest().nodes(), ElementsAre(0, 4, 2, 3, 1, 5));
  }
}

TEST(JobOrderTest, JobLeavesOnlyANodeThatIsThreeTimesAsSlowAsTheMedian) {
  wire::Placement placement = CreateMap({90, 80, 70, 60, 50, 40, 30});
  const auto reassign_jobs = [&](std::vector<uint64_t> durations) {
    ReassignFaultyJobs(placement, {}, [&](Address address, Slot) {
      return ReplicaCondition{.has_replica = true, .apply_ns_per_change = durations[address.node]};
    });
    return placement.forest().home_nodes();
  };
  EXPECT_THAT(reassign_jobs({1, 300, 100, 100, 100, 1, 1}), ElementsAre(0, 1, 2, 3, 4, 5, 6));
  EXPECT_THAT(reassign_jobs({0, 900, 0, 0, 0, 0, 0}), ElementsAre(0, 1, 2, 3, 4, 5, 6));
  EXPECT_THAT(reassign_jobs({100, 301, 100, 400, 100, 100, 100}), ElementsAre(0, 4, 2, 3, 1, 5, 6));
  EXPECT_THAT(reassign_jobs({100, 1, 100, 100, 250, 100, 100}), ElementsAre(0, 4, 2, 3, 1, 5, 6));
}

TEST(ApplySpeedTest, IsUnknownAtFirstAndThenFollowsTheRecentDeltas) {
  ApplySpeed speed;
  speed.RecordDelta(1000, std::chrono::seconds(1));
  EXPECT_EQ(speed.GetNanosecondsPerChange(), 0);
  for (const int duration_ms : {50, 300}) {
    for (int index = 0; index < 60; ++index) {
      speed.RecordDelta(100'000, std::chrono::milliseconds(duration_ms));
    }
    EXPECT_EQ(speed.GetNanosecondsPerChange(), 10 * duration_ms);
  }
}

TEST(JobOrderTest, LastReadReplicaGetsNoJob) {
  wire::Placement placement = CreateMap({90, 80, 70, 60, 50});
  ReassignJobs(placement, {0, 1});
  EXPECT_THAT(placement.forest().home_nodes(), ElementsAre(3, 1, 2, 0, 4));
}

TEST(JobOrderTest, JobOfADroppedNodeMovesWithoutAssigningThatNode) {
  wire::Placement placement = CreateMap({90, 80, 70, 60, 50});
  placement.mutable_forest()->mutable_nodes()->erase(placement.forest().nodes().begin());
  ReassignJobs(placement, {});
  EXPECT_THAT(placement.forest().home_nodes(), ElementsAre(3, 1, 2, 0, 4));
  EXPECT_THAT(placement.forest().nodes(), ElementsAre(1, 2, 3, 4));
}

}  // namespace
}  // namespace spantree
