// Old and empty disks return after the log has moved on. The checked client fails on any lost
// write.
#include <gmock/gmock.h>

#include "io/checkpoint_file.h"
#include "log/log_header.h"
#include "log/segment_store.h"
#include "simulator/returning_disk_scenario.h"

namespace spantree::sim {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

TEST(OneHistoryTest, FormerMembersWaitForTheOtherNodes) {
  for (const bool is_second_disk_empty : {true, false}) {
    SCOPED_TRACE(is_second_disk_empty);
    ReturningDiskScenario scenario(SetLogMemberCount(MakeAutomaticConfig(5), 3));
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
  ReturningDiskScenario scenario(SetLogMemberCount(MakeAutomaticConfig(6), 3));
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
  // The first notice must not precede the election that the node would hold without listening.
  scenario.world().Isolate(std::vector<NodeId>{0});
  scenario.StartNodes({0});
  scenario.world().RunFor(700ms);
  scenario.client().HealNetwork();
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
  const auto names_nodes = HasSubstr("start the nodes 0, 4, 5, 6");
  EXPECT_THAT(scenario.monitor().status().problems,
              ElementsAre(HasSubstr("unreachable: node 0 "), HasSubstr("not caught up: node 7 "),
                          HasSubstr("adding or replacing members"), names_nodes));
  EXPECT_THAT(scenario.Administer({}, 1)->warning(), names_nodes);
  scenario.StartNodes({gateways[0]});
  scenario.WaitUntilVotersAre({1, 2, 3, 7, 8});
  scenario.WaitUntil("the stopped node is the only problem", [&] {
    return testing::Value(scenario.monitor().status().problems,
                          ElementsAre(HasSubstr("unreachable, and without replicas: node 0 ")));
  });
}

TEST(OneHistoryTest, StatusNamesASupersededNode) {
  ReturningDiskScenario scenario(MakeScenarioConfig(MakeSeparateRoles(3, 3, 18)));
  constexpr NodeId kNode = 12;
  scenario.world().RunFor(2s);
  scenario.StopNodes({kNode});
  // Its history leaves that of the cluster after the first entry.
  Disk& disk = scenario.GetMachine(kNode).disk();
  Membership membership = ReadMembership(*disk.OpenDirectory(ServiceKind::kGateway)).value();
  const uint64_t term = membership.history.last_position().term();
  wire::Timeline& timeline = *membership.history.add_timelines();
  timeline.set_number(2);
  timeline.set_id(7);
  *timeline.mutable_base_position() = EncodePosition({term, 1});
  *membership.history.mutable_last_position() = EncodePosition({term + 1, 2});
  disk.Erase();
  WriteMembership(*disk.OpenDirectory(ServiceKind::kGateway), membership);
  scenario.StartNodes({kNode});
  scenario.ExpectRefusals({kNode}, HasSubstr("is superseded"));
  scenario.world().RunFor(30s);
  EXPECT_THAT(scenario.monitor().status().problems,
              ElementsAre(HasSubstr("node 12 has a superseded history")));
  scenario.RestartWithEmptyDisk(kNode);
  scenario.CheckFinalState();
  EXPECT_THAT(scenario.monitor().status().problems, ElementsAre());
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

// Stops the machine, and replaces the last entry of its log, a delta, with a no-op.
void RemoveLastDelta(Machine& machine) {
  machine.CutPower();
  const auto files = machine.disk().OpenDirectory(ServiceKind::kLog);
  const uint64_t cluster_id =
      ReadMembership(*machine.disk().OpenDirectory(ServiceKind::kGateway))->placement.cluster_id();
  SegmentStore store(*files, LogOptions().segment_bytes, LogOwner{cluster_id, /*node=*/0});
  StoredLog log = store.Recover();
  ASSERT_EQ(log.GetLastHeader().kind, kDeltaEntry);
  log.entries.pop_back();
  ASSERT_EQ(log.GetLastHeader().kind, kUpdatesEntry);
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

TEST(OneHistoryTest, MixedLogWaitsForTheOperator) {
  for (const bool has_lagging_member : {false, true}) {
    SCOPED_TRACE(has_lagging_member);
    ReturningDiskScenario scenario(MakeAutomaticConfig(3));
    scenario.WaitUntilTruncated(scenario.CommitRandomRequests(2));
    scenario.world().RunFor(3s);
    if (has_lagging_member) {
      scenario.StopNodes({0});
      scenario.CommitRandomRequests(2);
    }
    scenario.StopNodes({0, 1, 2});
    for (const NodeId node : {0, 1}) AddFirstReleaseRecovery(scenario, node);
    scenario.StartNodes({0, 1, 2});
    scenario.ExpectRefusals({0, 1, 2}, HasSubstr("logs of an earlier release differ"));
    EXPECT_EQ(ListNodesWithDivergedLog(scenario), NodeList());
    scenario.ReplaceDisk(2, {});
    scenario.StartNodes({2});
    scenario.CheckFinalState();
  }
}

}  // namespace
}  // namespace spantree::sim
