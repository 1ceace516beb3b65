// What the error of a request says about its effect.
#include <gmock/gmock.h>

#include "log/log_cluster.h"

namespace spantree {
namespace {

class RequestOutcomeTest : public testing::Test {
 protected:
  void SetUp() override { session = cluster.CreateSession().value(); }

  // It starts with the next proposal. Requests still reach the leader, and commit.
  void DropMessagesToClient(bool is_dropping = false) {
    cluster.network().SetFilter([this, is_dropping](const sim::Envelope& envelope) mutable {
      is_dropping |= envelope.message.log().has_proposal();
      return is_dropping && envelope.destination.node == cluster.GetClientNode()
                 ? sim::Verdict::kDrop
                 : sim::Verdict::kDeliver;
    });
  }
  Result<wire::CatalogReply> CallCatalog(const wire::CatalogRequest& request) {
    return cluster.WaitForResult(
        cluster.StartCall<wire::CatalogReply>(&LogClient::CallCatalog, request));
  }
  std::optional<wire::ErrorCode> CallCatalogWithoutReply(const wire::CatalogRequest& request) {
    EXPECT_TRUE(cluster.ReadBounds());
    DropMessagesToClient();
    const Result<wire::CatalogReply> reply = CallCatalog(request);
    cluster.network().SetFilter(nullptr);
    return GetErrorCode(reply);
  }

  LogCluster cluster{3, MakeOptionsWithoutEpochs()};
  SessionId session;
};

TEST_F(RequestOutcomeTest, UnansweredCatalogChangeHasAnUnknownOutcome) {
  std::array<wire::CatalogRequest, 4> requests;
  requests[0].set_add_site_names("Aachen\n");
  requests[1].mutable_start_job()->set_session(session.value);
  requests[2].set_finish_job_of_session(session.value);
  requests[3].set_close_session(session.value);
  for (const wire::CatalogRequest& request : requests) {
    EXPECT_EQ(CallCatalogWithoutReply(request), wire::OUTCOME_UNKNOWN) << request.body_case();
  }
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeSessionWrite(session, 1))), wire::SESSION_EXPIRED);
}

TEST_F(RequestOutcomeTest, UnansweredCatalogReadIsUnavailable) {
  wire::CatalogRequest request;
  request.mutable_find_site_names();
  EXPECT_EQ(CallCatalogWithoutReply(request), wire::UNAVAILABLE);
  request.set_add_site_names("Aachen\n");
  request.set_is_dry_run(true);
  EXPECT_EQ(CallCatalogWithoutReply(request), wire::UNAVAILABLE);
}

TEST_F(RequestOutcomeTest, UnansweredRestoreHasAnUnknownOutcome) {
  wire::Restore restore;
  restore.set_base_version(1000);
  restore.set_session(session.value);
  DropMessagesToClient();
  const auto call = cluster.StartCall<wire::Restore>(&LogClient::StartRestore, restore);
  EXPECT_EQ(GetErrorCode(cluster.WaitForResult(call)), wire::OUTCOME_UNKNOWN);
}

TEST_F(RequestOutcomeTest, OnlyAnUnansweredNodeChangeHasAnUnknownOutcome) {
  for (const auto action : {wire::AdminRequest::LIST, wire::AdminRequest::REMOVE}) {
    cluster.network().SetFilter(nullptr);
    ASSERT_TRUE(cluster.ReadBounds());
    wire::Message request;
    request.mutable_cluster()->mutable_membership()->mutable_admin_request()->set_action(action);
    cluster.network().SetFilter([](const sim::Envelope& envelope) {
      return envelope.message.has_cluster() ? sim::Verdict::kDrop : sim::Verdict::kDeliver;
    });
    const CallKind kind =
        action == wire::AdminRequest::LIST ? CallKind::kRepeatable : CallKind::kIdempotentWrite;
    const auto call = cluster.StartCall<wire::Message>(&LogClient::CallLeader, request, kind);
    EXPECT_EQ(GetErrorCode(cluster.WaitForResult(call)),
              action == wire::AdminRequest::LIST ? wire::UNAVAILABLE : wire::OUTCOME_UNKNOWN);
    cluster.network().SetFilter(nullptr);
    cluster.WaitUntilSettled();
  }
}

TEST_F(RequestOutcomeTest, WriteDirectlyAfterTheLossOfTheMajorityIsRefusedAndNeverApplied) {
  for (const bool reaches_leader : {true, false}) {
    for (const WriteRequest& write : {MakeWrite(1), MakeSessionWrite(session, 1)}) {
      ASSERT_TRUE(cluster.ReadBounds());
      const NodeId leader = cluster.WaitUntilSettled();
      const std::set<NodeId> minority = {cluster.GetClientNode(),
                                         reaches_leader ? leader : cluster.GetOtherMember(leader)};
      cluster.network().SetFilter([&](const sim::Envelope& envelope) {
        return minority.contains(envelope.sender.node) ==
                       minority.contains(envelope.destination.node)
                   ? sim::Verdict::kDeliver
                   : sim::Verdict::kHold;
      });
      EXPECT_EQ(GetErrorCode(cluster.Write(write)), wire::UNAVAILABLE);
      cluster.network().SetFilter(nullptr);
      cluster.network().ReleaseHeldMessages();
      cluster.world().RunFor(std::chrono::seconds(2));
      EXPECT_THAT(cluster.ReadLinkIds(), testing::IsEmpty());
    }
  }
}

TEST_F(RequestOutcomeTest, SessionThatIsRefusedWithoutAMajorityIsNeverCreated) {
  ASSERT_TRUE(cluster.ReadBounds());
  const std::set<NodeId> minority = {cluster.GetClientNode(), cluster.WaitUntilSettled()};
  size_t proposal_count = 0;
  cluster.network().SetFilter([&](const sim::Envelope& envelope) {
    proposal_count += envelope.message.log().has_proposal() ? 1 : 0;
    return minority.contains(envelope.sender.node) == minority.contains(envelope.destination.node)
               ? sim::Verdict::kDeliver
               : sim::Verdict::kHold;
  });
  EXPECT_EQ(GetErrorCode(cluster.CreateSession()), wire::UNAVAILABLE);
  EXPECT_EQ(proposal_count, 0);
  cluster.network().SetFilter(nullptr);
}

TEST_F(RequestOutcomeTest, RestoreIsRefusedWhileTheDisksOfAMajorityAreStalled) {
  const NodeId leader = cluster.WaitUntilSettled();
  for (const size_t distance : {1, 2}) {
    cluster.GetMachine(cluster.GetOtherMember(leader, distance))
        .disk()
        .BeginStall(ServiceKind::kLog);
  }
  ASSERT_FALSE(cluster.CreateSession());  // It reveals the stall.
  cluster.world().RunFor(std::chrono::seconds(1));
  wire::Restore restore;
  restore.set_base_version(1000);
  restore.set_session(session.value);
  const auto call = cluster.StartCall<wire::Restore>(&LogClient::StartRestore, restore);
  EXPECT_EQ(GetErrorCode(cluster.WaitForResult(call)), wire::UNAVAILABLE);
  for (const NodeId member : cluster.members()) cluster.GetMachine(member).disk().EndStalls();
  cluster.world().RunFor(std::chrono::seconds(2));
  EXPECT_EQ(cluster.ReadBounds().value().last_version, Version(0));
}

TEST_F(RequestOutcomeTest, WriteIsRefusedWhileTheDisksOfAMajorityAreStalled) {
  std::vector<uint64_t> link_ids;
  for (const size_t leader_distance : {2, 0}) {
    const NodeId leader = cluster.WaitUntilSettled();
    const auto stall_disk = [&](size_t distance) {
      sim::Machine& machine = cluster.GetMachine(cluster.GetOtherMember(leader, distance));
      machine.disk().BeginStall(ServiceKind::kLog);
    };
    stall_disk(1);
    ASSERT_TRUE(cluster.Write(MakeWrite(link_ids.emplace_back(1))));
    cluster.world().RunFor(std::chrono::seconds(4));
    ASSERT_TRUE(cluster.Write(MakeWrite(link_ids.emplace_back(2))));
    stall_disk(leader_distance);
    // This write reveals the stall.
    EXPECT_EQ(GetErrorCode(cluster.Write(MakeWrite(link_ids.emplace_back(3)))),
              wire::OUTCOME_UNKNOWN);
    EXPECT_EQ(GetErrorCode(cluster.Write(MakeWrite(4))), wire::UNAVAILABLE);
    for (const NodeId member : cluster.members()) cluster.GetMachine(member).disk().EndStalls();
    cluster.world().RunFor(std::chrono::seconds(2));
    EXPECT_EQ(cluster.ReadLinkIds(), link_ids);
  }
}

TEST_F(RequestOutcomeTest, WriteDirectlyAfterTheCrashOfTheLeaderGoesToItsSuccessor) {
  cluster.GetMachine(cluster.WaitUntilSettled()).Crash();
  EXPECT_EQ(cluster.Write(MakeWrite(1)).value(), MakeRange(1, 1));
}

TEST_F(RequestOutcomeTest, AbandonedWriteGoesToTheLeaderButNotToItsSuccessor) {
  const auto write_abandoned = [&](uint64_t link_id) {
    WriteRequest request = MakeWrite(link_id);
    request.is_abandoned = [&, arrival_time = cluster.world().GetTime()](Duration min_delay) {
      return cluster.world().GetTime() - arrival_time >= min_delay;
    };
    return cluster.Write(std::move(request));
  };
  EXPECT_TRUE(write_abandoned(1));
  cluster.GetMachine(cluster.WaitUntilSettled()).Crash();
  const Result<VersionRange> versions = write_abandoned(2);
  ASSERT_EQ(GetErrorCode(versions), wire::UNAVAILABLE);
  EXPECT_THAT(versions.error().message, testing::HasSubstr("closed its connection"));
  cluster.world().RunFor(std::chrono::seconds(2));
  EXPECT_THAT(cluster.ReadLinkIds(), testing::ElementsAre(1));
}

TEST_F(RequestOutcomeTest, RefusalNamesALogConflictAlthoughAnotherMemberAnswersLater) {
  for (const NodeId member : cluster.members()) cluster.GetMachine(member).Crash();
  const auto read = cluster.StartCall<LogBounds>(&LogClient::ReadBounds);
  for (int index = 0; index < 40; ++index) {
    for (const NodeId member : {0, 1}) {
      wire::LogMessage message;
      message.mutable_leader_hint()->set_has_log_conflict(member == 0);
      message.mutable_leader_hint()->set_wait_reason(fmt::format("reason of member {}", member));
      cluster.GetClient().HandleMessage({{member, ServiceKind::kLog}}, message);
    }
    cluster.world().RunFor(std::chrono::milliseconds(50));
  }
  EXPECT_THAT(cluster.WaitForResult(read).error().message,
              testing::HasSubstr("reason of member 0"));
}

TEST_F(RequestOutcomeTest, ChangeIsNotSentToASilentLeader) {
  DropMessagesToClient(/*is_dropping=*/true);
  cluster.world().RunFor(std::chrono::seconds(1));
  wire::CatalogRequest request;
  request.set_close_session(session.value);
  EXPECT_EQ(GetErrorCode(CallCatalog(request)), wire::UNAVAILABLE);
  cluster.network().SetFilter(nullptr);
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeSessionWrite(session, 1))), std::nullopt);
}

}  // namespace
}  // namespace spantree
