// Exactly-once writes.
#include <gmock/gmock.h>

#include "log/log_cluster.h"

namespace spantree {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class SessionTest : public testing::Test {
 protected:
  Result<VersionRange> Write(uint64_t sequence, uint32_t update_count = 1) {
    return cluster.Write(MakeSessionWrite(session, sequence, update_count));
  }

  void SetVerdict(bool (wire::LogMessage::*has_body)() const, sim::Verdict verdict) {
    cluster.network().SetFilter([=](const sim::Envelope& envelope) {
      return (envelope.message.log().*has_body)() ? verdict : sim::Verdict::kDeliver;
    });
  }

  LogCluster cluster{3, MakeOptionsWithoutEpochs()};
  SessionId session = cluster.CreateSession().value();
};

TEST_F(SessionTest, RetryReturnsTheOriginalVersionsWithinTheWindow) {
  for (uint64_t sequence = 1; sequence <= 33; ++sequence) ASSERT_TRUE(Write(sequence, 2));
  EXPECT_EQ(Write(2, 2).value(), MakeRange(3, 4));
  EXPECT_EQ(Write(33, 2).value(), MakeRange(65, 66));
  EXPECT_EQ(GetErrorCode(Write(1, 2)), wire::SEQUENCE_CONFLICT);
  EXPECT_EQ(GetErrorCode(Write(33 + 33)), wire::SEQUENCE_CONFLICT);
  EXPECT_EQ(cluster.ReadBounds().value().last_version, Version(66));
}

TEST_F(SessionTest, SequenceReusedForOtherUpdatesIsRefused) {
  ASSERT_TRUE(Write(1));
  WriteRequest other = MakeWrite(99);
  other.session = session;
  other.sequence = 1;
  EXPECT_EQ(GetErrorCode(cluster.Write(other)), wire::SEQUENCE_CONFLICT);
}

TEST_F(SessionTest, InvalidRequestsAreRefused) {
  EXPECT_EQ(GetErrorCode(Write(0)), wire::INVALID_ARGUMENT);
  EXPECT_EQ(GetErrorCode(Write(1, 0)), wire::INVALID_ARGUMENT);
  EXPECT_EQ(GetErrorCode(Write(1, kMaxUpdatesPerRequest + 1)), wire::TOO_LARGE);
  for (const SessionId unknown : {SessionId(0), session + 1}) {
    EXPECT_EQ(GetErrorCode(cluster.Write(MakeSessionWrite(unknown, 1))), wire::SESSION_EXPIRED);
  }
}

TEST_F(SessionTest, RequestsInFlightApplyInSequenceOrder) {
  std::map<uint64_t, Future<VersionRange>> futures;
  for (uint64_t sequence = 32; sequence >= 1; --sequence) {
    futures[sequence] = cluster.StartWrite(MakeSessionWrite(session, sequence));
  }
  for (const auto& [sequence, future] : futures) {
    EXPECT_EQ(cluster.WaitForResult(future).value(), MakeRange(sequence, sequence));
  }
}

TEST_F(SessionTest, RequestAfterAGapIsRefusedForRetry) {
  EXPECT_EQ(GetErrorCode(Write(2)), wire::UNAVAILABLE);
  EXPECT_EQ(Write(1).value(), MakeRange(1, 1));
  EXPECT_EQ(Write(2).value(), MakeRange(2, 2));
}

TEST_F(SessionTest, DeduplicationStateSurvivesTruncationAndSnapshots) {
  SetVerdict(&wire::LogMessage::has_proposal_reply, sim::Verdict::kDrop);
  ASSERT_EQ(GetErrorCode(Write(1, 5)), wire::OUTCOME_UNKNOWN);
  cluster.network().SetFilter(nullptr);
  cluster.TruncateAll();

  // Every member in turn is emptied and restored from a snapshot, so the last leader is one too.
  for (const NodeId member : cluster.members()) {
    cluster.GetMachine(member).Crash();
    cluster.GetMachine(member).disk().Erase();
    cluster.GetMachine(member).Start();
    cluster.WaitUntilSettled();
    ASSERT_EQ(cluster.GetService(member).GetBounds().truncated_version, Version(5));
  }
  cluster.RestartAll();
  cluster.WaitUntilSettled();
  EXPECT_EQ(Write(1, 5).value(), MakeRange(1, 5));
  EXPECT_EQ(Write(2).value(), MakeRange(6, 6));
}

TEST_F(SessionTest, RetryThatOutlivesItsSessionIsRefused) {
  ASSERT_TRUE(Write(1));
  SetVerdict(&wire::LogMessage::has_proposal, sim::Verdict::kHold);
  ASSERT_EQ(GetErrorCode(Write(1)), wire::OUTCOME_UNKNOWN);
  cluster.network().SetFilter(nullptr);
  cluster.world().RunFor(LogOptions().session_timeout + 2s);
  EXPECT_EQ(cluster.GetService(cluster.WaitForLeader()).GetStatus().session_count, 0);

  cluster.network().ReleaseHeldMessages();
  EXPECT_EQ(GetErrorCode(Write(1)), wire::SESSION_EXPIRED);
  EXPECT_NE(cluster.CreateSession().value(), session);
  EXPECT_THAT(cluster.ReadLinkIds(), ElementsAre(1));
}

TEST_F(SessionTest, ClockOfANewLeaderDoesNotExpireSessions) {
  const NodeId leader = cluster.WaitForLeader();
  for (const size_t distance : {1, 2}) {
    cluster.GetMachine(cluster.GetOtherMember(leader, distance)).AdvanceClock(100h);
  }
  cluster.GetMachine(leader).Crash();
  cluster.WaitForLeader();
  EXPECT_TRUE(Write(1));
}

TEST_F(SessionTest, DeposedLeaderDoesNotCallANewerSessionExpired) {
  const NodeId old_leader = cluster.WaitForLeader();
  cluster.world().Isolate({old_leader});
  cluster.GetMachine(old_leader).Pause();
  session = cluster.CreateSession().value();

  cluster.IsolateWithNewClient(old_leader);
  cluster.GetMachine(old_leader).Resume();
  ASSERT_TRUE(cluster.GetService(old_leader).IsServingLeader());
  EXPECT_EQ(GetErrorCode(Write(1)), wire::UNAVAILABLE);
}

TEST_F(SessionTest, WriteWithoutASessionIsAppliedOnceDespiteDuplicationAndALostReply) {
  cluster.network().options().duplication_probability = 1;
  SetVerdict(&wire::LogMessage::has_proposal_reply, sim::Verdict::kDrop);
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeWrite(7))), wire::OUTCOME_UNKNOWN);
  EXPECT_THAT(cluster.ReadLinkIds(), ElementsAre(7));
}

TEST(SessionLimitTest, TableIsBoundedAndFreedByExpiry) {
  LogCluster cluster(1, {.session_timeout = 5s, .max_sessions = 1});
  ASSERT_TRUE(cluster.CreateSession());
  EXPECT_EQ(GetErrorCode(cluster.CreateSession()), wire::OVERLOADED);
  cluster.world().RunFor(7s);
  EXPECT_TRUE(cluster.CreateSession());
}

}  // namespace
}  // namespace spantree
