// The lag that the silent death of one node causes with default options, in simulated time: from
// the first send of a session's write until a read includes it. Computation takes no time here.
#include <gtest/gtest.h>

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

  Duration AwaitMaxLag() {
    scenario_.WaitUntil("all writes are visible", [&] { return visible_count_ == last_sequence_; });
    return max_lag_;
  }

 private:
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
    client.Write(node_, id, [this, record_lag](const Result<VersionRange>& versions) {
      if (!versions) return record_lag(versions.error());
      scenario_.client().AnswerQueries(node_, {TotalQuery{}}, versions->last, record_lag);
    });
  }

  static constexpr uint64_t kMaxOpenWrites = 32;

  Scenario& scenario_;
  NodeId node_;
  SessionId session_;
  uint64_t last_sequence_ = 0;
  uint64_t visible_count_ = 0;
  Duration max_lag_{};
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
