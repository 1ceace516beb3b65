// Joining nodes alone, on an unreliable network.
#include <gtest/gtest.h>

#include <ranges>

#include "cluster/control/joiner.h"
#include "cluster/node.h"
#include "io/logging.h"
#include "sim_runtime/world.h"
#include "simulator/cluster_config.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

struct Founding {
  NodeId machine = 0;
  int node_count = 0;
  Duration time{};
};

constexpr uint32_t kRequestId = 7;

// Repeats the request as `spantree cluster init` does, until it is refused or `end_time`.
void PollFounding(World& world, Runtime& runtime, Joiner& joiner, Error& last_error,
                  Duration end_time = Duration::max()) {
  if (world.GetTime() >= end_time) return;
  joiner.RequestFounding(kRequestId, [&, end_time](const Error& error) {
    last_error = error;
    if (error.code != wire::UNAVAILABLE) return;
    runtime.Schedule(100ms,
                     [&, end_time] { PollFounding(world, runtime, joiner, last_error, end_time); });
  });
}

// 20 nodes that start at random times, of which the first three are the seeds.
struct JoinerGroup {
  // `configure` changes a command, or returns false to omit the node.
  JoinerGroup(uint64_t seed, const std::function<bool(NodeId, wire::JoinRequest&)>& configure)
      : requesting_node(seed % 5), world(seed) {
    SetMinimumSeverity(Severity::kOff);
    world.network().options().loss_probability = 0.05;
    world.network().options().duplication_probability = 0.05;
    for (NodeId node = 0; node < 20; ++node) {
      wire::JoinRequest identity = CreateIdentity(node, {}, /*last_seed=*/2);
      identity.mutable_plan()->set_expected_node_count(20);
      const bool starts = configure(node, identity);
      Machine& machine =
          world.AddMachine({ServiceKind::kGateway},
                           std::bind_front(&JoinerGroup::CreateJoiner, this, node, identity));
      if (!starts) continue;
      world.Schedule(world.random().DrawDuration(0s, 10s), [&machine] { machine.Start(); });
    }
  }

  std::unique_ptr<Service> CreateJoiner(NodeId node, const wire::JoinRequest& identity,
                                        Runtime& runtime) {
    auto joiner =
        std::make_unique<Joiner>(runtime, identity, 3s, [this, node](const auto& membership) {
          EXPECT_TRUE(CheckFoundingRequestId(membership->placement.cluster_id(), kRequestId));
          foundings.push_back({node, membership->placement.nodes_size(), world.GetTime()});
        });
    if (node == requesting_node)
      PollFounding(world, runtime, *joiner, last_error, request_end_time);
    return joiner;
  }

  std::vector<Founding> RunJoiners() {
    world.RunFor(90s);
    return foundings;
  }

  NodeId requesting_node;
  Duration request_end_time = Duration::max();
  Error last_error;
  std::vector<Founding> foundings;
  World world;
};

TEST(FoundingTest, OnlyTheFirstSeedFoundsAndOnlyWithAllSeedsAndEnoughNodes) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    const NodeId started_count = 17 + seed % 4;
    const auto foundings =
        JoinerGroup(seed, [&](NodeId node, auto&) { return node < started_count; }).RunJoiners();
    ASSERT_EQ(foundings.size(), started_count >= 18 ? 1 : 0);
    for (const Founding& founding : foundings) {
      EXPECT_EQ(founding.machine, 0);
      EXPECT_EQ(founding.node_count, started_count);
      EXPECT_EQ(founding.time > 30s, started_count < 20);
    }

    const NodeId other_seed = seed % 3;
    JoinerGroup group(seed, [&](NodeId node, wire::JoinRequest& identity) {
      if (node == other_seed) identity.mutable_plan()->mutable_seeds()->RemoveLast();
      return node != other_seed || seed % 2 == 0;
    });
    group.requesting_node = 3;
    EXPECT_TRUE(group.RunJoiners().empty());
    EXPECT_TRUE(group.last_error.message.starts_with("waiting for seed"));
  }
}

TEST(FoundingTest, EvidenceOfAClusterOnAnyWaitingNodeRefusesTheRequest) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    JoinerGroup group(seed, [&](NodeId node, wire::JoinRequest& identity) {
      if (node == seed % 7) identity.set_cluster_evidence("evidence");
      return true;
    });
    EXPECT_TRUE(group.RunJoiners().empty());
    EXPECT_EQ(group.last_error.code, wire::CLUSTER_EXISTS);
    EXPECT_EQ(group.last_error.message, "evidence");
  }
}

TEST(FoundingTest, RequestHasNoEffectAfterItsCommandOrOnALaterBoot) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(seed);
    JoinerGroup group(seed, [](NodeId node, auto&) { return node != 19; });
    World& world = group.world;
    group.request_end_time = 30s;
    std::vector<Envelope> requests;
    world.network().SetFilter([&](const Envelope& envelope) {
      if (world.GetTime() < group.request_end_time &&
          envelope.message.cluster().membership().join_request().has_founding()) {
        requests.push_back(envelope);
      }
      return Verdict::kDeliver;
    });
    world.RunFor(35s);
    ASSERT_FALSE(requests.empty());
    world.GetMachine(19).Start();
    if (seed % 2 == 1) {
      world.GetMachine(0).Crash();
      world.GetMachine(0).Start();
    }
    world.RunFor(10s);
    for (const Envelope& request : requests) world.network().Send(request);
    EXPECT_TRUE(group.RunJoiners().empty());

    // Nothing but a current request is missing.
    group.request_end_time = Duration::max();
    world.GetMachine(group.requesting_node).Crash();
    world.GetMachine(group.requesting_node).Start();
    EXPECT_EQ(group.RunJoiners().size(), 1);
  }
}

// Only the seeds start their gateway once they have joined. Each needs 8 ms to send one map.
TEST(FoundingTest, SlowSeedsDeliverTheMapToAThousandNodes) {
  constexpr NodeId kNodeCount = 1000;
  constexpr NodeId kSeedCount = 3;
  SetMinimumSeverity(Severity::kOff);
  std::map<NodeId, Node> seeds;
  std::map<NodeId, Duration> join_times;
  Error last_error;
  World world(1);
  for (NodeId node = 0; node < kNodeCount; ++node) {
    wire::JoinRequest identity = CreateIdentity(node, {}, kSeedCount - 1);
    identity.mutable_plan()->set_expected_node_count(kNodeCount);
    const auto handle_join = [&, node, identity](const Result<Membership>& membership) {
      join_times[node] = world.GetTime();
      if (node >= kSeedCount) return;
      seeds.try_emplace(node, ClusterOptions(), identity, *membership,
                        std::make_shared<ProtocolState>(GetSupportedProtocols()));
      world.Schedule({}, [&machine = world.GetMachine(node)] {
        machine.Crash();
        machine.Start();
      });
    };
    Machine& machine = world.AddMachine(
        {ServiceKind::kGateway},
        [=, &seeds, &world, &last_error](Runtime& runtime) -> std::unique_ptr<Service> {
          if (seeds.contains(node)) return seeds.at(node).CreateService(runtime);
          auto joiner = std::make_unique<Joiner>(runtime, identity, 3s, handle_join);
          if (node == 0) PollFounding(world, runtime, *joiner, last_error);
          return joiner;
        });
    world.Schedule(world.random().DrawDuration(0s, 2s), [&machine] { machine.Start(); });
  }

  std::map<NodeId, Duration> send_times;  // Of the last map in each sender's queue.
  bool is_dequeued = false;
  world.network().SetFilter([&](const Envelope& envelope) {
    if (std::exchange(is_dequeued, false) ||
        !envelope.message.cluster().membership().join_reply().has_placement()) {
      return Verdict::kDeliver;
    }
    Duration& send_time = send_times[envelope.sender.node];
    send_time = std::max(send_time, world.GetTime()) + 8ms;
    world.Schedule(send_time - world.GetTime(), [&, envelope] {
      is_dequeued = true;
      world.network().Send(envelope);
    });
    return Verdict::kDrop;
  });
  world.RunFor(25s);
  ASSERT_EQ(join_times.size(), kNodeCount);
  const Duration last_join_time = std::ranges::max(std::views::values(join_times));
  fmt::print("last join after {} ms\n", (last_join_time - join_times[0]) / 1ms);
  const std::vector<NodeRoles> roles = ChooseRoles(kNodeCount);
  for (const auto& [node, time] : join_times) {
    EXPECT_LT(time - join_times[0], roles[node].shard ? 15s : 3s) << "node " << node;
  }
}

}  // namespace
}  // namespace spantree::sim
