#include "cluster/control/membership_file.h"
#include "cluster/member/checkpointer.h"
#include "io/diverged_file.h"
#include "log/segment_store.h"
#include "recovery/recovery_fixture.h"

namespace spantree {
namespace {

using testing::ElementsAre;

class ApplyTest : public RecoveryFixture {
 protected:
  // Everything that the node's start depends on.
  std::string ReadState(NodeId node) {
    const std::string summary = cluster.ReadSummary(node).SerializeAsString();
    const MountedDisk disk(GetDisk(node));
    const ServiceDirectories directories = disk.GetDirectories();
    const HardState state =
        SegmentStore(directories.log, LogOptions().segment_bytes, {.node = node})
            .ReadLog()
            .hard_state;
    std::vector<std::string> diverged_names = directories.log.ListFiles();
    std::erase_if(diverged_names,
                  [](const auto& name) { return !name.ends_with(kDivergedSuffix); });
    return fmt::format("summary={} term={} has_joined={} lost_index={} diverged={} forest={}",
                       ComputeChecksum(summary), state.term, state.has_joined,
                       state.lost_position.index, fmt::join(diverged_names, ","),
                       fmt::join(directories.forest.ListFiles(), ","));
  }

  void WriteForestCheckpoint(NodeId node, const wire::History& history) {
    WriteCheckpoint(
        *GetDisk(node).OpenDirectory(ServiceKind::kForest), std::string(kForestCheckpointName), {},
        [](const BlockSink&) {}, history);
  }

  // Loses power before each disk operation of the apply, and again during the next start.
  // Afterwards the plan is applied on `node`.
  void CheckPowerLosses(NodeId node, const wire::RecoveryPlan& plan) {
    sim::Disk& disk = GetDisk(node);
    const sim::DiskImage image = disk.TakeSnapshot();
    const std::string old_state = ReadState(node);
    const uint64_t first_operation = disk.operation_count();
    cluster.ApplyPlan(node, plan);
    const uint64_t operation_count = disk.operation_count() - first_operation;
    const std::string new_state = ReadState(node);
    std::set<std::string> states;
    for (uint64_t step = 0; step <= operation_count; ++step) {
      for (const uint64_t restart_step : {step / 2, operation_count - step}) {
        SCOPED_TRACE(fmt::format("node={} step={} restart_step={}", node, step, restart_step));
        disk.Restore(image);
        disk.LosePowerAfter(step);
        cluster.ApplyPlan(node, plan);
        disk.LosePower();
        disk.LosePowerAfter(restart_step);
        FinishRecovery(MountedDisk(disk).GetDirectories());
        disk.LosePower();
        const std::string state = ReadState(node);
        ASSERT_THAT(state,
                    testing::AnyOf(step < operation_count ? old_state : new_state, new_state));
        states.insert(state);
        ASSERT_EQ(cluster.ApplyPlan(node, plan) == ApplyResult::kApplied, state == old_state);
        ASSERT_EQ(ReadState(node), new_state);
      }
    }
    EXPECT_EQ(states.size(), 2);
  }
};

TEST_F(ApplyTest, PowerLossAtEachStepLeavesTheOldOrTheNewGeneration) {
  StopWithOutdatedNode();
  const wire::RecoveryPlan plan = cluster.MakePlan({0, 1});
  for (const NodeId node : {0, 1}) CheckPowerLosses(node, plan);
  ASSERT_TRUE(StartNodes({0, 1}));
  EXPECT_THAT(cluster.ReadLinkIds(), ElementsAre(1, 2));
}

TEST_F(ApplyTest, PowerLossAtEachStepOfTheRepairOfCorruptLogs) {
  StopWithOutdatedNode();
  CorruptWrite(0, 1);
  CorruptWrite(1, 2);
  const wire::RecoveryPlan plan = cluster.MakePlan({0, 1});
  for (const NodeId node : {0, 1}) CheckPowerLosses(node, plan);
  ASSERT_TRUE(StartNodes({0, 1}));
  EXPECT_THAT(cluster.ReadLinkIds(), ElementsAre(1));
  EXPECT_TRUE(cluster.ReadBounds().value().lost_versions.CheckVersion(Version(2)));
}

TEST_F(ApplyTest, PowerLossAtEachStepOfTheReplacementOfALogByCheckpoints) {
  StopWithOutdatedNode();
  for (const int slot_index : {0, 1, 2}) {
    WriteCheckpoint(
        *GetDisk(1).OpenDirectory(ServiceKind::kShard),
        fmt::format("slot-{}.checkpoint", slot_index), {Epoch(0), Version(2)},
        [](const BlockSink&) {}, cluster.ReadSummary(1).history());
  }
  CorruptWrite(1, 2);
  const wire::RecoveryPlan plan = cluster.MakePlan({0, 1});
  for (const NodeId node : {0, 1}) CheckPowerLosses(node, plan);
  ASSERT_TRUE(StartNodes({0, 1}));
  const LogBounds bounds = cluster.ReadBounds().value();
  EXPECT_EQ(bounds.truncated_version, Version(2));
  EXPECT_FALSE(bounds.lost_versions.CheckVersion(Version(2)));
  EXPECT_TRUE(bounds.lost_versions.CheckVersion(Version(3)));
}

TEST_F(ApplyTest, PowerLossAtEachStepOfAddingTheEpochOfCheckpoints) {
  ASSERT_TRUE(cluster.Write(MakeWrite(1)));
  cluster.TruncateAll();
  for (const uint64_t link_id : {2, 3}) ASSERT_TRUE(cluster.Write(MakeWrite(link_id)));
  cluster.world().RunFor(std::chrono::milliseconds(100));
  cluster.StopForRecovery();
  const wire::StoredLogSummary log = cluster.ReadSummary(0).log();
  for (const int slot_index : {0, 1, 2}) {
    WriteCheckpoint(
        *GetDisk(0).OpenDirectory(ServiceKind::kShard),
        fmt::format("slot-{}.checkpoint", slot_index), {Epoch(0), Version(2)},
        [](const BlockSink&) {}, log.history());
  }
  CheckPowerLosses(0, cluster.MakePlan({0}));
  ASSERT_TRUE(StartNodes({0}));
  const LogBounds bounds = cluster.ReadBounds().value();
  EXPECT_EQ(bounds.last_epoch_version, Version(2));
  EXPECT_EQ(bounds.truncated_epoch, Epoch(log.last_epoch() + 1));
  EXPECT_FALSE(bounds.lost_versions.CheckVersion(Version(2)));
}

TEST_F(ApplyTest, PowerLossAtEachStepKeepsTheFilesThatTheSourceLacks) {
  StopWithOutdatedNode();
  for (const NodeId node : {0, 1}) WriteForestCheckpoint(node, cluster.ReadSummary(node).history());
  const wire::RecoveryPlan plan = cluster.MakePlan({0, 1, 2}, {.source_node = 0});
  CheckPowerLosses(1, plan);
  for (const NodeId node : {0, 2}) cluster.ApplyPlan(node, plan);
  ASSERT_TRUE(StartNodes({0, 1, 2}));
  EXPECT_THAT(cluster.ReadLinkIds(), ElementsAre(1));
  sim::DiskImage image = GetDisk(1).TakeSnapshot();
  EXPECT_THAT(image[ServiceKind::kLog][GetDivergedName(GetSegmentName(1), 1)],
              testing::HasSubstr(MakeWrite(2).encoded_updates));
  EXPECT_TRUE(image[ServiceKind::kForest].contains("forest.checkpoint.diverged"));
  EXPECT_TRUE(GetDisk(0).TakeSnapshot()[ServiceKind::kForest].contains("forest.checkpoint"));
}

TEST_F(ApplyTest, FullDiskAtAnyStepOnlyDelaysThePlan) {
  StopWithOutdatedNode();
  const wire::RecoveryPlan plan = cluster.MakePlan({1});
  int failure_count = 0;
  for (GetDisk(1).options().capacity_bytes = 0;; GetDisk(1).options().capacity_bytes += 200) {
    try {
      cluster.ApplyPlan(1, plan);
      break;
    } catch (const IoError&) {
      ++failure_count;
    }
  }
  EXPECT_GT(failure_count, 0);
  GetDisk(1).options() = {};
  ASSERT_TRUE(StartNodes({1}));
  EXPECT_THAT(cluster.ReadLinkIds(), ElementsAre(1, 2));
}

TEST_F(ApplyTest, RepetitionChangesNoFileEvenOfACopy) {
  const wire::RecoveryPlan plan = cluster.RecoverFrom({0});
  cluster.StopForRecovery();
  const sim::DiskImage image = GetDisk(0).TakeSnapshot();
  GetDisk(0).Restore(image, sim::RestoreMode::kFileCopy);
  EXPECT_EQ(cluster.ApplyPlan(0, plan), ApplyResult::kAlreadyApplied);
  EXPECT_TRUE(GetDisk(0).TakeSnapshot() == image);
  EXPECT_TRUE(cluster.ReadSummary(0).is_restored_copy());
}

TEST_F(ApplyTest, RefusesACopyAndAnUnlistedNode) {
  cluster.StopForRecovery();
  const wire::RecoveryPlan plan = cluster.MakePlan({0});
  const sim::DiskImage image = GetDisk(0).TakeSnapshot();
  GetDisk(0).Restore(image, sim::RestoreMode::kFileCopy);
  EXPECT_THAT([&] { cluster.ApplyPlan(0, plan); }, IsRefusedWith("has changed since its summary"));
  EXPECT_TRUE(GetDisk(0).TakeSnapshot() == image);
  EXPECT_THAT([&] { cluster.ApplyPlan(1, plan); }, IsRefusedWith("does not list node 1"));
  cluster.ApplyPlan(0, cluster.MakePlan({0}));
  EXPECT_FALSE(cluster.ReadSummary(0).is_restored_copy());
}

TEST_F(ApplyTest, CopyOfAnInterruptedDirectoryIsNotConfirmed) {
  cluster.StopForRecovery();
  const wire::RecoveryPlan plan = cluster.MakePlan({0});
  sim::Disk& disk = GetDisk(0);
  for (uint64_t step = 0; !disk.TakeSnapshot()[ServiceKind::kGateway].contains("recovery");
       ++step) {
    disk.LosePowerAfter(step);
    ASSERT_EQ(cluster.ApplyPlan(0, plan), ApplyResult::kApplied);
  }
  disk.Restore(disk.TakeSnapshot(), sim::RestoreMode::kFileCopy);
  const wire::DirectorySummary summary = cluster.ReadSummary(0);
  EXPECT_EQ(GetGenerationId(summary.history()), plan.generation_id());
  EXPECT_TRUE(summary.is_restored_copy());
}

TEST_F(ApplyTest, OtherVotersElectNoShorterLogIfTheSourceIsEmptied) {
  StopWithOutdatedNode();
  const wire::RecoveryPlan plan = cluster.MakePlan({0, 1, 2});
  for (const NodeId node : cluster.members()) cluster.ApplyPlan(node, plan);
  ASSERT_EQ(plan.source_node(), 1);
  GetDisk(1).Erase();
  EXPECT_FALSE(StartNodes({0, 1, 2}));
  cluster.RecoverFrom({0, 2});
  EXPECT_THAT(cluster.ReadLinkIds(), ElementsAre(1, 2));
}

TEST_F(ApplyTest, ThirdPlanJoinsSurvivorsThatHaveAppliedDifferentPlans) {
  StopWithOutdatedNode();
  const std::array plans = {cluster.MakePlan({0, 1}), cluster.MakePlan({0, 1})};
  for (const NodeId node : {0, 1}) {
    cluster.ApplyPlan(node, plans[node]);
    EXPECT_THAT([&] { cluster.ApplyPlan(node, plans[1 - node]); }, IsRefusedWith("has changed"));
  }
  EXPECT_THAT([&] { cluster.MakePlan({0, 1}); }, IsRefusedWith("is of generation"));
  const wire::RecoveryPlan plan = cluster.MakePlan({0, 1}, {.source_node = 1});
  EXPECT_GT(plan.first_version(), plans[1].first_version());
  for (const NodeId node : {0, 1}) cluster.ApplyPlan(node, plan);
  ASSERT_TRUE(StartNodes({0, 1}));
  EXPECT_THAT(cluster.ReadLinkIds(), ElementsAre(1, 2));
}

TEST_F(ApplyTest, SessionsEndAndJobsKeepTheirCount) {
  const auto start_job = [&](SessionId session) {
    wire::CatalogRequest request;
    request.mutable_start_job()->set_key(7);
    request.mutable_start_job()->set_session(session.value);
    return cluster
        .WaitForResult(cluster.StartCall<wire::CatalogReply>(&LogClient::CallCatalog, request))
        .value();
  };
  const SessionId session = cluster.CreateSession().value();
  start_job(session);
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 1, /*update_count=*/5)));
  cluster.RecoverFrom({0, 1});
  for (const uint64_t sequence : {1, 2, 3}) {
    EXPECT_EQ(GetErrorCode(cluster.Write(MakeSessionWrite(session, sequence))),
              wire::SESSION_EXPIRED);
  }
  EXPECT_EQ(start_job(cluster.CreateSession().value()).update_count(), 5);
}

}  // namespace
}  // namespace spantree
