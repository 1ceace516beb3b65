// The cost of losing any one node of a cluster with default options, in simulated time. It is the
// protocol's share of a stall: timeouts and round trips, without computation.
#include <gtest/gtest.h>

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
    client.Write(node_, id, [this](const Result<VersionRange>& versions) {
      if (!versions) return;
      acknowledgement_time_ = scenario_.world().GetTime();
      unread_[versions->last] = *acknowledgement_time_;
    });
  }

  void SendRead() {
    const Version min_version = unread_.empty() ? Version(0) : unread_.begin()->first;
    scenario_.client().AnswerQueries(
        node_, {TotalQuery{}}, min_version, [this](const Result<QueryResults>& results) {
          if (results) unread_.erase(unread_.begin(), unread_.upper_bound(results->version));
        });
  }

  Scenario& scenario_;
  NodeId node_;
  std::optional<Duration> acknowledgement_time_;
  std::map<Version, Duration> unread_;  // The acknowledgement time of each unread version.
  Duration max_stall_{};
  Duration max_lag_{};
};

void BeginFault(Scenario& scenario, NodeId node, Fault fault) {
  Machine& machine = scenario.GetMachine(node);
  if (fault == Fault::kCrash) machine.Crash();
  if (fault == Fault::kPause) machine.Pause();
  if (fault == Fault::kIsolation) scenario.client().Isolate({node});
  if (fault == Fault::kSlowDisk) machine.disk().options().sync_latency = 2s;
  if (fault == Fault::kFullDisk) machine.disk().options().capacity_bytes = 0;
  for (NodeId other = 0; other < scenario.cluster().GetNodeCount(); ++other) {
    if (fault == Fault::kInputBlocked) scenario.world().network().Block(other, node);
    if (fault == Fault::kOutputBlocked) scenario.world().network().Block(node, other);
  }
}

void EndFault(Scenario& scenario, NodeId node) {
  Machine& machine = scenario.GetMachine(node);
  machine.disk().options() = {};
  machine.Start();
  machine.Resume();
  scenario.client().HealNetwork();
}

void CheckFailover(Scenario& scenario, NodeId node, Fault fault) {
  const NodeId node_count = scenario.cluster().GetNodeCount();
  SCOPED_TRACE(fmt::format("node_count={} node={}", node_count, node));
  const auto offset =
      static_cast<NodeId>(scenario.cluster().random().DrawBetween(1, node_count - 1));
  Probe probe(scenario, (node + offset) % node_count);
  probe.RunFor(200ms);
  BeginFault(scenario, node, fault);
  probe.RunFor(3s);
  EndFault(scenario, node);
  probe.RunFor(2s);
  // The target is one second, of which a real node also spends some on computation.
  EXPECT_LE(probe.max_stall() / 1ms, 900);
  EXPECT_LE(probe.max_lag() / 1ms, 2000);
}

// Applies `fault` to each node in turn.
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
TEST(SingleFaultTest, SlowDisk) { CheckFailover(Fault::kSlowDisk); }
TEST(SingleFaultTest, FullDisk) { CheckFailover(Fault::kFullDisk); }

// The slowest case: no election can start before the leader has stepped down.
TEST(SingleFaultTest, InputOfLeaderBlocked) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Scenario scenario({ChooseRoles(3)}, seed);
    CheckFailover(scenario, scenario.monitor().status().leader, Fault::kInputBlocked);
  }
}

}  // namespace
}  // namespace spantree::sim
