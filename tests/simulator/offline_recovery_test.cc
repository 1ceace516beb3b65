// The rules of tests/model/offline_recovery.pml, on the production code.
#include "simulator/recovery_scenario.h"

namespace spantree::sim {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

void ExpectPlanToBeRefused(RecoveryScenario& scenario, NodeId node,
                           const wire::RecoveryPlan& plan) {
  const DiskImage expected_disk = scenario.CopyDisk(node);
  EXPECT_THAT([&] { scenario.ApplyPlan(node, plan); },
              ThrowsMessage<InputError>(HasSubstr("new plan")));
  EXPECT_TRUE(scenario.CopyDisk(node) == expected_disk);
}

// Of three nodes. The survivors are 0 and 1, and only node 1 has the last writes.
wire::RecoveryPlan CreatePlanWithLaggingSurvivor(RecoveryScenario& scenario) {
  scenario.world().RunFor(1s);
  scenario.StopNodes({0});
  scenario.CommitRandomRequests(2);
  scenario.StopNodes({2});
  return scenario.CreatePlan({0, 1});
}

// Returns false if `plan` needs no more than `operation_count` file operations.
bool ApplyUntilPowerLoss(Disk& disk, const wire::RecoveryPlan& plan, uint64_t operation_count,
                         PowerLossMode mode) {
  const uint64_t power_loss_count = disk.power_loss_count();
  disk.LosePowerAfter(operation_count, mode);
  ApplyPlanToDisk(disk, plan);
  disk.CancelScheduledFaults();
  return disk.power_loss_count() > power_loss_count;
}

TEST(OfflineRecoveryTest, PowerLossAtEachStepOfApplyLosesNothing) {
  for (const PowerLossMode mode : {PowerLossMode::kDropUnsynced, PowerLossMode::kRandom}) {
    bool has_lost_power = true;
    for (uint64_t operation_count = 0; std::exchange(has_lost_power, false); ++operation_count) {
      SCOPED_TRACE(operation_count);
      RecoveryScenario scenario(MakeAutomaticConfig(3));
      const wire::RecoveryPlan plan = CreatePlanWithLaggingSurvivor(scenario);
      for (const NodeId node : {0, 1}) {
        has_lost_power |=
            ApplyUntilPowerLoss(scenario.GetMachine(node).disk(), plan, operation_count, mode);
        // After the commit, the node's start suffices.
        if (!scenario.CopyDisk(node)[ServiceKind::kGateway].contains("recovery"))
          scenario.ApplyPlan(node, plan);
      }
      scenario.StartNodes({0, 1});
      scenario.CheckFinalState();
    }
  }
}

TEST(OfflineRecoveryTest, DirectoryThatHasChangedSinceItsSummaryIsRefused) {
  RecoveryScenario scenario(MakeAutomaticConfig(3));
  const wire::RecoveryPlan plan = scenario.CreatePlan({0, 1, 2});
  scenario.StartNodes({0, 1, 2});
  scenario.CommitRandomRequests(2);
  scenario.StopNodes({0, 1, 2});
  for (const NodeId node : {0, 1, 2}) ExpectPlanToBeRefused(scenario, node, plan);
  scenario.StartNodes({0, 1, 2});
  scenario.CheckFinalState();
}

TEST(OfflineRecoveryTest, NoCopyStartsTheGenerationASecondTime) {
  for (const std::string_view copy_time : {"before apply", "during apply", "after apply"}) {
    SCOPED_TRACE(copy_time);
    RecoveryScenario scenario(MakeAutomaticConfig(1));
    Disk& disk = scenario.GetMachine(0).disk();
    const wire::RecoveryPlan plan = scenario.CreatePlan({0});
    DiskImage copy = scenario.CopyDisk(0);
    for (uint64_t operation_count = 0;
         copy_time == "during apply" && !copy[ServiceKind::kGateway].contains("recovery");
         ++operation_count) {
      ASSERT_TRUE(ApplyUntilPowerLoss(disk, plan, operation_count, PowerLossMode::kDropUnsynced));
      copy = scenario.CopyDisk(0);
    }
    scenario.ApplyPlan(0, plan);
    if (copy_time == "after apply") copy = scenario.CopyDisk(0);
    scenario.StartNodes({0});
    scenario.CommitRandomRequests(2);

    scenario.StopNodes({0});
    disk.Restore(copy, RestoreMode::kFileCopy);
    if (copy_time == "before apply") {
      ExpectPlanToBeRefused(scenario, 0, plan);
    } else {
      EXPECT_EQ(scenario.ApplyPlan(0, plan), ApplyResult::kAlreadyApplied);
    }
    scenario.StartNodes({0});
    scenario.ExpectRefusals({0}, HasSubstr("spantree recover"));
  }
}

TEST(OfflineRecoveryTest, GenerationWaitsForItsSelectedLog) {
  RecoveryScenario scenario(MakeConfigWithoutCheckpoints(3));
  const wire::RecoveryPlan plan = CreatePlanWithLaggingSurvivor(scenario);
  ASSERT_EQ(plan.source_node(), 1);
  for (const NodeId node : {0, 1}) scenario.ApplyPlan(node, plan);
  const DiskImage source_disk = scenario.CopyDisk(1);
  scenario.ReplaceDisk(1, {});
  scenario.StartNodes({0, 1});
  scenario.ExpectRefusals({0}, HasSubstr("spantree recover"));
  scenario.ReplaceDisk(1, source_disk);
  scenario.StartNodes({1});
  scenario.CheckFinalState();
}

TEST(OfflineRecoveryTest, ThirdPlanRepairsTwoPartlyAppliedOnes) {
  RecoveryScenario scenario(MakeAutomaticConfig(3));
  const wire::RecoveryPlan first_plan = scenario.CreatePlan({0, 1, 2});
  const wire::RecoveryPlan second_plan = scenario.CreatePlan({0, 1, 2});
  scenario.ApplyPlan(0, first_plan);
  ExpectPlanToBeRefused(scenario, 0, second_plan);
  scenario.ApplyPlan(1, second_plan);
  scenario.StartNodes({0, 1, 2});
  scenario.ExpectRefusals({0}, HasSubstr("waits for its members"));
  scenario.ExpectRefusals({1}, HasSubstr("spantree recover"));
  scenario.ExpectFormerNodeToRefuse(2);

  RecoverNodes(scenario.cluster(), {0, 1, 2}, {.source_node = first_plan.source_node()});
  scenario.CheckFinalState();
  scenario.StopNodes({0});
  ExpectPlanToBeRefused(scenario, 0, first_plan);
}

TEST(OfflineRecoveryTest, NewPlanContinuesAMajorityThatHasRunWithoutTheFirstPlan) {
  ClusterConfig config = MakeScenarioConfig(ChooseRoles(3));
  config.keeps_resume_tokens = true;
  RecoveryScenario scenario(config);
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(2));
  scenario.world().RunFor(1s);
  // Without a power loss, two members suffice for a restart.
  for (const NodeId node : {0, 1, 2}) scenario.GetMachine(node).Crash();
  const wire::RecoveryPlan first_plan = CreateRecoveryPlan(scenario.cluster(), {0, 1, 2});
  const NodeId applied_node = first_plan.source_node();
  ASSERT_EQ(scenario.ApplyPlan(applied_node, first_plan), ApplyResult::kApplied);
  const NodeList other_nodes{(applied_node + 1) % 3, (applied_node + 2) % 3};
  scenario.StartNodes(other_nodes);
  scenario.CommitRandomRequests(3);
  scenario.world().RunFor(3 * config.options.checkpoint_interval);
  scenario.StopNodes(other_nodes);
  // The other nodes then have the only checkpoints, which are later than the first plan's log.
  DiskImage image = scenario.CopyDisk(applied_node);
  image.erase(ServiceKind::kShard);
  scenario.ReplaceDisk(applied_node, image);

  const auto create_plan = [&](NodeId source_node) {
    return CreateRecoveryPlan(scenario.cluster(), {0, 1, 2}, {.source_node = source_node});
  };
  EXPECT_THAT(
      [&] { create_plan(applied_node); },
      testing::ThrowsMessage<InputError>(testing::HasSubstr("later log with --source-node")));
  scenario.client().ExpectSessionsToEnd();
  scenario.ApplyPlanAndStart({0, 1, 2}, create_plan(FindSourceNode(scenario.cluster(), {0, 1, 2})));
  scenario.CheckFinalState();
}

TEST(OfflineRecoveryTest, EmptiedNodeJoinsTheSuccessorOfARunningGeneration) {
  RecoveryScenario scenario(MakeConfigWithoutCheckpoints(3));
  const NodeId gateway = scenario.AddNode(NodeRoles());
  scenario.world().RunFor(2s);
  scenario.cluster().SetUncheckedNodes({0, 1, gateway});
  scenario.world().Isolate(std::vector<NodeId>{2});
  RecoverNodes(scenario.cluster(), {2});
  const Version version = scenario.CommitRandomRequests(1);
  scenario.WriteUnchecked(gateway);
  scenario.client().HealNetwork();
  scenario.RejoinNode(gateway);
  scenario.world().RunFor(10s);
  EXPECT_TRUE(scenario.Export(gateway, version));
  EXPECT_THAT(scenario.monitor().status().problems,
              testing::ElementsAre(testing::HasSubstr("still has a leader")));
  const Result<VersionRange> write = scenario.WriteOnce(0, scenario.generator().DrawUpdates());
  ASSERT_EQ(GetErrorCode(write), wire::UNAVAILABLE);
  EXPECT_THAT(write.error().message, testing::HasSubstr("node 2 has been recovered without it"));
  scenario.StopNodes({0, 1});
  scenario.WaitUntilHealthy();
}

// Node 1 has a write that the plan gives up, in its log and in its checkpoints.
TEST(OfflineRecoveryTest, SurvivorUsesNoFileWithALostWrite) {
  ClusterConfig config = MakeAutomaticConfig(3);
  config.options.replacement_timeout = 600s;
  RecoveryScenario scenario(config);
  scenario.CommitWriteThatNodeZeroLacks();
  const DirectoryImage former_log = scenario.CopyDisk(1).at(ServiceKind::kLog);
  scenario.cluster().SetUncheckedNodes({2});
  const wire::RecoveryPlan plan =
      CreateRecoveryPlan(scenario.cluster(), {0, 1}, {.source_node = 0});
  for (const NodeId node : {0, 1}) scenario.ApplyPlan(node, plan);
  DiskImage image = scenario.CopyDisk(1);
  image[ServiceKind::kLog] = former_log;
  scenario.ReplaceDisk(1, image);
  scenario.StartNodes({0, 1});
  scenario.WaitUntilHealthy();
  EXPECT_TRUE(scenario.CopyDisk(1)[ServiceKind::kLog].contains("term.diverged"));
  EXPECT_TRUE(scenario.CopyDisk(1)[ServiceKind::kShard].contains("slot-0.checkpoint.diverged"));
  scenario.CheckFinalState();
}

// Shard node 5 starts when the new generation has passed the epoch and version of its checkpoints.
TEST(OfflineRecoveryTest, LateSurvivorLoadsNoCheckpointWithALostWrite) {
  RecoveryScenario scenario(MakeScenarioConfig(MakeSeparateRoles(3, 1, 2)));
  scenario.world().RunFor(1s);
  scenario.StopNodes({0, 4});
  scenario.cluster().SetUncheckedNodes({1, 2, 3, 5});
  scenario.WriteUnchecked(1);
  scenario.world().RunFor(2s);
  scenario.StopNodes({1, 2, 3, 5});
  scenario.cluster().SetUncheckedNodes({1, 2});
  const wire::RecoveryPlan plan = scenario.CreatePlan({0, 3, 4, 5});
  EXPECT_GT(plan.max_seen_version(), plan.kept_version());
  scenario.ApplyPlanAndStart({0, 3, 4}, plan);
  scenario.CommitRandomRequests(5);

  scenario.ApplyPlanAndStart({5}, plan);
  scenario.WaitUntilHealthy();
  EXPECT_TRUE(scenario.CopyDisk(5)[ServiceKind::kShard].contains("slot-0.checkpoint.diverged"));
  scenario.StopNodes({4});
  scenario.CheckAllLinks();
}

TEST(OfflineRecoveryTest, SlotWithoutACheckpointIsRefused) {
  RecoveryScenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 1)));
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(2));
  EXPECT_THAT(([&] { scenario.CreatePlan({0, 1}); }),
              ThrowsMessage<InputError>(HasSubstr("slots 0")));
  RecoverNodes(scenario.cluster(), {0, 2});
  scenario.CheckFinalState();
}

TEST(OfflineRecoveryTest, SessionsEnd) {
  RecoveryScenario scenario(MakeAutomaticConfig(1));
  const Result<SessionId> session = scenario.Await<SessionId>(
      [&](auto callback) { scenario.client().CreateSession(0, std::move(callback)); });
  ASSERT_TRUE(session);
  RecoverNodes(scenario.cluster(), {0});
  scenario.CommitRandomRequests(1);
  const RequestId request = scenario.client().history().AddRequest(
      scenario.generator().DrawUpdates(), *session, /*sequence=*/1);
  EXPECT_EQ(GetErrorCode(scenario.Write(0, request)), wire::SESSION_EXPIRED);
}

}  // namespace
}  // namespace spantree::sim
