// In a large cluster every node has few peers, and the promises survive the extra hop.
#include <gtest/gtest.h>

#include "cluster/topology/cell_layout.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

CellLayout GetLayout(const ClusterConfig& config, NodeId node) {
  return {CreatePlacement(config), config.options, node};
}

// Records which nodes have sent to or received from each node.
class PeerCounter {
 public:
  explicit PeerCounter(SimulatedCluster& cluster) : peers_(cluster.GetNodeCount()) {
    cluster.SetMessageFilter([this](const Envelope& envelope) {
      if (envelope.sender.node != envelope.destination.node &&
          peers_[envelope.sender.node].insert(envelope.destination.node).second) {
        peers_[envelope.destination.node].insert(envelope.sender.node);
      }
      return Verdict::kDeliver;
    });
  }

  // Covers the time since the previous call.
  void ExpectPeerCountsUpTo(size_t max_count) {
    const auto busiest = std::ranges::max_element(peers_, {}, &std::set<NodeId>::size);
    EXPECT_LE(busiest->size(), max_count)
        << "node " << busiest - peers_.begin() << ": " << testing::PrintToString(*busiest);
    fmt::print("highest peer count: {}\n", busiest->size());
    for (std::set<NodeId>& peers : peers_) peers.clear();
  }

 private:
  std::vector<std::set<NodeId>> peers_;
};

void ImportInBulk(Scenario& scenario, NodeId gateway) {
  scenario.world().RunFor(scenario.cluster().config().options.log.bulk_quiet_time);
  for (const BulkRole role : {BulkRole::kContinuation, BulkRole::kContinuation, BulkRole::kEnd}) {
    const RequestId id =
        scenario.client().history().AddRequest(scenario.generator().DrawPuts(0), {}, 0, role);
    ASSERT_TRUE(scenario.Write(gateway, id));
  }
  scenario.WaitUntil("the bulk run is applied",
                     [&] { return scenario.cluster().counters()["forest.bulk_epochs_total"] > 0; });
  scenario.CommitRandomRequests(1);
  scenario.WaitUntilHealthy();
}

// The parameter is the node count.
class NodeLossTest : public testing::TestWithParam<NodeId> {};

TEST_P(NodeLossTest, AnswersStayExactAndPeersFewWhileTenNodesDie) {
  constexpr size_t kMaxPeerCount = 48;
  constexpr size_t kMaxPeerCountWithFailures = 60;
  ClusterConfig config = MakeScenarioConfig(ChooseRoles(GetParam()));
  config.options.checkpoint_interval = 4s;
  config.options.replacement_timeout = 6s;
  Scenario scenario(config, 1, {.site_count = 1000, .link_count = 3000, .max_request_size = 40});
  PeerCounter counter(scenario.cluster());
  ImportInBulk(scenario, 50);
  Workload workload(scenario.client(), {.graph = {.site_count = 100, .link_count = 300},
                                        .max_write_delay = 600ms,
                                        .max_read_delay = 60ms});
  workload.Start();
  scenario.world().RunFor(5s);
  // A log member has all other hubs as peers, and four nodes for the notices and the import.
  const size_t hub_count = std::ranges::count_if(
      config.nodes, [](NodeRoles roles) { return roles.log || roles.forest; });
  counter.ExpectPeerCountsUpTo(std::max(kMaxPeerCount, hub_count - 1 + 4));

  const ClusterStatus status = scenario.monitor().status();
  const std::vector<NodeId> forests = FindNodes(config, &NodeRoles::forest);
  // Two cells and two shard nodes are adjacent, and so have two replicas of the same slots.
  const std::set<NodeId> dead_nodes{status.leader,
                                    status.coordinator.value(),
                                    forests[0],
                                    forests[1],
                                    forests[5],
                                    10,
                                    11,
                                    30,
                                    47,
                                    58};
  ASSERT_EQ(dead_nodes.size(), 10);
  for (const NodeId node : dead_nodes) {
    scenario.GetMachine(node).CutPower();
    const Version version = scenario.client().floor();
    scenario.WaitUntil("writes continue", [&] { return scenario.client().floor() > version; }, 5s);
  }
  // This needs a claim of every assigned replica, and so the replacement of the dead ones.
  scenario.WaitUntilTruncated(scenario.client().floor());
  workload.Stop();
  scenario.WaitUntil("all requests have an outcome", [&] { return workload.IsIdle(); });
  counter.ExpectPeerCountsUpTo(kMaxPeerCountWithFailures);
  scenario.CheckAllLinks();
  scenario.client().history().CheckNothingLost();
}

INSTANTIATE_TEST_SUITE_P(Quick, NodeLossTest, testing::Values(100));
// Takes about a minute; see docs/testing.md.
INSTANTIATE_TEST_SUITE_P(DISABLED_Full, NodeLossTest, testing::Values(1000));

class HubTest : public testing::Test {
 protected:
  static constexpr NodeId kFirstShard = 8;
  static constexpr NodeId kNodeCount = 20;
  static constexpr uint64_t kUpdatesPerWrite = 2;  // With the marker of the WriteHistory.

  static ClusterConfig MakeConfig() {
    ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(3, 5, 12));
    config.options.max_direct_node_count = 0;
    config.options.replacement_timeout = 600s;
    return config;
  }

  const std::vector<NodeId> hubs = GetLayout(MakeConfig(), kFirstShard).preferred_forests();
  Scenario scenario{MakeConfig()};
};

TEST_F(HubTest, ShardsOfFailedCellsNeverLookFailed) {
  scenario.GetMachine(hubs[0]).CutPower();
  scenario.GetMachine(hubs[1]).CutPower();
  for (int step = 0; step < 150; ++step) {
    scenario.world().RunFor(100ms);
    for (NodeId node = kFirstShard; node < kNodeCount; ++node) {
      ASSERT_EQ(scenario.monitor().GetServiceState(node, "shard"), "serving") << "step " << step;
    }
  }
  EXPECT_EQ(scenario.monitor().GetServiceState(hubs[0], "forest"), "unreachable");
}

TEST_F(HubTest, NodeProbesNoLaterHubWhileItsSecondAwaitsTheLog) {
  const NodeId leader = scenario.monitor().status().leader;
  std::set<NodeId> contacted_hubs;
  std::set<NodeId> notice_senders;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const NodeId node = envelope.destination.node;
    if (node == kFirstShard && envelope.message.cluster().has_membership()) {
      notice_senders.insert(envelope.sender.node);
    }
    // The search for a relay to the dead hub may use only the paths that notices keep in use.
    const bool is_relay_probe = envelope.message.has_probe() && envelope.message.has_route() &&
                                envelope.message.route().destination().node() == hubs[0];
    if (envelope.sender.node != kFirstShard || std::ranges::count(hubs, node) == 0 ||
        envelope.message.cluster().has_membership() ||
        (is_relay_probe && notice_senders.contains(node))) {
      return Verdict::kDeliver;
    }
    contacted_hubs.insert(node);
    if (node == hubs[1] && envelope.message.cluster().has_report_batch()) {
      scenario.world().Schedule({}, [&] { scenario.GetMachine(leader).Pause(); });
    }
    return Verdict::kDeliver;
  });
  scenario.GetMachine(hubs[0]).CutPower();
  scenario.world().RunFor(4s);
  EXPECT_EQ(contacted_hubs, std::set({hubs[0], hubs[1]}));
}

TEST_F(HubTest, FailedShardIsNoticedWithAndWithoutItsHub) {
  const auto wait_until_unreachable = [&](NodeId node, Duration timeout) {
    scenario.WaitUntil(
        "the shard is unreachable",
        [&] { return scenario.monitor().GetServiceState(node, "shard") == "unreachable"; },
        timeout);
  };
  for (const NodeId node : {hubs[0], kFirstShard, kFirstShard + 1}) {
    scenario.GetMachine(node).CutPower();
  }
  wait_until_unreachable(kFirstShard + 1, 4s);
  wait_until_unreachable(kFirstShard, 10s);
}

TEST_F(HubTest, WriteWithoutSessionAppliesOnceAlthoughEveryHopDuplicatesIt) {
  scenario.world().network().options().duplication_probability = 1;
  const Version first_version = scenario.ReadTree().version;
  for (uint64_t index = 0; index < 20; ++index) {
    ASSERT_TRUE(scenario.WriteOnce(kFirstShard, {Update::MakeDelete(LinkId(index))}));
  }
  scenario.world().RunFor(1s);
  EXPECT_EQ(scenario.ReadTree().version, first_version + 20 * kUpdatesPerWrite);
}

TEST_F(HubTest, WriteWhoseHubFailsHasAnUnknownOutcome) {
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    if (!envelope.message.log().has_proposal_reply()) return Verdict::kDeliver;
    scenario.world().Schedule({}, [&] { scenario.GetMachine(hubs[0]).CutPower(); });
    return Verdict::kDeliver;
  });
  const Version first_version = scenario.ReadTree().version;
  EXPECT_EQ(GetErrorCode(scenario.WriteOnce(kFirstShard, {Update::MakeDelete(LinkId(1))})),
            wire::OUTCOME_UNKNOWN);
  scenario.world().RunFor(5s);
  EXPECT_EQ(scenario.ReadTree().version, first_version + kUpdatesPerWrite);
}

TEST_F(HubTest, NodeLeavesHubThatCannotReachTheLog) {
  scenario.world().network().Partition({hubs.data(), 1}, std::vector<NodeId>{0, 1, 2});
  scenario.world().RunFor(5s);
  for (int step = 0; step < 20; ++step) {
    ASSERT_TRUE(scenario.WriteOnce(kFirstShard, scenario.generator().DrawUpdates()));
    scenario.world().RunFor(200ms);
  }
}

// The failure monitor finds no fault, since only the requests to the log services are lost.
TEST_F(HubTest, NodeFindsTheOnlyHubWhoseRequestsReachTheLog) {
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const NodeId sender = envelope.sender.node;
    const bool is_cut_off =
        sender == kFirstShard || (sender != hubs[2] && std::ranges::count(hubs, sender) > 0);
    return is_cut_off && envelope.destination.service == ServiceKind::kLog ? Verdict::kDrop
                                                                           : Verdict::kDeliver;
  });
  scenario.world().RunFor(20s);
  for (int step = 0; step < 20; ++step) {
    const auto versions = scenario.WriteOnce(kFirstShard, scenario.generator().DrawUpdates());
    ASSERT_TRUE(versions) << "step " << step << ": " << versions.error().message;
    scenario.world().RunFor(200ms);
  }
}

TEST_F(HubTest, ChunksBypassTheHubOnlyDuringAnImport) {
  ClusterConfig config = MakeConfig();
  config.options.log.relay.min_proposal_bytes = 1;
  Scenario streaming(config);
  std::set<ServiceKind> receivers;
  streaming.cluster().SetMessageFilter([&](const Envelope& envelope) {
    if (envelope.sender.node == kFirstShard && envelope.message.log().has_chunk()) {
      receivers.insert(envelope.destination.service);
    }
    return Verdict::kDeliver;
  });
  for (const BulkRole role : {BulkRole::kEnd, BulkRole::kNone}) {
    for (int index = 0; index < 2; ++index) {
      receivers.clear();
      ASSERT_TRUE(streaming.Write(
          kFirstShard,
          streaming.client().history().AddRequest(streaming.generator().DrawPuts(0), {}, 0, role)));
    }
    EXPECT_EQ(receivers,
              std::set{role == BulkRole::kNone ? ServiceKind::kGateway : ServiceKind::kLog});
  }
}

TEST_F(HubTest, ReadIndexRequestsOfOneCellAreShared) {
  size_t sent_count = 0;
  size_t received_count = 0;
  size_t reply_count = 0;
  // A hub passes one reply of the leader to all its callers at once. Its own requests vary.
  std::set<std::pair<NodeId, Duration>> leader_replies;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    // The leader confirms each status with a request to itself. A write's check omits the bounds.
    const wire::LogMessage& message = envelope.message.log();
    if (message.has_bounds_request() && !message.bounds_request().omits_bounds() &&
        envelope.sender != envelope.destination) {
      ++(envelope.destination.service == ServiceKind::kLog ? received_count : sent_count);
    }
    if (message.has_bounds() && envelope.destination.node >= kFirstShard) {
      ++reply_count;
      leader_replies.emplace(envelope.sender.node, scenario.world().GetTime());
    }
    return Verdict::kDeliver;
  });
  scenario.client().ExpectHealthyCluster();
  for (int step = 0; step < 50; ++step) {
    scenario.StartWrites(0, 1);
    for (NodeId node = kFirstShard; node < kNodeCount; ++node) {
      scenario.client().AnswerQueries(node, {TotalQuery{}}, std::nullopt, kIgnoreResponse);
    }
    scenario.world().RunFor(2ms);
  }
  scenario.world().RunFor(1s);
  EXPECT_GT(received_count, 0);
  EXPECT_LT(4 * received_count, sent_count);
  // Each of three hubs forwards once in 4 ms, so about 78 times.
  EXPECT_GE(reply_count, 50 * (kNodeCount - kFirstShard));
  EXPECT_LT(6 * leader_replies.size(), reply_count);
}

// Five cells, four candidates and three read replicas.
class CellFailureTest : public testing::Test {
 protected:
  static constexpr NodeId kFirstShard = 15;

  static ClusterConfig MakeConfig() {
    ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(3, 12, 10));
    config.options.max_direct_node_count = 0;
    config.options.shards_per_cell = 2;
    config.options.replacement_timeout = 600s;
    return config;
  }

  void SeparateCellsFrom(bool NodeRoles::* role) {
    std::vector<NodeId> cells = FindNodes(MakeConfig(), &NodeRoles::forest);
    std::erase_if(cells, [](NodeId node) { return !GetLayout(MakeConfig(), 0).IsCell(node); });
    ASSERT_EQ(cells.size(), 5);
    scenario.world().network().Partition(cells, FindNodes(MakeConfig(), role));
  }

  void ExpectServiceAtAShard() {
    scenario.world().RunFor(25s);
    for (int step = 0; step < 10; ++step) {
      const auto versions = scenario.WriteOnce(kFirstShard, scenario.generator().DrawUpdates());
      ASSERT_TRUE(versions) << versions.error().message;
      scenario.world().RunFor(1s);
    }
    const Version version = scenario.client().floor();
    int attempt_count = 1;
    while (!scenario.Export(kFirstShard, version)) ASSERT_LE(++attempt_count, 5);
  }

  Scenario scenario{MakeConfig()};
};

TEST_F(CellFailureTest, ShardsUseOtherReplicasIfNoCellIsReachable) {
  SeparateCellsFrom(&NodeRoles::shard);
  ExpectServiceAtAShard();
}

TEST_F(CellFailureTest, ShardsUseOtherHubsIfNoCellReachesTheLog) {
  SeparateCellsFrom(&NodeRoles::log);
  ExpectServiceAtAShard();
}

TEST(LastForestReplicaTest, DedicatedCandidateServesTheShards) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 8, 3));
  config.options.replacement_timeout = 2s;
  Scenario scenario(config);
  const NodeId candidate = GetLayout(config, 0).takeover_order().front();
  ASSERT_FALSE(GetLayout(config, 0).IsCell(candidate));
  const auto set_shard_memory = [&](double utilization) {
    for (const NodeId node : FindNodes(config, &NodeRoles::shard)) {
      scenario.GetMachine(node).SetMemoryUtilization(utilization);
    }
  };
  set_shard_memory(0.99);  // Otherwise a substitute on a shard node becomes a cell.
  for (const NodeId node : FindNodes(config, &NodeRoles::forest)) {
    if (node != candidate) scenario.GetMachine(node).CutPower();
  }
  scenario.WaitUntil("no cell remains", [&] {
    return CellLayout(scenario.cluster().GetPlacement(), config.options, 0).cell_count() == 0;
  });
  // An empty list of cells fails an assertion of the sanitize build.
  scenario.world().RunFor(10s);
  set_shard_memory(0.1);
  scenario.CommitRandomRequests(3);
  scenario.CheckAllLinks();
}

}  // namespace
}  // namespace spantree::sim
