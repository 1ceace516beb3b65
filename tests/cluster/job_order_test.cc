#include "cluster/topology/job_order.h"

#include <gmock/gmock.h>

#include <set>

#include "cluster/epoch/apply_speed.h"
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
                  const std::vector<uint64_t>& durations = std::vector<uint64_t>(8)) {
  ReassignFaultyJobs(placement, {}, [&](Address address, Slot) {
    const bool is_lost = lost_nodes.contains(address.node);
    return ReplicaCondition{.has_replica = !is_lost,
                            .is_lost = is_lost,
                            .apply_ns_per_change = durations.at(address.node)};
  });
}

TEST(JobOrderTest, LostJobMovesToTheFastestReadReplicaAndStaysThere) {
  wire::Placement placement = CreateMap(6);
  for (const std::set<NodeId>& lost_nodes : {std::set<NodeId>{1}, {1}, {}}) {
    ReassignJobs(placement, lost_nodes, {100, 100, 100, 120, 110, 0});
    EXPECT_THAT(placement.forest().home_nodes(), ElementsAre(0, 4, 2, 3, 1, 5));
    EXPECT_THAT(placement.forest().nodes(), ElementsAre(0, 4, 2, 3, 1, 5));
  }
}

TEST(JobOrderTest, JobLeavesOnlyANodeThatIsThreeTimesAsSlowAsTheMedian) {
  wire::Placement placement = CreateMap(7);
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
