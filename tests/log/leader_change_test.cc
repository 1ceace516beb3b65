// What must not cause a change of the leader, and what must survive one.
#include <gmock/gmock.h>

#include "log/log_cluster.h"

namespace spantree {
namespace {

using namespace std::chrono_literals;

TEST(LeaderChangeTest, SlowCompactionCausesNoElection) {
  LogCluster cluster(3, MakeOptionsWithoutEpochs());
  const SessionId session = cluster.CreateSession().value();
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 1)));
  const NodeId leader = cluster.WaitForLeader();
  const uint64_t term = cluster.GetService(leader).GetStatus().term;
  cluster.GetMachine(leader).SetComputationCost(Computation::kSessionCopy, 1s);
  cluster.TruncateAll();
  EXPECT_TRUE(cluster.Write(MakeSessionWrite(session, 2)));
  const uint64_t header_bytes = cluster.GetService(leader).GetStatus().entry_header_bytes;
  cluster.world().RunFor(1s);
  EXPECT_EQ(cluster.GetService(leader).GetStatus().term, term);
  EXPECT_LT(cluster.GetService(leader).GetStatus().entry_header_bytes, header_bytes);
}

TEST(LeaderChangeTest, SnapshotOfTheLeaderOvertakesASlowCompaction) {
  LogCluster cluster(3, MakeOptionsWithoutEpochs());
  const SessionId session = cluster.CreateSession().value();
  const NodeId follower = cluster.GetOtherMember(cluster.WaitForLeader());
  cluster.GetMachine(follower).SetComputationCost(Computation::kSessionCopy, 10s);
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 1)));
  cluster.TruncateAll();
  cluster.world().Isolate({follower});
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 2)));
  cluster.TruncateAll();
  cluster.network().Heal();
  cluster.world().RunFor(11s);
  EXPECT_EQ(cluster.GetService(follower).GetBounds().truncated_version, Version(2));
}

TEST(LeaderChangeTest, BulkQuietTimeSurvivesAnElectionButNoRestart) {
  for (const bool restarts_all : {false, true}) {
    LogCluster cluster(3, MakeOptionsWithoutEpochs());
    ASSERT_TRUE(cluster.Write(MakeWrite(1)));
    restarts_all ? cluster.RestartAll() : cluster.GetMachine(cluster.WaitForLeader()).Crash();
    cluster.WaitForLeader();
    WriteRequest write = MakeWrite(2);
    write.bulk_role = BulkRole::kContinuation;
    ASSERT_TRUE(cluster.Write(write));
    cluster.WaitUntilSettled();
    EXPECT_EQ(cluster.Read({.after_version = Version(1)}).value().updates.at(0).bulk_role,
              restarts_all ? BulkRole::kStart : BulkRole::kNone);
  }
}

}  // namespace
}  // namespace spantree
