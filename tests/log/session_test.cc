// Exactly-once writes.
#include <gmock/gmock.h>

#include "log/log_cluster.h"
#include "log/session_table.h"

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

TEST_F(SessionTest, IdleSessionExpiresAlthoughTheLeaderKeepsChanging) {
  ASSERT_TRUE(Write(1));
  constexpr Duration kTermDuration = 30s;
  for (Duration time{}; time < 2 * LogOptions().session_timeout; time += kTermDuration) {
    cluster.world().RunFor(kTermDuration);
    const NodeId leader = cluster.WaitForLeader();
    if (time + 2 * kTermDuration < LogOptions().session_timeout) {
      ASSERT_EQ(cluster.GetService(leader).GetStatus().session_count, 1);
    }
    cluster.GetMachine(leader).Crash();
    cluster.GetMachine(leader).Start();
    cluster.WaitUntilSettled();
  }
  EXPECT_EQ(GetErrorCode(Write(2)), wire::SESSION_EXPIRED);
}

TEST(ShortTermTest, IdleSessionExpiresAlthoughNoTermLastsASecond) {
  LogOptions options = MakeOptionsWithoutEpochs();
  options.session_timeout = 10s;
  LogCluster cluster(3, options);
  ASSERT_TRUE(cluster.CreateSession());
  for (int term = 0; term < 30; ++term) {
    const NodeId leader = cluster.WaitUntilSettled();
    cluster.world().RunFor(500ms);
    cluster.GetService(leader).TransferLeadership(cluster.GetOtherMember(leader));
    cluster.WaitUntil([&] { return cluster.FindLeader().value_or(leader) != leader; });
  }
  EXPECT_EQ(cluster.GetService(cluster.WaitUntilSettled()).GetStatus().session_count, 0);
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

TEST_F(SessionTest, ClosingIsIdempotentAndRefusesRetriesAndDelayedWrites) {
  ASSERT_TRUE(Write(1));
  SetVerdict(&wire::LogMessage::has_proposal, sim::Verdict::kHold);
  ASSERT_EQ(GetErrorCode(Write(2)), wire::OUTCOME_UNKNOWN);
  cluster.network().SetFilter(nullptr);
  wire::CatalogRequest request;
  request.set_close_session(session.value);
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_TRUE(cluster.WaitForResult(
        cluster.StartCall<wire::CatalogReply>(&LogClient::CallCatalog, request)));
  }
  cluster.network().ReleaseHeldMessages();
  EXPECT_EQ(GetErrorCode(Write(2)), wire::SESSION_EXPIRED);
  cluster.RestartAll();
  EXPECT_EQ(cluster.GetService(cluster.WaitUntilSettled()).GetStatus().session_count, 0);
  EXPECT_EQ(GetErrorCode(Write(1)), wire::SESSION_EXPIRED);
  EXPECT_THAT(cluster.ReadLinkIds(), ElementsAre(1));
}

class SessionEvictionTest : public SessionTest {
 protected:
  static constexpr uint64_t kMaxSessionCount = 40;  // Of those without a write.

  void SetUp() override {
    cluster.options().max_session_table_bytes = kMaxSessionCount * Session().GetByteCount();
    cluster.RestartAll();
    cluster.WaitUntilSettled();
  }
  SessionId AbandonSession(uint64_t write_count) {
    const SessionId id = cluster.CreateSession().value();
    for (uint64_t sequence = 1; sequence <= write_count; ++sequence) {
      EXPECT_TRUE(cluster.Write(MakeSessionWrite(id, sequence)));
    }
    return id;
  }
};

TEST_F(SessionEvictionTest, AbandonedSessionsBlockNoNewWriterAndAreNeverAppliedAgain) {
  for (const uint64_t write_count : {5, 2, 1, 0}) {
    const SessionId first_id = AbandonSession(std::max<uint64_t>(write_count, 1));
    for (uint64_t index = 0; index < 5 * kMaxSessionCount; ++index) {
      // Two clients overlap, so the newest session is not the only one that has to be kept.
      session = cluster.CreateSession().value();
      AbandonSession(write_count);
      ASSERT_TRUE(Write(1)) << write_count;
      ASSERT_LE(cluster.GetService(cluster.WaitForLeader()).GetStatus().session_count,
                kMaxSessionCount + 1);
    }
    cluster.TruncateAll();
    cluster.RestartAll();
    cluster.WaitUntilSettled();
    EXPECT_EQ(GetErrorCode(cluster.Write(MakeSessionWrite(first_id, 1))), wire::SESSION_EXPIRED);
  }
}

TEST_F(SessionEvictionTest, RegularWriterOutlastsNewerSessionsThatWroteOnce) {
  for (uint64_t sequence = 1; sequence <= kSessionWindow; ++sequence) ASSERT_TRUE(Write(sequence));
  for (uint64_t index = 0; index < 5 * kMaxSessionCount; ++index) AbandonSession(1);
  EXPECT_EQ(Write(1).value(), MakeRange(1, 1));
}

TEST_F(SessionEvictionTest, TableThatGrowsByWritesAloneIsBounded) {
  for (uint64_t index = 1; index < kMaxSessionCount; ++index) AbandonSession(0);
  const LogService& leader = cluster.GetService(cluster.WaitForLeader());
  ASSERT_EQ(leader.GetStatus().session_count, kMaxSessionCount);
  for (uint64_t sequence = 1; sequence <= 40; ++sequence) ASSERT_TRUE(Write(sequence));
  cluster.world().RunFor(2s);
  // The 32 retained results are as large as 6 sessions, and one more frees 1/64 of the table.
  EXPECT_EQ(leader.GetStatus().session_count, kMaxSessionCount - 7);
}

}  // namespace
}  // namespace spantree
