#include "simulator/simulated_cluster.h"

#include "cluster/control/joiner.h"
#include "log/history.h"

namespace spantree::sim {
namespace {

constexpr Duration kExitTimeout = std::chrono::seconds(2);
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
    if (FindNode(placement_, node) && !unchecked_nodes_.contains(node)) return node;
  }
}

const wire::Placement& SimulatedCluster::GetPlacement() {
  for (NodeId node = 0; node < GetNodeCount(); ++node) {
    if (!nodes_[node] || unchecked_nodes_.contains(node)) continue;
    const auto placement = nodes_[node]->map().GetPlacement();
    if (placement->revision() > placement_.revision()) placement_ = *placement;
  }
  return placement_;
}

NodeId SimulatedCluster::StartNewNode(std::optional<NodeRoles> fixed_roles) {
  const NodeId node = GetNodeCount();
  SPANTREE_CHECK(!IsNodeJoining(), "node={} is still joining", node);
  const auto create_service = [=, this](Runtime& runtime) -> std::unique_ptr<Service> {
    if (node < GetNodeCount()) return CreateService(runtime);
    return CreateJoiner(runtime, CreateIdentity(node, fixed_roles, node - 1));
  };
  world_.AddMachine(kServiceKinds, create_service).Start();
  return node;
}

void SimulatedCluster::StopRemovedNodes() {
  world_.Schedule(kCallPollInterval, [this] { StopRemovedNodes(); });
  if (std::cmp_equal(GetPlacement().nodes_size(), placement_.next_node_id())) return;
  for (NodeId node = 0; node < GetNodeCount(); ++node) {
    if (!GetMachine(node).IsUp()) continue;
    const bool is_listed = nodes_[node] ? FindNode(*nodes_[node]->map().GetPlacement(), node)
                                        : FindNode(placement_, node);
    if (is_listed) continue;
    exit_deadlines_.try_emplace(node, world_.GetTime() + kExitTimeout);
    GetMachine(node).Execute([this, node] {
      if (!nodes_[node] || !nodes_[node]->StoreEvidence(0)) exit_deadlines_[node] = {};
    });
    if (world_.GetTime() >= exit_deadlines_[node]) GetMachine(node).Crash();
  }
}

void SimulatedCluster::StartAllNodes() {
  for (NodeId node = 0; node < GetNodeCount(); ++node) GetMachine(node).Start();
}

void SimulatedCluster::SetUncheckedNodes(std::set<NodeId> nodes) {
  for (const NodeId node : std::exchange(unchecked_nodes_, std::move(nodes))) {
    if (!GetMachine(node).IsUp()) nodes_[node].reset();
  }
  unchecked_forced_count_ = 0;
  for (const NodeId node : unchecked_nodes_) {
    if (!nodes_[node]) continue;
    const wire::History history = nodes_[node]->witness().GetHistory();
    unchecked_forced_count_ =
        std::max(unchecked_forced_count_, GetLastTimeline(history).forced_count());
  }
}

bool SimulatedCluster::IsObserved(NodeId node) const {
  if (!unchecked_nodes_.contains(node)) return true;
  if (!nodes_[node]) return false;
  const wire::History history = nodes_[node]->witness().GetHistory();
  if (GetLastTimeline(history).forced_count() <= unchecked_forced_count_) return false;
  for (NodeId other_node = 0; other_node < GetNodeCount(); ++other_node) {
    if (!nodes_[other_node] || unchecked_nodes_.contains(other_node)) continue;
    const wire::History checked_history = nodes_[other_node]->witness().GetHistory();
    const wire::Timeline& timeline = GetLastTimeline(checked_history);
    if (timeline.forced_count() == GetLastTimeline(history).forced_count() &&
        std::ranges::count(history.timelines(), timeline.id(), &wire::Timeline::id) > 0) {
      return true;
    }
  }
  return false;
}

void SimulatedCluster::StartWithForcedRecovery(NodeId node) {
  config_.options.log.force_recovery = true;
  GetMachine(node).Start();
  config_.options.log.force_recovery = false;
}

std::unique_ptr<Service> SimulatedCluster::CreateService(Runtime& runtime) {
  const auto [node, kind] = runtime.GetAddress();
  const NodeId last_seed = std::min<NodeId>(GetNodeCount(), kMaxSeedCount) - 1;
  const wire::JoinRequest identity = CreateIdentity(node, {}, last_seed);
  if (kind == *kServiceKinds.begin()) {
    GetPlacement();  // The previous boot may have had the only copy of the newest map.
    nodes_[node].reset();
    std::optional<Membership> membership = LoadMembership(node);
    if (!FindNode(membership ? membership->placement : placement_, node)) {
      throw IoError(kRemovalReason);
    }
    if (membership) {
      nodes_[node] = std::make_unique<Node>(config_.options, identity, std::move(*membership));
    }
  }
  return nodes_[node] ? nodes_[node]->CreateService(runtime) : CreateJoiner(runtime, identity);
}

std::unique_ptr<Service> SimulatedCluster::CreateJoiner(Runtime& runtime,
                                                        wire::JoinRequest identity) {
  if (runtime.GetAddress().service != ServiceKind::kGateway) return nullptr;
  const NodeId node = runtime.GetAddress().node;
  const uint64_t incarnation = GetMachine(node).incarnation();
  const auto handle_result = [this, node, incarnation](const Result<Membership>& membership) {
    SPANTREE_CHECK(membership && membership->node == node, "node={} got no id or another", node);
    world_.Schedule({}, [this, node, incarnation, membership] {
      if (GetMachine(node).incarnation() == incarnation) RestartAsMember(*membership);
    });
  };
  return std::make_unique<Joiner>(runtime, std::move(identity), Duration(), handle_result);
}

void SimulatedCluster::RestartAsMember(const Membership& membership) {
  Trace("node {} has the map of revision={} from a seed", membership.node,
        membership.placement.revision());
  GetMachine(membership.node).Crash();
  if (membership.node == GetNodeCount()) {
    config_.nodes.push_back(GetRoles(*FindNode(membership.placement, membership.node)));
    nodes_.emplace_back();
  }
  join_result_ = membership;
  GetMachine(membership.node).Start();
}

std::optional<Membership> SimulatedCluster::LoadMembership(NodeId node) {
  Disk& disk = GetMachine(node).disk();
  const std::unique_ptr<FileSystem> directory = disk.OpenDirectory(ServiceKind::kGateway);
  std::optional<Membership> membership = std::exchange(join_result_, std::nullopt);
  if (GetMachine(node).incarnation() == 0) {
    membership = {node, CreatePlacement(config_), {}, /*is_confirmed=*/true, /*is_founder=*/true};
  }
  if (membership && membership->is_confirmed) WriteMembership(*directory, *membership);
  if (!membership) membership = ReadMembership(*directory);
  if (!membership) return std::nullopt;
  for (const ServiceKind kind :
       {ServiceKind::kGateway, ServiceKind::kForest, ServiceKind::kShard}) {
    MergeStoredHistories(*disk.OpenDirectory(kind), *membership);
  }
  return membership;
}

// An id is the index of its machine, so a removed machine cannot join again.
bool SimulatedCluster::IsJoinOfRemovedNode(const wire::Message& message) {
  const wire::MembershipMessage& body = message.cluster().membership();
  if (!body.has_join_request() || body.join_request().has_cluster_id()) return false;
  const NodeId node = body.join_request().node().address().port();
  return node < GetPlacement().next_node_id() && !FindNode(placement_, node);
}

Verdict SimulatedCluster::InspectMessage(const Envelope& envelope) {
  if (IsJoinOfRemovedNode(envelope.message)) return Verdict::kDrop;
  if (!IsObserved(envelope.sender.node)) return Verdict::kDeliver;
  if (envelope.message.cluster().has_label_request()) last_slot_load_time_ = world().GetTime();
  if (const NodeId sender = envelope.sender.node; sender < nodes_.size() && nodes_[sender]) {
    observer_.ObservePlacement(*nodes_[sender]->map().GetPlacement());
  }
  export_observer_.ObserveMessage(envelope, world().GetTime());
  for (const UpdateRecord& record : observer_.ObserveMessage(envelope)) {
    if (commit_handler_) commit_handler_(record);
  }
  const wire::LogReadReply& reply = envelope.message.log().read_reply();
  for (const wire::DeltaRecord& delta : reply.deltas()) {
    // An epoch that commits after a version gap can end at a lost version, which no read returns.
    const Version version(delta.version());
    if (epoch_handler_ && !LostVersions(reply.bounds().lost_versions()).CheckVersion(version)) {
      epoch_handler_(version);
    }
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
