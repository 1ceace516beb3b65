#include "cluster/member/checkpointer.h"
#include "io/diverged_file.h"
#include "log/version_gap.h"
#include "recovery/recovery_fixture.h"

namespace spantree {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PlanTest : public RecoveryFixture {
 protected:
  // Each epoch has one update. Returns the file's name.
  std::string WriteSlotCheckpoint(NodeId node, uint32_t slot_index, uint64_t version) {
    const std::string name = fmt::format("slot-{}.checkpoint", slot_index);
    WriteCheckpoint(
        *GetDisk(node).OpenDirectory(ServiceKind::kShard), name, {Epoch(version), Version(version)},
        [](const BlockSink&) {}, cluster.ReadSummary(node).history());
    return name;
  }
};

TEST_F(PlanTest, SummaryChangesNoFile) {
  StopWithOutdatedNode();
  CorruptWrite(1, 2);
  for (const NodeId node : cluster.members()) {
    const sim::DiskImage image = GetDisk(node).TakeSnapshot();
    EXPECT_EQ(cluster.ReadSummary(node).log().last_version(), node == 2 ? 2 : 1);
    EXPECT_TRUE(GetDisk(node).TakeSnapshot() == image);
  }
}

TEST_F(PlanTest, ContinuesTheHighestLogAndListsOnlyTheSurvivors) {
  StopWithOutdatedNode();
  const wire::RecoveryPlan plan = cluster.MakePlan({0, 2});
  EXPECT_EQ(plan.source_node(), 2);
  EXPECT_EQ(plan.kept_version(), 2);
  EXPECT_EQ(GetGenerationId(plan.history()), plan.generation_id());
  EXPECT_THAT(plan.lost_voters(), ElementsAre(1));
  EXPECT_THAT(plan.removed_nodes(), ElementsAre(testing::Property(&wire::NodeInfo::id, 1)));
  const wire::Placement& placement = plan.placement();
  EXPECT_EQ(FindNode(placement, 1), nullptr);
  EXPECT_THAT(placement.log_members().voters(), ElementsAre(0, 2));
  EXPECT_THAT(placement.forest().nodes(), ElementsAre(0, 2));
  EXPECT_THAT(placement.slots(1).nodes(), ElementsAre(2));
  EXPECT_THAT(placement.slots(1).home_nodes(), ElementsAre(2));
  EXPECT_THAT(cluster.MakePlan({0, 1, 2}).lost_voters(), IsEmpty());
}

TEST_F(PlanTest, HalfOfTheVotersCanBeALostMajorityDuringAMemberChange) {
  StopWithOutdatedNode();
  for (const bool has_target : {false, true}) {
    std::vector summaries = {cluster.ReadSummary(0), cluster.ReadSummary(2)};
    wire::LogMembers& members =
        *summaries[1].mutable_log()->mutable_placement()->mutable_log_members();
    members.add_voters(3);
    if (has_target) {
      *members.mutable_target() = members.voters();
      members.add_target(4);
    }
    const wire::RecoveryPlan plan = PlanRecovery(summaries, {.generation_id = 1});
    EXPECT_THAT(plan.lost_voters(), ElementsAre(1, 3));
    EXPECT_EQ(HasLostLogMajority(plan), has_target);
  }
}

TEST_F(PlanTest, ReportsTheLossThatACorruptLogOrACheckpointShows) {
  StopWithOutdatedNode();
  WriteSlotCheckpoint(1, /*slot_index=*/1, /*version=*/2);
  CorruptWrite(1, 2);
  EXPECT_THAT([&] { cluster.MakePlan({0, 1}); },
              IsRefusedWith("discard the later checkpoints with --source-node"));
  const wire::RecoveryPlan plan = cluster.MakePlan({0, 1}, {.source_node = 0});
  EXPECT_EQ(plan.kept_version(), 1);
  EXPECT_EQ(plan.max_seen_version(), 2);
  EXPECT_THAT(plan.lost_voters(), ElementsAre(1, 2));
  for (const wire::RecoveryPlan::Survivor& survivor : plan.survivors()) {
    EXPECT_EQ(survivor.has_corrupt_log(), survivor.node() == 1);
    EXPECT_EQ(survivor.has_seen_lost_entries(), survivor.node() == 1);
  }
}

TEST_F(PlanTest, TruncatedLogNeedsAnIntactCheckpointThatItContinuesForEachSlot) {
  ASSERT_TRUE(cluster.Write(MakeWrite(1)));
  cluster.TruncateAll();
  cluster.StopForRecovery();
  const auto make_plan = [&] { cluster.MakePlan({0, 1}); };
  EXPECT_THAT(make_plan, IsRefusedWith("for slots 0, 1, 2;"));
  WriteSlotCheckpoint(0, /*slot_index=*/0, /*version=*/1);
  WriteSlotCheckpoint(1, /*slot_index=*/1, /*version=*/1);
  for (const uint64_t version : {0, 2}) {
    WriteSlotCheckpoint(0, /*slot_index=*/2, version);
    EXPECT_THAT(make_plan, IsRefusedWith("for slots 2;")) << version;
  }
  const std::string name = WriteSlotCheckpoint(1, /*slot_index=*/2, /*version=*/1);
  const std::unique_ptr<FileSystem> files = GetDisk(1).OpenDirectory(ServiceKind::kShard);
  const uint64_t last_offset = files->OpenFile(name)->GetSize() - 1;
  GetDisk(1).FlipBit(ServiceKind::kShard, name, last_offset);
  EXPECT_THAT(make_plan, IsRefusedWith("for slots 2;"));
  GetDisk(1).FlipBit(ServiceKind::kShard, name, last_offset);
  EXPECT_NO_THROW(make_plan());
  RenameDivergedFile(*files, name);
  EXPECT_NO_THROW(make_plan());
}

TEST_F(PlanTest, LogWithoutAReadableEntryNeedsCheckpointsOfOneVersion) {
  StopWithOutdatedNode();
  for (const uint32_t slot_index : {0, 1}) WriteSlotCheckpoint(1, slot_index, /*version=*/2);
  WriteSlotCheckpoint(1, /*slot_index=*/2, /*version=*/1);
  WriteSlotCheckpoint(2, /*slot_index=*/2, /*version=*/2);
  for (const NodeId node : {1, 2})
    GetDisk(node).FlipBit(ServiceKind::kLog, GetSegmentName(1), /*byte_offset=*/0);
  EXPECT_THAT([&] { cluster.MakePlan({1}); }, IsRefusedWith("has no readable entry"));
  EXPECT_THAT([&] { cluster.MakePlan({1}, {.source_node = 1}); },
              IsRefusedWith("has no readable entry"));
  // The map of this fixture has no protocol version.
  EXPECT_THAT([&] { cluster.MakePlan({1, 2}); }, IsRefusedWith("--accept-checkpoints"));
  const wire::RecoveryPlan plan = cluster.MakePlan({1, 2}, {.accepts_checkpoints = true});
  EXPECT_EQ(plan.kept_version(), 2);
  EXPECT_EQ(plan.catalog_version(), 0);
  // The intact log of node 0 ends before the checkpoints.
  EXPECT_EQ(cluster.MakePlan({0, 1, 2}).kept_version(), 2);
  EXPECT_EQ(cluster.MakePlan({0, 1, 2}).catalog_version(), 1);
  EXPECT_EQ(cluster.MakePlan({0, 1, 2}, {.source_node = 0}).kept_version(), 1);
}

TEST_F(PlanTest, IntactLogIsReplacedOnlyByLaterCheckpointsOfOneVersion) {
  StopWithOutdatedNode();
  const auto make_plan = [&](RecoveryOptions options) {
    std::vector summaries = {cluster.ReadSummary(0), cluster.ReadSummary(1)};
    summaries[1].clear_log();
    options.generation_id = 7;
    return PlanRecovery(summaries, options);
  };
  for (const uint32_t slot_index : {0, 1}) WriteSlotCheckpoint(1, slot_index, /*version=*/2);
  WriteSlotCheckpoint(1, /*slot_index=*/2, /*version=*/1);
  EXPECT_EQ(make_plan({}).kept_version(), 1);
  WriteSlotCheckpoint(1, /*slot_index=*/2, /*version=*/2);
  EXPECT_EQ(make_plan({}).kept_version(), 2);
  EXPECT_EQ(make_plan({}).catalog_version(), 1);
  EXPECT_EQ(make_plan({.source_node = 0}).kept_version(), 1);
  EXPECT_EQ(make_plan({.prefers_intact_log = true}).kept_version(), 1);
}

class UncommittedTailTest : public PlanTest {
 protected:
  // The log of node 0 shows version 1 as committed. All slots have a checkpoint of version 2.
  UncommittedTailTest() {
    StopWithOutdatedNode();
    for (const uint32_t slot_index : {0, 1, 2}) WriteSlotCheckpoint(1, slot_index, /*version=*/2);
    summaries = {cluster.ReadSummary(0), cluster.ReadSummary(1)};
    summaries[1].clear_log();
    log_end = DecodePosition(summaries[0].log().history().last_position());
  }

  // Returns the history of the log of node 0, with another last position.
  wire::History MakeHistory(LogPosition last_position) const {
    wire::History history = summaries[0].log().history();
    *history.mutable_last_position() = EncodePosition(last_position);
    return history;
  }

  // Returns a history whose last timeline starts after `base_index` of the log of node 0.
  wire::History MakeRestartedHistory(LogIndex base_index) const {
    wire::History history = MakeHistory({log_end.term + 1, log_end.index + 9});
    wire::Timeline timeline;
    timeline.set_number(GetLastTimeline(history).number() + 1);
    timeline.set_id(5);
    *timeline.mutable_base_position() = EncodePosition({log_end.term, base_index});
    timeline.set_base_epoch(1);
    timeline.set_base_epoch_version(1);
    AppendTimeline(history, timeline);
    return history;
  }

  // The log of node 0 gets two uncommitted entries that end at `last_version`.
  wire::RecoveryPlan MakePlan(uint64_t last_version, const wire::History& checkpoint_history) {
    wire::StoredLogSummary& log = *summaries[0].mutable_log();
    log.set_last_version(last_version);
    *log.mutable_history() = MakeHistory({log_end.term, log_end.index + 2});
    *summaries[1].mutable_history() = checkpoint_history;
    for (wire::SlotCheckpointSummary& checkpoint : *summaries[1].mutable_slot_checkpoints())
      *checkpoint.mutable_history() = checkpoint_history;
    return PlanRecovery(summaries, {.generation_id = 7});
  }

  std::vector<wire::DirectorySummary> summaries;
  LogPosition log_end;
};

TEST_F(UncommittedTailTest, CheckpointsOfALaterLeaderReplaceIt) {
  for (const wire::History& history : {MakeHistory({log_end.term + 1, log_end.index + 2}),
                                       MakeHistory({log_end.term + 1, log_end.index + 9}),
                                       MakeRestartedHistory(log_end.index + 1)}) {
    for (const uint64_t last_version : {1, 2, 3}) {
      const wire::RecoveryPlan plan = MakePlan(last_version, history);
      EXPECT_EQ(plan.kept_version(), 2) << last_version;
      EXPECT_EQ(plan.catalog_version(), 1) << last_version;
    }
  }
}

TEST_F(UncommittedTailTest, IsContinuedIfNoLeaderCanHaveReplacedIt) {
  for (const wire::History& history :
       {MakeHistory({log_end.term, log_end.index + 9}), MakeRestartedHistory(log_end.index + 2)}) {
    const wire::RecoveryPlan plan = MakePlan(/*last_version=*/3, history);
    EXPECT_EQ(plan.kept_version(), 3);
    EXPECT_FALSE(plan.has_catalog_version());
  }
}

TEST_F(UncommittedTailTest, IsContinuedIfAnotherSurvivorHasSeenItsCommit) {
  const wire::History later_history = MakeHistory({log_end.term + 1, log_end.index + 9});
  *summaries[0].mutable_history() = MakeHistory({log_end.term, log_end.index + 2});
  summaries[0].mutable_log()->set_min_checkpoint_version(1);
  for (auto& checkpoint : *summaries[1].mutable_slot_checkpoints()) checkpoint.clear_epoch();
  // A deposed leader of release 0.2.0 can have made that claim.
  EXPECT_EQ(MakePlan(/*last_version=*/3, later_history).kept_version(), 2);
  summaries[0].mutable_log()->mutable_placement()->set_protocol_version(7);
  const wire::RecoveryPlan plan = MakePlan(/*last_version=*/3, later_history);
  EXPECT_EQ(plan.kept_version(), 3);
  EXPECT_FALSE(plan.has_catalog_version());

  *summaries[0].mutable_history() = MakeHistory({log_end.term, log_end.index + 1});
  EXPECT_EQ(MakePlan(/*last_version=*/3, later_history).kept_version(), 2);
}

TEST_F(UncommittedTailTest, CheckpointsOfALaterTimelineReplaceALogThatHasNoOthers) {
  summaries[0].mutable_log()->set_min_checkpoint_version(1);
  const wire::RecoveryPlan plan =
      MakePlan(/*last_version=*/3, MakeRestartedHistory(log_end.index + 2));
  EXPECT_EQ(plan.kept_version(), 2);
  EXPECT_EQ(plan.catalog_version(), 2);
}

TEST_F(PlanTest, CheckpointsBeforeTheEndOfARestoreAreNotContinued) {
  StopWithOutdatedNode();
  for (const uint32_t slot_index : {0, 1, 2}) WriteSlotCheckpoint(1, slot_index, /*version=*/2);
  GetDisk(1).FlipBit(ServiceKind::kLog, GetSegmentName(1), /*byte_offset=*/0);
  const auto make_plan = [&](uint64_t restored_version) {
    std::vector summaries = {cluster.ReadSummary(1)};
    // The other checkpoints are from before protocol version 7.
    summaries[0].mutable_slot_checkpoints(1)->mutable_history()->set_restored_version(
        restored_version);
    summaries[0].mutable_log()->mutable_placement()->set_protocol_version(7);
    return PlanRecovery(summaries, {.generation_id = 7});
  };
  EXPECT_EQ(make_plan(2).kept_version(), 2);
  EXPECT_THAT([&] { make_plan(3); }, IsRefusedWith("of an unfinished restore"));
}

TEST_F(PlanTest, FormerReplicaWithTheOnlyCheckpointBecomesAReplica) {
  ASSERT_TRUE(cluster.Write(MakeWrite(1)));
  cluster.TruncateAll();
  cluster.StopForRecovery();
  for (const uint32_t slot_index : {0, 1, 2}) WriteSlotCheckpoint(1, slot_index, /*version=*/1);
  std::vector summaries = {cluster.ReadSummary(0), cluster.ReadSummary(1)};
  for (wire::DirectorySummary& summary : summaries) {
    wire::ReplicaSet& replicas = *summary.mutable_log()->mutable_placement()->mutable_slots(0);
    replicas.Clear();
    replicas.add_nodes(2);
    replicas.add_home_nodes(2);
  }
  const wire::Placement placement = PlanRecovery(summaries, {.generation_id = 7}).placement();
  EXPECT_THAT(placement.slots(0).nodes(), ElementsAre(1));
}

TEST_F(PlanTest, ReturnsToTheSlotCountWhoseCheckpointsAreComplete) {
  ASSERT_TRUE(cluster.Write(MakeWrite(1)));
  cluster.TruncateAll();
  cluster.StopForRecovery();
  for (const uint32_t slot_index : {0, 1, 2}) WriteSlotCheckpoint(1, slot_index, /*version=*/1);
  std::vector summaries = {cluster.ReadSummary(1)};
  wire::Placement& split = *summaries[0].mutable_log()->mutable_placement();
  split.set_founding_slot_count(3);
  split.add_slots()->add_nodes(2);
  const wire::Placement placement = PlanRecovery(summaries, {.generation_id = 7}).placement();
  ASSERT_EQ(placement.slots_size(), 3);
  for (const wire::ReplicaSet& replicas : placement.slots())
    EXPECT_THAT(replicas.home_nodes(), ElementsAre(1));
}

TEST_F(PlanTest, RefusesInconsistentSummariesAndOptions) {
  cluster.StopForRecovery();
  std::vector summaries = {cluster.ReadSummary(0), cluster.ReadSummary(1)};
  RecoveryOptions options{.generation_id = 7};
  const auto make_plan = [&] { PlanRecovery(summaries, options); };
  EXPECT_THAT([&] { cluster.MakePlan({}); }, IsRefusedWith("no survivor has a readable log"));
  EXPECT_THAT([&] { cluster.MakePlan({1, 1}); }, IsRefusedWith("node 1 has two summaries"));
  options.new_addresses[0] = summaries[1].node().address();
  EXPECT_THAT(make_plan, IsRefusedWith("nodes 0 and 1 would both have the address original:1"));
  options.new_addresses[2] = {};
  EXPECT_THAT(make_plan, IsRefusedWith("has no summary"));
  summaries[1].clear_log();
  options.source_node = 1;
  EXPECT_THAT(make_plan, IsRefusedWith("--source-node 1 is not a survivor with a readable log"));
  summaries[1].mutable_history()->set_cluster_id(5);
  EXPECT_THAT(make_plan, IsRefusedWith("is of cluster 5;"));
}

TEST_F(PlanTest, OperatorChoosesBetweenLogsWithDifferentCommittedEntries) {
  StopWithOutdatedNode();
  std::vector summaries = {cluster.ReadSummary(0), cluster.ReadSummary(1)};
  wire::StoredLogSummary& fork = *summaries[0].mutable_log();
  fork.mutable_history()->mutable_timelines(0)->set_id(5);
  fork.mutable_committed_history()->mutable_timelines(0)->set_id(5);
  EXPECT_THAT([&] { PlanRecovery(summaries, {.generation_id = 7}); },
              IsRefusedWith("have different committed entries"));
  const wire::RecoveryPlan plan = PlanRecovery(summaries, {.generation_id = 7, .source_node = 0});
  EXPECT_EQ(plan.kept_version(), 1);
  EXPECT_FALSE(plan.survivors(0).renames_log());
  EXPECT_TRUE(plan.survivors(1).renames_log());
}

// Stores `history` in a summary whose own history is older.
using EvidenceWriter = std::function<void(wire::DirectorySummary&, const wire::History& history)>;

TEST_F(PlanTest, ReportsAnEarlierRecoveryThatHasDiscardedEntriesOfTheSource) {
  StopWithOutdatedNode();
  const wire::History recovered = cluster.MakePlan({0}).history();
  const std::vector<EvidenceWriter> writers = {
      [](auto& summary, const auto& history) { *summary.mutable_history() = history; },
      [](auto& summary, const auto& history) {
        *summary.mutable_history()->mutable_superseded_by() = history;
      },
      [](auto& summary, const auto& history) {
        *summary.add_slot_checkpoints()->mutable_history() = history;
      }};
  for (const EvidenceWriter& write_evidence : writers) {
    std::vector summaries = {cluster.ReadSummary(0), cluster.ReadSummary(1)};
    write_evidence(summaries[0], recovered);
    EXPECT_THAT([&] { PlanRecovery(summaries, {.generation_id = 7}); },
                IsRefusedWith("--source-node"));
    const wire::RecoveryPlan plan = PlanRecovery(summaries, {.generation_id = 7, .source_node = 1});
    EXPECT_TRUE(plan.survivors(0).has_seen_lost_entries());
    EXPECT_TRUE(plan.survivors(0).has_seen_discarding_recovery());
    EXPECT_EQ(GetLastTimeline(plan.history()).forced_count(), 2);

    // That recovery has continued the log of node 0.
    summaries.pop_back();
    const auto prefix_plan = PlanRecovery(summaries, {.generation_id = 7, .source_node = 0});
    EXPECT_TRUE(prefix_plan.survivors(0).has_seen_lost_entries());
    EXPECT_FALSE(prefix_plan.survivors(0).has_seen_discarding_recovery());
  }
}

TEST_F(PlanTest, VersionsSkipBeyondAllSurvivorsAtAnyClock) {
  StopWithOutdatedNode();
  std::vector summaries = {cluster.ReadSummary(0), cluster.ReadSummary(1)};
  constexpr uint64_t kSeenVersion = uint64_t{1} << 45;
  summaries[0].set_max_version(kSeenVersion);
  for (const int64_t unix_time_ms : {int64_t{0}, kOriginUnixTimeMs + 1000, 2 * kOriginUnixTimeMs}) {
    const wire::RecoveryPlan plan =
        PlanRecovery(summaries, {.generation_id = 7, .unix_time_ms = unix_time_ms});
    EXPECT_EQ(plan.source_node(), 1);
    EXPECT_GE(plan.first_version(), kSeenVersion + (uint64_t{1} << 40));
  }
}

TEST_F(PlanTest, SurvivorGetsTheRolesThatOnlyLostNodesHad) {
  cluster.StopForRecovery();
  std::vector summaries = {cluster.ReadSummary(0)};
  wire::NodeInfo& node = *summaries[0].mutable_log()->mutable_placement()->mutable_nodes(0);
  SetRoles(node, {.log = true});
  node.set_has_fixed_roles(true);
  const wire::RecoveryPlan plan = PlanRecovery(summaries, {.generation_id = 7});
  EXPECT_EQ(FormatRoles(GetRoles(plan.placement().nodes(0))), "log+forest+shard");
  EXPECT_TRUE(plan.survivors(0).has_new_roles());
}

TEST_F(PlanTest, MapOfAMovedClusterHasNoFormerAddress) {
  cluster.StopForRecovery();
  RecoveryOptions options;
  for (const NodeId node : {0, 1}) options.new_addresses[node].set_host(fmt::format("new{}", node));
  const wire::Placement placement = cluster.MakePlan({0, 1}, options).placement();
  EXPECT_THAT(placement.SerializeAsString(), testing::Not(testing::HasSubstr("original")));
  EXPECT_EQ(placement.nodes(1).address().host(), "new1");
  EXPECT_EQ(placement.founding_seeds_size(), 2);
}

}  // namespace
}  // namespace spantree
