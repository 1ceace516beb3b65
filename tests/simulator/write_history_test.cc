// The checker must reject each kind of wrong history.
#include "simulator/write_history.h"

#include <gtest/gtest.h>

#include "graph/check.h"

namespace spantree::sim {
namespace {

class WriteHistoryTest : public testing::Test {
 protected:
  // Each request has two updates.
  RequestId Send(std::optional<SessionId> session = {}, uint64_t sequence = 0, uint64_t floor = 0) {
    const RequestId id = history_.AddRequest({Update::MakeDelete(LinkId(1))}, session, sequence);
    history_.RecordAttempt(id, Version(floor));
    return id;
  }
  void Commit(RequestId id, uint64_t version) {
    history_.RecordCommit(
        {Version(version - 2), Version(version), history_.GetRequest(id).encoded_updates});
  }
  void Acknowledge(RequestId id, uint64_t version) {
    history_.RecordResponse(id, VersionRange{Version(version - 1), Version(version)});
  }
  void Fail(RequestId id, wire::ErrorCode code) { history_.RecordResponse(id, Error{code}); }

  WriteHistory& history() { return history_; }

 private:
  WriteHistory history_;
};

TEST_F(WriteHistoryTest, AcceptsEitherOutcomeOfUnknownRequest) {
  const RequestId applied = Send();
  Fail(applied, wire::OUTCOME_UNKNOWN);
  Fail(Send(), wire::OUTCOME_UNKNOWN);
  Commit(applied, 2);
  EXPECT_NO_THROW(history().CheckNothingLost());
}

TEST_F(WriteHistoryTest, RejectsSecondApplication) {
  const RequestId id = Send();
  Commit(id, 2);
  EXPECT_THROW(Commit(id, 4), InvariantViolation);
}

TEST_F(WriteHistoryTest, RejectsGapAndReusedVersion) {
  Commit(Send(), 2);
  EXPECT_THROW(Commit(Send(), 6), InvariantViolation);
  EXPECT_THROW(Commit(Send(), 2), InvariantViolation);
}

TEST_F(WriteHistoryTest, RejectsRefusalOfAppliedRequest) {
  const RequestId id = Send();
  Commit(id, 2);
  EXPECT_THROW(Fail(id, wire::UNAVAILABLE), InvariantViolation);
}

TEST_F(WriteHistoryTest, RejectsLostOrMovedAcknowledgedRequest) {
  const RequestId id = Send();
  Acknowledge(id, 4);
  EXPECT_THROW(history().CheckNothingLost(), InvariantViolation);
  EXPECT_THROW(Commit(id, 2), InvariantViolation);
}

TEST_F(WriteHistoryTest, RejectsShiftedVersionsOfRequestInEpochBeforeGap) {
  const RequestId id = Send();
  Commit(id, 2);
  history().RecordCommit({Version(2), Version(102)});
  Acknowledge(id, 102);
  EXPECT_NO_THROW(history().CheckNothingLost());
  history().RecordEpoch(Version(2));
  EXPECT_THROW(history().CheckNothingLost(), InvariantViolation);
}

TEST_F(WriteHistoryTest, RejectsUnshiftedVersionsOfRequestInEpochAfterGap) {
  const RequestId id = Send();
  Commit(id, 2);
  history().RecordCommit({Version(2), Version(102)});
  history().RecordEpoch(Version(102));
  Acknowledge(id, 2);
  EXPECT_THROW(history().CheckNothingLost(), InvariantViolation);
}

TEST_F(WriteHistoryTest, RejectsSequenceOutOfOrder) {
  EXPECT_THROW(Commit(Send(SessionId(1), 2), 2), InvariantViolation);
}

TEST_F(WriteHistoryTest, RejectsVersionThatWasSeenBeforeTheRequest) {
  EXPECT_THROW(Commit(Send({}, 0, /*floor=*/2), 2), InvariantViolation);
}

TEST_F(WriteHistoryTest, RejectsReadInsideRequest) {
  Commit(Send(), 2);
  EXPECT_THROW(history().model().GetForest(Version(1)), InvariantViolation);
}

}  // namespace
}  // namespace spantree::sim
