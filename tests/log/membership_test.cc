// Member changes and leadership transfer of complete LogServices. Durations are simulated time.
#include <gmock/gmock.h>

#include "log/log_cluster.h"

namespace spantree {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class MembershipTest : public testing::Test {
 protected:
  LogCluster cluster{3, MakeOptionsWithoutEpochs(), /*seed=*/1, /*spare_count=*/3};
  const NodeId leader = cluster.WaitForLeader();
  const NodeId follower = (leader + 1) % 3;
};

TEST_F(MembershipTest, SessionsAndMembersSurviveTheReplacementOfAllFounders) {
  const SessionId session = cluster.CreateSession().value();
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 1)));
  cluster.TruncateAll();
  cluster.ChangeMembers({3, 4, 5});
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 2)));

  // The snapshot now holds the only copy of the list.
  cluster.TruncateAll();
  cluster.RestartAll();
  for (const NodeId founder : {0, 1, 2}) cluster.GetMachine(founder).Crash();
  EXPECT_THAT(cluster.GetService(cluster.WaitUntilSettled()).GetMembers().voters(),
              ElementsAre(3, 4, 5));
  EXPECT_EQ(cluster.Write(MakeSessionWrite(session, 1)).value(), MakeRange(1, 1));
  EXPECT_EQ(cluster.Write(MakeSessionWrite(session, 3)).value(), MakeRange(3, 3));
  EXPECT_THAT(cluster.ReadLinkIds(Version(2)), ElementsAre(3));
}

TEST_F(MembershipTest, IdleClientGetsTheListFromItsNodeOnceAllFoundersAreGone) {
  cluster.ChangeMembers({3, 4, 5});
  for (const NodeId node : {0U, 1U, 2U, cluster.GetClientNode()}) cluster.GetMachine(node).Crash();
  cluster.GetMachine(cluster.GetClientNode()).Start();
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeWrite(1))), wire::UNAVAILABLE);
  cluster.GetClient().UpdateMembers(cluster.GetService(3).GetMembers());
  cluster.GetClient().UpdateMembers(cluster.known_members());
  EXPECT_TRUE(cluster.Write(MakeWrite(2)));
  EXPECT_THAT(cluster.ReadLinkIds(), ElementsAre(2));
}

TEST_F(MembershipTest, ReaderLearnsTheListFromRestartedFormerMembers) {
  cluster.ChangeMembers({3, 4, 5});
  ASSERT_TRUE(cluster.Write(MakeWrite(1)));
  for (const NodeId node : {cluster.GetClientNode(), 0U, 1U, 2U}) {
    cluster.GetMachine(node).Crash();
    cluster.GetMachine(node).Start();
    cluster.known_members() = cluster.GetService(3).GetMembers();
  }
  EXPECT_EQ(cluster.Read({}).value().updates.size(), 1);
}

TEST_F(MembershipTest, OnlyARemovedMemberErasesItsLog) {
  ASSERT_TRUE(cluster.Write(MakeWrite(1)));
  cluster.ChangeMembers({1, 2, 3});
  const wire::LogMembers without_node_0 = cluster.GetService(3).GetMembers();
  const auto update_members = [&] {
    cluster.world().RunFor(1s);
    cluster.GetService(0).UpdateMembers(without_node_0);
    cluster.world().RunFor(1s);
  };
  update_members();
  EXPECT_EQ(cluster.GetService(0).GetStatus().disk_bytes, 0);

  cluster.ChangeMembers({0, 1, 2});
  cluster.world().Isolate({0});
  update_members();
  EXPECT_EQ(cluster.GetService(0).GetBounds().last_version, Version(1));
}

TEST_F(MembershipTest, RestartedMemberKnowsThePlacementFromBeforeItsListWithoutALeader) {
  wire::Placement placement;
  placement.set_revision(1);
  cluster.GetService(leader).ProposePlacement(placement, 0);
  cluster.ChangeMembers({0, 1, 3});
  cluster.world().Isolate({0});
  cluster.RestartAll();
  cluster.world().RunFor(1s);
  EXPECT_EQ(cluster.GetService(0).GetPlacement().revision(), 1);
}

TEST_F(MembershipTest, NextLeaderCompletesTheReplacementOfADeadOne) {
  std::vector<NodeId> target = {0, 1, 2, 3};
  std::erase(target, leader);
  cluster.GetService(leader).ChangeMembers(target);
  cluster.WaitUntil([&] { return !cluster.GetService(leader).GetMembers().target().empty(); });
  cluster.GetMachine(leader).Crash();
  EXPECT_EQ(cluster.GetService(cluster.WaitUntilSettled()).GetStatus().active_members, target);
}

TEST_F(MembershipTest, TransferLeavesNoWriteWithAnUnknownOutcome) {
  std::vector<Future<VersionRange>> writes;
  for (uint64_t link_id = 1; link_id <= 100; ++link_id) {
    if (link_id == 50) cluster.GetService(leader).TransferLeadership(follower);
    writes.push_back(cluster.StartWrite(MakeWrite(link_id)));
    cluster.world().RunFor(1ms);
  }
  EXPECT_EQ(cluster.FindLeader(), follower);
  for (const Future<VersionRange>& write : writes) EXPECT_TRUE(cluster.WaitForResult(write));
  EXPECT_EQ(cluster.ReadLinkIds().size(), writes.size());
}

TEST(TransferTest, CompletesUnderLoadOnSlowDisks) {
  for (const Duration sync_latency : {100ms, 200ms, 300ms, 400ms}) {
    SCOPED_TRACE(sync_latency.count());
    LogCluster cluster(3, MakeOptionsWithoutEpochs());
    const NodeId leader = cluster.WaitForLeader();
    const NodeId successor = cluster.GetOtherMember(leader);
    for (const NodeId member : cluster.members()) {
      cluster.GetMachine(member).disk().options().sync_latency = sync_latency;
    }
    std::vector<Future<VersionRange>> writes;
    for (uint64_t link_id = 1; link_id <= 250; ++link_id) {
      if (link_id == 100) cluster.GetService(leader).TransferLeadership(successor);
      writes.push_back(cluster.StartWrite(MakeWrite(link_id)));
      cluster.world().RunFor(20ms);
    }
    for (const Future<VersionRange>& write : writes) cluster.WaitForResult(write).value();
    EXPECT_EQ(cluster.FindLeader(), successor);
    EXPECT_EQ(cluster.ReadLinkIds().size(), writes.size());
  }
}

TEST_F(MembershipTest, WritesResumeIfTheSuccessorsDiskHangs) {
  cluster.GetMachine(follower).disk().BeginStall(ServiceKind::kLog);
  ASSERT_TRUE(cluster.Write(MakeWrite(1)));
  cluster.GetService(leader).TransferLeadership(follower);
  const Duration start_time = cluster.world().GetTime();
  EXPECT_TRUE(cluster.Write(MakeWrite(2)));
  EXPECT_THAT(cluster.world().GetTime() - start_time,
              testing::AllOf(testing::Gt(200ms), testing::Lt(400ms)));
  EXPECT_EQ(cluster.FindLeader(), leader);
}

TEST(TransferTest, StoppingLeaderSkipsASuccessorWhoseDiskHangs) {
  for (const Duration stall_duration : {10ms, 4000ms}) {
    SCOPED_TRACE(stall_duration.count());
    LogCluster cluster(5, MakeOptionsWithoutEpochs());
    const NodeId leader = cluster.WaitForLeader();
    const NodeId stalled_member = leader == 0 ? 1 : 0;
    cluster.world().RunFor(1s);
    cluster.GetMachine(stalled_member).disk().BeginStall(ServiceKind::kLog);
    ASSERT_TRUE(cluster.Write(MakeWrite(1)));
    cluster.world().RunFor(stall_duration);
    EXPECT_TRUE(cluster.GetService(leader).HandOverLeadership());
    cluster.world().RunFor(100ms);
    EXPECT_THAT(cluster.FindLeader(), testing::Optional(testing::AllOf(
                                          testing::Ne(leader), testing::Ne(stalled_member))));
  }
}

TEST(TransferTest, StoppingMembersRefuseTheLeadership) {
  LogCluster cluster(3, MakeOptionsWithoutEpochs());
  const NodeId leader = cluster.WaitForLeader();
  const NodeId stopping_member = cluster.GetOtherMember(leader);
  cluster.world().RunFor(1s);
  cluster.GetService(leader).TransferLeadership(stopping_member);
  EXPECT_FALSE(cluster.GetService(stopping_member).HandOverLeadership());
  const Duration start_time = cluster.world().GetTime();
  while (cluster.GetService(leader).HandOverLeadership()) {
    ASSERT_LT(cluster.world().GetTime() - start_time, 700ms);
    cluster.world().RunFor(10ms);
  }
  EXPECT_GE(cluster.world().GetTime() - start_time, 450ms);

  const NodeId successor = cluster.WaitForLeader();
  EXPECT_THAT(successor, testing::AllOf(testing::Ne(leader), testing::Ne(stopping_member)));
  EXPECT_FALSE(cluster.GetService(successor).HandOverLeadership());
}

TEST(TransferTest, AcknowledgesEarlierAndLaterWrites) {
  LogCluster cluster(3);
  const NodeId leader = cluster.WaitForLeader();
  const Future<VersionRange> accepted_write = cluster.StartWrite(MakeWrite(1));
  cluster.world().RunFor(200ms);
  cluster.GetService(leader).TransferLeadership(cluster.GetOtherMember(leader));
  const Future<VersionRange> later_write = cluster.StartWrite(MakeWrite(2));
  cluster.world().RunFor(500ms);
  ASSERT_TRUE(cluster.CommitDelta(1, 1));
  EXPECT_EQ(cluster.WaitForResult(accepted_write).value(), MakeRange(1, 1));
  cluster.world().RunFor(300ms);
  EXPECT_EQ(cluster.FindLeader(), cluster.GetOtherMember(leader));
  ASSERT_TRUE(cluster.CommitDelta(2, 2));
  EXPECT_EQ(cluster.WaitForResult(later_write).value(), MakeRange(2, 2));
}

TEST(TransferTest, CompletesWithoutAnEpoch) {
  LogCluster cluster(3);
  const NodeId leader = cluster.WaitForLeader();
  cluster.StartWrite(MakeWrite(1));
  cluster.world().RunFor(200ms);
  cluster.GetService(leader).TransferLeadership(cluster.GetOtherMember(leader));
  cluster.world().RunFor(100ms);
  EXPECT_EQ(cluster.FindLeader(), cluster.GetOtherMember(leader));
}

TEST(TransferTest, LaterLeaderAcknowledgesAWriteAfterItsLongEpoch) {
  LogCluster cluster(3);
  const Future<VersionRange> write = cluster.StartWrite(MakeWrite(1, /*update_count=*/2));
  for (int transfer_count = 0; transfer_count < 2; ++transfer_count) {
    cluster.world().RunFor(1500ms);
    const NodeId leader = cluster.WaitForLeader();
    cluster.GetService(leader).TransferLeadership(cluster.GetOtherMember(leader));
  }
  cluster.world().RunFor(1200ms);
  EXPECT_FALSE(write->has_value());
  ASSERT_TRUE(cluster.CommitDelta(1, 2));
  EXPECT_EQ(cluster.WaitForResult(write).value(), MakeRange(1, 2));
  EXPECT_THAT(cluster.ReadLinkIds(), ElementsAre(1, 2));
}

TEST(TransferTest, RedirectMayArriveAfterTheAnnouncementOfTheSuccessor) {
  LogCluster cluster(3);
  const NodeId leader = cluster.WaitForLeader();
  const Future<VersionRange> write = cluster.StartWrite(MakeWrite(1));
  cluster.world().RunFor(200ms);
  cluster.network().SetFilter([](const sim::Envelope& envelope) {
    return envelope.message.log().has_redirect() ? sim::Verdict::kHold : sim::Verdict::kDeliver;
  });
  cluster.GetService(leader).TransferLeadership(cluster.GetOtherMember(leader));
  cluster.world().RunFor(200ms);
  cluster.network().ReleaseHeldMessages();
  ASSERT_TRUE(cluster.CommitDelta(1, 1));
  EXPECT_EQ(cluster.WaitForResult(write).value(), MakeRange(1, 1));
}

TEST(TransferTest, WriteThatAForcedRecoveryHasLostIsNotAcknowledged) {
  LogCluster cluster(3);
  const NodeId leader = cluster.WaitForLeader();
  const NodeId emptied_member = cluster.GetOtherMember(leader);
  const NodeId outdated_member = cluster.GetOtherMember(leader, 2);
  cluster.GetMachine(outdated_member).Crash();
  const Future<VersionRange> write = cluster.StartWrite(MakeWrite(1));
  cluster.world().RunFor(100ms);
  cluster.GetMachine(emptied_member).Crash();
  cluster.GetMachine(emptied_member).disk().Erase();
  cluster.world().RunFor(600ms);
  cluster.GetMachine(cluster.GetClientNode()).Pause();
  cluster.GetMachine(cluster.GetClientNode()).SetClockRate(0.01);
  cluster.RecoverFrom({outdated_member});
  cluster.GetMachine(cluster.GetClientNode()).SetClockRate(1);
  cluster.GetMachine(cluster.GetClientNode()).Resume();
  ASSERT_TRUE(cluster.CommitDelta(1, cluster.ReadBounds().value().last_version.value));
  EXPECT_THAT(cluster.WaitForResult(write).error().message,
              testing::HasSubstr("a recovery may have lost version 1"));
}

TEST_F(MembershipTest, WritesResumeAfterAFailedTransfer) {
  cluster.GetMachine(follower).Crash();
  cluster.GetService(leader).TransferLeadership(follower);
  const Duration start_time = cluster.world().GetTime();
  EXPECT_TRUE(cluster.Write(MakeWrite(1)));
  EXPECT_THAT(cluster.world().GetTime() - start_time,
              testing::AllOf(testing::Gt(200ms), testing::Lt(400ms)));
  EXPECT_EQ(cluster.FindLeader(), leader);
}

}  // namespace
}  // namespace spantree
