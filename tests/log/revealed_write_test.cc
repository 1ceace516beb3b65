// A reply that reveals a write's outcome waits for that write's epoch, and no read waits for more.
#include <gtest/gtest.h>

#include "graph/site_names.h"
#include "io/supported_protocols.h"
#include "log/log_cluster.h"

namespace spantree {
namespace {

using std::chrono_literals::operator""ms;

constexpr Duration kSessionTimeout = 12'000ms;
constexpr uint64_t kJobKey = 7;
constexpr uint64_t kGuardedLinkId = 100;
// Both have the same site id.
constexpr const char* kPendingNameLine = "site-12855586\n";
constexpr const char* kCollidingNameLine = "site-34307493\n";

wire::CatalogRequest MakeJobStart(SessionId session, const std::string& source_name = "") {
  wire::CatalogRequest request;
  request.mutable_start_job()->set_key(source_name.empty() ? kJobKey : 0);
  request.mutable_start_job()->set_source_name(source_name);
  request.mutable_start_job()->set_session(session.value);
  return request;
}

wire::CatalogRequest MakeClose(SessionId session) {
  wire::CatalogRequest request;
  request.set_close_session(session.value);
  return request;
}

wire::CatalogRequest MakeSourceQuery() {
  wire::CatalogRequest request;
  request.mutable_find_sources();
  return request;
}

wire::CatalogRequest MakeNameAddition(const std::string& lines) {
  wire::CatalogRequest request;
  request.set_add_site_names(lines);
  return request;
}

wire::CatalogRequest MakeGuard(SessionId session) {
  wire::CatalogRequest request;
  request.mutable_guard_link_ids()->set_session(session.value);
  request.mutable_guard_link_ids()->set_first_link_id(kGuardedLinkId);
  return request;
}

class RevealedWriteTest : public testing::Test {
 protected:
  RevealedWriteTest() {
    wire::Placement placement;
    placement.set_revision(1);
    placement.set_protocol_version(kProtocolVersion7);
    cluster.GetService(cluster.WaitForLeader()).ProposePlacement(placement, /*base_revision=*/0);
  }

  Future<wire::CatalogReply> StartCatalogCall(const wire::CatalogRequest& request) {
    return cluster.StartCall<wire::CatalogReply>(&LogClient::CallCatalog, request);
  }
  Result<wire::CatalogReply> CallCatalog(const wire::CatalogRequest& request) {
    return cluster.WaitForResult(StartCatalogCall(request));
  }
  // Commits the versions 1 and 2 in `session`, without their epoch.
  void StorePendingWrite() {
    cluster.StartWrite(MakeSessionWrite(session, /*sequence=*/1, /*update_count=*/2));
    cluster.world().RunFor(100ms);
  }
  // Commits two puts of kGuardedLinkId and a new name, without a session and without their epoch.
  void StorePendingPuts() {
    const Update put{Operation::kPut, {.id = LinkId(kGuardedLinkId)}};
    cluster.StartWrite({.update_count = 2,
                        .encoded_updates = EncodeUpdates(std::vector{put, put}),
                        .site_names = kPendingNameLine});
    cluster.world().RunFor(100ms);
  }
  // Looks up the sites with the names in `lines`, or all sites.
  std::string FindNames(std::string_view lines = {}) {
    wire::CatalogRequest request;
    wire::SiteIds& sites = *request.mutable_find_site_names();
    for (const std::string_view name : SplitSiteNames(lines))
      sites.add_ids(HashSiteName(name).value);
    return CallCatalog(request).value().site_names();
  }
  // Commits the versions 1 to 4 as a bulk run of `session`, in two requests.
  void StageBulkRun() {
    for (const uint64_t sequence : {1, 2}) {
      WriteRequest request = MakeSessionWrite(session, sequence, /*update_count=*/2);
      request.bulk_role = BulkRole::kContinuation;
      ASSERT_TRUE(cluster.Write(request));
    }
  }
  void EndBulkRunEarly() { ASSERT_TRUE(cluster.CommitDelta(/*epoch=*/1, /*version=*/2)); }
  template <class Value>
  Result<Value> ExpectResultOnlyAfterRestOfRun(const Future<Value>& future) {
    cluster.world().RunFor(200ms);
    EXPECT_FALSE(future->has_value());
    EXPECT_EQ(cluster.ReadBounds().value().observable_version, Version(2));
    EXPECT_TRUE(cluster.CommitDelta(/*epoch=*/2, /*version=*/4));
    return cluster.WaitForResult(future);
  }
  template <class Value>
  Result<Value> ExpectResultOnlyAfterEpoch(const Future<Value>& future) {
    cluster.world().RunFor(200ms);
    EXPECT_FALSE(future->has_value());
    EXPECT_EQ(cluster.ReadBounds().value().observable_version, Version(0));
    EXPECT_TRUE(cluster.CommitDelta(/*epoch=*/1, /*version=*/2));
    return cluster.WaitForResult(future);
  }

  LogCluster cluster{3, {.session_timeout = kSessionTimeout}};
  const SessionId session = cluster.CreateSession().value();
  const SessionId other_session = cluster.CreateSession().value();
};

TEST_F(RevealedWriteTest, CloseAndItsRetryAtTheNextLeaderWait) {
  StorePendingWrite();
  EXPECT_EQ(GetErrorCode(CallCatalog(MakeClose(session))), wire::OUTCOME_UNKNOWN);
  cluster.RestartAll();
  cluster.WaitUntilSettled();
  EXPECT_TRUE(ExpectResultOnlyAfterEpoch(StartCatalogCall(MakeClose(session))));
}

TEST_F(RevealedWriteTest, RefusalsOfAnExpiredSessionWait) {
  StorePendingWrite();
  cluster.world().RunFor(2 * kSessionTimeout);
  wire::CatalogRequest renewal;
  renewal.set_renew_session(session.value);
  EXPECT_EQ(GetErrorCode(CallCatalog(renewal)), wire::OUTCOME_UNKNOWN);
  EXPECT_EQ(
      GetErrorCode(ExpectResultOnlyAfterEpoch(cluster.StartWrite(MakeSessionWrite(session, 1, 2)))),
      wire::SESSION_EXPIRED);
}

TEST_F(RevealedWriteTest, RetriesKeepTheirSessionOpen) {
  const Duration end_time = cluster.world().GetTime() + 3 * kSessionTimeout;
  while (cluster.world().GetTime() < end_time) {
    ASSERT_EQ(GetErrorCode(cluster.Write(MakeSessionWrite(session, 1, 2))), wire::OUTCOME_UNKNOWN);
  }
  EXPECT_EQ(ExpectResultOnlyAfterEpoch(cluster.StartWrite(MakeSessionWrite(session, 1, 2))).value(),
            MakeRange(1, 2));
}

TEST_F(RevealedWriteTest, RefusedWritesAndRenewalsKeepTheirSessionsOpen) {
  LogService& leader = cluster.GetService(cluster.WaitForLeader());
  leader.SetWriteRefusal(Error{wire::DISK_FULL, "full"});
  wire::CatalogRequest renewal;
  renewal.set_renew_session(other_session.value);
  for (int attempt = 0; attempt < 4; ++attempt) {
    ASSERT_EQ(GetErrorCode(cluster.Write(MakeSessionWrite(session, 1, 2))), wire::DISK_FULL);
    ASSERT_EQ(GetErrorCode(CallCatalog(renewal)), wire::DISK_FULL);
    cluster.world().RunFor(kSessionTimeout / 2);
  }
  leader.SetWriteRefusal(std::nullopt);
  EXPECT_TRUE(CallCatalog(renewal));
  renewal.set_renew_session(session.value);
  EXPECT_TRUE(CallCatalog(renewal));
}

TEST_F(RevealedWriteTest, JobCountWaits) {
  ASSERT_TRUE(CallCatalog(MakeJobStart(session)));
  StorePendingWrite();
  const auto reply = ExpectResultOnlyAfterEpoch(StartCatalogCall(MakeJobStart(other_session)));
  EXPECT_EQ(reply.value().update_count(), 2);
}

TEST_F(RevealedWriteTest, JobFinishWaits) {
  ASSERT_TRUE(CallCatalog(MakeJobStart(session)));
  StorePendingWrite();
  wire::CatalogRequest request;
  request.set_finish_job_of_session(session.value);
  EXPECT_TRUE(ExpectResultOnlyAfterEpoch(StartCatalogCall(request)));
}

TEST_F(RevealedWriteTest, SourceDeletionWaits) {
  ASSERT_TRUE(CallCatalog(MakeJobStart(session, "feed")));
  StorePendingWrite();
  wire::CatalogRequest request;
  *request.mutable_delete_source() = MakeJobStart(other_session, "feed").start_job();
  EXPECT_TRUE(ExpectResultOnlyAfterEpoch(StartCatalogCall(request)));
}

TEST_F(RevealedWriteTest, OffsetWithoutUpdatesWaitsForEarlierWrites) {
  ASSERT_TRUE(CallCatalog(MakeJobStart(session, "feed")));
  StorePendingWrite();
  EXPECT_TRUE(ExpectResultOnlyAfterEpoch(
      cluster.StartWrite({.session = session, .sequence = 2, .source_offset = "a"})));
}

TEST_F(RevealedWriteTest, OffsetWaitsForWriteThatPrecedesTheOpeningOfItsSource) {
  StorePendingWrite();
  ASSERT_TRUE(CallCatalog(MakeJobStart(session, "feed")));
  cluster.StartWrite({.session = session, .sequence = 2, .source_offset = "a"});
  cluster.world().RunFor(100ms);
  const auto reply = ExpectResultOnlyAfterEpoch(StartCatalogCall(MakeSourceQuery()));
  EXPECT_EQ(reply.value().sources(0).source_offset(), "a");
}

TEST_F(RevealedWriteTest, TakeoverWaitsForWriteThatPrecedesTheStartOfItsJob) {
  StorePendingWrite();
  ASSERT_TRUE(CallCatalog(MakeJobStart(session)));
  EXPECT_TRUE(ExpectResultOnlyAfterEpoch(StartCatalogCall(MakeJobStart(other_session))));
}

TEST_F(RevealedWriteTest, LookupsOmitNamesUntilTheirEpochAlsoAtTheNextLeader) {
  ASSERT_TRUE(CallCatalog(MakeNameAddition("Aachen\n")));
  StorePendingPuts();
  const std::string all_lines = std::string("Aachen\n") + kPendingNameLine;
  for (int term = 0; term < 2; ++term) {
    EXPECT_EQ(FindNames(), "Aachen\n");
    EXPECT_EQ(FindNames(all_lines), "Aachen\n");
    cluster.RestartAll();
    cluster.WaitUntilSettled();
  }
  ASSERT_TRUE(cluster.CommitDelta(/*epoch=*/1, /*version=*/2));
  EXPECT_EQ(FindNames(), all_lines);
  EXPECT_EQ(FindNames(all_lines), all_lines);
}

TEST_F(RevealedWriteTest, AdditionWaitsUntilLookupsFindItsName) {
  StorePendingPuts();
  EXPECT_TRUE(ExpectResultOnlyAfterEpoch(StartCatalogCall(MakeNameAddition("Bonn\n"))));
  EXPECT_EQ(FindNames("Bonn\n"), "Bonn\n");
}

TEST_F(RevealedWriteTest, OffsetWithoutUpdatesWaitsUntilLookupsFindItsName) {
  ASSERT_TRUE(CallCatalog(MakeJobStart(session, "feed")));
  StorePendingPuts();
  EXPECT_TRUE(ExpectResultOnlyAfterEpoch(cluster.StartWrite(
      {.session = session, .sequence = 1, .site_names = "Bonn\n", .source_offset = "a"})));
  EXPECT_EQ(FindNames("Bonn\n"), "Bonn\n");
}

TEST_F(RevealedWriteTest, LookupsOmitNameThatFollowsAPendingWriteInItsSession) {
  ASSERT_TRUE(CallCatalog(MakeJobStart(session, "feed")));
  StorePendingWrite();
  const auto reply = cluster.StartWrite(
      {.session = session, .sequence = 2, .site_names = "Bonn\n", .source_offset = "a"});
  cluster.world().RunFor(100ms);
  EXPECT_EQ(FindNames(), "");
  EXPECT_TRUE(ExpectResultOnlyAfterEpoch(reply));
  EXPECT_EQ(FindNames(), "Bonn\n");
}

TEST_F(RevealedWriteTest, DryRunWaitsOnlyIfItIsRefused) {
  StorePendingPuts();
  wire::CatalogRequest request = MakeNameAddition("Bonn\n");
  request.set_is_dry_run(true);
  EXPECT_TRUE(CallCatalog(request));
  request.set_add_site_names(kCollidingNameLine);
  EXPECT_EQ(GetErrorCode(ExpectResultOnlyAfterEpoch(StartCatalogCall(request))),
            wire::INVALID_ARGUMENT);
}

TEST_F(RevealedWriteTest, RefusalOfTheNameOfAWriteWaits) {
  StorePendingPuts();
  WriteRequest request = MakeSessionWrite(session, /*sequence=*/1);
  request.site_names = kCollidingNameLine;
  EXPECT_EQ(GetErrorCode(ExpectResultOnlyAfterEpoch(cluster.StartWrite(request))),
            wire::INVALID_ARGUMENT);
}

TEST_F(RevealedWriteTest, LinkIdConflictWaits) {
  ASSERT_TRUE(CallCatalog(MakeGuard(session)));
  StorePendingPuts();
  EXPECT_EQ(
      GetErrorCode(ExpectResultOnlyAfterEpoch(cluster.StartWrite(MakeSessionWrite(session, 1)))),
      wire::CONFLICT);
}

TEST_F(RevealedWriteTest, VersionOfGuardWaits) {
  StorePendingPuts();
  EXPECT_EQ(ExpectResultOnlyAfterEpoch(StartCatalogCall(MakeGuard(session))).value().version(), 2);
}

TEST_F(RevealedWriteTest, SequenceConflictWaits) {
  StorePendingWrite();
  const auto reply = cluster.StartWrite(MakeSessionWrite(session, 1, /*update_count=*/3));
  EXPECT_EQ(GetErrorCode(ExpectResultOnlyAfterEpoch(reply)), wire::SEQUENCE_CONFLICT);
}

TEST_F(RevealedWriteTest, RefusalToRestartAJobWithUpdatesWaits) {
  wire::CatalogRequest request = MakeJobStart(session);
  request.set_restarts_job(true);
  ASSERT_TRUE(CallCatalog(request));
  StorePendingWrite();
  EXPECT_EQ(GetErrorCode(ExpectResultOnlyAfterEpoch(StartCatalogCall(request))), wire::CONFLICT);
}

TEST_F(RevealedWriteTest, UpdateCountOfOtherWritersWaits) {
  ASSERT_TRUE(CallCatalog(MakeJobStart(session)));
  StorePendingWrite();
  ASSERT_TRUE(cluster.CommitDelta(/*epoch=*/1, /*version=*/2));
  StorePendingPuts();
  const auto reply = ExpectResultOnlyAfterRestOfRun(StartCatalogCall(MakeJobStart(other_session)));
  EXPECT_EQ(reply.value().other_update_count(), 2);
}

TEST_F(RevealedWriteTest, BulkRunWithoutEpochDelaysNoNameAndNoGuard) {
  WriteRequest request = MakeSessionWrite(session, /*sequence=*/1);
  request.bulk_role = BulkRole::kContinuation;
  request.site_names = "Aachen\n";
  ASSERT_TRUE(cluster.Write(request));
  EXPECT_TRUE(CallCatalog(MakeNameAddition("Bonn\n")));
  EXPECT_EQ(FindNames(), "Aachen\nBonn\n");
  EXPECT_TRUE(CallCatalog(MakeGuard(other_session)));
}

TEST_F(RevealedWriteTest, BulkRunWithoutEpochDelaysNoReply) {
  ASSERT_TRUE(CallCatalog(MakeJobStart(session, "feed")));
  StageBulkRun();
  EXPECT_TRUE(cluster.Write({.session = session, .sequence = 3, .source_offset = "a"}));
  EXPECT_TRUE(CallCatalog(MakeSourceQuery()));
  EXPECT_TRUE(CallCatalog(MakeJobStart(other_session, "feed")));
  EXPECT_TRUE(CallCatalog(MakeClose(session)));
}

TEST_F(RevealedWriteTest, SourceQueryAtTheNextLeaderWaitsForRestOfBulkRun) {
  ASSERT_TRUE(CallCatalog(MakeJobStart(session, "feed")));
  StageBulkRun();
  EndBulkRunEarly();
  cluster.RestartAll();
  cluster.WaitUntilSettled();
  EXPECT_TRUE(ExpectResultOnlyAfterRestOfRun(StartCatalogCall(MakeSourceQuery())));
}

TEST_F(RevealedWriteTest, OpeningOfSourceWaitsForRestOfBulkRun) {
  ASSERT_TRUE(CallCatalog(MakeJobStart(session, "feed")));
  StageBulkRun();
  EndBulkRunEarly();
  EXPECT_TRUE(
      ExpectResultOnlyAfterRestOfRun(StartCatalogCall(MakeJobStart(other_session, "feed"))));
}

TEST_F(RevealedWriteTest, JobCountWaitsForRestOfBulkRun) {
  ASSERT_TRUE(CallCatalog(MakeJobStart(session)));
  StageBulkRun();
  EndBulkRunEarly();
  const auto reply = ExpectResultOnlyAfterRestOfRun(StartCatalogCall(MakeJobStart(other_session)));
  EXPECT_EQ(reply.value().update_count(), 4);
}

TEST_F(RevealedWriteTest, JobFinishWaitsForRestOfBulkRunOfPreviousSession) {
  ASSERT_TRUE(CallCatalog(MakeJobStart(session)));
  StageBulkRun();
  ASSERT_TRUE(CallCatalog(MakeJobStart(other_session)));
  EndBulkRunEarly();
  wire::CatalogRequest request;
  request.set_finish_job_of_session(other_session.value);
  EXPECT_TRUE(ExpectResultOnlyAfterRestOfRun(StartCatalogCall(request)));
}

TEST_F(RevealedWriteTest, CloseAndRefusalWaitForRestOfBulkRun) {
  StageBulkRun();
  EndBulkRunEarly();
  EXPECT_EQ(GetErrorCode(CallCatalog(MakeClose(session))), wire::OUTCOME_UNKNOWN);
  EXPECT_EQ(GetErrorCode(ExpectResultOnlyAfterRestOfRun(
                cluster.StartWrite(MakeSessionWrite(session, /*sequence=*/3)))),
            wire::SESSION_EXPIRED);
}

TEST_F(RevealedWriteTest, WriteOfAnotherSessionDelaysNoReplyAndNoRead) {
  StorePendingWrite();
  EXPECT_TRUE(CallCatalog(MakeJobStart(other_session, "feed")));
  EXPECT_EQ(CallCatalog(MakeSourceQuery()).value().sources_size(), 1);
  EXPECT_TRUE(CallCatalog(MakeClose(other_session)));
  EXPECT_EQ(cluster.ReadBounds().value().observable_version, Version(0));
}

TEST_F(RevealedWriteTest, NewLeaderDelaysNoRead) {
  StorePendingWrite();
  cluster.GetMachine(cluster.WaitForLeader()).Crash();
  cluster.WaitForLeader();
  const LogBounds bounds = cluster.ReadBounds().value();
  EXPECT_EQ(bounds.last_version, Version(2));
  EXPECT_EQ(bounds.observable_version, Version(0));
}

}  // namespace
}  // namespace spantree
