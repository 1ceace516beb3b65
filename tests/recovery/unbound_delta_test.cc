// Plans for a log whose last delta a leader of release 0.2.0 has appended.
#include "log/timeline_state.h"
#include "recovery/recovery_fixture.h"

namespace spantree {
namespace {

class UnboundDeltaTest : public RecoveryFixture {
 protected:
  // No survivor has seen the commit of the last entry, which is the delta of version 2.
  UnboundDeltaTest() {
    StopWithOutdatedNode();
    for (const NodeId node : {1, 2}) {
      wire::StoredLogSummary& log =
          *summaries.emplace_back(cluster.ReadSummary(node)).mutable_log();
      log.mutable_unbound_delta()->set_index(log.history().last_position().index());
      log.mutable_unbound_delta()->set_committed_version(1);
    }
  }

  wire::RecoveryPlan MakePlan(size_t survivor_count, std::optional<NodeId> source_node = {}) {
    RecoveryOptions options{.generation_id = 7};
    options.source_node = source_node;
    return PlanRecovery(std::span(summaries).first(survivor_count), options);
  }

  std::vector<wire::DirectorySummary> summaries;
};

TEST_F(UnboundDeltaTest, LogThatMayBeOfADeposedLeaderContinuesNoStateOfItsLastEpoch) {
  for (const wire::RecoveryPlan& plan : {MakePlan(1), MakePlan(2, /*source_node=*/1)}) {
    EXPECT_TRUE(plan.rebuilds_forest());
    EXPECT_EQ(plan.committed_version(), 1);
    EXPECT_EQ(plan.kept_version(), 2);
    EXPECT_TRUE(ContainsState(plan.history(), summaries[0].history(), Epoch(1), Version(1)));
    EXPECT_FALSE(ContainsState(plan.history(), summaries[0].history(), Epoch(2), Version(2)));
  }
}

TEST_F(UnboundDeltaTest, SurvivingMajorityOrAWitnessConfirmsTheDelta) {
  EXPECT_FALSE(MakePlan(2).rebuilds_forest());
  *summaries[0].mutable_history() = summaries[0].log().history();
  const wire::RecoveryPlan plan = MakePlan(1);
  EXPECT_FALSE(plan.rebuilds_forest());
  EXPECT_EQ(plan.committed_version(), 2);
}

}  // namespace
}  // namespace spantree
