// The cost of losing any one node of a cluster with default options, in simulated time. It is the
// protocol's share of a stall: timeouts and round trips, without computation.
#include <gtest/gtest.h>

#include "cluster/topology/cell_layout.h"
#include "io/lifetime.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

enum class Fault : uint8_t {
  kCrash,
  kPause,
  kIsolation,
  kInputBlocked,
  kOutputBlocked,
  // TCP stops sending about one retransmission timeout after its acknowledgements are lost.
  kInputThenOutputBlocked,
  kRestart,
  kCutFromLogMembers,
  kCutFromNonMembers,
  kCutFromForests,
  kCutFromShards,
  kCutFromRandomNodes,
  kSlowDisk,
  kFullDisk
};

// Writes and reads at one node every 20 ms.
class Probe {
 public:
  Probe(Scenario& scenario, NodeId node) : scenario_(scenario), node_(node) {}

  void RunFor(Duration duration) {
    for (Duration time{}; time < duration; time += 20ms) {
      SendWrite();
      SendRead();
      scenario_.world().RunFor(20ms);
      const Duration now = scenario_.world().GetTime();
      max_stall_ = std::max(max_stall_, now - acknowledgement_time_.value_or(now));
      for (const auto& [version, ack_time] : unread_) max_lag_ = std::max(max_lag_, now - ack_time);
    }
  }

  // The longest time without an acknowledgement.
  Duration max_stall() const { return max_stall_; }
  // The longest time from an acknowledgement to the first read that includes it.
  Duration max_lag() const { return max_lag_; }

 private:
  void SendWrite() {
    CheckedClient& client = scenario_.client();
    const RequestId id = client.history().AddRequest(scenario_.generator().DrawUpdates());
    client.Write(node_, id, lifetime_.Guard([this](const Result<VersionRange>& versions) {
      if (!versions) return;
      acknowledgement_time_ = scenario_.world().GetTime();
      unread_[versions->last] = *acknowledgement_time_;
    }));
  }

  void SendRead() {
    const Version min_version = unread_.empty() ? Version(0) : unread_.begin()->first;
    scenario_.client().AnswerQueries(node_, {TotalQuery{}}, min_version,
                                     lifetime_.Guard([this](const Result<QueryResults>& results) {
                                       if (results)
                                         unread_.erase(unread_.begin(),
                                                       unread_.upper_bound(results->version));
                                     }));
  }

  Scenario& scenario_;
  NodeId node_;
  std::optional<Duration> acknowledgement_time_;
  std::map<Version, Duration> unread_;  // The acknowledgement time of each unread version.
  Duration max_stall_{};
  Duration max_lag_{};
  Lifetime lifetime_;  // The scenario can run on after this probe.
};

bool IsCutOff(Scenario& scenario, Fault fault, NodeId other, double probability) {
  const NodeRoles roles = scenario.cluster().config().nodes[other];
  return (fault == Fault::kCutFromLogMembers && roles.log) ||
         (fault == Fault::kCutFromNonMembers && !roles.log) ||
         (fault == Fault::kCutFromForests && roles.forest) ||
         (fault == Fault::kCutFromShards && roles.shard) ||
         (fault == Fault::kCutFromRandomNodes && scenario.cluster().random().DrawBool(probability));
}

void BeginFault(Scenario& scenario, NodeId node, Fault fault) {
  Machine& machine = scenario.GetMachine(node);
  if (fault == Fault::kCrash || fault == Fault::kRestart) machine.Crash();
  if (fault == Fault::kRestart) machine.Start();
  if (fault == Fault::kPause) machine.Pause();
  if (fault == Fault::kIsolation) scenario.client().Isolate({node});
  if (fault == Fault::kSlowDisk) machine.disk().options().sync_latency = 2s;
  if (fault == Fault::kFullDisk) machine.disk().options().capacity_bytes = 0;
  const auto [cuts_input, cuts_output] = scenario.cluster().random().DrawElement(
      {std::pair(true, true), std::pair(true, false), std::pair(false, true)});
  const double probability = scenario.cluster().random().DrawElement({0.2, 0.5, 0.8, 0.95});
  Network& network = scenario.world().network();
  for (NodeId other = 0; other < scenario.cluster().GetNodeCount(); ++other) {
    const bool is_cut_off = IsCutOff(scenario, fault, other, probability);
    if (fault == Fault::kInputThenOutputBlocked) {
      network.Block(other, node);
      scenario.world().Schedule(250ms, [=, &network] { network.Block(node, other); });
    }
    if (fault == Fault::kInputBlocked || (is_cut_off && cuts_input)) network.Block(other, node);
    if (fault == Fault::kOutputBlocked || (is_cut_off && cuts_output)) network.Block(node, other);
  }
}

void EndFault(Scenario& scenario, NodeId node) {
  Machine& machine = scenario.GetMachine(node);
  machine.disk().options() = {};
  machine.Start();
  machine.Resume();
  scenario.client().HealNetwork();
}

void CheckFailover(Scenario& scenario, NodeId node, Fault fault, Duration duration = 3s) {
  const NodeId node_count = scenario.cluster().GetNodeCount();
  const ClusterStatus status = scenario.monitor().status();
  SCOPED_TRACE(fmt::format("node_count={} node={} leader={} coordinator={}", node_count, node,
                           status.leader, testing::PrintToString(status.coordinator)));
  const auto offset =
      static_cast<NodeId>(scenario.cluster().random().DrawBetween(1, node_count - 1));
  Probe probe(scenario, (node + offset) % node_count);
  probe.RunFor(200ms);
  BeginFault(scenario, node, fault);
  probe.RunFor(duration);
  EndFault(scenario, node);
  probe.RunFor(duration * 2 / 3);
  // The target is 500 ms, of which a real node also spends some on computation.
  EXPECT_LE(probe.max_stall() / 1ms, 450) << "gateway=" << (node + offset) % node_count;
  EXPECT_LE(probe.max_lag() / 1ms, 2000);
}

// The log leader, the coordinator, a cell and a shard node.
std::vector<NodeId> ListOneNodePerRole(Scenario& scenario) {
  scenario.WaitUntil("the status names a coordinator",
                     [&] { return scenario.monitor().status().coordinator.has_value(); });
  const ClusterConfig& config = scenario.cluster().config();
  const ClusterStatus status = scenario.monitor().status();
  const NodeId shard = FindNodes(config, &NodeRoles::shard).front();
  const CellLayout layout(scenario.cluster().GetPlacement(), config.options, shard);
  // The status names the coordinator of the last epoch, so none before the first.
  const NodeId coordinator =
      status.coordinator.value_or(scenario.cluster().GetPlacement().forest().home_nodes(0));
  return {status.leader, coordinator, layout.preferred_forests().front(), shard};
}

// Applies `fault` to each node of a small cluster in turn.
void CheckFailover(Fault fault) {
  uint64_t seed = 0;
  for (const NodeId node_count : {3, 5, 9}) {
    for (NodeId node = 0; node < node_count; ++node) {
      Scenario scenario({ChooseRoles(node_count)}, ++seed);
      CheckFailover(scenario, node, fault);
    }
  }
}

TEST(SingleFaultTest, Crash) { CheckFailover(Fault::kCrash); }
TEST(SingleFaultTest, Pause) { CheckFailover(Fault::kPause); }
TEST(SingleFaultTest, Isolation) { CheckFailover(Fault::kIsolation); }
TEST(SingleFaultTest, InputBlocked) { CheckFailover(Fault::kInputBlocked); }
TEST(SingleFaultTest, OutputBlocked) { CheckFailover(Fault::kOutputBlocked); }
TEST(SingleFaultTest, InputThenOutputBlocked) { CheckFailover(Fault::kInputThenOutputBlocked); }
TEST(SingleFaultTest, Restart) { CheckFailover(Fault::kRestart); }
TEST(SingleFaultTest, CutFromLogMembers) { CheckFailover(Fault::kCutFromLogMembers); }
TEST(SingleFaultTest, CutFromNonMembers) { CheckFailover(Fault::kCutFromNonMembers); }
TEST(SingleFaultTest, CutFromForests) { CheckFailover(Fault::kCutFromForests); }
TEST(SingleFaultTest, CutFromShards) { CheckFailover(Fault::kCutFromShards); }
TEST(SingleFaultTest, CutFromRandomNodes) { CheckFailover(Fault::kCutFromRandomNodes); }
TEST(SingleFaultTest, SlowDisk) { CheckFailover(Fault::kSlowDisk); }
TEST(SingleFaultTest, FullDisk) { CheckFailover(Fault::kFullDisk); }

// The slowest case: the followers still receive heartbeats.
TEST(SingleFaultTest, InputOfLeaderBlocked) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Scenario scenario({ChooseRoles(3)}, seed);
    CheckFailover(scenario, scenario.monitor().status().leader, Fault::kInputBlocked);
  }
}

class SingleFaultByRoleTest : public testing::TestWithParam<std::pair<Fault, std::string>> {};

TEST_P(SingleFaultByRoleTest, EachRoleOfALargerCluster) {
  for (const NodeId node_count : {32, 70}) {
    Scenario scenario({ChooseRoles(node_count)}, fmt::underlying(GetParam().first));
    for (const NodeId node : ListOneNodePerRole(scenario)) {
      CheckFailover(scenario, node, GetParam().first, 750ms);
      scenario.world().RunFor(1s);
      scenario.WaitUntilHealthy();
    }
  }
}

TEST_P(SingleFaultByRoleTest, EachRelayOfStreamedPayloads) {
  ClusterConfig config{MakeSeparateRoles(5, 3, 3)};
  for (NodeId node = 0; node < 8; ++node) {
    // The leader streams the smaller requests, and the gateway the larger ones.
    config.options.log.relay = {
        .min_round_bytes = 1, .min_proposal_bytes = 100, .max_chunk_bytes = 25};
    Scenario scenario(config, /*seed=*/node + 1);
    std::set<NodeId> relays;
    scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
      if (!envelope.message.log().chunk().route().empty()) relays.insert(envelope.destination.node);
      return Verdict::kDeliver;
    });
    CheckFailover(scenario, node, GetParam().first, 1200ms);
    EXPECT_GE(relays.size(), 7);
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, SingleFaultByRoleTest,
                         testing::ValuesIn(std::vector<SingleFaultByRoleTest::ParamType>{
                             {Fault::kCrash, "Crash"},
                             {Fault::kPause, "Pause"},
                             {Fault::kIsolation, "Isolation"},
                             {Fault::kInputBlocked, "InputBlocked"},
                             {Fault::kOutputBlocked, "OutputBlocked"},
                             {Fault::kInputThenOutputBlocked, "InputThenOutputBlocked"},
                             {Fault::kRestart, "Restart"},
                             {Fault::kCutFromLogMembers, "CutFromLogMembers"},
                             {Fault::kCutFromNonMembers, "CutFromNonMembers"},
                             {Fault::kCutFromForests, "CutFromForests"},
                             {Fault::kCutFromShards, "CutFromShards"},
                             {Fault::kCutFromRandomNodes, "CutFromRandomNodes"},
                             {Fault::kSlowDisk, "SlowDisk"},
                             {Fault::kFullDisk, "FullDisk"}}),
                         [](const auto& info) { return info.param.second; });

// The parameter is the seed.
class RandomPartitionTest : public testing::TestWithParam<int> {};

TEST_P(RandomPartitionTest, StallIsShort) {
  Scenario scenario({ChooseRoles(Random(GetParam()).DrawElement({3, 5, 9, 16, 32, 64}))},
                    GetParam());
  const NodeId node = scenario.cluster().random().DrawElement(ListOneNodePerRole(scenario));
  CheckFailover(scenario, node, Fault::kCutFromRandomNodes, 1500ms);
}

// Seed 4 separates the coordinator from its cells. In the last four, only a few nodes reach the
// leader, and no follower does.
INSTANTIATE_TEST_SUITE_P(Seeds, RandomPartitionTest,
                         testing::Values(1, 2, 3, 4, 5, 6, 27, 113, 487, 496, 647));
// These have exceeded the limit before.
INSTANTIATE_TEST_SUITE_P(Regressions, RandomPartitionTest,
                         testing::Values(5209, 5254, 5287, 5299, 5352, 5496));
INSTANTIATE_TEST_SUITE_P(DISABLED_Full, RandomPartitionTest, testing::Range(5000, 6000));

// A client without timeouts or probes can then retry at another node.
TEST(LostLeaderTest, NodeRefusesDefinitelyWithinHalfASecond) {
  uint64_t seed = 0;
  for (const Fault fault : {Fault::kIsolation, Fault::kInputBlocked, Fault::kOutputBlocked}) {
    for (NodeId node = 0; node < 9; ++node) {
      SCOPED_TRACE(fmt::format("fault={} node={}", fmt::underlying(fault), node));
      Scenario scenario({ChooseRoles(9)}, ++seed);
      const auto write = [&](Duration max_latency) {
        const Duration start_time = scenario.world().GetTime();
        const auto result = scenario.WriteOnce(node, scenario.generator().DrawUpdates());
        EXPECT_LE(scenario.world().GetTime() - start_time, max_latency);
        return result;
      };
      ASSERT_TRUE(write(100ms));
      BeginFault(scenario, node, fault);
      // The majority check fails, so no write is sent, and even the first refusal is definite.
      const Duration refusal_time = scenario.world().GetTime() + 425ms;
      EXPECT_EQ(GetErrorCode(write(450ms)), wire::UNAVAILABLE);
      for (int step = 0; step < 30; ++step) {
        const auto limit = std::max<Duration>(100ms, refusal_time - scenario.world().GetTime());
        EXPECT_EQ(GetErrorCode(write(limit)), wire::UNAVAILABLE);
      }
    }
  }
}

}  // namespace
}  // namespace spantree::sim
