// The lag that the silent death of one node causes with default options, in simulated time: from
// the first send of a session's write until a read includes it. Computation takes no time here.
#include <gtest/gtest.h>

#include "cluster/member/reports.h"
#include "cluster/topology/cell_layout.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;

// Writes every 20 ms at one node, and reads each write back there. It repeats no request, so every
// failover is the cluster's.
class LagProbe {
 public:
  LagProbe(Scenario& scenario, NodeId node)
      : scenario_(scenario), node_(node), session_(*scenario.Await<SessionId>([&](auto callback) {
          scenario.client().CreateSession(node, std::move(callback));
        })) {}

  void RunFor(Duration duration) {
    for (Duration time{}; time < duration; time += 20ms) {
      SendWrite();
      scenario_.world().RunFor(std::min<Duration>(20ms, duration - time));
    }
  }

  // Covers the writes since the previous call.
  Duration AwaitMaxLag() {
    scenario_.WaitUntil("all writes are visible", [&] { return visible_count_ == last_sequence_; });
    return std::exchange(max_lag_, {});
  }

  Duration max_write_latency() const { return max_write_latency_; }

  void SendWrite() {
    CheckedClient& client = scenario_.client();
    const Duration send_time = scenario_.world().GetTime();
    const auto record_lag = [this, send_time](const Result<QueryResults>& results) {
      EXPECT_TRUE(results) << results.error().message;
      max_lag_ = std::max(max_lag_, scenario_.world().GetTime() - send_time);
      ++visible_count_;
    };
    if (last_sequence_ - visible_count_ == kMaxOpenWrites) return;
    const RequestId id = client.history().AddRequest(scenario_.generator().DrawUpdates(), session_,
                                                     ++last_sequence_);
    client.Write(node_, id, [=, this](const Result<VersionRange>& versions) {
      max_write_latency_ = std::max(max_write_latency_, scenario_.world().GetTime() - send_time);
      if (!versions) return record_lag(versions.error());
      scenario_.client().AnswerQueries(node_, {TotalQuery{}}, versions->last, record_lag);
    });
  }

 private:
  static constexpr uint64_t kMaxOpenWrites = 32;

  Scenario& scenario_;
  NodeId node_;
  SessionId session_;
  uint64_t last_sequence_ = 0;
  uint64_t visible_count_ = 0;
  Duration max_lag_{};
  Duration max_write_latency_{};
};

// The read replica is also the hub in a large cluster.
enum class Victim : uint8_t { kLeader, kFollower, kCoordinator, kReadReplica };

// The parameters are the node count and the seed count.
class FailoverLagTest : public testing::TestWithParam<std::pair<NodeId, uint64_t>> {
 protected:
  static void ExpectShortLag(Victim victim) {
    const auto [node_count, seed_count] = GetParam();
    for (uint64_t seed = 1; seed <= seed_count; ++seed) {
      Scenario scenario({ChooseRoles(node_count)}, seed);
      EXPECT_LE(MeasureLag(scenario, victim) / 1ms, 380) << "seed=" << seed;
    }
  }

  static NodeId DrawNode(Scenario& scenario, bool NodeRoles::* role, NodeId excluded_node) {
    std::vector<NodeId> nodes = FindNodes(scenario.cluster().config(), role);
    std::erase(nodes, excluded_node);
    return scenario.cluster().random().DrawElement(nodes);
  }

  static Duration MeasureLag(Scenario& scenario, Victim victim) {
    scenario.world().network().options() = {.min_latency = 1ms, .max_latency = 2ms};
    const ClusterStatus status = scenario.monitor().status();
    NodeId dead_node = victim == Victim::kCoordinator ? *status.coordinator : status.leader;
    if (victim == Victim::kFollower) dead_node = DrawNode(scenario, &NodeRoles::log, status.leader);
    const NodeId gateway = DrawNode(scenario, &NodeRoles::shard, dead_node);
    scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
      if (victim == Victim::kReadReplica && envelope.sender.node == gateway &&
          envelope.destination.node != gateway && envelope.message.cluster().has_forest_request()) {
        dead_node = envelope.destination.node;
      }
      return Verdict::kDeliver;
    });
    LagProbe probe(scenario, gateway);
    probe.RunFor(scenario.cluster().random().DrawDuration(100ms, 200ms));
    scenario.cluster().SetMessageFilter(nullptr);
    scenario.GetMachine(dead_node).CutPower();
    probe.RunFor(800ms);
    return probe.AwaitMaxLag();
  }
};

TEST_P(FailoverLagTest, Leader) { ExpectShortLag(Victim::kLeader); }
TEST_P(FailoverLagTest, Follower) { ExpectShortLag(Victim::kFollower); }
TEST_P(FailoverLagTest, Coordinator) { ExpectShortLag(Victim::kCoordinator); }
TEST_P(FailoverLagTest, ReadReplica) { ExpectShortLag(Victim::kReadReplica); }

INSTANTIATE_TEST_SUITE_P(Sizes, FailoverLagTest,
                         testing::Values(std::pair(3, 12), std::pair(9, 4), std::pair(32, 1),
                                         std::pair(70, 1)),
                         [](const auto& info) { return std::to_string(info.param.first); });

// The parameter is the node count.
class LargeClusterLagTest : public testing::TestWithParam<NodeId> {
 protected:
  struct Traffic {
    std::set<NodeId> peers;
    size_t byte_count = 0;
  };

  LargeClusterLagTest() {
    scenario.world().network().options() = {.min_latency = 1ms, .max_latency = 2ms};
    for (const NodeId node : {20, 21, 22, 23}) probes.emplace_back(scenario, node);
    scenario.cluster().SetMessageFilter([this](const Envelope& envelope) {
      const NodeId sender = envelope.sender.node;
      if (sender == envelope.destination.node) return Verdict::kDeliver;
      traffic[sender].peers.insert(envelope.destination.node);
      // The monitor requests the full status, which grows with the cluster.
      if (envelope.message.cluster().has_status_reply()) return Verdict::kDeliver;
      traffic[sender].byte_count += envelope.message.ByteSizeLong();
      return Verdict::kDeliver;
    });
  }

  // Each probe writes every 20 ms for 600 ms, and starts with a burst of 12 requests.
  void RunRound(std::string_view description, std::optional<NodeId> dead_node) {
    traffic.assign(GetParam(), {});
    if (dead_node) scenario.GetMachine(*dead_node).CutPower();
    for (int step = -12; step < 30; ++step) {
      for (LagProbe& probe : probes) probe.SendWrite();
      if (step >= 0) scenario.world().RunFor(20ms);
    }
    Duration max_lag{};
    for (LagProbe& probe : probes) max_lag = std::max(max_lag, probe.AwaitMaxLag());
    const auto most_peers =
        std::ranges::max_element(traffic, {}, [](const auto& each) { return each.peers.size(); });
    const auto most_bytes = std::ranges::max_element(traffic, {}, &Traffic::byte_count);
    fmt::print("{}: lag {} ms; node {} sent to {} peers; node {} sent {} kB\n", description,
               max_lag / 1ms, most_peers - traffic.begin(), most_peers->peers.size(),
               most_bytes - traffic.begin(), most_bytes->byte_count / 1000);
    EXPECT_LE(max_lag / 1ms, 380) << description;
    EXPECT_LE(most_peers->peers.size(), 60) << description;
    EXPECT_LE(most_bytes->byte_count, 1'500'000) << description;
    // The next node dies once the reports have shown this death.
    scenario.world().RunFor(4 * GetReportInterval(scenario.cluster().GetPlacement()));
  }

  Scenario scenario{{ChooseRoles(GetParam())}, 1, {.site_count = 300, .link_count = 1000}};
  std::deque<LagProbe> probes;
  std::vector<Traffic> traffic;
};

TEST_P(LargeClusterLagTest, LagPeersAndBytesStayBoundedWhileTenNodesDie) {
  const auto get_parent = [&](NodeId node) {
    return CellLayout(scenario.cluster().GetPlacement(), {}, node).tree_position().parents.at(0);
  };
  RunRound("no fault", std::nullopt);
  for (const NodeId node : {10, 11, 30, 47, 48}) RunRound("shard", node);
  RunRound("parent of a client's node", get_parent(20));
  RunRound("other cell", get_parent(26));
  const NodeId coordinator = scenario.monitor().status().coordinator.value();
  RunRound("coordinator", coordinator);
  RunRound("follower", (scenario.monitor().status().leader + 1) % 5);
  RunRound("leader", scenario.monitor().status().leader);
}

INSTANTIATE_TEST_SUITE_P(Quick, LargeClusterLagTest, testing::Values(70));
// Takes about four minutes.
INSTANTIATE_TEST_SUITE_P(DISABLED_Full, LargeClusterLagTest, testing::Values(200, 250, 1000));

// The nodes from `first_writer` on each write once in `steps_per_write` steps of 20 ms.
Duration MeasureZoneLossStall(NodeId node_count, NodeId zone, NodeId first_writer,
                              size_t steps_per_write) {
  Scenario scenario(MakeZonedConfig(node_count, 3), /*seed=*/1 + zone,
                    {.site_count = 300, .link_count = 1000});
  scenario.world().network().options() = {.min_latency = 1ms, .max_latency = 2ms};
  std::deque<LagProbe> probes;
  for (NodeId node = first_writer; node < node_count; ++node) {
    if (node % 3 != zone) probes.emplace_back(scenario, node);
  }
  for (size_t step = 0; step < 40; ++step) {
    for (NodeId node = zone; step == 10 && node < node_count; node += 3) {
      scenario.GetMachine(node).CutPower();
    }
    for (size_t index = step % steps_per_write; index < probes.size(); index += steps_per_write) {
      probes[index].SendWrite();
    }
    scenario.world().RunFor(20ms);
  }
  Duration stall{};
  for (LagProbe& probe : probes) {
    probe.AwaitMaxLag();
    stall = std::max(stall, probe.max_write_latency());
  }
  fmt::print("zone {}: write stall {} ms\n", zone, stall / 1ms);
  return stall;
}

// The parameter is the node count.
class ZoneLossTest : public testing::TestWithParam<NodeId> {};

TEST_P(ZoneLossTest, LossOfAnyOneOfThreeZonesCostsOneFailureTimeout) {
  for (NodeId zone = 0; zone < 3; ++zone) {
    const Duration stall =
        MeasureZoneLossStall(GetParam(), zone, GetParam() - 9, /*steps_per_write=*/1);
    EXPECT_LE(stall / 1ms, 380) << "zone=" << zone;
  }
}

INSTANTIATE_TEST_SUITE_P(Quick, ZoneLossTest, testing::Values(9, 32, 48, 64));
INSTANTIATE_TEST_SUITE_P(DISABLED_Full, ZoneLossTest, testing::Values(12, 16, 24, 70, 100, 200));

// Some of these nodes lose their parent in the routing tree, and the epochs their coordinator.
TEST(HubZoneLossTest, NoNodeWaitsForTwoFailureTimeouts) {
  for (NodeId zone = 0; zone < 3; ++zone) {
    const Duration stall =
        MeasureZoneLossStall(100, zone, /*first_writer=*/0, /*steps_per_write=*/5);
    EXPECT_LE(stall / 1ms, 380) << "zone=" << zone;
  }
}

NodeId DrawOtherShard(Scenario& scenario, NodeId excluded_node) {
  std::vector<NodeId> nodes = FindNodes(scenario.cluster().config(), &NodeRoles::shard);
  std::erase(nodes, excluded_node);
  return scenario.cluster().random().DrawElement(nodes);
}

// The holder runs for 5 ms of every 100 ms, as under a CPU quota.
TEST(StarvedNodeTest, LeaderAndCoordinatorLoseTheirRoles) {
  // The last two are before the finalization of an upgrade.
  for (const auto& [starves_leader, protocol_version] :
       {std::pair(true, 7U), {false, 7U}, {true, 6U}, {false, 6U}}) {
    SCOPED_TRACE(
        fmt::format("starves_leader={} protocol_version={}", starves_leader, protocol_version));
    Scenario scenario({.nodes = ChooseRoles(9), .protocol_version = protocol_version});
    const auto get_holder = [&] {
      const ClusterStatus& status = scenario.monitor().status();
      return starves_leader ? status.leader : status.coordinator.value();
    };
    const NodeId starved_node = get_holder();
    LagProbe probe(scenario, DrawOtherShard(scenario, starved_node));
    const auto measure_lag = [&](int period_count) {
      for (int period = 0; period < period_count; ++period) {
        scenario.GetMachine(starved_node).Pause();
        probe.RunFor(95ms);
        scenario.GetMachine(starved_node).Resume();
        scenario.world().RunFor(5ms);
      }
      return probe.AwaitMaxLag();
    };
    EXPECT_GE(measure_lag(10), 95ms);
    measure_lag(100);
    EXPECT_NE(get_holder(), starved_node);
    EXPECT_LT(measure_lag(20) / 1ms, 50);
  }
}

// Each node pauses for 30 to 90 ms of every 100 ms, at its own phase.
TEST(StarvedNodeTest, RolesStayWhileAllNodesAreStarved) {
  constexpr NodeId kNodeCount = 5;
  Scenario scenario({ChooseRoles(kNodeCount)});
  const uint64_t revision = scenario.cluster().GetPlacement().revision();
  size_t transfer_count = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    transfer_count += envelope.message.log().raft().append_request().starts_election();
    return Verdict::kDeliver;
  });
  for (int period = 0; period < 600; ++period) {
    for (NodeId node = 0; node < kNodeCount; ++node) {
      Machine& machine = scenario.GetMachine(node);
      const Duration start_delay = node * 5ms;
      const Duration duration = scenario.cluster().random().DrawDuration(30ms, 90ms);
      scenario.world().Schedule(start_delay, [&machine] { machine.Pause(); });
      scenario.world().Schedule(start_delay + duration, [&machine] { machine.Resume(); });
    }
    scenario.world().RunFor(100ms);
  }
  EXPECT_EQ(transfer_count, 0);
  EXPECT_EQ(scenario.cluster().GetPlacement().revision(), revision);
}

// The nodes learn of the move at different times, so they disagree about the cells meanwhile.
TEST(JobMoveTest, MoveOfALostCellOrCoordinatorDelaysNoEpoch) {
  for (const int job_index : {0, 3}) {
    for (uint64_t seed = 1; seed <= 3; ++seed) {
      Scenario scenario({MakeSeparateRoles(3, 8, 9)}, seed);
      scenario.world().network().options() = {.min_latency = 1ms, .max_latency = 2ms};
      const auto get_holder = [&] {
        return scenario.cluster().GetPlacement().forest().home_nodes(job_index);
      };
      const NodeId lost_node = get_holder();
      scenario.GetMachine(lost_node).CutPower();
      LagProbe failover_probe(scenario, 0);
      failover_probe.RunFor(2500ms);
      failover_probe.AwaitMaxLag();
      ASSERT_EQ(get_holder(), lost_node);

      LagProbe probe(scenario, 0);
      probe.RunFor(5000ms);
      const NodeId successor = get_holder();
      EXPECT_NE(successor, lost_node);
      scenario.GetMachine(lost_node).Start();
      probe.RunFor(3000ms);
      EXPECT_EQ(get_holder(), successor);
      EXPECT_LE(probe.AwaitMaxLag() / 1ms, 100) << "seed=" << seed << " job_index=" << job_index;
    }
  }
}

TEST(ElectionTest, FollowersOfADeadLeaderHaveOneCandidate) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Scenario scenario({MakeSeparateRoles(5, 1, 3)}, seed);
    scenario.world().network().options() = {.min_latency = 5ms, .max_latency = 5ms};
    std::set<NodeId> candidates;
    scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
      const wire::RaftMessage& message = envelope.message.log().raft();
      if (message.has_vote_request() && !message.vote_request().is_pre_vote()) {
        candidates.insert(envelope.sender.node);
      }
      return Verdict::kDeliver;
    });
    scenario.GetMachine(scenario.monitor().status().leader).CutPower();
    scenario.world().RunFor(500ms);
    EXPECT_EQ(candidates.size(), 1) << "seed=" << seed;
  }
}

TEST(ElectionTest, LeaderThatHasBeenLateMayStallLonger) {
  Scenario scenario({MakeSeparateRoles(5, 1, 3)});
  const NodeId leader = scenario.monitor().status().leader;
  const auto stall_leader = [&](Duration duration) {
    scenario.GetMachine(leader).Pause();
    scenario.world().RunFor(duration);
    scenario.GetMachine(leader).Resume();
    scenario.world().RunFor(1000ms);
  };
  stall_leader(200ms);
  for (int step = 0; step < 5; ++step) stall_leader(290ms);
  EXPECT_EQ(scenario.monitor().status().leader, leader);
  stall_leader(450ms);
  EXPECT_NE(scenario.monitor().status().leader, leader);
}

// Held messages stand for a log thread that computes, or whose connections carry large frames.
TEST(ElectionTest, BusyLogServicesCauseNoElectionButStuckOnesDo) {
  for (const bool is_leader_busy : {true, false}) {
    Scenario scenario({MakeSeparateRoles(5, 1, 3)});
    const NodeId leader = scenario.monitor().status().leader;
    bool is_busy = false;
    bool has_election = false;
    scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
      has_election |= envelope.message.log().raft().has_vote_request();
      const bool is_held = is_busy && envelope.sender.service == ServiceKind::kLog &&
                           (envelope.sender.node == leader) == is_leader_busy;
      return is_held ? Verdict::kHold : Verdict::kDeliver;
    });
    for (const Duration duration : {500ms, 1500ms, 3000ms}) {
      scenario.world().RunFor(500ms);
      EXPECT_FALSE(has_election) << "is_leader_busy=" << is_leader_busy;
      is_busy = true;
      scenario.world().RunFor(duration);
      is_busy = false;
      scenario.world().network().ReleaseHeldMessages();
    }
    EXPECT_TRUE(has_election);
  }
}

TEST(LogReaderTest, DoesNotReturnToADeadMemberUntilItHasRestarted) {
  Scenario scenario({MakeSeparateRoles(3, 6, 3)});
  const NodeId follower = (scenario.monitor().status().leader + 1) % 3;
  scenario.GetMachine(follower).CutPower();
  scenario.world().RunFor(1000ms);
  size_t poll_count = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    poll_count +=
        envelope.destination.node == follower && envelope.message.log().has_read_request();
    return Verdict::kDeliver;
  });
  scenario.world().RunFor(12'000ms);
  EXPECT_EQ(poll_count, 0);
  scenario.GetMachine(follower).Start();
  scenario.WaitUntil("the follower is polled", [&] { return poll_count > 0; }, 3000ms);
}

TEST(ForestRouterTest, IsolatedNodeTriesItsOwnReplicaFirstAfterARefusal) {
  constexpr NodeId kForest = 3;
  Scenario scenario({MakeSeparateRoles(3, 8, 3)});
  const Version version = scenario.Export(kForest)->version;
  scenario.client().Isolate({kForest});
  ASSERT_FALSE(scenario.Export(kForest, version + 1));
  const Duration start_time = scenario.world().GetTime();
  EXPECT_TRUE(scenario.Export(kForest, version));
  EXPECT_LT(scenario.world().GetTime() - start_time, 50ms);
}

}  // namespace
}  // namespace spantree::sim
