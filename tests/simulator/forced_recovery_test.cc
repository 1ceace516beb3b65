// The hazards of the former --force-log-recovery, under offline recovery. Where a test's name says
// "flag", the equivalent is a start script that applies the same plan at every start.
#include "graph/site_names.h"
#include "simulator/recovery_scenario.h"

namespace spantree::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(ForcedRecoveryTest, SurvivesAPowerLossBeforeAnyNodeHasStoredItsHistory) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    RecoveryScenario scenario(MakeConfigWithoutCheckpoints(3), seed);
    scenario.CommitWriteThatNodeZeroLacks();
    scenario.RecoverNodeZero();
    const DirectoryImage gateway_files = scenario.CopyDisk(0).at(ServiceKind::kGateway);
    scenario.CommitRandomRequests(1);
    scenario.StopNodes({0, 1});
    // As if the periodic stores had not completed.
    for (const NodeId node : {0, 1}) {
      DiskImage image = scenario.CopyDisk(node);
      image[ServiceKind::kGateway] = node == 0 ? gateway_files : DirectoryImage();
      scenario.ReplaceDisk(node, image);
    }
    scenario.StartNodes({2, 0, 1});
    scenario.ReturnFormerNode(2);
    scenario.CheckFinalState();
  }
}

TEST(ForcedRecoveryTest, EachStartWithTheFlagIncreasesTheMapRevisionOnce) {
  RecoveryScenario scenario(MakeConfigWithoutCheckpoints(3));
  scenario.CommitRandomRequests(2);
  scenario.world().RunFor(5s);
  const wire::RecoveryPlan plan = scenario.CreatePlan({0, 1, 2});
  EXPECT_GT(plan.placement().revision(), scenario.cluster().GetPlacement().revision());
  for (int start_index = 0; start_index < 3; ++start_index) {
    SCOPED_TRACE(start_index);
    scenario.StopNodes({0, 1, 2});
    scenario.ApplyPlanAndStart(
        {0, 1, 2}, plan, start_index == 0 ? ApplyResult::kApplied : ApplyResult::kAlreadyApplied);
    scenario.world().RunFor(20s);
    EXPECT_EQ(scenario.cluster().GetPlacement().revision(), plan.placement().revision());
  }
  scenario.CheckFinalState();
}

TEST(ForcedRecoveryTest, LostVersionIsRefusedAndNeverAssignedAgain) {
  RecoveryScenario scenario(MakeConfigWithoutCheckpoints(3));
  const Version kept_version = scenario.CommitRandomRequests(2);
  const Version lost_version = scenario.CommitWriteThatNodeZeroLacks();
  scenario.RecoverNodeZero();
  const Version version = scenario.CommitRandomRequests(1);
  EXPECT_GT(version, lost_version + 1'000'000'000);
  scenario.CommitRandomRequests(3);

  for (const NodeId node : {0, 1}) {
    EXPECT_TRUE(scenario.Export(node, kept_version));
    EXPECT_EQ(GetErrorCode(scenario.Export(node, lost_version)), wire::HISTORY_TRUNCATED);
    const auto answers = scenario.Await<QueryResults>([&](auto callback) {
      scenario.client().AnswerQueries(node, {TotalQuery()}, lost_version, std::move(callback));
    });
    EXPECT_EQ(GetErrorCode(answers), wire::HISTORY_TRUNCATED);
  }
  scenario.ReturnFormerNode(2);
  scenario.CheckFinalState();
}

TEST(ForcedRecoveryTest, RunningGatewayForgetsALostSiteName) {
  RecoveryScenario scenario(MakeConfigWithoutCheckpoints(3));
  const NodeId gateway = scenario.AddNode(NodeRoles());
  scenario.WaitUntilSettled();
  const auto call_catalog = [&](const wire::CatalogRequest& request) {
    const auto reply = scenario.Await<wire::CatalogReply>([&](const auto& callback) {
      scenario.cluster().Call<wire::CatalogReply>(
          gateway,
          [request](Node& target, const auto& respond) {
            target.GetApi().CallCatalog(request, respond);
          },
          callback);
    });
    return reply ? reply->site_names() : reply.error().message;
  };
  wire::CatalogRequest addition;
  wire::CatalogRequest find_by_id;
  find_by_id.mutable_find_site_names()->add_ids(HashSiteName("Rome").value);
  wire::CatalogRequest find_all;
  find_all.mutable_find_site_names();
  addition.set_add_site_names("Oslo\n");
  call_catalog(addition);
  scenario.world().RunFor(1s);
  scenario.StopNodes({0});
  scenario.world().RunFor(1s);
  addition.set_add_site_names("Rome\n");
  call_catalog(addition);
  ASSERT_EQ(call_catalog(find_all), "Oslo\nRome\n");
  ASSERT_EQ(call_catalog(find_by_id), "Rome\n");

  scenario.StopNodes({1, 2});
  scenario.RecoverNodeZero();
  scenario.CommitRandomRequests(1);
  scenario.world().RunFor(2s);
  EXPECT_THAT(call_catalog(find_by_id), HasSubstr(kSuccessorRefusal));
  EXPECT_THAT(call_catalog(find_all), HasSubstr(kSuccessorRefusal));
  scenario.RejoinNode(gateway);
  EXPECT_EQ(call_catalog(find_by_id), "");
  EXPECT_EQ(call_catalog(find_all), "Oslo\n");
}

TEST(ForcedRecoveryTest, ReplyThatWaitedForAPausedNodeShowsNoLeader) {
  RecoveryScenario scenario(MakeConfigWithoutCheckpoints(3));
  const NodeId gateway = scenario.AddNode(NodeRoles());
  scenario.WaitUntilSettled();
  scenario.world().RunFor(1s);
  scenario.StopNodes({0});
  wire::AdminRequest drain;  // The gateway sees a commit that the recovery loses.
  drain.set_action(wire::AdminRequest::DRAIN);
  drain.add_nodes(gateway);
  scenario.world().RunFor(1s);
  ASSERT_TRUE(scenario.Administer(drain, gateway));
  bool is_reply_sent = false;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    is_reply_sent |= envelope.destination.node == gateway && envelope.sender.node != gateway &&
                     envelope.message.cluster().has_report_reply();
    return Verdict::kDeliver;
  });
  for (const Duration deadline = scenario.world().GetTime() + 2s; !is_reply_sent;) {
    ASSERT_LT(scenario.world().GetTime(), deadline);
    scenario.world().RunFor(std::chrono::microseconds(5));
  }
  scenario.GetMachine(gateway).Pause();
  scenario.CommitWriteThatNodeZeroLacks();
  scenario.RecoverNodeZero();
  scenario.CommitUpdates(scenario.generator().DrawUpdates());
  scenario.GetMachine(gateway).Resume();
  scenario.world().RunFor(3s);
  for (const NodeId node : {gateway, NodeId(2)}) scenario.ReturnFormerNode(node);
  scenario.CheckFinalState();
}

// Stops node 0, and commits a session without it. Returns the leader.
NodeId CommitWithoutNodeZero(RecoveryScenario& scenario) {
  scenario.world().RunFor(1s);
  scenario.StopNodes({0});
  scenario.world().RunFor(1s);
  EXPECT_TRUE(scenario.Await<SessionId>([&](const auto& callback) {
    scenario.cluster().Call<SessionId>(
        1, [](Node& target, const auto& respond) { target.GetApi().CreateSession(respond); },
        callback);
  }));
  NodeId leader = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    if (envelope.message.log().raft().has_append_request()) leader = envelope.sender.node;
    return Verdict::kDeliver;
  });
  scenario.world().RunFor(1s);
  scenario.cluster().SetMessageFilter({});
  return leader;
}

TEST(ForcedRecoveryTest, ResumedLeaderDoesNotSupersedeTheRecovery) {
  for (const Duration isolation_duration : {50ms, 300ms, 600ms}) {
    SCOPED_TRACE(isolation_duration.count());
    RecoveryScenario scenario(MakeConfigWithoutCheckpoints(3));
    const NodeId leader = CommitWithoutNodeZero(scenario);
    const NodeId follower = 3 - leader;
    scenario.GetMachine(leader).Pause();
    scenario.StopNodes({follower});
    scenario.world().RunFor(100ms);
    RecoverNodes(scenario.cluster(), {0});
    scenario.RejoinNode(follower);
    scenario.CommitRandomRequests(1);

    // Such a notice would stop a new cluster at the addresses of the other nodes.
    bool has_announced_leader = false;
    scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
      if ((envelope.sender.node == leader) == (envelope.destination.node == leader)) {
        return Verdict::kDeliver;
      }
      has_announced_leader |= envelope.sender.node == leader &&
                              envelope.message.cluster().membership().cluster_notice().has_leader();
      return Verdict::kDrop;
    });
    for (const NodeId node : {NodeId(0), follower}) scenario.GetMachine(node).Pause();
    scenario.GetMachine(leader).Resume();
    scenario.world().RunFor(isolation_duration);
    EXPECT_FALSE(has_announced_leader);
    scenario.cluster().SetMessageFilter({});
    for (const NodeId node : {NodeId(0), follower}) scenario.GetMachine(node).Resume();
    scenario.world().RunFor(3s);
    scenario.ReturnFormerNode(leader);
    scenario.CheckFinalState();
  }
}

TEST(ForcedRecoveryTest, FlagThatStaysSetDoesNotForceAgain) {
  RecoveryScenario scenario(MakeConfigWithoutCheckpoints(3));
  scenario.CommitWriteThatNodeZeroLacks();
  const wire::RecoveryPlan plan = scenario.RecoverNodeZero();
  scenario.CommitRandomRequests(1);
  scenario.ReturnFormerNode(2);
  scenario.WaitUntilVotersAre({0, 3, 4});
  scenario.WaitUntilHealthy();
  scenario.StopNodes({0});
  scenario.CommitRandomRequests(3);

  scenario.StopNodes({2});
  scenario.ReplaceDisk(1, {});
  scenario.StartNodes({1});
  scenario.ApplyPlanAndStart({0}, plan, ApplyResult::kAlreadyApplied);
  scenario.ExpectRefusals({0}, HasSubstr("waits for its members node 4"));
  scenario.StartNodes({2});
  scenario.CheckFinalState();
}

TEST(ForcedRecoveryTest, FlagThatStaysSetDoesNotForceAfterARollback) {
  for (const bool is_truncated : {false, true}) {
    SCOPED_TRACE(is_truncated);
    RecoveryScenario scenario(is_truncated ? MakeAutomaticConfig(3)
                                           : MakeConfigWithoutCheckpoints(3));
    const wire::RecoveryPlan plan = scenario.CreatePlan({0, 1, 2});
    const DiskImage old_disk = scenario.CopyDisk(0);
    scenario.ApplyPlanAndStart({0, 1, 2}, plan);
    scenario.world().RunFor(3s);
    const Version version = scenario.CommitRandomRequests(1);
    if (is_truncated) scenario.WaitUntilTruncated(version);
    scenario.world().RunFor(1s);
    scenario.StopNodes({1});
    scenario.CommitRandomRequests(3);

    scenario.StopNodes({2});
    scenario.ReplaceDisk(0, old_disk);
    scenario.ApplyPlanAndStart({0}, plan);
    scenario.StartNodes({1});
    scenario.ExpectRefusals({0, 1}, HasSubstr("node 2"));
    scenario.StartNodes({2});
    scenario.CheckFinalState();
  }
}

// Only nodes without a log know that the plan's generation has had writes. A new plan gives them
// up.
TEST(ForcedRecoveryTest, FlagDoesNotForceAfterARollbackUntilAStartWithoutIt) {
  for (const bool forces_again : {false, true}) {
    SCOPED_TRACE(forces_again);
    ClusterConfig config = SetLogMemberCount(MakeConfigWithoutCheckpoints(7), 5);
    config.options.replacement_timeout = 600s;
    RecoveryScenario scenario(config);
    ASSERT_THAT(scenario.GetVoters(), ElementsAre(0, 1, 2, 3, 4));
    scenario.world().RunFor(1s);
    const NodeList nodes = {0, 1, 2, 3, 4, 5, 6};
    const wire::RecoveryPlan plan = scenario.CreatePlan(nodes);
    const DiskImage old_disk = scenario.CopyDisk(0);
    scenario.ApplyPlanAndStart(nodes, plan);
    scenario.world().RunFor(3s);
    scenario.StopNodes({1});
    if (!forces_again) scenario.CommitRandomRequests(3);

    scenario.StopNodes({3, 4});
    scenario.ReplaceDisk(0, old_disk);
    scenario.ReplaceDisk(2, {});
    scenario.ApplyPlanAndStart({0}, plan);
    scenario.StartNodes({1, 2});
    scenario.ExpectRefusals({0, 1}, HasSubstr("waits for its members"));
    if (forces_again) {
      scenario.StopNodes({2});
      const Version first_version(RecoverNodes(scenario.cluster(), {0, 1, 5, 6}).first_version());
      EXPECT_GT(first_version, Version(plan.first_version()));
      scenario.RejoinNode(2);
      EXPECT_GT(scenario.CommitRandomRequests(1), first_version);
      for (const NodeId node : {3, 4}) scenario.ReturnFormerNode(node);
    } else {
      scenario.StartNodes({3, 4});
    }
    scenario.CheckFinalState();
  }
}

struct AppliedPlan {
  wire::RecoveryPlan plan;
  DiskImage previous_disk;  // Of node 0.
};

// All five nodes are recovered. Node 0 votes in the first election, and is paused and isolated
// before the leader's first message arrives. Node 4 stops after the first write.
AppliedPlan PauseNodeZeroAfterItsFirstVote(RecoveryScenario& scenario) {
  EXPECT_THAT(scenario.GetVoters(), ElementsAre(0, 1, 2, 3, 4));
  scenario.world().RunFor(1s);
  scenario.StopNodes({0});
  scenario.CommitRandomRequests(1);
  scenario.world().RunFor(1s);
  scenario.StopNodes({1, 2, 3, 4});
  scenario.world().RunFor(100ms);
  AppliedPlan result{scenario.CreatePlan({0, 1, 2, 3, 4}), scenario.CopyDisk(0)};
  bool has_leader = false;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    has_leader |= envelope.message.log().raft().has_append_request();
    const bool is_dropped = (has_leader && envelope.destination.node == 0) ||
                            envelope.message.cluster().membership().has_join_request();
    return is_dropped ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.ApplyPlanAndStart({0, 1, 2, 3, 4}, result.plan);
  scenario.WaitUntil("the new generation has elected a leader", [&] { return has_leader; });
  scenario.GetMachine(0).Pause();
  scenario.world().Isolate({0});
  scenario.cluster().SetMessageFilter({});
  scenario.CommitRandomRequests(1);
  scenario.StopNodes({4});
  return result;
}

ClusterConfig MakeFiveVoterConfig() {
  ClusterConfig config = MakeConfigWithoutCheckpoints(5);
  for (NodeRoles& roles : config.nodes) roles.log = true;
  config.has_fixed_roles = true;
  config.options.replacement_timeout = 600s;
  return config;
}

// Node 4 must be down. Commits writes that only the stopped nodes 1 and 2 retain.
void CommitOnNodesOneAndTwo(RecoveryScenario& scenario) {
  scenario.CommitRandomRequests(3);
  scenario.StopNodes({1, 2});
  scenario.ReplaceDisk(3, {});
  scenario.world().RunFor(100ms);
  scenario.client().HealNetwork();
}

void ExpectWaitForNodesOneAndTwo(RecoveryScenario& scenario) {
  scenario.StartNodes({3, 4});
  scenario.ExpectRefusals(
      {4}, testing::AnyOf(HasSubstr("waits for its members"), HasSubstr("waits for the log that")));
  scenario.StartNodes({1, 2});
  scenario.CheckFinalState();
}

TEST(ForcedRecoveryTest, FlagDoesNotForceAgainAfterACrashThatFollowsItsVote) {
  RecoveryScenario scenario(MakeFiveVoterConfig());
  const AppliedPlan applied = PauseNodeZeroAfterItsFirstVote(scenario);
  scenario.StopNodes({0});
  CommitOnNodesOneAndTwo(scenario);
  scenario.ApplyPlanAndStart({0}, applied.plan, ApplyResult::kAlreadyApplied);
  ExpectWaitForNodesOneAndTwo(scenario);
}

TEST(ForcedRecoveryTest, FlagDoesNotForceAgainAfterAPauseThatFollowsItsVote) {
  RecoveryScenario scenario(MakeFiveVoterConfig());
  PauseNodeZeroAfterItsFirstVote(scenario);
  CommitOnNodesOneAndTwo(scenario);
  scenario.GetMachine(0).Resume();
  ExpectWaitForNodesOneAndTwo(scenario);
}

TEST(ForcedRecoveryTest, LeaderRecordsTheFlagOfAVoterThatStopsAfterItsVote) {
  for (const bool is_rolled_back : {false, true}) {
    SCOPED_TRACE(is_rolled_back);
    RecoveryScenario scenario(MakeFiveVoterConfig());
    const AppliedPlan applied = PauseNodeZeroAfterItsFirstVote(scenario);
    scenario.StartNodes({4});
    scenario.world().RunFor(3s);
    scenario.StopNodes({4});
    CommitOnNodesOneAndTwo(scenario);
    if (is_rolled_back) {
      scenario.ReplaceDisk(0, applied.previous_disk);
      scenario.ApplyPlanAndStart({0}, applied.plan);
    } else {
      scenario.GetMachine(0).Resume();
    }
    ExpectWaitForNodesOneAndTwo(scenario);
  }
}

// No survivor has the forest role.
TEST(ForcedRecoveryTest, ModelFollowsAnUncheckedNodeThatHasTakenTheForcedHistory) {
  const NodeRoles shard_roles{.log = true, .shard = true};
  RecoveryScenario scenario(
      MakeScenarioConfig({shard_roles, shard_roles, {.log = true, .forest = true}}));
  scenario.world().RunFor(1s);
  scenario.cluster().SetUncheckedNodes({2});
  scenario.StopNodes({0, 1, 2});
  RecoverNodes(scenario.cluster(), {0, 1});
  scenario.CommitRandomRequests(1);
  scenario.ReturnFormerNode(2);
  scenario.world().RunFor(5s);
  const Version version = scenario.CommitRandomRequests(3);
  EXPECT_GT(version, Version(1'000'000'000));
  EXPECT_EQ(scenario.client().history().model().GetLastVersion(), version);
  scenario.CheckAllLinks();
}

// `node` keeps its log and its leader, but its generation has met a successor.
void ExpectWriteRefusal(RecoveryScenario& scenario, NodeId node) {
  const Result<VersionRange> write = scenario.WriteOnce(node, scenario.generator().DrawUpdates());
  ASSERT_EQ(GetErrorCode(write), wire::UNAVAILABLE);
  EXPECT_THAT(write.error().message, HasSubstr("this generation refuses writes"));
}

TEST(ForcedRecoveryTest, FormerMembersDoNotReplaceTheRunningLog) {
  RecoveryScenario scenario(SetLogMemberCount(MakeConfigWithoutCheckpoints(5), 3));
  for (const NodeId node : {0, 1}) {
    scenario.StopNodes({node});
    scenario.WaitUntilVotersAre({node + 1, node + 2, node + 3});
  }
  scenario.CommitRandomRequests(3);
  scenario.cluster().SetUncheckedNodes({0, 1});
  scenario.world().Isolate({0, 1});
  RecoverNodes(scenario.cluster(), {0, 1});
  scenario.world().RunFor(8s);

  scenario.client().HealNetwork();
  scenario.world().RunFor(10s);
  scenario.WriteUnchecked(0);
  for (const NodeId node : {2, 3, 4}) EXPECT_TRUE(scenario.Export(node)) << node;
  ExpectWriteRefusal(scenario, 2);
  for (const NodeId node : {0, 1}) scenario.ReplaceDisk(node, {});
  scenario.cluster().SetUncheckedNodes({});
  scenario.StartNodes({0, 1});
  scenario.CheckFinalState();
}

// Node 0 becomes a generation with its own write, and stops. Nodes 1 and 2 have not heard of that.
void RecoverNodeZeroBehindPartition(RecoveryScenario& scenario) {
  scenario.world().RunFor(1s);
  scenario.cluster().SetUncheckedNodes({0});
  scenario.world().Isolate({0});
  RecoverNodes(scenario.cluster(), {0});
  scenario.WriteUnchecked(0);
  scenario.StopNodes({0});
  scenario.client().HealNetwork();
}

// The operator gives up the generation of node 0.
void CheckOriginalGeneration(RecoveryScenario& scenario) {
  scenario.ReplaceDisk(0, {});
  scenario.cluster().SetUncheckedNodes({});
  scenario.StartNodes({0, 1, 2});
  scenario.CheckFinalState();
}

TEST(ForcedRecoveryTest, EmptyReplacementOfARunningVoterDoesNotReplaceTheRunningLog) {
  RecoveryScenario scenario(MakeConfigWithoutCheckpoints(3));
  RecoverNodeZeroBehindPartition(scenario);
  scenario.CommitRandomRequests(3);

  scenario.StartNodes({0});
  scenario.world().RunFor(10s);
  scenario.WriteUnchecked(0);
  for (const NodeId node : {1, 2}) EXPECT_TRUE(scenario.Export(node)) << node;
  ExpectWriteRefusal(scenario, 1);
  CheckOriginalGeneration(scenario);
}

// As above, but the log has no leader when it meets its successor.
TEST(ForcedRecoveryTest, StoppedLogThatHasCommittedAfterTheForceIsNotReplaced) {
  RecoveryScenario scenario(MakeConfigWithoutCheckpoints(3));
  RecoverNodeZeroBehindPartition(scenario);
  scenario.world().RunFor(10s);
  scenario.CommitRandomRequests(3);
  scenario.world().RunFor(1s);
  scenario.StopNodes({1, 2});

  scenario.StartNodes({0});
  scenario.ExpectFormerNodeToRefuse(2);
  CheckOriginalGeneration(scenario);
}

// As above, but only the log of node 2 shows its single write, whose commit no node has stored.
void ExpectLogAloneToShowAWrite(const std::function<void(RecoveryScenario&)>& write) {
  RecoveryScenario scenario(MakeConfigWithoutCheckpoints(3));
  RecoverNodeZeroBehindPartition(scenario);
  const DirectoryImage gateway_files = scenario.CopyDisk(2).at(ServiceKind::kGateway);
  scenario.world().RunFor(10s);
  write(scenario);
  scenario.StopNodes({1, 2});
  DiskImage image = scenario.CopyDisk(2);
  image[ServiceKind::kGateway] = gateway_files;
  scenario.ReplaceDisk(2, image);

  scenario.StartNodes({0});
  scenario.world().RunFor(1s);
  scenario.ExpectFormerNodeToRefuse(2);
  CheckOriginalGeneration(scenario);
}

TEST(ForcedRecoveryTest, LogAloneShowsAWriteAfterTheForce) {
  ExpectLogAloneToShowAWrite([](auto& scenario) { scenario.CommitRandomRequests(1); });
}

TEST(ForcedRecoveryTest, LogAloneShowsASiteNameAfterTheForce) {
  ExpectLogAloneToShowAWrite([](RecoveryScenario& scenario) {
    wire::CatalogRequest request;
    request.set_add_site_names("Oslo\n");
    EXPECT_TRUE(scenario.Await<wire::CatalogReply>([&](const auto& callback) {
      scenario.cluster().Call<wire::CatalogReply>(
          1,
          [request](Node& target, const auto& respond) {
            target.GetApi().CallCatalog(request, respond);
          },
          callback);
    }));
  });
}

// A second recovery includes node 2, whose log is of the former generation.
TEST(ForcedRecoveryTest, RetainedLogOfTheOtherHistoryIsNotElected) {
  RecoveryScenario scenario(MakeConfigWithoutCheckpoints(3));
  scenario.world().RunFor(1s);
  scenario.StopNodes({0});
  scenario.cluster().SetUncheckedNodes({1, 2});
  for (const NodeId node : {1, 2, 1, 2}) {  // Raises their term above that of the recovered log.
    scenario.GetMachine(node).Pause();
    scenario.world().RunFor(1s);
    scenario.GetMachine(node).Resume();
    scenario.WriteUnchecked(1);
  }
  scenario.CommitWriteThatNodeZeroLacks();
  scenario.RecoverNodeZero();
  scenario.CommitRandomRequests(2);
  scenario.world().RunFor(1s);

  EXPECT_THAT(([&] { scenario.CreatePlan({0, 1, 2}); }),
              testing::ThrowsMessage<InputError>(HasSubstr("--source-node")));
  scenario.cluster().SetUncheckedNodes({});
  RecoverNodes(scenario.cluster(), {0, 1, 2}, {.source_node = 0});
  EXPECT_TRUE(scenario.CopyDisk(2)[ServiceKind::kLog].contains("term.diverged"));
  scenario.CheckFinalState();
}

}  // namespace
}  // namespace spantree::sim
