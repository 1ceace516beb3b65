#include "simulator/repair_simulation.h"

#include <fmt/ranges.h>

#include "cluster/topology/placement.h"
#include "cluster/topology/protocol_upgrade.h"
#include "raft/members.h"
#include "simulator/liveness_simulation.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using Request = wire::AdminRequest;

constexpr int kIncidentCount = 2;
constexpr Duration kRepairTimeout = std::chrono::seconds(120);

// From five nodes on, the log, the forest and each slot tolerate two failures.
ClusterConfig DrawConfig(Random& random) {
  ClusterConfig config =
      MakeScenarioConfig(ChooseRoles(random.DrawElement({5, 5, 6, 7, 8, 9, 12})));
  config.has_fixed_roles = false;
  config.keeps_resume_tokens = true;
  config.options.replacement_timeout = random.DrawElement({4000ms, 8000ms});
  config.options.cuts_per_merge_member = random.DrawElement({1, 1000});
  config.options.min_merge_saving_links = 0;
  config.options.min_broadcast_saving_bytes = random.DrawElement({1, 2 << 20});
  // Some behave like large clusters, and some send every payload as a stream.
  if (random.DrawBool(0.3)) config.options.max_direct_node_count = 0;
  if (random.DrawBool(0.3)) config.options.log.relay = {50, 200, 100};
  if (random.DrawBool(0.3)) config.protocol_version = GetSupportedProtocols().min_version;
  return config;
}

class RepairSimulation {
 public:
  RepairSimulation(TestBed& bed, Workload& workload)
      : bed_(bed),
        cluster_(bed.cluster()),
        random_(cluster_.random()),
        workload_(workload),
        generator_(random_, {}),
        update_cost_(random_.DrawElement({0ms, 0ms, 1ms})) {}

  void Run() {
    for (NodeId node = 0; node < cluster_.GetNodeCount(); ++node) SetUpdateCost(node, update_cost_);
    bed_.Start();
    bed_.CommitUpdates(generator_.DrawImport());
    bed_.WaitUntilSettled();
    workload_.Start();
    for (int count = 0; count < kIncidentCount; ++count) RunIncident();
    // The failed nodes have been removed. The final check times the reads, so no node stays slow.
    for (const NodeId node : ListWorkingNodes()) {
      SetUpdateCost(node, {});
      cluster_.GetMachine(node).disk().options() = {};
    }
    bed_.CheckRecovery(workload_);
  }

 private:
  void RecordEvent(std::string_view name, const std::vector<NodeId>& nodes = {}) {
    cluster_.Trace("{} nodes={}", name, nodes);
    ++cluster_.counters()[fmt::format("repair.{}", name)];
  }

  std::vector<NodeId> ListWorkingNodes() const {
    std::vector<NodeId> nodes;
    for (NodeId node = 0; node < cluster_.GetNodeCount(); ++node) {
      if (!failed_nodes_.contains(node)) nodes.push_back(node);
    }
    return nodes;
  }

  // Often the leader or the coordinator.
  NodeId DrawWorkingNode() {
    const NodeId target = bed_.monitor().DrawTarget();
    return failed_nodes_.contains(target) ? random_.DrawElement(ListWorkingNodes()) : target;
  }

  void WaitRandomly(Duration max_duration) {
    bed_.world().RunFor(random_.DrawDuration({}, max_duration));
  }

  void SetUpdateCost(NodeId node, Duration cost) {
    using enum Computation;
    for (const Computation stage : {kCutSearch, kTreeChange, kCut, kMerge, kPlan})
      cluster_.GetMachine(node).SetComputationCost(stage, cost);
  }

  void RunIncident() {
    if (random_.DrawBool(0.3)) SlowDownNode();
    if (random_.DrawBool(0.4)) StartSplit();
    if (random_.DrawBool(0.5)) StartProtocolRise();
    if (random_.DrawBool(0.4)) DisconnectPair();
    std::vector<NodeId> nodes;
    for (int count = random_.DrawElement({1, 1, 2}); count > 0; --count) {
      // With update_cost_, the epoch of this write takes hundreds of milliseconds.
      bed_.client().Write(DrawWorkingNode(),
                          bed_.client().history().AddRequest(generator_.DrawImport()),
                          kIgnoreResponse);
      WaitRandomly(300ms);
      FailNode(nodes.emplace_back(DrawWorkingNode()));
    }
    CheckService();
    if (random_.DrawBool(0.3)) RestartProcess();
    WaitUntilReplaced(nodes);
    bed_.WaitUntilTruncated(CheckService());
    ReplaceMachines(nodes);
    // Two disconnected pairs could leave a node without a relay.
    bed_.world().network().Heal();
  }

  template <class Attempt>
  auto RetryUntilSuccess(std::string_view description, Attempt attempt) {
    for (const Duration deadline = bed_.world().GetTime() + kProgressTimeout;;) {
      auto result = attempt();
      if (result) return *std::move(result);
      SPANTREE_CHECK(bed_.world().GetTime() < deadline, "{} keeps failing: {}; {}", description,
                     result.error().message, bed_.monitor().DescribeStatus());
      bed_.world().RunFor(200ms);
    }
  }

  // Every working node accepts a write and answers a linearizable read. Returns the last version.
  Version CheckService() {
    Version version;
    for (const NodeId node : ListWorkingNodes()) {
      const std::vector<Update> updates = generator_.DrawUpdates();
      const auto write = [&] {
        return bed_.Write(node, bed_.client().history().AddRequest(updates));
      };
      version = RetryUntilSuccess(fmt::format("a write at node {}", node), write).last;
      RetryUntilSuccess(fmt::format("a read at node {}", node), [&] { return bed_.Export(node); });
    }
    return version;
  }

  NodeId AddNode(std::optional<NodeRoles> fixed_roles) {
    const NodeId node = bed_.AddNode(fixed_roles);
    SetUpdateCost(node, update_cost_);
    return node;
  }

  // It may be needed for a majority, or have the only copy of a slot.
  void RestartProcess() {
    WaitRandomly(cluster_.config().options.replacement_timeout + 2000ms);
    const NodeId node = DrawWorkingNode();
    RecordEvent("process_restart", {node});
    cluster_.GetMachine(node).Crash();
    WaitRandomly(1000ms);
    cluster_.GetMachine(node).Start();
  }

  // It stays slow, and does not count as a failure.
  void SlowDownNode() {
    const NodeId node = DrawWorkingNode();
    if (random_.DrawBool()) {
      RecordEvent("slow_processor", {node});
      SetUpdateCost(node, 3 * update_cost_ + 1ms);
    } else {
      RecordEvent("slow_disk", {node});
      cluster_.GetMachine(node).disk().options().sync_latency = 50ms;
    }
  }

  // Automatic roles can compensate for the new node.
  void StartSplit() {
    AddNode(NodeRoles{.shard = true});
    const auto has_begun = [this] { return IsChangingSlotCount(cluster_.GetPlacement()); };
    if (!bed_.world().RunUntil(has_begun, 10'000ms)) return;
    RecordEvent("split");
    WaitRandomly(1500ms);
  }

  void StartProtocolRise() {
    const uint32_t version = GetSupportedProtocols().max_version;
    if (GetProtocolVersion(cluster_.GetPlacement()) == version) return;
    RecordEvent("protocol_rise");
    Request request;
    request.set_action(Request::FINALIZE_UPGRADE);
    request.set_protocol_version(version);
    cluster_.Call<wire::NodeList>(
        DrawWorkingNode(),
        [request](Node& node, auto respond) {
          node.GetApi().AdministerNodes(request, std::move(respond));
        },
        [](const Result<wire::NodeList>&) {});
  }

  // A third node must relay their messages.
  void DisconnectPair() {
    const std::vector nodes = {DrawWorkingNode(), DrawWorkingNode()};
    if (nodes[0] == nodes[1]) return;
    RecordEvent("disconnected_pair", nodes);
    bed_.world().network().Block(nodes[0], nodes[1]);
    if (random_.DrawBool()) bed_.world().network().Block(nodes[1], nodes[0]);
  }

  void IsolateNode(NodeId node, bool blocks_input, bool blocks_output) {
    for (NodeId other = 0; other < cluster_.GetNodeCount(); ++other) {
      if (blocks_input) bed_.world().network().Block(other, node);
      if (blocks_output) bed_.world().network().Block(node, other);
    }
  }

  void FailNode(NodeId node) {
    failed_nodes_.insert(node);
    Machine& machine = cluster_.GetMachine(node);
    switch (random_.DrawBelow(8)) {
      case 0:
        RecordEvent("dead_node", {node});
        return machine.CutPower();
      case 1:
        RecordEvent("stopped_node", {node});
        return cluster_.StopNode(node, [&machine] { machine.Crash(); });
      case 2:
        RecordEvent("paused_node", {node});
        return machine.Pause();
      case 3:
        RecordEvent("hung_disk", {node});
        for (const ServiceKind service : kServiceKinds) machine.disk().BeginStall(service);
        return;
      case 4:
        RecordEvent("full_disk", {node});
        return FillDisk(cluster_, node);
      case 5:
        RecordEvent("node_without_input", {node});
        return IsolateNode(node, /*blocks_input=*/true, /*blocks_output=*/false);
      case 6:
        RecordEvent("node_without_output", {node});
        return IsolateNode(node, /*blocks_input=*/false, /*blocks_output=*/true);
      default:
        RecordEvent("isolated_node", {node});
        return IsolateNode(node, /*blocks_input=*/true, /*blocks_output=*/true);
    }
  }

  // Without an operator, every replica set gets three working nodes, and the log any spare ones.
  void WaitUntilReplaced(const std::vector<NodeId>& nodes) {
    const auto has_failed_node = [&](const wire::ReplicaSet& replicas) {
      return std::ranges::any_of(
          nodes, [&](NodeId node) { return FindReplica(replicas, node).has_value(); });
    };
    const auto are_replaced = [&] {
      const wire::Placement& placement = cluster_.GetPlacement();
      const auto is_idle = [&](NodeId node) { return !IsLogMember(placement.log_members(), node); };
      const bool has_spare_node = std::ranges::any_of(ListWorkingNodes(), [&](NodeId node) {
        return is_idle(node) && !FindNode(placement, node)->has_fixed_roles();
      });
      return (!has_spare_node || std::ranges::all_of(nodes, is_idle)) &&
             !has_failed_node(placement.forest()) &&
             std::ranges::none_of(placement.slots(), has_failed_node);
    };
    bed_.WaitUntil(fmt::format("nodes {} are replaced", nodes), are_replaced, kRepairTimeout);
  }

  // As an operator does. A split that the failure has interrupted must then complete too.
  void ReplaceMachines(const std::vector<NodeId>& nodes) {
    Request request;
    request.set_action(Request::REMOVE);
    for (const NodeId node : nodes) {
      cluster_.GetMachine(node).CutPower();
      AddNode(std::nullopt);
      request.add_nodes(node);
    }
    RecordEvent("removal", nodes);
    RetryUntilSuccess("the removal", [&] { return bed_.Administer(request); });
    bed_.WaitUntilSettled();
    CheckService();
  }

  TestBed& bed_;
  SimulatedCluster& cluster_;
  Random& random_;
  Workload& workload_;
  GraphGenerator generator_;
  const Duration update_cost_;  // Of one update or cut in each stage of an epoch.
  std::set<NodeId> failed_nodes_;
};

}  // namespace

SimulationResult RunRepairSimulation(uint64_t seed, bool is_verbose) {
  Random random(seed);
  const uint64_t world_seed = random.DrawBits();
  TestBed bed(world_seed, DrawConfig(random));
  if (is_verbose) bed.cluster().EnableTracing();
  Workload workload(bed.client(), {});
  RepairSimulation simulation(bed, workload);
  return RunSteps(bed, [&] { simulation.Run(); });
}

}  // namespace spantree::sim
