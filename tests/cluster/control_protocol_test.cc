#include <gtest/gtest.h>

#include "cluster/control_transcript.h"
#include "graph/check.h"

namespace spantree {
namespace {

using std::chrono_literals::operator""s;
using Lines = ControlTranscript::Lines;

// The failed replica leaves only once the substitute serves, one interval later.
Lines ReplaceNode4(double start_seconds) {
  return {fmt::format("{} s: moving slot 0 from nodes [3 4 5] to nodes [3 5 6 4]", start_seconds),
          fmt::format("{} s: moving slot 0 from nodes [3 5 6 4] to nodes [3 5 6]",
                      start_seconds + 0.25)};
}

void ReportLoadingSlots(wire::ServiceReport& report) {
  if (static_cast<ServiceKind>(report.service()) != ServiceKind::kShard) return;
  for (wire::ReplicaReport& replica : *report.mutable_replicas()) replica.set_is_serving(false);
}

void ReportStorageFailure(wire::ServiceReport& report) {
  report.set_has_storage_failure(true);
  for (wire::ReplicaReport& replica : *report.mutable_replicas()) {
    replica.set_stall_ms(1);
    replica.set_checkpoint_version(0);
  }
}

TEST(ControlProtocolTest, ReplacesASilentReplicaAfterTheTimeoutAndThenTruncates) {
  ControlTranscript leader;
  EXPECT_EQ(leader.RequestStatus(), Lines{"healthy, shard 6 idle"});
  leader.down_nodes = {4};
  leader.CheckpointVersion(5);
  EXPECT_EQ(leader.Run(10s), Lines());
  EXPECT_EQ(leader.RequestStatus(), Lines{"degraded, shard 4 unreachable, shard 6 idle"});
  EXPECT_EQ(leader.Run(2s), (Lines{"0.25 s: moving slot 0 from nodes [3 4 5] to nodes [3 5 6 4]",
                                   "0.5 s: moving slot 0 from nodes [3 5 6 4] to nodes [3 5 6]",
                                   "0.75 s: truncate at 5"}));
  leader.down_nodes = {};
  EXPECT_EQ(leader.Run(2s), (Lines{"0.25 s: moving slot 0 from nodes [3 5 6] to nodes [3 4 5 6]",
                                   "0.5 s: moving slot 0 from nodes [3 4 5 6] to nodes [3 4 5]"}));
}

TEST(ControlProtocolTest, ReportRestartsTheTimeout) {
  ControlTranscript leader;
  leader.down_nodes = {4};
  EXPECT_EQ(leader.Run(9s), Lines());
  leader.down_nodes = {};
  EXPECT_EQ(leader.Run(1s), Lines());
  leader.down_nodes = {4};
  EXPECT_EQ(leader.Run(11s), ReplaceNode4(10.25));
}

TEST(ControlProtocolTest, TimeoutContinuesInTheNextTermAndExcludesTheTimeWithoutALeader) {
  ControlTranscript leader;
  leader.down_nodes = {4};
  EXPECT_EQ(leader.Run(6s), Lines());
  EXPECT_EQ(leader.Restart(/*downtime=*/60s), Lines());
  EXPECT_EQ(leader.Run(5s), ReplaceNode4(4.5));
}

TEST(ControlProtocolTest, PauseOfTheLeaderExtendsNoOutage) {
  ControlTranscript leader;
  leader.down_nodes = {4};
  EXPECT_EQ(leader.Run(6s), Lines());
  leader.Pause(60s);
  EXPECT_EQ(leader.Run(5s), ReplaceNode4(4.25));
}

TEST(ControlProtocolTest, ReplacesAReplicaThatCannotCheckpointOnlyWhileAnotherWorks) {
  ControlTranscript leader;
  for (const NodeId node : {3, 4, 5}) leader.faults[node] = ReportStorageFailure;
  EXPECT_EQ(leader.Run(20s), Lines());
  leader.faults.erase(3);
  leader.faults.erase(5);
  EXPECT_EQ(leader.Run(1s), ReplaceNode4(0.25));
}

TEST(ControlProtocolTest, RetainsTheLogForAFailedReplicaWithoutASubstitute) {
  ControlTranscript leader(/*node_count=*/6);
  for (const NodeId node : {0, 1, 2}) leader.faults[node] = ReportStorageFailure;
  leader.down_nodes = {4};
  EXPECT_EQ(leader.Run(11s), (Lines{"10.25 s: moving slot 0 from nodes [3 4 5] to nodes [3 5 4]",
                                    "10.25 s: retain the log"}));
  leader.context.status.is_full = true;
  EXPECT_EQ(leader.Run(1s), Lines{"0.25 s: refuse writes and sessions: DISK_FULL"});
  leader.down_nodes = {};
  EXPECT_EQ(leader.Run(1s),
            (Lines{"0.25 s: moving slot 0 from nodes [3 5 4] to nodes [3 4 5]",
                   "0.25 s: release the log", "0.25 s: accept writes and sessions"}));
}

TEST(ControlProtocolTest, TruncatesAtTheLowestClaimOfItsOwnTerm) {
  ControlTranscript leader;
  leader.CheckpointVersion(9);
  leader.faults[5] = [](wire::ServiceReport& report) {
    for (wire::ReplicaReport& replica : *report.mutable_replicas())
      replica.set_checkpoint_version(4);
  };
  EXPECT_EQ(leader.Run(1s), Lines{"0.25 s: truncate at 4"});
  // The first reports of a term may be those of earlier boots.
  leader.faults.clear();
  ++leader.context.status.term;
  EXPECT_EQ(leader.Run(1s), Lines{"0.5 s: truncate at 9"});
}

TEST(ControlProtocolTest, RefusesWritesAndKeepsAllFailedReplicasWhileNoSubstituteCanLoad) {
  ControlTranscript leader;
  leader.down_nodes = {3, 4, 5};
  for (const NodeId node : {0, 1, 2, 6}) leader.faults[node] = ReportLoadingSlots;
  EXPECT_EQ(leader.Run(60s),
            (Lines{"1.75 s: refuse writes: UNAVAILABLE",
                   "10.25 s: moving slot 0 from nodes [3 4 5] to nodes [6 0 1 3 4 5]"}));
  leader.down_nodes = {};
  EXPECT_EQ(leader.Run(1s),
            (Lines{"0.25 s: moving slot 0 from nodes [6 0 1 3 4 5] to nodes [3 4 5]",
                   "0.25 s: accept writes"}));
}

TEST(ControlProtocolTest, RefusesPutsUntilAFullNodeIsReplacedAlsoAfterARestart) {
  ControlTranscript leader;
  leader.faults[4] = [](wire::ServiceReport& report) { report.set_is_memory_full(true); };
  EXPECT_EQ(leader.Run(1s), Lines{"0.25 s: refuse puts: MEMORY_FULL"});
  leader.down_nodes = {4};
  EXPECT_EQ(leader.Restart(/*downtime=*/1s), Lines());
  EXPECT_EQ(
      leader.Run(11s),
      (Lines{"10.5 s: moving slot 0 from nodes [3 4 5] to nodes [3 5 6 4]", "10.5 s: accept puts",
             "10.75 s: moving slot 0 from nodes [3 5 6 4] to nodes [3 5 6]"}));
}

TEST(ControlProtocolTest, NewLeaderIsNotHealthyUntilAnEpochCoversItsInheritedWrites) {
  ControlTranscript leader(/*node_count=*/6);
  leader.context.bounds.last_version = Version(3);
  ++leader.context.status.term;
  EXPECT_EQ(leader.RequestStatus(), Lines());  // No replica has had the time to report.
  EXPECT_EQ(leader.RequestDrain(4), Lines{"redirect"});
  leader.Run(1s);
  EXPECT_EQ(leader.RequestStatus(), Lines{"degraded"});
  leader.CheckpointVersion(3);
  EXPECT_EQ(leader.RequestStatus(), Lines{"healthy"});
}

TEST(ControlProtocolTest, SilentProbeMakesTheClusterUnhealthyOnlyIfItsNodeHasAReplica) {
  ControlTranscript leader;
  wire::HealthReply probes;
  probes.add_silent_nodes(6);
  EXPECT_EQ(leader.RequestStatus(probes), Lines{"healthy, shard 6 idle"});
  probes.add_silent_nodes(5);
  EXPECT_EQ(leader.RequestStatus(probes), Lines{"degraded, shard 6 idle"});
}

TEST(ControlProtocolTest, DrainsANodeOnlyIfTheOthersCanHoldItsReplicas) {
  ControlTranscript leader;
  EXPECT_EQ(leader.RequestDrain(4), Lines{"node 4 at host:7004 becomes gateway"});
  EXPECT_EQ(leader.Run(3s), ReplaceNode4(0.75));  // Moves pause after each revision.
  EXPECT_EQ(leader.RequestDrain(4), Lines{"reply"});
  EXPECT_EQ(leader.RequestDrain(5), Lines{"INVALID_ARGUMENT"});
}

TEST(ControlProtocolTest, ReportsForAnotherTermViolateAnInvariant) {
  ControlTranscript leader;
  ++leader.context.status.term;
  wire::ReportBatch batch;
  EXPECT_THROW(leader.protocol().HandleReports(3, batch), InvariantViolation);
}

}  // namespace
}  // namespace spantree
