// Old and empty disks return after the log has moved on. The checked client fails on any lost
// write.
#include <gmock/gmock.h>

#include "graph/site_names.h"
#include "io/checkpoint_file.h"
#include "log/segment_store.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using NodeList = std::vector<NodeId>;

ClusterConfig MakeAutomaticConfig(size_t node_count) {
  ClusterConfig config = MakeScenarioConfig(ChooseRoles(node_count));
  config.has_fixed_roles = false;
  config.options.replacement_timeout = 3s;
  return config;
}

class ReturningDiskScenario : public Scenario {
 public:
  using Scenario::Scenario;

  NodeList GetVoters() { return GetLogMembers(cluster().GetPlacement()); }
  DiskImage CopyDisk(NodeId node) { return GetMachine(node).disk().TakeSnapshot(); }
  void StopNodes(const NodeList& nodes) {
    for (const NodeId node : nodes) GetMachine(node).CutPower();
  }
  void StartNodes(const NodeList& nodes) {
    for (const NodeId node : nodes) GetMachine(node).Start();
  }
  void ReplaceDisk(NodeId node, const DiskImage& image) {
    StopNodes({node});
    GetMachine(node).disk().Restore(image);
  }

  // `node` must be down.
  Membership ReadStoredMembership(NodeId node) {
    const auto files = GetMachine(node).disk().OpenDirectory(ServiceKind::kGateway);
    Membership membership = ReadMembership(*files).value();
    MergeStoredHistories(*files, membership);
    return membership;
  }

  void WaitUntilVotersAre(const NodeList& voters) {
    WaitUntil("the member change is complete", [&] {
      return GetVoters() == voters && cluster().GetPlacement().log_members().target().empty();
    });
  }

  void ExpectRefusals(const NodeList& nodes, const testing::Matcher<std::string>& message) {
    world().RunFor(10s);
    for (const NodeId node : nodes) {
      SCOPED_TRACE(node);
      const Result<VersionRange> write = WriteOnce(node, generator().DrawUpdates());
      ASSERT_EQ(GetErrorCode(write), wire::UNAVAILABLE);
      EXPECT_THAT(write.error().message, message);
      EXPECT_EQ(GetErrorCode(Export(node)), wire::UNAVAILABLE);
    }
  }

  // Bypasses the model, and retries until `node` acknowledges.
  Version WriteUnchecked(NodeId node) {
    const std::vector<Update> updates = generator().DrawImport();
    const WriteRequest request{.update_count = static_cast<uint32_t>(updates.size()),
                               .encoded_updates = EncodeUpdates(updates)};
    for (const Duration deadline = world().GetTime() + kProgressTimeout;; world().RunFor(100ms)) {
      const Result<VersionRange> result = Await<VersionRange>([&](const auto& callback) {
        cluster().Call<VersionRange>(
            node,
            [request](Node& target, const auto& respond) {
              target.GetApi().Write(request, respond);
            },
            callback);
      });
      if (result) return result->last;
      SPANTREE_CHECK(world().GetTime() < deadline, "node={}: {}", node, result.error().message);
    }
  }

  // Of three nodes. Nodes 1 and 2 commit a write without node 0, and stop. Node 0 then forces a
  // recovery with an emptied node 1. Returns the lost version.
  Version ForceRecoveryThatLosesAWrite() {
    world().RunFor(1s);
    StopNodes({0});
    cluster().SetUncheckedNodes({1, 2});
    const Version lost_version = WriteUnchecked(1);
    world().RunFor(700ms);
    StopNodes({2});
    ReplaceDisk(1, {});
    world().RunFor(100ms);
    cluster().SetUncheckedNodes({});
    StartNodes({1});
    cluster().StartWithForcedRecovery(0);
    return lost_version;
  }

  void CheckFinalState() {
    CommitRandomRequests(2);
    WaitUntilHealthy();
    CheckAllLinks();
    client().history().CheckNothingLost();
  }
};

TEST(OneHistoryTest, FormerMembersWaitForTheOtherNodes) {
  for (const bool is_second_disk_empty : {true, false}) {
    SCOPED_TRACE(is_second_disk_empty);
    ReturningDiskScenario scenario(MakeAutomaticConfig(5));
    scenario.world().RunFor(2s);
    const DiskImage second_disk = is_second_disk_empty ? DiskImage() : scenario.CopyDisk(1);
    const DiskImage third_disk = scenario.CopyDisk(2);
    scenario.StopNodes({0});
    scenario.WaitUntilVotersAre({1, 2, 3});
    scenario.StopNodes({1});
    scenario.WaitUntilVotersAre({2, 3, 4});
    scenario.CommitRandomRequests(5);

    scenario.StopNodes({2, 3, 4});
    scenario.ReplaceDisk(1, second_disk);
    scenario.ReplaceDisk(2, third_disk);
    scenario.StartNodes({0, 1, 2});
    scenario.ExpectRefusals({0, 1, 2},
                            AllOf(HasSubstr("node 3 (:3), node 4 (:4)"), HasSubstr("start the")));
    scenario.StartNodes({3, 4});
    scenario.CheckFinalState();
  }
}

TEST(OneHistoryTest, FormerMembersThatReturnTogetherFollowTheRunningLog) {
  ReturningDiskScenario scenario(MakeAutomaticConfig(6));
  scenario.world().RunFor(2s);
  const DiskImage old_disk = scenario.CopyDisk(2);
  for (const NodeId node : {0, 1}) {
    scenario.StopNodes({node});
    scenario.WaitUntilVotersAre({node + 1, node + 2, node + 3});
    scenario.CommitRandomRequests(3);
  }
  scenario.ReplaceDisk(1, {});
  scenario.ReplaceDisk(2, old_disk);
  scenario.StartNodes({0, 1, 2});
  scenario.WriteOnce(0, scenario.generator().DrawUpdates());
  scenario.CheckFinalState();
}

TEST(OneHistoryTest, FormerSoleVoterListensForNodesThatKnowBetter) {
  ReturningDiskScenario scenario(MakeAutomaticConfig(1));
  const DiskImage old_disk = scenario.CopyDisk(0);
  scenario.AddNode();
  scenario.AddNode();
  const NodeId gateway = scenario.AddNode(NodeRoles());
  scenario.WaitUntilSettled();
  scenario.CommitRandomRequests(5);

  // Only a node without a role is left to tell it.
  scenario.StopNodes({1, 2});
  scenario.ReplaceDisk(0, old_disk);
  scenario.StartNodes({0});
  scenario.ExpectRefusals({0, gateway}, HasSubstr("its member list is obsolete"));
  scenario.StartNodes({1, 2});
  scenario.CheckFinalState();
}

TEST(OneHistoryTest, LogThatIsBehindAnotherNodeWaitsForItsDisks) {
  for (const bool restarts_other_nodes : {false, true}) {
    SCOPED_TRACE(restarts_other_nodes);
    ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(3, 1, 1));
    config.options.checkpoint_interval = 600s;
    ReturningDiskScenario scenario(config);
    scenario.world().RunFor(2s);
    const DiskImage old_disk = scenario.CopyDisk(0);
    scenario.StopNodes({2});
    scenario.CommitRandomRequests(3);
    if (restarts_other_nodes) {
      scenario.world().RunFor(1s);
      scenario.StopNodes({3, 4});
    }

    const DiskImage current_disk = scenario.CopyDisk(0);
    scenario.ReplaceDisk(0, old_disk);
    scenario.ReplaceDisk(1, {});
    scenario.StartNodes({0, 1, 2, 3, 4});
    scenario.ExpectRefusals({0, 3}, HasSubstr("the members' log lacks it"));
    scenario.ReplaceDisk(0, current_disk);
    scenario.StartNodes({0});
    scenario.CheckFinalState();
  }
}

// As after an upgrade from release 0.1.0, no file has a timeline.
TEST(OneHistoryTest, CheckpointWithoutAHistoryIsEvidenceOfItsVersion) {
  TestBed test_bed(1, MakeScenarioConfig(MakeSeparateRoles(1, 1, 1)));
  SimulatedCluster& cluster = test_bed.cluster();
  for (const NodeId node : {0, 1, 2}) {
    cluster.GetMachine(node).Start();
    cluster.GetMachine(node).Crash();
  }
  WriteCheckpoint(*cluster.GetMachine(2).disk().OpenDirectory(ServiceKind::kShard),
                  "slot-0.checkpoint", {.version = Version(7)}, [](const BlockSink&) {});
  test_bed.Start();
  test_bed.world().RunFor(5s);
  const Result<TreeSnapshot> tree = test_bed.Export(1);
  ASSERT_FALSE(tree);
  EXPECT_THAT(tree.error().message, HasSubstr("a node has a checkpoint of version 7"));
}

TEST(OneHistoryTest, RestartNeedsMostNodesButNotAll) {
  ReturningDiskScenario scenario(MakeScenarioConfig(MakeSeparateRoles(3, 3, 3)));
  scenario.world().RunFor(2s);
  scenario.StopNodes({0, 1, 2, 3, 4, 5, 6, 7, 8});
  scenario.ReplaceDisk(4, {});
  scenario.StartNodes({0, 1, 2, 3, 4, 6});
  scenario.ExpectRefusals({3}, HasSubstr("it waits for 1 of node 5 ("));
  scenario.StartNodes({7});
  scenario.CommitRandomRequests(2);
  scenario.CheckAllLinks();
}

TEST(OneHistoryTest, MemberChangeWaitsForAMajorityOfAllNodes) {
  ReturningDiskScenario scenario(MakeAutomaticConfig(4));
  NodeList gateways(3);
  for (NodeId& node : gateways) node = scenario.AddNode(NodeRoles());
  scenario.WaitUntilSettled();
  scenario.world().RunFor(3s);
  const NodeList voters = scenario.GetVoters();
  ASSERT_THAT(voters, ElementsAre(0, 1, 2, 3));

  scenario.StopNodes(gateways);
  scenario.StopNodes({0});
  // The new nodes would be a majority with the running ones, but they are not established.
  scenario.AddNode();
  scenario.AddNode();
  scenario.world().RunFor(20s);
  EXPECT_EQ(scenario.GetVoters(), voters);
  scenario.StartNodes({gateways[0]});
  scenario.WaitUntilVotersAre({1, 2, 3, 7, 8});
}

wire::AdminRequest MakeRemoveRequest(const NodeList& nodes) {
  wire::AdminRequest request;
  request.set_action(wire::AdminRequest::REMOVE);
  request.mutable_nodes()->Assign(nodes.begin(), nodes.end());
  return request;
}

void ExpectRemedyForRemovedNodes(Scenario& scenario, const std::string& node_ids, NodeId gateway) {
  const Result<wire::NodeList> list = scenario.Administer({}, gateway);
  ASSERT_TRUE(list) << list.error().message;
  EXPECT_THAT(list->warning(), AllOf(HasSubstr("start the removed nodes " + node_ids + " on"),
                                     HasSubstr("spantree recover")));
}

TEST(OneHistoryTest, DeadLearnerThatIsHalfOfTheEstablishedNodesCanBeRemoved) {
  ReturningDiskScenario scenario(MakeAutomaticConfig(1));
  // Node 1 becomes established, but never a voter.
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    const bool is_dropped = envelope.destination.node == 1 && envelope.message.log().has_raft();
    return is_dropped ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.AddNode();
  scenario.world().RunFor(2s);
  scenario.StopNodes({1});
  ASSERT_THAT(scenario.cluster().GetPlacement().log_members().target(), ElementsAre(0, 1));
  scenario.AddNode();
  scenario.AddNode();
  scenario.world().RunFor(5s);
  ASSERT_TRUE(scenario.Administer(MakeRemoveRequest({1}), /*gateway=*/0));
  scenario.WaitUntil("the map lacks node 1",
                     [&] { return !FindNode(scenario.cluster().GetPlacement(), 1); });
  // Its disk and an image of node 0 would pass a census, so node 0 stays half of the voters.
  scenario.world().RunFor(20s);
  EXPECT_THAT(scenario.GetVoters(), ElementsAre(0, 2));
  ExpectRemedyForRemovedNodes(scenario, "1", /*gateway=*/0);
  scenario.StartNodes({1});
  scenario.WaitUntilVotersAre({0, 2, 3});
  scenario.CheckFinalState();
}

// Nodes 0, 4 and 5 would complete a census of the six nodes, together with an image of a fourth.
// Without that majority, the log keeps two of its three voters.
TEST(OneHistoryTest, NodeThatIsRemovedWhileDownCountsUntilAMajorityHasStoredThat) {
  for (const bool removes_all : {false, true}) {
    SCOPED_TRACE(removes_all);
    ReturningDiskScenario scenario(MakeAutomaticConfig(3));
    NodeList gateways(3);
    for (NodeId& node : gateways) node = scenario.AddNode(NodeRoles());
    scenario.world().RunFor(3s);
    scenario.StopNodes({0, 4, 5});
    const NodeId substitute = scenario.AddNode();
    scenario.world().RunFor(10s);
    EXPECT_THAT(scenario.GetVoters(), ElementsAre(0, 1, 2));
    ASSERT_TRUE(scenario.Administer(MakeRemoveRequest({5}), /*gateway=*/1));
    scenario.WaitUntilVotersAre({1, 2, substitute});

    const NodeId second_substitute = scenario.AddNode();
    scenario.world().RunFor(2s);
    wire::AdminRequest drain = MakeRemoveRequest({2});
    drain.set_action(wire::AdminRequest::DRAIN);
    ASSERT_TRUE(scenario.Administer(drain, /*gateway=*/1));
    scenario.world().RunFor(20s);
    EXPECT_THAT(scenario.GetVoters(), ElementsAre(1, 2, substitute, second_substitute));

    if (removes_all) {
      ASSERT_TRUE(scenario.Administer(MakeRemoveRequest({0, 4}), /*gateway=*/1));
      scenario.world().RunFor(20s);
      EXPECT_THAT(scenario.GetVoters(), ElementsAre(1, 2, substitute, second_substitute));
      ExpectRemedyForRemovedNodes(scenario, "0, 4, 5", /*gateway=*/1);
    } else {
      EXPECT_THAT(scenario.Administer({}, /*gateway=*/1)->warning(),
                  HasSubstr("start the nodes 0, 4,"));
    }
    scenario.StartNodes({4});
    scenario.WaitUntilVotersAre({1, substitute, second_substitute});
    scenario.CommitRandomRequests(2);
    scenario.CheckAllLinks();
  }
}

TEST(OneHistoryTest, NodesThatAreRemovedWhileRunningDoNotDelayAReplacement) {
  ReturningDiskScenario scenario(MakeAutomaticConfig(3));
  NodeList gateways(3);
  for (NodeId& node : gateways) node = scenario.AddNode(NodeRoles());
  scenario.world().RunFor(3s);
  scenario.StopNodes({0});
  scenario.world().RunFor(2s);
  ASSERT_TRUE(scenario.Administer(MakeRemoveRequest(gateways), /*gateway=*/1));
  scenario.world().RunFor(3s);
  const NodeId substitute = scenario.AddNode();
  scenario.WaitUntilVotersAre({1, 2, substitute});
}

TEST(OneHistoryTest, RemovedNodeCountsUnlessItHasStoredItsRemoval) {
  for (const std::string_view fault : {"none", "crash", "stalled disk"}) {
    SCOPED_TRACE(fault);
    ReturningDiskScenario scenario(MakeAutomaticConfig(3));
    for (int index = 0; index < 4; ++index) scenario.AddNode(NodeRoles());
    scenario.world().RunFor(3s);
    // This confirmation must not be subtracted from the count of the next removal.
    ASSERT_TRUE(scenario.Administer(MakeRemoveRequest({6}), /*gateway=*/1));
    scenario.world().RunFor(3s);
    scenario.StopNodes({0, 4});
    scenario.world().RunFor(3s);
    if (fault == "crash") scenario.StopNodes({5});
    if (fault == "stalled disk") scenario.GetMachine(5).disk().BeginStall(ServiceKind::kGateway);
    ASSERT_TRUE(scenario.Administer(MakeRemoveRequest({5}), /*gateway=*/1));

    const NodeList new_voters = {1, scenario.AddNode(), scenario.AddNode()};
    scenario.world().RunFor(10s);
    wire::AdminRequest drain = MakeRemoveRequest({2});
    drain.set_action(wire::AdminRequest::DRAIN);
    ASSERT_TRUE(scenario.Administer(drain, /*gateway=*/1));
    if (fault != "none") {
      scenario.world().RunFor(20s);
      EXPECT_THAT(scenario.GetVoters(), testing::Contains(2));
      scenario.StartNodes({4});
    }
    scenario.WaitUntilVotersAre(new_voters);
  }
}

// While the three removed nodes count, a new log majority needs the dead node 4.
TEST(OneHistoryTest, ConfirmationsOfARemovalSurviveAnElectionAfterTheReply) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    ReturningDiskScenario scenario(MakeAutomaticConfig(3), seed);
    for (int index = 0; index < 5; ++index) scenario.AddNode(NodeRoles());
    scenario.world().RunFor(3s);
    scenario.StopNodes({4});
    NodeId leader = 0;
    scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
      if (envelope.message.log().raft().has_append_request()) leader = envelope.sender.node;
      return Verdict::kDeliver;
    });
    scenario.world().RunFor(3s);
    scenario.cluster().SetMessageFilter({});
    ASSERT_TRUE(scenario.Administer(MakeRemoveRequest({5, 6, 7}), /*gateway=*/3));
    scenario.WaitUntil("the map lacks the removed nodes",
                       [&] { return scenario.cluster().GetPlacement().nodes_size() == 5; });
    for (const NodeId node : {5, 6, 7}) {
      scenario.GetMachine(node).Pause();
      scenario.world().Schedule(1s, [&scenario, node] { scenario.GetMachine(node).Resume(); });
    }
    ASSERT_TRUE(scenario.Administer({}, /*gateway=*/3));
    scenario.StopNodes({leader, 5, 6, 7});
    scenario.StartNodes({leader});
    scenario.world().RunFor(3s);

    const NodeList new_voters = {0, scenario.AddNode(), scenario.AddNode()};
    scenario.world().RunFor(3s);
    wire::AdminRequest drain = MakeRemoveRequest({1, 2});
    drain.set_action(wire::AdminRequest::DRAIN);
    const Result<wire::NodeList> list = scenario.Administer(drain, /*gateway=*/3);
    ASSERT_TRUE(list) << list.error().message;
    scenario.WaitUntilVotersAre(new_voters);
  }
}

TEST(OneHistoryTest, RestartDoesNotWaitForNodesThatTheListHasOmitted) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    ReturningDiskScenario scenario(MakeAutomaticConfig(3), seed);
    NodeList gateways(3);
    for (NodeId& node : gateways) node = scenario.AddNode(NodeRoles());
    scenario.world().RunFor(3s);
    scenario.StopNodes(gateways);
    ASSERT_TRUE(scenario.Administer(MakeRemoveRequest(gateways), /*gateway=*/0));
    scenario.WaitUntil("the map lacks the gateways",
                       [&] { return scenario.cluster().GetPlacement().nodes_size() == 3; });
    const Result<wire::NodeList> list = scenario.Administer({}, /*gateway=*/0);
    ASSERT_TRUE(list);
    EXPECT_EQ(list->entries_size(), 3);
    scenario.StopNodes({0, 1, 2});
    scenario.StartNodes({0, 1, 2});
    scenario.CheckFinalState();
  }
}

// No checkpoint lets the former history truncate its log, or stores the forced one.
ClusterConfig MakeConfigWithoutCheckpoints(size_t node_count) {
  ClusterConfig config = MakeAutomaticConfig(node_count);
  config.options.checkpoint_interval = 600s;
  config.options.checkpoint_interval_updates = UINT64_MAX / 2;
  return config;
}

TEST(ForcedRecoveryTest, SurvivesAPowerLossBeforeAnyNodeHasStoredItsHistory) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    ReturningDiskScenario scenario(MakeConfigWithoutCheckpoints(3), seed);
    scenario.ForceRecoveryThatLosesAWrite();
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
    scenario.CheckFinalState();
  }
}

TEST(ForcedRecoveryTest, EachStartWithTheFlagIncreasesTheMapRevisionOnce) {
  ReturningDiskScenario scenario(MakeConfigWithoutCheckpoints(3));
  scenario.CommitRandomRequests(2);
  scenario.world().RunFor(5s);
  for (int start_index = 0; start_index < 3; ++start_index) {
    SCOPED_TRACE(start_index);
    const uint64_t revision = scenario.cluster().GetPlacement().revision();
    scenario.StopNodes({0, 1, 2});
    scenario.StartNodes({1, 2});
    scenario.cluster().StartWithForcedRecovery(0);
    scenario.world().RunFor(20s);
    EXPECT_EQ(scenario.cluster().GetPlacement().revision(), revision + 1);
  }
  scenario.CheckFinalState();
}

TEST(ForcedRecoveryTest, LostVersionIsRefusedAndNeverAssignedAgain) {
  ReturningDiskScenario scenario(MakeConfigWithoutCheckpoints(3));
  const Version kept_version = scenario.CommitRandomRequests(2);
  const Version lost_version = scenario.ForceRecoveryThatLosesAWrite();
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
  scenario.StartNodes({2});
  scenario.CheckFinalState();
}

TEST(ForcedRecoveryTest, RunningGatewayForgetsALostSiteName) {
  ReturningDiskScenario scenario(MakeConfigWithoutCheckpoints(3));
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

  scenario.StopNodes({2});
  scenario.ReplaceDisk(1, {});
  scenario.StartNodes({1});
  scenario.cluster().StartWithForcedRecovery(0);
  scenario.CommitRandomRequests(1);
  scenario.world().RunFor(2s);
  EXPECT_EQ(call_catalog(find_by_id), "");
  EXPECT_EQ(call_catalog(find_all), "Oslo\n");
}

TEST(ForcedRecoveryTest, ReplyThatWaitedForAPausedNodeShowsNoLeader) {
  ReturningDiskScenario scenario(MakeConfigWithoutCheckpoints(3));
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
  scenario.ForceRecoveryThatLosesAWrite();
  scenario.CommitUpdates(scenario.generator().DrawUpdates());
  scenario.GetMachine(gateway).Resume();
  scenario.world().RunFor(3s);
  scenario.StartNodes({2});
  scenario.CheckFinalState();
}

// Stops node 0, and commits a session without it. Returns the leader.
NodeId CommitWithoutNodeZero(ReturningDiskScenario& scenario) {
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
    ReturningDiskScenario scenario(MakeConfigWithoutCheckpoints(3));
    const NodeId leader = CommitWithoutNodeZero(scenario);
    const NodeId follower = 3 - leader;
    scenario.GetMachine(leader).Pause();
    scenario.ReplaceDisk(follower, {});
    scenario.world().RunFor(100ms);
    scenario.StartNodes({follower});
    scenario.cluster().StartWithForcedRecovery(0);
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
    scenario.CheckFinalState();
  }
}

TEST(ForcedRecoveryTest, FlagThatStaysSetDoesNotForceAgain) {
  ReturningDiskScenario scenario(MakeConfigWithoutCheckpoints(3));
  scenario.ForceRecoveryThatLosesAWrite();
  scenario.CommitRandomRequests(1);
  scenario.StartNodes({2});
  scenario.WaitUntilHealthy();
  scenario.StopNodes({0});
  scenario.CommitRandomRequests(3);

  scenario.StopNodes({2});
  scenario.ReplaceDisk(1, {});
  scenario.StartNodes({1});
  scenario.cluster().StartWithForcedRecovery(0);
  scenario.ExpectRefusals({0}, HasSubstr("waits for its members node 2"));
  scenario.StartNodes({2});
  scenario.CheckFinalState();
}

TEST(ForcedRecoveryTest, FlagThatStaysSetDoesNotForceAfterARollback) {
  for (const bool is_truncated : {false, true}) {
    SCOPED_TRACE(is_truncated);
    ReturningDiskScenario scenario(is_truncated ? MakeAutomaticConfig(3)
                                                : MakeConfigWithoutCheckpoints(3));
    scenario.StopNodes({0});
    const DiskImage old_disk = scenario.CopyDisk(0);
    scenario.cluster().StartWithForcedRecovery(0);
    scenario.world().RunFor(3s);
    const Version version = scenario.CommitRandomRequests(1);
    if (is_truncated) scenario.WaitUntilTruncated(version);
    scenario.world().RunFor(1s);
    scenario.StopNodes({1});
    scenario.CommitRandomRequests(3);

    scenario.StopNodes({2});
    scenario.ReplaceDisk(0, old_disk);
    scenario.cluster().StartWithForcedRecovery(0);
    scenario.StartNodes({1});
    scenario.ExpectRefusals({0, 1}, HasSubstr("node 2"));
    scenario.StartNodes({2});
    scenario.CheckFinalState();
  }
}

// Only nodes without a log know that node 0 has used its flag.
TEST(ForcedRecoveryTest, FlagDoesNotForceAfterARollbackUntilAStartWithoutIt) {
  for (const bool forces_again : {false, true}) {
    SCOPED_TRACE(forces_again);
    ClusterConfig config = MakeConfigWithoutCheckpoints(7);
    config.options.replacement_timeout = 600s;
    ReturningDiskScenario scenario(config);
    ASSERT_THAT(scenario.GetVoters(), ElementsAre(0, 1, 2, 3, 4));
    scenario.world().RunFor(1s);
    scenario.StopNodes({0, 1});
    const DiskImage old_disk = scenario.CopyDisk(0);
    scenario.cluster().StartWithForcedRecovery(0);
    scenario.world().RunFor(3s);
    if (!forces_again) scenario.CommitRandomRequests(3);

    scenario.StopNodes({3, 4});
    scenario.ReplaceDisk(0, old_disk);
    scenario.ReplaceDisk(2, {});
    scenario.cluster().StartWithForcedRecovery(0);
    scenario.StartNodes({1, 2});
    scenario.ExpectRefusals({0, 1}, HasSubstr("waits for its members"));
    if (forces_again) {
      scenario.StopNodes({0});
      scenario.StartNodes({0});
      scenario.world().RunFor(2s);
      scenario.StopNodes({0});
      scenario.cluster().StartWithForcedRecovery(0);
      scenario.world().RunFor(5s);
      EXPECT_GT(scenario.CommitRandomRequests(1), Version(1'000'000'000));
    }
    scenario.StartNodes({3, 4});
    scenario.CheckFinalState();
  }
}

// The flag of node 0 lets nodes 0 to 3 elect another of them. Node 0 is then paused and isolated
// before the leader's first message arrives. Returns its disk from before the election.
DiskImage PauseNodeZeroAfterItsForcingVote(ReturningDiskScenario& scenario) {
  EXPECT_THAT(scenario.GetVoters(), ElementsAre(0, 1, 2, 3, 4));
  scenario.world().RunFor(1s);
  scenario.StopNodes({0});
  scenario.CommitRandomRequests(1);
  scenario.world().RunFor(1s);
  scenario.StopNodes({1, 2, 3, 4});
  scenario.world().RunFor(100ms);
  DiskImage old_disk = scenario.CopyDisk(0);
  bool has_leader = false;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    has_leader |= envelope.message.log().raft().has_append_request();
    const bool is_dropped = (has_leader && envelope.destination.node == 0) ||
                            envelope.message.cluster().membership().has_join_request();
    return is_dropped ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.StartNodes({1, 2, 3});
  scenario.cluster().StartWithForcedRecovery(0);
  scenario.WaitUntil("the forced recovery has elected a leader", [&] { return has_leader; });
  scenario.GetMachine(0).Pause();
  scenario.world().Isolate({0});
  scenario.cluster().SetMessageFilter({});
  scenario.CommitRandomRequests(1);
  return old_disk;
}

ClusterConfig MakeFiveVoterConfig() {
  ClusterConfig config = MakeConfigWithoutCheckpoints(5);
  for (NodeRoles& roles : config.nodes) roles.log = true;
  config.has_fixed_roles = true;
  config.options.replacement_timeout = 600s;
  return config;
}

// Node 4 must be down. Commits writes that only the stopped nodes 1 and 2 retain.
void CommitOnNodesOneAndTwo(ReturningDiskScenario& scenario) {
  scenario.CommitRandomRequests(3);
  scenario.StopNodes({1, 2});
  scenario.ReplaceDisk(3, {});
  scenario.world().RunFor(100ms);
  scenario.client().HealNetwork();
}

void ExpectWaitForNodesOneAndTwo(ReturningDiskScenario& scenario) {
  scenario.StartNodes({3, 4});
  scenario.ExpectRefusals(
      {4}, testing::AnyOf(HasSubstr("waits for its members"), HasSubstr("list is obsolete")));
  scenario.StartNodes({1, 2});
  scenario.CheckFinalState();
}

// No running node has a map of the forced history.
TEST(ForcedRecoveryTest, FlagDoesNotForceAgainAfterACrashThatFollowsItsVote) {
  ReturningDiskScenario scenario(MakeFiveVoterConfig());
  PauseNodeZeroAfterItsForcingVote(scenario);
  scenario.StopNodes({0});
  CommitOnNodesOneAndTwo(scenario);
  scenario.cluster().StartWithForcedRecovery(0);
  ExpectWaitForNodesOneAndTwo(scenario);
}

TEST(ForcedRecoveryTest, FlagDoesNotForceAgainAfterAPauseThatFollowsItsVote) {
  ReturningDiskScenario scenario(MakeFiveVoterConfig());
  PauseNodeZeroAfterItsForcingVote(scenario);
  CommitOnNodesOneAndTwo(scenario);
  scenario.GetMachine(0).Resume();
  ExpectWaitForNodesOneAndTwo(scenario);
}

TEST(ForcedRecoveryTest, LeaderRecordsTheFlagOfAVoterThatStopsAfterItsVote) {
  for (const bool is_rolled_back : {false, true}) {
    SCOPED_TRACE(is_rolled_back);
    ReturningDiskScenario scenario(MakeFiveVoterConfig());
    const DiskImage old_disk = PauseNodeZeroAfterItsForcingVote(scenario);
    scenario.StartNodes({4});
    scenario.world().RunFor(3s);
    scenario.StopNodes({4});
    CommitOnNodesOneAndTwo(scenario);
    if (is_rolled_back) {
      scenario.ReplaceDisk(0, old_disk);
      scenario.cluster().StartWithForcedRecovery(0);
    } else {
      scenario.GetMachine(0).Resume();
    }
    ExpectWaitForNodesOneAndTwo(scenario);
  }
}

// The only forest replica reads the log of its own node.
TEST(ForcedRecoveryTest, ModelFollowsAnUncheckedNodeThatHasTakenTheForcedHistory) {
  const NodeRoles shard_roles{.log = true, .shard = true};
  ReturningDiskScenario scenario(
      MakeScenarioConfig({shard_roles, shard_roles, {.log = true, .forest = true}}));
  scenario.world().RunFor(1s);
  scenario.cluster().SetUncheckedNodes({2});
  scenario.StopNodes({0, 1, 2});
  scenario.StartNodes({1});
  scenario.cluster().StartWithForcedRecovery(0);
  scenario.world().RunFor(3s);
  scenario.StartNodes({2});
  scenario.world().RunFor(5s);
  const Version version = scenario.CommitRandomRequests(3);
  EXPECT_GT(version, Version(1'000'000'000));
  EXPECT_EQ(scenario.client().history().model().GetLastVersion(), version);
  scenario.CheckAllLinks();
}

TEST(ForcedRecoveryTest, FormerMembersDoNotReplaceTheRunningLog) {
  ReturningDiskScenario scenario(MakeAutomaticConfig(5));
  for (const NodeId node : {0, 1}) {
    scenario.StopNodes({node});
    scenario.WaitUntilVotersAre({node + 1, node + 2, node + 3});
  }
  scenario.CommitRandomRequests(3);
  scenario.ReplaceDisk(1, {});
  scenario.cluster().SetUncheckedNodes({0, 1});
  scenario.world().Isolate({0, 1});
  scenario.StartNodes({1});
  scenario.cluster().StartWithForcedRecovery(0);
  scenario.world().RunFor(8s);

  scenario.client().HealNetwork();
  scenario.ExpectRefusals({0, 1}, HasSubstr("is superseded"));
  scenario.CommitRandomRequests(2);
  for (const NodeId node : {0, 1}) scenario.ReplaceDisk(node, {});
  scenario.cluster().SetUncheckedNodes({});
  scenario.StartNodes({0, 1});
  scenario.CheckFinalState();
}

// A simulated node has one process, so the empty replacement of node 1 runs in a second simulation.
// Both have the same seed, and so the same history until node 0 stops.
TEST(ForcedRecoveryTest, EmptyReplacementOfARunningVoterDoesNotReplaceTheRunningLog) {
  const DiskImage forced_disk = [] {
    ReturningDiskScenario scenario(MakeConfigWithoutCheckpoints(3));
    scenario.ForceRecoveryThatLosesAWrite();
    scenario.CommitRandomRequests(1);
    return scenario.CopyDisk(0);
  }();
  ReturningDiskScenario scenario(MakeConfigWithoutCheckpoints(3));
  scenario.world().RunFor(1s);
  scenario.ReplaceDisk(0, forced_disk);
  scenario.CommitRandomRequests(3);

  scenario.cluster().SetUncheckedNodes({0});
  scenario.StartNodes({0});
  scenario.ExpectRefusals({0}, HasSubstr("is superseded"));
  scenario.CommitRandomRequests(2);
  scenario.ReplaceDisk(0, {});
  scenario.cluster().SetUncheckedNodes({});
  scenario.StartNodes({0});
  scenario.CheckFinalState();
}

// As above, but the log has no leader when it meets the forced history.
TEST(ForcedRecoveryTest, StoppedLogThatHasCommittedAfterTheForceIsNotReplaced) {
  const DiskImage forced_disk = [] {
    ReturningDiskScenario scenario(MakeConfigWithoutCheckpoints(3));
    scenario.ForceRecoveryThatLosesAWrite();
    scenario.CommitRandomRequests(1);
    return scenario.CopyDisk(0);
  }();
  ReturningDiskScenario scenario(MakeConfigWithoutCheckpoints(3));
  scenario.world().RunFor(1s);
  scenario.ReplaceDisk(0, forced_disk);
  scenario.world().RunFor(10s);
  scenario.CommitRandomRequests(3);
  scenario.world().RunFor(1s);
  scenario.StopNodes({1, 2});

  scenario.cluster().SetUncheckedNodes({0});
  scenario.StartNodes({0, 2});
  scenario.ExpectRefusals({0}, HasSubstr("is superseded"));
  scenario.ReplaceDisk(0, {});
  scenario.cluster().SetUncheckedNodes({});
  scenario.StartNodes({0, 1});
  scenario.CheckFinalState();
}

// As above, but only the log of node 2 shows its single write, whose commit no node has stored.
void ExpectLogAloneToShowAWrite(const std::function<void(ReturningDiskScenario&)>& write) {
  const DiskImage forced_disk = [] {
    ReturningDiskScenario scenario(MakeConfigWithoutCheckpoints(3));
    scenario.ForceRecoveryThatLosesAWrite();
    scenario.CommitRandomRequests(1);
    return scenario.CopyDisk(0);
  }();
  ReturningDiskScenario scenario(MakeConfigWithoutCheckpoints(3));
  scenario.world().RunFor(1s);
  const DirectoryImage gateway_files = scenario.CopyDisk(2).at(ServiceKind::kGateway);
  scenario.ReplaceDisk(0, forced_disk);
  scenario.world().RunFor(10s);
  write(scenario);
  scenario.StopNodes({1, 2});
  DiskImage image = scenario.CopyDisk(2);
  image[ServiceKind::kGateway] = gateway_files;
  scenario.ReplaceDisk(2, image);

  scenario.cluster().SetUncheckedNodes({0});
  scenario.StartNodes({0});
  scenario.world().RunFor(1s);
  scenario.StartNodes({2});
  scenario.ExpectRefusals({0}, HasSubstr("is superseded"));
  scenario.ReplaceDisk(0, {});
  scenario.cluster().SetUncheckedNodes({});
  scenario.StartNodes({0, 1});
  scenario.CheckFinalState();
}

TEST(ForcedRecoveryTest, LogAloneShowsAWriteAfterTheForce) {
  ExpectLogAloneToShowAWrite([](auto& scenario) { scenario.CommitRandomRequests(1); });
}

TEST(ForcedRecoveryTest, LogAloneShowsASiteNameAfterTheForce) {
  ExpectLogAloneToShowAWrite([](ReturningDiskScenario& scenario) {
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

// Node 2 took the forced history, which was superseded before that node had renamed its log.
TEST(ForcedRecoveryTest, RetainedLogOfTheOtherHistoryIsNotElected) {
  ReturningDiskScenario scenario(MakeConfigWithoutCheckpoints(3));
  scenario.world().RunFor(1s);
  scenario.StopNodes({0});
  scenario.cluster().SetUncheckedNodes({1, 2});
  for (const NodeId node : {1, 2, 1, 2}) {  // Raises their term above that of the forced log.
    scenario.GetMachine(node).Pause();
    scenario.world().RunFor(1s);
    scenario.GetMachine(node).Resume();
    scenario.WriteUnchecked(1);
  }
  scenario.ForceRecoveryThatLosesAWrite();
  scenario.CommitRandomRequests(2);
  scenario.world().RunFor(1s);
  scenario.StopNodes({0, 1});

  wire::History history = scenario.ReadStoredMembership(0).history;
  *history.mutable_superseded_by() = scenario.ReadStoredMembership(2).history;
  history.mutable_superseded_by()->set_members_revision(1000);
  for (const NodeId node : {0, 1, 2}) {
    Membership membership = scenario.ReadStoredMembership(node);
    membership.history = history;
    const auto files = scenario.GetMachine(node).disk().OpenDirectory(ServiceKind::kGateway);
    WriteMembership(*files, membership);
    WriteHistoryFile(*files, history, /*is_restored_copy=*/false);
  }
  scenario.StartNodes({0, 2});
  scenario.cluster().StartWithForcedRecovery(1);
  scenario.CheckFinalState();
}

// Stops the machine, and replaces the last entry of its log, a delta, with a no-op.
void RemoveLastDelta(Machine& machine) {
  machine.CutPower();
  const auto files = machine.disk().OpenDirectory(ServiceKind::kLog);
  const uint64_t cluster_id =
      ReadMembership(*machine.disk().OpenDirectory(ServiceKind::kGateway))->placement.cluster_id();
  SegmentStore store(*files, LogOptions().segment_bytes, LogOwner{cluster_id, /*node=*/0});
  StoredLog log = store.Recover();
  ASSERT_EQ(log.GetLastHeader().kind, EntryKind::kDelta);
  log.entries.pop_back();
  ASSERT_EQ(log.GetLastHeader().kind, EntryKind::kUpdates);
  WriteBatch batch{.entries = {MakeEntry(log.GetLastHeader(), EntryKind::kCommand, "")}};
  ASSERT_TRUE(store.Write(batch, /*reserved_bytes=*/0));
}

// A sole voter loses a write, and grows to three nodes. Then node 0 runs from an image that has the
// write, and meets the others.
void ForkFromImageWithALostWrite(ReturningDiskScenario& scenario, bool keeps_delta) {
  scenario.world().RunFor(1s);
  const DiskImage earlier_disk = scenario.CopyDisk(0);
  // Only the image's log has the write, and only its delta shows the commit.
  scenario.cluster().SetUncheckedNodes({0});
  scenario.WriteUnchecked(0);
  if (!keeps_delta) RemoveLastDelta(scenario.GetMachine(0));
  DiskImage image = scenario.CopyDisk(0);
  image[ServiceKind::kGateway] = earlier_disk.at(ServiceKind::kGateway);
  scenario.ReplaceDisk(0, earlier_disk);
  scenario.cluster().SetUncheckedNodes({});
  scenario.StartNodes({0});
  scenario.CommitRandomRequests(1);
  scenario.AddNode();
  scenario.AddNode();
  scenario.WaitUntilSettled();
  scenario.world().RunFor(5s);
  scenario.ReplaceDisk(0, image);
  scenario.cluster().SetUncheckedNodes({0});
  scenario.world().Isolate({0});
  scenario.StartNodes({0});
  scenario.WriteUnchecked(0);
  scenario.client().HealNetwork();
}

TEST(OneHistoryTest, ImageWithAnAcknowledgedWriteSupersedesTheHistoryThatHasLostIt) {
  ReturningDiskScenario scenario(MakeConfigWithoutCheckpoints(1));
  ForkFromImageWithALostWrite(scenario, /*keeps_delta=*/true);
  scenario.ExpectRefusals({1, 2}, HasSubstr("is superseded"));
  scenario.WriteUnchecked(0);
}

TEST(OneHistoryTest, ImageWithAnUncommittedWriteDoesNotSupersedeTheOriginal) {
  ReturningDiskScenario scenario(MakeConfigWithoutCheckpoints(1));
  ForkFromImageWithALostWrite(scenario, /*keeps_delta=*/false);
  scenario.ExpectRefusals({0}, HasSubstr("is superseded"));
  scenario.CommitRandomRequests(2);
  scenario.CheckAllLinks();
}

// Makes the snapshot of the stopped `node` count a forced recovery of release 0.1.0. A log of the
// same timeline without that count is then a mixed one.
void AddFirstReleaseRecovery(ReturningDiskScenario& scenario, NodeId node) {
  const auto files = scenario.GetMachine(node).disk().OpenDirectory(ServiceKind::kLog);
  SegmentStore store(*files, scenario.cluster().config().options.log.segment_bytes,
                     {scenario.cluster().GetPlacement().cluster_id(), node});
  const StoredLog log = store.Recover();
  wire::LogSnapshot state;
  ASSERT_GT(log.snapshot->last_header.index, 0);
  ASSERT_TRUE(state.ParseFromString(log.snapshot->encoded));
  state.set_forced_recovery_count(1);
  WriteBatch batch{.snapshot = DecodeSnapshot(state.SerializeAsString()),
                   .discards_entries = true,
                   .entries = {log.entries.begin(), log.entries.end()}};
  ASSERT_TRUE(LoadPayloads(*files, batch.entries));
  ASSERT_TRUE(store.Write(batch, /*reserved_bytes=*/0));
}

NodeList ListNodesWithDivergedLog(ReturningDiskScenario& scenario) {
  NodeList nodes;
  for (NodeId node = 0; node < scenario.cluster().GetNodeCount(); ++node) {
    if (scenario.CopyDisk(node)[ServiceKind::kLog].contains("term.diverged")) nodes.push_back(node);
  }
  return nodes;
}

TEST(OneHistoryTest, MixedLogIsRenamedOnlyIfAVoterHasItsCommittedEntries) {
  for (const bool is_replacement_lagging : {false, true}) {
    SCOPED_TRACE(is_replacement_lagging);
    ReturningDiskScenario scenario(MakeAutomaticConfig(3));
    scenario.WaitUntilTruncated(scenario.CommitRandomRequests(2));
    scenario.world().RunFor(3s);
    if (is_replacement_lagging) {
      scenario.StopNodes({0});
      scenario.CommitRandomRequests(2);
    }
    scenario.StopNodes({0, 1, 2});
    AddFirstReleaseRecovery(scenario, 0);
    if (!is_replacement_lagging) AddFirstReleaseRecovery(scenario, 1);
    scenario.StartNodes({0, 1, 2});
    scenario.world().RunFor(5s);
    EXPECT_EQ(ListNodesWithDivergedLog(scenario),
              is_replacement_lagging ? NodeList() : NodeList{2});
    scenario.CheckFinalState();
  }
}

}  // namespace
}  // namespace spantree::sim
