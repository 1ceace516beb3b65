// The rules of tests/model/offline_recovery.pml, on the production code.
#include "io/checkpoint_file.h"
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

// The parameter is the number of plans that only one node has applied.
using PartlyAppliedPlanTest = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(PlanCounts, PartlyAppliedPlanTest, testing::Values(1, 2));

TEST_P(PartlyAppliedPlanTest, NewPlanContinuesAMajorityThatHasRunWithoutTheFirstPlan) {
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
  for (int plan_index = 1; plan_index < GetParam(); ++plan_index) {
    const wire::RecoveryPlan plan =
        CreateRecoveryPlan(scenario.cluster(), {0, 1, 2}, {.source_node = applied_node});
    ASSERT_EQ(scenario.ApplyPlan(applied_node, plan), ApplyResult::kApplied);
  }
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
  const wire::RecoveryPlan plan =
      CreateRecoveryPlan(scenario.cluster(), {0, 3, 4, 5}, {.source_node = 0});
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

// A log member stops with writes that have no delta. Shard node 4 then checkpoints its two slots at
// different versions before the last write. Only these two nodes and the forest node survive.
class MissingDeltaScenario : public RecoveryScenario {
 public:
  MissingDeltaScenario(uint32_t protocol_version, bool is_leader_stopped)
      : RecoveryScenario(MakeConfig(protocol_version)) {
    const Version base_version = CommitRandomRequests(2);
    WaitUntilTruncated(base_version);
    world().RunFor(1s);
    const NodeId leader = monitor().status().leader;
    member = is_leader_stopped ? leader : (leader + 1) % 3;
    for (const NodeId node : {4, 5}) GetMachine(node).Pause();
    StartWrites(leader, 30);
    world().RunFor(700ms);
    GetMachine(member).Crash();
    for (const NodeId node : {4, 5}) GetMachine(node).Resume();

    const uint64_t first_version = WaitForCheckpoint(/*slot=*/0, base_version.value);
    const std::string first_file = CopyDisk(4)[ServiceKind::kShard].at("slot-0.checkpoint");
    checkpoint_version = WaitForCheckpoint(/*slot=*/1, first_version);
    for (NodeId node = 0; node < 6; ++node) GetMachine(node).Crash();
    DiskImage image = CopyDisk(4);
    image[ServiceKind::kShard]["slot-0.checkpoint"] = first_file;
    ReplaceDisk(4, image);
  }

  NodeId member = 0;
  uint64_t checkpoint_version = 0;

 private:
  static ClusterConfig MakeConfig(uint32_t protocol_version) {
    ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(3, 1, 2));
    config.options.max_epoch_updates = 1;
    config.options.burst_backlog_epochs = 10'000;
    config.options.checkpoint_interval_updates = 2;
    config.protocol_version = protocol_version;
    return config;
  }

  // Returns the first version above `previous_version` that node 4 stores for `slot`.
  uint64_t WaitForCheckpoint(uint32_t slot, uint64_t previous_version) {
    uint64_t version = 0;
    WaitUntil("the slot has a later checkpoint", [&] {
      const auto files = GetMachine(4).disk().OpenDirectory(ServiceKind::kShard);
      const auto reader = CheckpointReader::Open(*files, fmt::format("slot-{}.checkpoint", slot));
      version = reader->header().version.value;
      return version > previous_version;
    });
    return version;
  }
};

TEST(OfflineRecoveryTest, LogWithoutTheDeltasOfTheCheckpointsKeepsAllItsWrites) {
  // The checkpoints of the leader's successor prove no commit, but the leader's witness does.
  for (const auto& [protocol_version, is_leader_stopped] :
       {std::pair(6, false), std::pair(7, false), std::pair(7, true)}) {
    SCOPED_TRACE(fmt::format("protocol={} is_leader={}", protocol_version, is_leader_stopped));
    MissingDeltaScenario scenario(protocol_version, is_leader_stopped);
    const NodeList survivors = {scenario.member, 3, 4};
    const wire::RecoveryPlan plan = scenario.CreatePlan(survivors);
    ASSERT_GT(plan.kept_version(), scenario.checkpoint_version);
    EXPECT_EQ(plan.committed_version(), plan.kept_version());
    EXPECT_FALSE(plan.has_catalog_version());
    scenario.ApplyPlanAndStart(survivors, plan);
    scenario.CommitRandomRequests(2);
    EXPECT_TRUE(scenario.Export(3, Version(scenario.checkpoint_version)));
    scenario.CheckAllLinks();
    scenario.client().history().CheckNothingLost();
  }
}

// A random log member stops during writes. It survives with the forest node and one shard node,
// whose checkpoints have every acknowledged write. Returns the first plan.
wire::RecoveryPlan RecoverFromRandomLaggingLog(uint64_t seed) {
  RecoveryScenario scenario(MakeScenarioConfig(MakeSeparateRoles(3, 1, 2)), seed);
  Random& random = scenario.cluster().random();
  if (random.DrawBool(0.8)) scenario.WaitUntilTruncated(scenario.CommitRandomRequests(2));
  scenario.world().RunFor(random.DrawDuration({}, 1s));
  const auto member = static_cast<NodeId>(random.DrawBelow(3));
  const NodeList paused_nodes = random.DrawBool() ? NodeList{4, 5} : NodeList();
  for (const NodeId node : paused_nodes) scenario.GetMachine(node).Pause();
  for (uint64_t write_count = random.DrawBetween(1, 4); write_count > 0; --write_count) {
    scenario.StartWrites(3, 1);
    scenario.world().RunFor(random.DrawDuration({}, random.DrawElement({2ms, 20ms, 300ms})));
  }
  scenario.StopNodes({member});
  for (const NodeId node : paused_nodes) scenario.GetMachine(node).Resume();
  scenario.CommitRandomRequests(random.DrawElement({0, 0, 2}));
  scenario.world().RunFor(10s);
  scenario.WaitUntilTruncated(scenario.ReadTree().version);
  scenario.StopNodes({0, 1, 2, 5});

  wire::RecoveryPlan plan = RecoverNodes(scenario.cluster(), {member, 3, 4});
  if (random.DrawBool(0.3)) {
    scenario.world().RunFor(random.DrawDuration({}, 4s));
    RecoverNodes(scenario.cluster(), {member, 3, 4});
  }
  scenario.cluster().SetUncheckedNodes({(member + 1) % 3, (member + 2) % 3, 5});
  scenario.CommitRandomRequests(2);
  scenario.CheckAllLinks();
  scenario.client().history().CheckNothingLost();
  return plan;
}

TEST(OfflineRecoveryTest, LaggingLogLosesNoCheckpointedWrite) {
  int replaced_log_count = 0;
  int added_epoch_count = 0;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    const wire::RecoveryPlan plan = RecoverFromRandomLaggingLog(seed);
    replaced_log_count += plan.has_catalog_version();
    added_epoch_count += plan.rebuilds_forest();
  }
  EXPECT_GT(replaced_log_count, 0);
  EXPECT_GT(added_epoch_count, 0);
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
