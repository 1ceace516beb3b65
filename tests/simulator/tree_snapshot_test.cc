// Snapshots of the tree under faults, resizing and a lack of memory.
#include <gmock/gmock.h>

#include "cluster/member/published_view.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;
using Action = SnapshotCall::Action;
using Snapshots = std::vector<SnapshotInfo>;

Snapshots GetValue(const Result<Snapshots>& result) {
  SPANTREE_CHECK(result.has_value(), "error={}", result.error().message);
  return *result;
}

// Node 0 has the log, nodes 1 to 3 the forest, and node 4 the slot.
class SnapshotScenario : public Scenario {
 public:
  explicit SnapshotScenario(uint64_t seed = 1, ClusterConfig config = MakeConfig())
      : Scenario(std::move(config), seed) {}

  static ClusterConfig MakeConfig() {
    ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 3, 1));
    config.options.links_per_export_page = 4;
    return config;
  }

  Result<Snapshots> CallSnapshots(NodeId node, const SnapshotCall& call) {
    return CallApi<Snapshots>(node, &Api::CallSnapshots, call);
  }
  Snapshots ListSnapshots() { return GetValue(CallSnapshots(0, {})); }
  SnapshotInfo CreateSnapshot(std::chrono::seconds ttl = kMaxSnapshotTtl) {
    return GetValue(CallSnapshots(0, {.action = Action::kCreate, .ttl = ttl})).at(0);
  }

  // Compares an export at `version` with the model. Returns its error, if any.
  std::optional<wire::ErrorCode> CheckSnapshot(NodeId node, Version version) {
    TreeSnapshot tree{version};
    auto page = CallApi<ExportPage>(node, &Api::StartExport, ReadPoint::SelectSnapshot(version));
    for (; page; page = CallApi<ExportPage>(node, &Api::ContinueExport, *page->next)) {
      EXPECT_EQ(page->version, version);
      for (const Link& link : page->links) tree.links[link.id] = link;
      if (!page->next) break;
    }
    if (page) client().CheckTree(tree);
    return GetErrorCode(page);
  }
  // Repeats it while it is unavailable.
  std::optional<wire::ErrorCode> CheckSnapshotWithRetries(NodeId node, Version version) {
    std::optional<wire::ErrorCode> code = wire::UNAVAILABLE;
    for (int count = 0; count < 30 && (code == wire::UNAVAILABLE || code == wire::OVERLOADED);
         ++count) {
      if (count > 0) world().RunFor(500ms);
      code = CheckSnapshot(node, version);
    }
    return code;
  }

  uint64_t CountReplicas(Version version) {
    const Result<Snapshots> snapshots = CallSnapshots(0, {});
    for (const SnapshotInfo& snapshot : snapshots ? *snapshots : Snapshots()) {
      if (snapshot.version == version) return snapshot.replica_count;
    }
    return 0;
  }
  void WaitForReplicas(Version version, uint64_t replica_count) {
    for (int count = 0; CountReplicas(version) != replica_count; ++count) {
      ASSERT_LT(count, 300) << "version=" << version.value;
      world().RunFor(200ms);
    }
  }

  void IsolateNode(NodeId node) {
    for (NodeId other = 0; other < cluster().GetNodeCount(); ++other) {
      if (other != node) world().network().Partition({&node, 1}, {&other, 1});
    }
  }

  // One per version.
  std::vector<Version> CreateSnapshots(size_t count) {
    std::vector<Version> versions;
    while (versions.size() < count) {
      CommitUpdates({Update::MakePut({LinkId(1), SiteId(1), SiteId(2), Cost()})});
      versions.push_back(CreateSnapshot().version);
    }
    return versions;
  }
  void RemoveNodes(const std::vector<NodeId>& nodes) {
    wire::AdminRequest request;
    request.set_action(wire::AdminRequest::REMOVE);
    request.mutable_nodes()->Assign(nodes.begin(), nodes.end());
    ASSERT_TRUE(Administer(request));
  }
  void DropRequests(wire::TreeSnapshotRequest::Action action, NodeId except_node) {
    cluster().SetMessageFilter([=](const Envelope& envelope) {
      const auto& request = envelope.message.cluster().forest_request().tree_snapshot();
      return request.action() == action && envelope.destination.node != except_node
                 ? Verdict::kDrop
                 : Verdict::kDeliver;
    });
  }

 private:
  template <class Value, class Method, class Argument>
  Result<Value> CallApi(NodeId node, Method method, Argument argument) {
    return Await<Value>([&](const Callback<Value>& callback) {
      const auto call_api = [=](Node& target, const Callback<Value>& respond) {
        (target.GetApi().*method)(argument, respond);
      };
      cluster().Call<Value>(node, call_api, callback);
    });
  }
};

TEST(TreeSnapshotTest, SurvivesTheLossOfEachNodeInTurnUnderLoadOnALossyNetwork) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    SnapshotScenario scenario(seed, MakeScenarioConfig(ChooseRoles(3 + seed % 3)));
    Workload workload(scenario.client(), {.max_write_delay = 20ms});
    workload.Start();
    NetworkOptions& network = scenario.world().network().options();
    network.loss_probability = network.duplication_probability = network.delay_probability = 0.01;
    std::vector<Version> versions;
    for (NodeId node = 1; node < scenario.cluster().GetNodeCount(); ++node) {
      const Version acknowledged_version = scenario.client().floor();
      Result<Snapshots> created = Error{wire::UNAVAILABLE};
      while (GetErrorCode(created) == wire::UNAVAILABLE ||
             GetErrorCode(created) == wire::OUTCOME_UNKNOWN)
        created = scenario.CallSnapshots(node, {.action = Action::kCreate, .ttl = kMaxSnapshotTtl});
      versions.push_back(GetValue(created).at(0).version);
      EXPECT_GE(versions.back(), acknowledged_version);
      scenario.GetMachine(node).CutPower();
      for (const Version version : versions)
        ASSERT_EQ(scenario.CheckSnapshotWithRetries(0, version), std::nullopt);
      scenario.GetMachine(node).Start();
      for (const Version version : versions) {
        ASSERT_EQ(scenario.CheckSnapshotWithRetries(node, version), std::nullopt);
        scenario.WaitForReplicas(version, 3);
      }
    }
    network = {};
    scenario.CheckRecovery(workload);
  }
}

TEST(TreeSnapshotTest, AllReplicasPinOneVersionWhileEpochsCommit) {
  SnapshotScenario scenario;
  Workload workload(scenario.client(), {.max_write_delay = 2ms});
  workload.Start();
  scenario.world().network().options().max_latency = 5ms;
  std::set<Version> versions;
  for (int count = 0; count < 30; ++count) {
    const Result<Snapshots> created = scenario.CallSnapshots(0, {Action::kCreate});
    ASSERT_THAT(GetValue(created),
                testing::ElementsAre(testing::Field(&SnapshotInfo::replica_count, 3)));
    versions.insert(created->at(0).version);
  }
  EXPECT_GT(versions.size(), 10);
}

TEST(TreeSnapshotTest, FollowsTheForestToOtherNodes) {
  SnapshotScenario scenario;
  const Version version = scenario.CreateSnapshot().version;
  scenario.CommitRandomRequests(5);
  for (int count = 0; count < 3; ++count) scenario.AddNode(NodeRoles{.forest = true});
  wire::AdminRequest request;
  request.set_action(wire::AdminRequest::REMOVE);
  for (const NodeId node : {1, 2, 3}) request.add_nodes(node);
  ASSERT_TRUE(scenario.Administer(request));
  scenario.WaitUntilSettled();
  scenario.WaitForReplicas(version, 3);
  EXPECT_EQ(scenario.CheckSnapshot(0, version), std::nullopt);
}

// The pages of a copy arrive only once the held messages are released.
void HoldCopies(SnapshotScenario& scenario) {
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    const bool is_copy = envelope.destination.service == ServiceKind::kQuery &&
                         envelope.message.cluster().has_export_reply();
    return is_copy ? Verdict::kHold : Verdict::kDeliver;
  });
}

TEST(TreeSnapshotTest, FormerReplicasLeaveOnlyAfterTheNewOnesHaveAllSnapshots) {
  SnapshotScenario scenario;
  const std::vector<Version> versions = scenario.CreateSnapshots(40);
  HoldCopies(scenario);
  for (int count = 0; count < 3; ++count) scenario.AddNode(NodeRoles{.forest = true});
  scenario.RemoveNodes({1, 2, 3});
  scenario.world().RunFor(15s);
  EXPECT_EQ(scenario.CheckSnapshot(0, versions.front()), std::nullopt);
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.world().network().ReleaseHeldMessages();
  scenario.WaitUntilSettled();
  for (const NodeId node : {1, 2, 3}) scenario.GetMachine(node).CutPower();
  for (const Version version : versions) {
    ASSERT_EQ(scenario.CountReplicas(version), 3) << "version=" << version.value;
    EXPECT_EQ(scenario.CheckSnapshot(0, version), std::nullopt);
  }
}

// Moves, reprices, deletes and new sites, each of which changes few links of the tree.
TEST(TreeSnapshotTest, CopiesOfCloseVersionsAreExactAndShareMemory) {
  SnapshotScenario scenario;
  constexpr uint64_t kSiteCount = 2000;
  Random random(1);
  const auto draw_link = [&](uint64_t link_id) {
    return Link{LinkId(link_id), SiteId(random.DrawBetween(1, kSiteCount)),
                SiteId(random.DrawBetween(1, kSiteCount)),
                Cost::Parse(std::to_string(random.DrawBetween(1, 50)))};
  };
  std::vector<Update> updates;
  for (uint64_t id = 1; id <= kSiteCount; ++id) updates.push_back(Update::MakePut(draw_link(id)));
  std::vector<Version> versions;
  while (versions.size() < 20) {
    scenario.CommitUpdates(std::exchange(updates, {}));
    versions.push_back(scenario.CreateSnapshot().version);
    for (int count = 0; count < 3; ++count) {
      updates.push_back(Update::MakePut(draw_link(random.DrawBetween(1, kSiteCount))));
      updates.push_back(Update::MakeDelete(LinkId(random.DrawBetween(1, kSiteCount))));
      updates.push_back(
          Update::MakeReprice(LinkId(random.DrawBetween(1, kSiteCount)), draw_link(0).cost));
    }
  }
  scenario.CommitUpdates(updates);
  scenario.GetMachine(1).Crash();
  scenario.GetMachine(1).Start();
  for (const Version version : versions) scenario.WaitForReplicas(version, 3);
  scenario.IsolateNode(1);
  for (const Version version : versions)
    EXPECT_EQ(scenario.CheckSnapshot(1, version), std::nullopt);

  const auto compare_bases = [&](Node& node, const Callback<bool>& respond) {
    const auto get_view = [&](Version version) {
      return *node.published_view().GetSnapshot(version, TimePoint());
    };
    respond(get_view(versions.front())->SharesBaseWith(*get_view(versions.back())));
  };
  EXPECT_TRUE(*scenario.Await<bool>([&](const Callback<bool>& callback) {
    scenario.cluster().Call<bool>(1, compare_bases, callback);
  }));
}

TEST(TreeSnapshotTest, ReplicaThatCannotCopyDoesNotBlockARemoval) {
  SnapshotScenario scenario;
  scenario.CreateSnapshots(2);
  HoldCopies(scenario);
  for (int count = 0; count < 3; ++count) scenario.AddNode(NodeRoles{.forest = true});
  scenario.RemoveNodes({1, 2, 3});
  scenario.world().RunFor(60s);
  EXPECT_EQ(scenario.WaitUntilSettled().entries_size(), 5);
}

TEST(TreeSnapshotTest, SurvivesARollingRestartThatWaitsOnlyForHealth) {
  SnapshotScenario scenario;
  const std::vector<Version> versions = scenario.CreateSnapshots(100);
  for (const NodeId node : {1, 2, 3}) {
    scenario.cluster().StopNode(node, [&] { scenario.GetMachine(node).Crash(); });
    scenario.WaitUntil("the node exits", [&] { return !scenario.GetMachine(node).IsUp(); });
    scenario.GetMachine(node).Start();
    scenario.WaitUntilHealthy();
  }
  for (const Version version : versions)
    ASSERT_EQ(scenario.CheckSnapshotWithRetries(0, version), std::nullopt);
}

TEST(TreeSnapshotTest, ReleaseWithoutIdEndsNoSnapshotOfAnotherClient) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 4, 1));
  config.options.replacement_timeout = 600s;
  SnapshotScenario scenario(1, config);
  const SnapshotInfo other = scenario.CreateSnapshot();
  const std::vector<NodeId> minority{3, 4};
  scenario.world().network().Partition(minority, std::vector<NodeId>{0, 1, 2, 5});
  scenario.world().RunFor(2s);
  ASSERT_EQ(scenario.CreateSnapshot(5s).version, other.version);
  for (const Action action : {Action::kRelease, Action::kRenew})
    EXPECT_EQ(GetErrorCode(scenario.CallSnapshots(3, {action, other.version})), wire::UNAVAILABLE);
  scenario.world().network().Heal();
  scenario.world().RunFor(10s);
  EXPECT_THAT(scenario.ListSnapshots(),
              testing::ElementsAre(testing::Field(&SnapshotInfo::snapshot_id, other.snapshot_id)));
}

TEST(TreeSnapshotTest, RefusedRenewalHasNoEffect) {
  SnapshotScenario scenario;
  const SnapshotInfo snapshot = scenario.CreateSnapshot(10s);
  scenario.IsolateNode(1);
  const SnapshotCall renewal{Action::kRenew, snapshot.version, snapshot.snapshot_id};
  EXPECT_EQ(GetErrorCode(scenario.CallSnapshots(1, renewal)), wire::UNAVAILABLE);
  scenario.world().network().Heal();
  scenario.world().RunFor(15s);
  EXPECT_THAT(scenario.ListSnapshots(), testing::IsEmpty());
}

TEST(TreeSnapshotTest, ChangeThatReachesOneReplicaHasAnUnknownOutcome) {
  for (const Action action : {Action::kRenew, Action::kRelease}) {
    SnapshotScenario scenario;
    const SnapshotInfo snapshot = scenario.CreateSnapshot();
    scenario.DropRequests(action == Action::kRenew ? wire::TreeSnapshotRequest::RENEW
                                                   : wire::TreeSnapshotRequest::RELEASE,
                          /*except_node=*/1);
    const SnapshotCall call{action, snapshot.version, snapshot.snapshot_id};
    EXPECT_EQ(GetErrorCode(scenario.CallSnapshots(0, call)), wire::OUTCOME_UNKNOWN);
  }
}

TEST(TreeSnapshotTest, IsolatedNodeAnswersOnlyFromItsOwnSnapshots) {
  SnapshotScenario scenario;
  const Version version = scenario.CreateSnapshot().version;
  scenario.CommitRandomRequests(5);
  scenario.IsolateNode(1);
  scenario.world().RunFor(5s);
  EXPECT_EQ(scenario.CheckSnapshot(1, version), std::nullopt);
  // It has no cause to call the snapshot expired.
  scenario.GetMachine(1).Crash();
  scenario.GetMachine(1).Start();
  scenario.world().RunFor(1s);
  EXPECT_EQ(scenario.CheckSnapshot(1, version), wire::UNAVAILABLE);
  EXPECT_EQ(GetErrorCode(scenario.CallSnapshots(1, {Action::kRenew, version})), wire::UNAVAILABLE);
}

TEST(TreeSnapshotTest, IsNotExpiredWhileItsOnlyHolderIsIsolated) {
  SnapshotScenario scenario;
  const Version version = scenario.CreateSnapshot().version;
  scenario.CommitRandomRequests(5);
  scenario.IsolateNode(1);
  for (const NodeId node : {2, 3}) scenario.GetMachine(node).Crash();
  for (const NodeId node : {2, 3}) scenario.GetMachine(node).Start();
  scenario.world().RunFor(5s);
  EXPECT_EQ(scenario.CheckSnapshot(0, version), wire::UNAVAILABLE);
  for (const Action action : {Action::kRenew, Action::kRelease})
    EXPECT_EQ(GetErrorCode(scenario.CallSnapshots(0, {action, version})), wire::UNAVAILABLE);
  scenario.world().network().Heal();
  EXPECT_EQ(scenario.CheckSnapshotWithRetries(0, version), std::nullopt);
}

TEST(TreeSnapshotTest, IsNotExpiredAtANodeWhoseMapListsOnlyFormerReplicas) {
  SnapshotScenario scenario;
  for (int count = 0; count < 3; ++count) scenario.AddNode(NodeRoles{.forest = true});
  scenario.WaitUntilSettled();
  const std::vector<NodeId> former_replicas{1, 2, 3};
  scenario.world().network().Partition(former_replicas, std::vector<NodeId>{0, 4, 5, 6, 7});
  scenario.world().RunFor(120s);
  const Version version = scenario.CreateSnapshot().version;
  EXPECT_EQ(scenario.CheckSnapshot(1, version), wire::UNAVAILABLE);
  EXPECT_EQ(GetErrorCode(scenario.CallSnapshots(1, {Action::kRenew, version})), wire::UNAVAILABLE);
}

// The periodic reports and notices deliver no further map to `node`.
void DropPeriodicMaps(SnapshotScenario& scenario, NodeId node) {
  scenario.cluster().SetMessageFilter([node](const Envelope& envelope) {
    const wire::ClusterMessage& message = envelope.message.cluster();
    const bool has_map =
        message.report_reply().has_placement() || message.membership().join_reply().has_placement();
    return has_map && envelope.destination.node == node ? Verdict::kDrop : Verdict::kDeliver;
  });
}

TEST(TreeSnapshotTest, ExpiresAtANodeWhoseMapIsOutdated) {
  for (const std::optional<Action> action :
       {std::optional<Action>(), {Action::kRenew}, {Action::kRelease}}) {
    SnapshotScenario scenario;
    const Version version = scenario.CreateSnapshot(1s).version;
    DropPeriodicMaps(scenario, 4);
    scenario.AddNode(NodeRoles{.forest = true});
    scenario.world().RunFor(2s);
    EXPECT_EQ(action ? GetErrorCode(scenario.CallSnapshots(4, {*action, version}))
                     : scenario.CheckSnapshot(4, version),
              action == Action::kRelease ? std::nullopt : std::optional(wire::SNAPSHOT_EXPIRED));
  }
}

TEST(TreeSnapshotTest, IsFoundByANodeWhoseMapListsOnlyFormerReplicas) {
  for (const std::optional<Action> action :
       {std::optional<Action>(), {Action::kRenew}, {Action::kRelease}}) {
    SnapshotScenario scenario;
    DropPeriodicMaps(scenario, 4);
    for (int count = 0; count < 3; ++count) scenario.AddNode(NodeRoles{.forest = true});
    scenario.world().RunFor(5s);
    wire::AdminRequest request;
    request.set_action(wire::AdminRequest::DRAIN);
    for (const NodeId node : {1, 2, 3}) request.add_nodes(node);
    ASSERT_TRUE(scenario.Administer(request));
    scenario.world().RunFor(60s);
    const Version version = scenario.CreateSnapshot().version;
    EXPECT_EQ(action ? GetErrorCode(scenario.CallSnapshots(4, {*action, version}))
                     : scenario.CheckSnapshot(4, version),
              std::nullopt);
    EXPECT_EQ(scenario.ListSnapshots().empty(), action == Action::kRelease);
  }
}

TEST(TreeSnapshotTest, ExpiresWhileOneReplicaIsDown) {
  SnapshotScenario scenario;
  scenario.CommitRandomRequests(5);
  const Version version = scenario.CreateSnapshot(2s).version;
  scenario.GetMachine(1).Crash();
  scenario.world().RunFor(5s);
  EXPECT_EQ(scenario.CheckSnapshot(0, version), wire::SNAPSHOT_EXPIRED);
  EXPECT_EQ(GetErrorCode(scenario.CallSnapshots(0, {Action::kRenew, version})),
            wire::SNAPSHOT_EXPIRED);
  EXPECT_THAT(GetValue(scenario.CallSnapshots(0, {Action::kRelease, version})), testing::IsEmpty());
}

TEST(TreeSnapshotTest, ReplicaLearnsOfARenewalThatItHasMissed) {
  SnapshotScenario scenario;
  const Version version = scenario.CreateSnapshot(10s).version;
  scenario.CommitRandomRequests(5);
  scenario.IsolateNode(1);
  ASSERT_TRUE(scenario.CallSnapshots(0, {Action::kRenew, version}));
  scenario.world().network().Heal();
  scenario.world().RunFor(4s);
  scenario.IsolateNode(1);
  scenario.world().RunFor(10s);
  EXPECT_EQ(scenario.CheckSnapshot(1, version), std::nullopt);
}

TEST(TreeSnapshotTest, DelayedMessagesDoNotExtendOrReviveASnapshot) {
  SnapshotScenario scenario;
  const Version expired_version = scenario.CreateSnapshot(5s).version;
  scenario.CommitRandomRequests(1);
  const Version released_version = scenario.CreateSnapshot().version;
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    const bool is_between_replicas = envelope.sender.service == envelope.destination.service;
    return is_between_replicas && envelope.message.cluster().has_tree_snapshot_reply()
               ? Verdict::kHold
               : Verdict::kDeliver;
  });
  scenario.world().RunFor(4500ms);
  ASSERT_GT(scenario.world().network().GetHeldMessageCount(), 0);
  ASSERT_TRUE(scenario.CallSnapshots(0, {Action::kRelease, released_version}));
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.world().network().ReleaseHeldMessages();
  scenario.world().RunFor(600ms);
  EXPECT_THAT(scenario.ListSnapshots(), testing::IsEmpty());
  EXPECT_EQ(scenario.CheckSnapshot(4, expired_version), wire::SNAPSHOT_EXPIRED);
  EXPECT_EQ(scenario.CheckSnapshot(4, released_version), wire::SNAPSHOT_EXPIRED);
}

TEST(TreeSnapshotTest, CreationNeedsTwoReplicasAndOtherwiseLeavesNothing) {
  SnapshotScenario scenario;
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    const auto& request = envelope.message.cluster().forest_request().tree_snapshot();
    return request.action() == wire::TreeSnapshotRequest::PIN && envelope.destination.node != 1
               ? Verdict::kDrop
               : Verdict::kDeliver;
  });
  EXPECT_EQ(GetErrorCode(scenario.CallSnapshots(0, {Action::kCreate})), wire::UNAVAILABLE);
  scenario.world().RunFor(5s);
  EXPECT_THAT(scenario.ListSnapshots(), testing::IsEmpty());
}

TEST(TreeSnapshotTest, CreationHasAnUnknownOutcomeIfAReplicaMayKeepTheSnapshot) {
  SnapshotScenario scenario;
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    const auto action = envelope.message.cluster().forest_request().tree_snapshot().action();
    const bool is_lost =
        action == wire::TreeSnapshotRequest::RELEASE ||
        (action == wire::TreeSnapshotRequest::PIN && envelope.destination.node != 1);
    return is_lost ? Verdict::kDrop : Verdict::kDeliver;
  });
  EXPECT_EQ(GetErrorCode(scenario.CallSnapshots(0, {Action::kCreate})), wire::OUTCOME_UNKNOWN);
  EXPECT_THAT(scenario.ListSnapshots(), testing::Not(testing::IsEmpty()));
}

TEST(TreeSnapshotTest, OldestSnapshotEndsBeforeAPutIsRefused) {
  SnapshotScenario scenario;
  const Version old_version = scenario.CreateSnapshot().version;
  scenario.CommitRandomRequests(1);
  const Version new_version = scenario.CreateSnapshot().version;
  // The default threshold is 0.9.
  const auto set_utilization = [&](double utilization) {
    for (const NodeId node : {1, 2, 3}) scenario.GetMachine(node).SetMemoryUtilization(utilization);
  };
  set_utilization(0.895);
  scenario.world().RunFor(100ms);
  set_utilization(0.88);
  EXPECT_EQ(scenario.CheckSnapshot(0, old_version), wire::SNAPSHOT_EXPIRED);
  EXPECT_EQ(scenario.CheckSnapshot(0, new_version), std::nullopt);
  const Link link{LinkId(1), SiteId(1), SiteId(2), Cost()};
  ASSERT_TRUE(scenario.WriteOnce(0, {Update::MakePut(link)}));
  EXPECT_EQ(GetErrorCode(scenario.CallSnapshots(0, {Action::kCreate})), wire::MEMORY_FULL);
  set_utilization(0.5);
  EXPECT_TRUE(scenario.CallSnapshots(0, {Action::kCreate}));
}

TEST(TreeSnapshotTest, CountIsLimited) {
  SnapshotScenario scenario;
  SnapshotInfo snapshot;
  for (int count = 0; count < 1024; ++count) snapshot = scenario.CreateSnapshot();
  EXPECT_EQ(GetErrorCode(scenario.CallSnapshots(0, {Action::kCreate})), wire::OVERLOADED);
  ASSERT_TRUE(
      scenario.CallSnapshots(0, {Action::kRelease, snapshot.version, snapshot.snapshot_id}));
  EXPECT_TRUE(scenario.CallSnapshots(0, {Action::kCreate}));
}

}  // namespace
}  // namespace spantree::sim
