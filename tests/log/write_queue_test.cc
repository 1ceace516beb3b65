// Writes that wait at the leader for the replicas' memory reports.
#include <gmock/gmock.h>

#include "log/log_cluster.h"

namespace spantree {
namespace {

using std::chrono_literals::operator""ms;

class WriteQueueTest : public testing::Test {
 protected:
  // An epoch covers 60 puts that no report has counted, so 60 further ones exceed the budget.
  void SetUp() override {
    session = cluster.CreateSession().value();
    ASSERT_TRUE(cluster.Write(MakeWrite(1, 60)));
    ASSERT_TRUE(cluster.CommitDelta(1, 60));
    SetAccountedVersion(0);
  }

  void SetAccountedVersion(uint64_t version) {
    cluster.GetService(leader).SetPutLimit({{{Version(version), 100}}, /*is_complete=*/true});
  }

  Future<VersionRange> StartQueuedWrite(WriteRequest request) {
    Future<VersionRange> future = cluster.StartWrite(std::move(request));
    cluster.world().RunFor(100ms);
    EXPECT_FALSE(future->has_value());
    return future;
  }

  LogCluster cluster{3, MakeOptionsWithoutEpochs()};
  const NodeId leader = cluster.WaitForLeader();
  SessionId session;
};

TEST_F(WriteQueueTest, LaterWriteDoesNotOvertakeAQueuedWrite) {
  const auto first = StartQueuedWrite(MakeWrite(1, 60));
  const auto second = StartQueuedWrite(MakeWrite(1));
  SetAccountedVersion(60);
  EXPECT_EQ(cluster.WaitForResult(first).value(), MakeRange(61, 120));
  EXPECT_EQ(cluster.WaitForResult(second).value(), MakeRange(121, 121));
}

TEST_F(WriteQueueTest, BacklogIsLimitedByTheMemoryOfTheForestNodes) {
  cluster.GetService(leader).SetPutLimit({.max_backlog_update_count = 100});
  EXPECT_TRUE(cluster.Write(MakeWrite(1, 150)));
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeWrite(1))), wire::OVERLOADED);
  ASSERT_TRUE(cluster.CommitDelta(2, 210));
  EXPECT_TRUE(cluster.Write(MakeWrite(1)));
}

TEST_F(WriteQueueTest, RetryOfAQueuedWriteGetsItsVersions) {
  const auto original = StartQueuedWrite(MakeSessionWrite(session, 1, 60));
  const auto retry = StartQueuedWrite(MakeSessionWrite(session, 1, 60));
  cluster.world().RunFor(1000ms);  // Both are also resent.
  SetAccountedVersion(60);
  cluster.world().RunFor(200ms);
  for (const auto& future : {original, retry}) {
    EXPECT_TRUE(future->has_value());
    EXPECT_EQ(cluster.WaitForResult(future).value(), MakeRange(61, 120));
  }
}

TEST_F(WriteQueueTest, TimeoutRefusesTheWriteAndSuspendsTheQueueUntilAPutIsAppended) {
  EXPECT_EQ(GetErrorCode(cluster.WaitForResult(StartQueuedWrite(MakeWrite(1, 60)))),
            wire::OVERLOADED);
  const Duration start_time = cluster.world().GetTime();
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeWrite(1, 60))), wire::OVERLOADED);
  EXPECT_LT(cluster.world().GetTime() - start_time, 100ms);

  EXPECT_EQ(cluster.Write(MakeWrite(1)).value(), MakeRange(61, 61));
  const auto write = StartQueuedWrite(MakeWrite(1, 60));
  SetAccountedVersion(60);
  EXPECT_EQ(cluster.WaitForResult(write).value(), MakeRange(62, 121));
}

TEST_F(WriteQueueTest, RefusalOfAResentWriteHasAKnownOutcome) {
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeSessionWrite(session, 1, 60))), wire::OVERLOADED);
  SetAccountedVersion(60);
  EXPECT_EQ(cluster.Write(MakeWrite(1)).value(), MakeRange(61, 61));
}

TEST_F(WriteQueueTest, PutBetweenTwoCopiesDoesNotSeparateTheirRefusals) {
  const auto resent_write = StartQueuedWrite(MakeSessionWrite(session, 1, 60));
  const auto small_write = StartQueuedWrite(MakeWrite(1));
  EXPECT_EQ(GetErrorCode(cluster.WaitForResult(resent_write)), wire::OVERLOADED);
  EXPECT_EQ(cluster.WaitForResult(small_write).value(), MakeRange(61, 61));
}

TEST_F(WriteQueueTest, NoWriteWaitsForAReplicaThatDoesNotServe) {
  cluster.GetService(leader).SetPutLimit(
      {{{.byte_count = 100, .is_serving = false}}, /*is_complete=*/true});
  const Duration start_time = cluster.world().GetTime();
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeWrite(1, 60))), wire::OVERLOADED);
  EXPECT_LT(cluster.world().GetTime() - start_time, 100ms);
}

TEST_F(WriteQueueTest, QueuedWriteOutlastsOneReportWithTooLowABudget) {
  const auto write = StartQueuedWrite(MakeWrite(1, 60));
  cluster.GetService(leader).SetPutLimit({{{Version(60), 50}}, /*is_complete=*/true});
  cluster.world().RunFor(300ms);
  SetAccountedVersion(60);
  EXPECT_TRUE(cluster.WaitForResult(write));
}

TEST_F(WriteQueueTest, QueuedWriteGetsMemoryFullIfTheBudgetStaysTooLow) {
  const auto write = StartQueuedWrite(MakeSessionWrite(session, 1, 60));
  cluster.GetService(leader).SetPutLimit({{{Version(60), 50}}, /*is_complete=*/true});
  EXPECT_EQ(GetErrorCode(cluster.WaitForResult(write)), wire::MEMORY_FULL);
}

TEST_F(WriteQueueTest, SequenceGapThatIsResentAfterTheQueueHasAKnownOutcome) {
  StartQueuedWrite(MakeWrite(1, 60));
  const auto early_write = StartQueuedWrite(MakeSessionWrite(session, 2, 1));
  cluster.world().RunFor(300ms);
  SetAccountedVersion(60);
  EXPECT_EQ(GetErrorCode(cluster.WaitForResult(early_write)), wire::UNAVAILABLE);
}

TEST_F(WriteQueueTest, SequenceGapWithAQueuedCopyHasAKnownOutcome) {
  StartQueuedWrite(MakeWrite(1, 60));
  const auto early_write = StartQueuedWrite(MakeSessionWrite(session, 2, 1));
  StartQueuedWrite(MakeWrite(1, 60));
  cluster.world().RunFor(200ms);
  SetAccountedVersion(60);
  cluster.world().RunFor(1000ms);
  SetAccountedVersion(120);
  EXPECT_EQ(GetErrorCode(cluster.WaitForResult(early_write)), wire::UNAVAILABLE);
}

TEST_F(WriteQueueTest, FullQueueRefusesOnlyTheWriteThatExceedsTheBudget) {
  const auto first = StartQueuedWrite(MakeWrite(1, 60));
  WriteRequest deletes{.update_count = 100'000};
  for (uint64_t index = 0; index < deletes.update_count; ++index) {
    AppendEncodedUpdate(Update::MakeDelete(LinkId(MixBits(index))), deletes.encoded_updates);
  }
  std::vector<Future<VersionRange>> futures(11);  // Over 8 MiB, but within the backlog limit.
  const Duration start_time = cluster.world().GetTime();
  for (auto& future : futures) future = cluster.StartWrite(deletes);
  EXPECT_EQ(GetErrorCode(cluster.WaitForResult(first)), wire::OVERLOADED);
  EXPECT_LT(cluster.world().GetTime() - start_time, 1000ms);
  for (const auto& future : futures) EXPECT_TRUE(cluster.WaitForResult(future));
}

TEST_F(WriteQueueTest, QueuedWriteOfAClosedSessionIsRefused) {
  const auto write = StartQueuedWrite(MakeSessionWrite(session, 1, 60));
  wire::CatalogRequest request;
  request.set_close_session(session.value);
  ASSERT_TRUE(cluster.WaitForResult(
      cluster.StartCall<wire::CatalogReply>(&LogClient::CallCatalog, request)));
  SetAccountedVersion(60);
  EXPECT_EQ(GetErrorCode(cluster.WaitForResult(write)), wire::SESSION_EXPIRED);
}

TEST_F(WriteQueueTest, LeaderThatStepsDownRefusesItsQueuedWrites) {
  const auto write = StartQueuedWrite(MakeWrite(1, 60));
  for (const size_t distance : {1, 2}) {
    cluster.GetMachine(cluster.GetOtherMember(leader, distance)).Pause();
  }
  EXPECT_EQ(GetErrorCode(cluster.WaitForResult(write)), wire::OVERLOADED);
  for (const size_t distance : {1, 2}) {
    cluster.GetMachine(cluster.GetOtherMember(leader, distance)).Resume();
  }
  cluster.WaitUntilSettled();
  EXPECT_EQ(cluster.Write(MakeWrite(1)).value(), MakeRange(61, 61));
}

}  // namespace
}  // namespace spantree
