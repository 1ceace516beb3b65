// Partitions that leave the log leader with a majority of the voters, but not with all other nodes.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxOutage = 500ms;
constexpr Duration kReplacementTimeout = 10s;

enum class Targets : uint8_t {
  kForestReplicas,
  kSlotReplicas,
  kNonMembers,
  kShardOnlyNodes,
  kOneNode
};
enum class Direction : uint8_t { kBoth, kOutgoing, kIncoming };

ClusterConfig MakeConfig(NodeId node_count, Duration replacement_timeout) {
  ClusterConfig config = MakeScenarioConfig(ChooseRoles(node_count));
  config.options.checkpoint_interval = 4s;
  config.options.replacement_timeout = replacement_timeout;
  return config;
}

// The voters are the nodes 0 to 4.
ClusterConfig MakeFiveVoterConfig() { return SetLogMemberCount(MakeConfig(16, 1h), 5); }

class ConnectivityScenario : public Scenario {
 public:
  ConnectivityScenario(NodeId node_count, uint64_t seed, Duration replacement_timeout = 1h)
      : ConnectivityScenario(MakeConfig(node_count, replacement_timeout), seed) {}
  ConnectivityScenario(ClusterConfig config, uint64_t seed) : Scenario(std::move(config), seed) {
    world().RunFor(2s);
    leaders_ = {monitor().status().leader};
    cluster().SetMessageFilter([this](const Envelope& envelope) {
      if (envelope.sender.service == ServiceKind::kLog && envelope.sender.node != leaders_.back() &&
          envelope.message.cluster().has_report_reply()) {
        leaders_.push_back(envelope.sender.node);
      }
      return Verdict::kDeliver;
    });
  }

  // In the order in which they have led.
  const std::vector<NodeId>& leaders() const { return leaders_; }

  // The result leaves the first leader a majority of the voters.
  std::vector<NodeId> SelectNodes(Targets targets) {
    const wire::Placement& placement = cluster().GetPlacement();
    std::vector<NodeId> nodes;
    int spare_voter_count = (placement.log_members().voters_size() - 1) / 2;
    for (NodeId node = 0; node < cluster().GetNodeCount(); ++node) {
      const NodeRoles roles = cluster().config().nodes[node];
      const std::map<Targets, bool> is_selected = {
          {Targets::kForestReplicas, roles.forest},
          {Targets::kSlotReplicas,
           std::ranges::count(placement.slots(placement.slots_size() - 3).nodes(), node) > 0},
          {Targets::kNonMembers, !roles.log},
          {Targets::kShardOnlyNodes, !roles.log && !roles.forest},
          {Targets::kOneNode, node + 1 == cluster().GetNodeCount()}};
      if (node == leaders_.front() || !is_selected.at(targets)) continue;
      if (!roles.log || spare_voter_count-- > 0) nodes.push_back(node);
    }
    return nodes;
  }

  void BlockMessages(NodeId voter, const std::vector<NodeId>& nodes,
                     Direction direction = Direction::kBoth) {
    for (const NodeId node : nodes) {
      if (direction != Direction::kIncoming) world().network().Block(voter, node);
      if (direction != Direction::kOutgoing) world().network().Block(node, voter);
    }
  }

  // Returns the time until `node` has acknowledged a write and shown it in a linearizable read.
  Duration MeasureOutage(NodeId node) {
    const Duration start_time = world().GetTime();
    while (world().GetTime() - start_time <= kMaxOutage) {
      if (WriteOnce(node, generator().DrawUpdates()) && Export(node)) break;
      world().RunFor(20ms);
    }
    return world().GetTime() - start_time;
  }

 private:
  std::vector<NodeId> leaders_;
};

// The parameter is the node count.
class LeaderPartitionTest : public testing::TestWithParam<NodeId> {};

TEST_P(LeaderPartitionTest, WritesResumeAfterAtMostOneTransferAndNoWorkingReplicaIsReplaced) {
  uint64_t seed = GetParam();
  Duration max_outage{};
  for (const Targets targets :
       {Targets::kForestReplicas, Targets::kSlotReplicas, Targets::kNonMembers,
        Targets::kShardOnlyNodes, Targets::kOneNode}) {
    const auto direction = static_cast<Direction>(++seed % 3);
    SCOPED_TRACE(fmt::format("targets={} direction={}", fmt::underlying(targets),
                             fmt::underlying(direction)));
    ConnectivityScenario scenario(GetParam(), seed, kReplacementTimeout);
    const wire::Placement placement = scenario.cluster().GetPlacement();
    const std::vector<NodeId> nodes = scenario.SelectNodes(targets);
    if (nodes.empty()) continue;
    const NodeId leader = scenario.leaders().front();
    scenario.BlockMessages(leader, nodes, direction);
    const Duration outage = scenario.MeasureOutage(nodes.back());
    ASSERT_LE(outage, kMaxOutage);
    max_outage = std::max(max_outage, outage);
    scenario.world().RunFor(kReplacementTimeout + 2s);
    EXPECT_LE(scenario.leaders().size(), 2);
    // Through relays, even the slot replicas on the leader's node get every epoch.
    scenario.WaitUntilTruncated(scenario.client().floor());
    EXPECT_EQ(scenario.cluster().GetPlacement().revision(), placement.revision());
    scenario.WaitUntilHealthy();
  }
  EXPECT_GT(max_outage, 0s);
  fmt::print("longest outage: {} ms\n", max_outage / 1ms);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, LeaderPartitionTest,
                         testing::Values(3, 4, 5, 6, 8, 16, 40, 70));

TEST(LeaderConnectivityTest, LeaderStaysWhileNodesStopAndStart) {
  ConnectivityScenario scenario(16, 1);
  for (const Targets targets :
       {Targets::kForestReplicas, Targets::kSlotReplicas, Targets::kNonMembers}) {
    const std::vector<NodeId> nodes = scenario.SelectNodes(targets);
    for (const auto action : {&Machine::Crash, &Machine::Start}) {
      for (const NodeId node : nodes) {
        (scenario.GetMachine(node).*action)();
        scenario.world().RunFor(scenario.cluster().random().DrawDuration(0s, 1s));
      }
      scenario.world().RunFor(10s);
    }
  }
  EXPECT_EQ(scenario.leaders().size(), 1);
}

TEST(LeaderConnectivityTest, LeaderStaysIfEveryVoterMissesAnotherNode) {
  ConnectivityScenario scenario(MakeFiveVoterConfig(), 1);
  for (NodeId voter = 0; voter < 5; ++voter) scenario.BlockMessages(voter, {voter + 5});
  scenario.world().RunFor(30s);
  EXPECT_EQ(scenario.leaders().size(), 1);
}

TEST(LeaderConnectivityTest, LeaderStaysIfTheBetterVoterLacksAMajority) {
  ConnectivityScenario scenario(MakeFiveVoterConfig(), 1);
  const NodeId leader = scenario.leaders().front();
  const NodeId better_voter = (leader + 1) % 5;
  for (NodeId voter = 0; voter < 5; ++voter) {
    if (voter == better_voter) continue;
    scenario.BlockMessages(voter, scenario.SelectNodes(Targets::kShardOnlyNodes));
    if (voter != leader) scenario.BlockMessages(voter, {better_voter});
  }
  scenario.world().RunFor(30s);
  EXPECT_EQ(scenario.leaders().size(), 1);
}

TEST(LeaderConnectivityTest, OneVoterThatReachesTheForestSuffices) {
  ConnectivityScenario scenario(MakeFiveVoterConfig(), 1);
  const NodeId leader = scenario.leaders().front();
  const NodeId relay = (leader + 1) % 5;
  const std::vector<NodeId> forests = scenario.SelectNodes(Targets::kForestReplicas);
  for (NodeId voter = 0; voter < 5; ++voter) {
    scenario.BlockMessages(voter,
                           voter == relay ? std::vector<NodeId>{5, 6, 8, 9, forests[0]} : forests);
  }
  EXPECT_LE(scenario.MeasureOutage(relay), kMaxOutage);
  scenario.world().RunFor(30s);
  EXPECT_EQ(scenario.leaders(), std::vector{leader});
  EXPECT_LE(scenario.MeasureOutage(relay), 100ms);
}

}  // namespace
}  // namespace spantree::sim
