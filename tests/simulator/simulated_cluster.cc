#include "simulator/simulated_cluster.h"

#include "cluster/control/joiner.h"

namespace spantree::sim {
namespace {

constexpr Duration kCallPollInterval = std::chrono::milliseconds(500);
// The Api promises "a few seconds", and a node's clock may run at half speed.
constexpr Duration kCallTimeout = std::chrono::seconds(20);
constexpr Duration kResponseLatency{20};

}  // namespace

SimulatedCluster::SimulatedCluster(uint64_t seed, ClusterConfig config)
    : config_(std::move(config)), nodes_(config_.nodes.size()), world_(seed) {
  for (NodeId node = 0; node < GetNodeCount(); ++node) {
    world_.AddMachine(kServiceKinds, [this](Runtime& runtime) { return CreateService(runtime); });
  }
  world_.network().SetFilter([this](const Envelope& envelope) { return InspectMessage(envelope); });
  StopRemovedNodes();
}

NodeId SimulatedCluster::DrawNode() {
  while (true) {
    const auto node = static_cast<NodeId>(random().DrawBelow(GetNodeCount()));
    if (FindNode(placement_, node)) return node;
  }
}

const wire::Placement& SimulatedCluster::GetPlacement() {
  for (const std::unique_ptr<Node>& node : nodes_) {
    const auto placement = node ? node->map().GetPlacement() : nullptr;
    if (placement && placement->revision() > placement_.revision()) placement_ = *placement;
  }
  return placement_;
}

NodeId SimulatedCluster::StartNewNode(std::optional<NodeRoles> fixed_roles) {
  const NodeId node = GetNodeCount();
  SPANTREE_CHECK(!IsNodeJoining(), "node={} is still joining", node);
  const auto restart_as_member = [this, node](const Result<Membership>& membership) {
    SPANTREE_CHECK(membership && membership->node == node, "node={} got no id or another", node);
    world_.Schedule({}, [this, node, roles = GetRoles(*FindNode(membership->placement, node))] {
      GetMachine(node).Crash();
      config_.nodes.push_back(roles);
      nodes_.emplace_back();
      GetMachine(node).Start();
    });
  };
  const auto create_service = [=, this](Runtime& runtime) -> std::unique_ptr<Service> {
    if (node < GetNodeCount()) return CreateService(runtime);
    if (runtime.GetAddress().service != ServiceKind::kGateway) return nullptr;
    return std::make_unique<Joiner>(runtime, CreateIdentity(node, fixed_roles, node - 1),
                                    Duration(), restart_as_member);
  };
  world_.AddMachine(kServiceKinds, create_service).Start();
  return node;
}

void SimulatedCluster::StopRemovedNodes() {
  world_.Schedule(kCallPollInterval, [this] { StopRemovedNodes(); });
  if (std::cmp_equal(GetPlacement().nodes_size(), placement_.next_node_id())) return;
  for (NodeId node = 0; node < GetNodeCount(); ++node) {
    if (GetMachine(node).IsUp() && !FindNode(*nodes_[node]->map().GetPlacement(), node)) {
      GetMachine(node).Crash();
    }
  }
}

void SimulatedCluster::StartAllNodes() {
  for (NodeId node = 0; node < GetNodeCount(); ++node) GetMachine(node).Start();
}

std::unique_ptr<Service> SimulatedCluster::CreateService(Runtime& runtime) {
  const auto [node, kind] = runtime.GetAddress();
  const bool is_first_service = kind == *kServiceKinds.begin();
  if (is_first_service) {
    // Without a stored map the node starts with the one that a seed would return.
    Disk& disk = GetMachine(node).disk();
    const bool is_founder = GetMachine(node).incarnation() == 0;
    Membership membership =
        ReadMembership(*disk.OpenDirectory(ServiceKind::kGateway))
            .value_or(Membership{node, GetPlacement(), {}, is_founder, is_founder});
    for (const ServiceKind each :
         {ServiceKind::kGateway, ServiceKind::kForest, ServiceKind::kShard}) {
      MergeStoredHistories(*disk.OpenDirectory(each), membership);
    }
    const NodeId last_seed = std::min<NodeId>(GetNodeCount(), kMaxSeedCount) - 1;
    nodes_[node] = std::make_unique<Node>(config_.options, CreateIdentity(node, {}, last_seed),
                                          std::move(membership));
  }
  if (!FindNode(*nodes_[node]->map().GetPlacement(), node)) throw IoError(kRemovalReason);
  return nodes_[node]->CreateService(runtime);
}

Verdict SimulatedCluster::InspectMessage(const Envelope& envelope) {
  if (envelope.message.cluster().has_label_request()) last_slot_load_time_ = world().GetTime();
  if (const NodeId sender = envelope.sender.node; sender < nodes_.size() && nodes_[sender]) {
    observer_.ObservePlacement(*nodes_[sender]->map().GetPlacement());
  }
  export_observer_.ObserveMessage(envelope, world().GetTime());
  for (const UpdateRecord& record : observer_.ObserveMessage(envelope)) {
    if (commit_handler_) commit_handler_(record);
  }
  return message_filter_ ? message_filter_(envelope) : Verdict::kDeliver;
}

void SimulatedCluster::CompleteCall(PendingCall& call, Task notify_caller) {
  SPANTREE_CHECK(!call.is_complete, "node={} responded twice to one call", call.node);
  call.is_complete = true;
  world_.Schedule(kResponseLatency, std::move(notify_caller));
}

void SimulatedCluster::MonitorCall(std::shared_ptr<PendingCall> call) {
  world_.Schedule(kCallPollInterval, [this, call = std::move(call)] {
    if (call->is_complete) return;
    const Machine& machine = GetMachine(call->node);
    if (machine.incarnation() != call->incarnation) return CompleteCall(*call, call->abort);
    if (!machine.is_paused()) call->running_time += kCallPollInterval;
    SPANTREE_CHECK(call->running_time < kCallTimeout, "node={} does not respond to a call",
                   call->node);
    MonitorCall(call);
  });
}

void SimulatedCluster::WriteTrace(std::string_view text) const {
  fmt::print(stderr, "{:10.6f} {}\n", std::chrono::duration<double>(world_.GetTime()).count(),
             text);
}

}  // namespace spantree::sim
