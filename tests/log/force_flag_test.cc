// The scenarios in which --force-log-recovery of earlier releases had to act exactly once. A
// recovery plan has the same duty.
#include <gmock/gmock.h>

#include <ctime>

#include "graph/check.h"
#include "log/log_cluster.h"
#include "log/log_state.h"
#include "raft/raft.h"

namespace spantree {
namespace {

Entry MakeCommandEntry(const EntryHeader& previous, const wire::LogCommand& command) {
  return MakeEntry(previous, EntryKind::kCommand, command.SerializeAsString());
}

StoredLog MakeLogWithSessions(uint64_t session_count, bool is_compacted) {
  StoredLog stored{.hard_state = {.term = 1}, .entries = {MakeCommandEntry({.term = 1}, {})}};
  for (uint64_t id = 1; id <= session_count; ++id) {
    wire::LogCommand command;
    command.set_create_session(id);
    stored.entries.push_back(MakeCommandEntry(stored.GetLastHeader(), command));
  }
  if (!is_compacted) return stored;
  LogState state{Snapshot()};
  for (const Entry& entry : stored.entries) state.Apply(entry);
  return {.hard_state = stored.hard_state, .snapshot = state.MakeSnapshot()};
}

// Returns the CPU time in seconds.
double MeasureRefusedPreVotes(StoredLog stored) {
  RaftConfig config{.self = 0, .boot_nonce = 1};
  for (const NodeId voter : {0, 1, 2}) config.known_members.add_voters(voter);
  Raft raft(config, std::move(stored));
  wire::RaftMessage request;
  request.set_term(2);
  request.mutable_vote_request()->set_is_pre_vote(true);
  const std::clock_t start = std::clock();
  for (int vote_count = 0; vote_count < 500; ++vote_count) {
    raft.HandleMessage(1, request);
    const wire::VoteResponse response = raft.TakeOutput().messages.at(0).body.vote_response();
    EXPECT_FALSE(response.is_granted());
  }
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

TEST(ForceFlagTest, CostOfARefusedVoteIsIndependentOfTheSessionCount) {
  for (const bool is_compacted : {false, true}) {
    const double baseline_seconds = MeasureRefusedPreVotes(MakeLogWithSessions(0, is_compacted));
    EXPECT_LT(MeasureRefusedPreVotes(MakeLogWithSessions(50'000, is_compacted)),
              10 * baseline_seconds + 0.1)
        << "is_compacted=" << is_compacted;
  }
}

uint64_t ReadRecoveryCount(LogCluster& cluster) {
  cluster.WaitUntilSettled();
  return cluster.ReadBounds().value().forced_recovery_count;
}

TEST(RejoiningTest, ForcedRecoveryElectsTheHighestLogOfAMajority) {
  LogCluster cluster(3, MakeOptionsWithoutEpochs());
  cluster.GetMachine(1).Crash();
  cluster.WaitForLeader();
  ASSERT_TRUE(cluster.Write(MakeWrite(1)));
  const wire::RecoveryPlan plan = cluster.RecoverFrom({1, 2});
  EXPECT_EQ(cluster.FindLeader(), 2);
  EXPECT_EQ(cluster.Write(MakeWrite(2)).value().last, Version(plan.first_version() + 1));
  EXPECT_THAT(cluster.ReadLinkIds(), testing::ElementsAre(1, 2));
}

TEST(RejoiningTest, ForceFlagWorksAgainOnlyAfterAStartWithoutIt) {
  LogCluster cluster(3, MakeOptionsWithoutEpochs());
  const wire::RecoveryPlan plan = cluster.RecoverFrom({0, 1, 2});
  cluster.StopForRecovery();
  for (const NodeId member : {1, 2}) {
    EXPECT_EQ(cluster.ApplyPlan(member, plan), ApplyResult::kAlreadyApplied);
    cluster.GetMachine(member).Start();
  }
  cluster.world().RunFor(std::chrono::seconds(10));
  EXPECT_FALSE(cluster.FindLeader());
  cluster.RecoverFrom({1, 2});
  EXPECT_EQ(ReadRecoveryCount(cluster), 2);
}

TEST(RejoiningTest, ForceFlagThatWasNotNeededIsUsedUpToo) {
  LogCluster cluster(3, MakeOptionsWithoutEpochs());
  cluster.StopForRecovery();
  const wire::RecoveryPlan plan = cluster.MakePlan({1, 2});
  cluster.RestartAll();
  EXPECT_EQ(ReadRecoveryCount(cluster), 0);
  cluster.StopForRecovery();
  for (const NodeId member : {1, 2}) EXPECT_THROW(cluster.ApplyPlan(member, plan), InputError);
}

TEST(RejoiningTest, ForceFlagUseIsDurableBeforeTheElectionSucceeds) {
  for (int delay_ms = 0; delay_ms < 600; delay_ms += 7) {
    SCOPED_TRACE(delay_ms);
    LogCluster cluster(3, MakeOptionsWithoutEpochs());
    ASSERT_TRUE(cluster.Write(MakeWrite(1)));
    cluster.StopForRecovery();
    const wire::RecoveryPlan plan = cluster.MakePlan({1, 2});
    for (const NodeId member : {1, 2}) {
      // The power losses then fall between all writes of the election.
      cluster.GetMachine(member).disk().options().sync_latency = std::chrono::milliseconds(10);
      cluster.ApplyPlan(member, plan);
      cluster.GetMachine(member).Start();
    }
    cluster.world().RunFor(std::chrono::milliseconds(delay_ms));
    for (const NodeId member : {1, 2}) cluster.GetMachine(member).CutPower();
    for (const NodeId member : {1, 2}) cluster.GetMachine(member).Start();
    EXPECT_EQ(ReadRecoveryCount(cluster), 1);
    EXPECT_THAT(cluster.ReadLinkIds(), testing::ElementsAre(1));
  }
}

TEST(RejoiningTest, ForceFlagHasNoEffectOnAnEmptyDisk) {
  LogCluster cluster(3, MakeOptionsWithoutEpochs());
  cluster.StopForRecovery();
  const wire::RecoveryPlan plan = cluster.MakePlan({1, 2});
  cluster.GetMachine(2).disk().Erase();
  EXPECT_THROW(cluster.ApplyPlan(2, plan), InputError);
  EXPECT_THROW(cluster.MakePlan({1, 2}), InputError);
  EXPECT_EQ(cluster.GetMachine(2).disk().GetUsedBytes(), 0);
}

}  // namespace
}  // namespace spantree
