// One or two nodes fail at each stage of a large epoch. The epoch's own timeouts exceed 1 s at this
// size, so the writes continue in time only if every wait ends through the failure monitor.
#include <gtest/gtest.h>

#include "cluster/topology/cell_layout.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using namespace std::chrono_literals;

constexpr size_t kUpdateCount = 33'000;
constexpr size_t kCutCount = 50;
// A search can be lost with its cell, and a node can then have to search all three of its slots.
constexpr Duration kSearchDuration = 200ms;

// The first message of a stage, at which the nodes fail.
struct Stage {
  std::string_view name;
  bool (*is_started_by)(const wire::Message&);
};

constexpr auto kStages = std::to_array<Stage>({
    {"Write", [](const wire::Message& message) { return message.log().proposal().has_write(); }},
    {"Request", [](const wire::Message& message) { return message.cluster().has_epoch_request(); }},
    {"Work",
     [](const wire::Message& message) { return message.cluster().work_reply().has_attempt(); }},
    {"Certificate",
     [](const wire::Message& message) {
       return message.cluster().has_merge() ||
              message.cluster().slot_result().part() == wire::SlotResult::CERTIFICATE;
     }},
    {"CellResult",
     [](const wire::Message& message) { return message.cluster().cell_result().has_attempt(); }},
    {"Commit", [](const wire::Message& message) { return message.log().proposal().has_delta(); }},
});

// After kSlowRestart the forest replica loads for long too, and refuses its shards meanwhile.
enum class Failure : uint8_t { kPowerLoss, kRestart, kExit, kSlowRestart };
using Failures = std::map<NodeId, Failure>;

class LargeEpochScenario : public Scenario {
 public:
  explicit LargeEpochScenario(ClusterConfig config)
      : Scenario(std::move(config), /*seed=*/1, {.site_count = 60, .link_count = 600}) {
    world().network().options() = {.min_latency = 1ms, .max_latency = 2ms};
    for (NodeId node = 0; node < cluster().GetNodeCount(); ++node) {
      GetMachine(node).SetComputationCost(Computation::kCutSearch, kSearchDuration / kCutCount);
    }
    CommitRandomRequests(3);  // No slot remains hedged from the start.
  }

  // The leader, a follower, the first two in takeover order, a cell, and two replicas of a slot.
  std::set<NodeId> ListOneNodePerRole() {
    const wire::Placement& placement = cluster().GetPlacement();
    const NodeId leader = monitor().status().leader;
    const auto& replicas = placement.slots(0).nodes();
    const CellLayout layout(placement, cluster().config().options, replicas[0]);
    return {leader,
            (leader + 1) % placement.log_members().voters_size(),
            layout.takeover_order()[0],
            layout.takeover_order()[1],
            layout.preferred_forests()[0],
            replicas[0],
            replicas[1]};
  }

  // Returns the longer latency of the write in which `failures` occur and of the next one.
  Duration MeasureStall(const Failures& failures, const Stage& stage) {
    NodeId gateway = cluster().GetNodeCount() - 1;
    while (failures.contains(gateway)) --gateway;
    const SessionId session = *Await<SessionId>(
        [&](auto callback) { client().CreateSession(gateway, std::move(callback)); });
    bool has_failed = false;
    Duration max_latency{};
    for (const uint64_t sequence : {1, 2}) {
      const RequestId id = client().history().AddRequest(MakeUpdates(), session, sequence);
      cluster().SetMessageFilter([&](const Envelope& envelope) {
        if (stage.is_started_by(envelope.message) && !std::exchange(has_failed, true)) {
          for (const auto& [node, failure] : failures)
            world().Schedule({}, [=, this] { Fail(node, failure); });
        }
        return Verdict::kDeliver;
      });
      const Duration start_time = world().GetTime();
      const Result<VersionRange> versions = Write(gateway, id);
      cluster().SetMessageFilter(nullptr);
      EXPECT_TRUE(versions) << versions.error().message;
      EXPECT_TRUE(has_failed);
      max_latency = std::max(max_latency, world().GetTime() - start_time);
    }
    EXPECT_TRUE(Export(gateway));
    return max_latency;
  }

 private:
  // Deletes kCutCount tree links, and links that do not exist.
  std::vector<Update> MakeUpdates() {
    std::vector<Update> updates;
    for (const auto& [id, link] : client().history().model().GetForest(client().floor()).links()) {
      if (updates.size() < kCutCount) updates.push_back(Update::MakeDelete(id));
    }
    while (updates.size() < kUpdateCount) {
      updates.push_back(Update::MakeDelete(LinkId(~updates.size())));
    }
    return updates;
  }

  void Fail(NodeId node, Failure failure) {
    Machine& machine = GetMachine(node);
    if (failure == Failure::kExit) return cluster().StopNode(node, [&] { machine.Crash(); });
    if (failure == Failure::kPowerLoss) return machine.CutPower();
    machine.Crash();
    machine.Start();
    // The slots load for longer than the forest.
    machine.SetComputationCost(Computation::kSlotSort, 5s);
    if (failure == Failure::kSlowRestart) machine.SetComputationCost(Computation::kTreeChange, 5s);
  }
};

// Every write and delta is streamed, every payload is broadcast, and the slots of a cell merge.
ClusterConfig MakeConfig(std::vector<NodeRoles> nodes, uint32_t slot_count = 0) {
  ClusterConfig config{std::move(nodes)};
  config.options.log.relay.min_proposal_bytes = 100;
  config.options.cuts_per_merge_member = 1;
  config.options.min_merge_saving_links = 0;
  config.options.min_broadcast_saving_bytes = 1;
  config.settings.set_slot_count(slot_count);
  return config;
}

class EpochFailoverTest : public testing::TestWithParam<Stage> {
 protected:
  static void CheckFailures(const ClusterConfig& config, Failure failure, bool includes_pairs) {
    const std::set<NodeId> nodes = LargeEpochScenario(config).ListOneNodePerRole();
    for (const NodeId first : nodes) {
      for (const NodeId second : nodes) {
        if (second < first || (second != first && !includes_pairs)) continue;
        const Duration stall = LargeEpochScenario(config).MeasureStall(
            {{first, failure}, {second, failure}}, GetParam());
        EXPECT_LT(stall / 1ms, 1000) << "first=" << first << " second=" << second;
      }
    }
  }
};

TEST_P(EpochFailoverTest, OneOfThreeNodesWithOneSlot) {
  if (GetParam().name == "CellResult") GTEST_SKIP() << "the slot's cell is the coordinator";
  for (const Failure failure : {Failure::kPowerLoss, Failure::kRestart, Failure::kExit}) {
    SCOPED_TRACE(fmt::underlying(failure));
    CheckFailures(MakeConfig(ChooseRoles(3), 1), failure, /*includes_pairs=*/false);
  }
}

TEST_P(EpochFailoverTest, TwoOfFiveNodes) {
  CheckFailures(MakeConfig(ChooseRoles(5)), Failure::kPowerLoss, /*includes_pairs=*/true);
}

TEST_P(EpochFailoverTest, RestartedCellBesideASecondFailure) {
  const ClusterConfig config = MakeConfig(ChooseRoles(5));
  for (NodeId first = 0; first < 5; ++first) {
    for (NodeId second = 0; second < 5; ++second) {
      for (const Failure failure : {Failure::kPowerLoss, Failure::kSlowRestart}) {
        if (second == first || (failure == Failure::kSlowRestart && second < first)) continue;
        const Duration stall = LargeEpochScenario(config).MeasureStall(
            {{first, Failure::kSlowRestart}, {second, failure}}, GetParam());
        EXPECT_LT(stall / 1ms, 1000)
            << "first=" << first << " second=" << second << " failure=" << fmt::underlying(failure);
      }
    }
  }
}

TEST_P(EpochFailoverTest, TwoOfThreeShardNodes) {
  LargeEpochScenario scenario(MakeConfig(MakeSeparateRoles(1, 3, 3)));
  const Failures failures = {{4, Failure::kPowerLoss}, {5, Failure::kPowerLoss}};
  EXPECT_LT(scenario.MeasureStall(failures, GetParam()) / 1ms, 1000);
}

TEST_P(EpochFailoverTest, TwoNodesWithSeparateRoles) {
  CheckFailures(MakeConfig(MakeSeparateRoles(5, 4, 12)), Failure::kPowerLoss,
                /*includes_pairs=*/true);
}

// The shards move to a replica that is no cell, and so has had no request.
TEST_P(EpochFailoverTest, OnlyCell) {
  ClusterConfig config = MakeConfig(MakeSeparateRoles(3, 4, 4));
  config.settings.set_cell_count(1);
  CheckFailures(config, Failure::kPowerLoss, /*includes_pairs=*/false);
}

INSTANTIATE_TEST_SUITE_P(Stages, EpochFailoverTest, testing::ValuesIn(kStages),
                         [](const auto& info) { return std::string(info.param.name); });

}  // namespace
}  // namespace spantree::sim
