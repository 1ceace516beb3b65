#include "simulator/simulated_cluster.h"

#include "cluster/control/joiner.h"
#include "simulator/offline_recovery.h"

namespace spantree::sim {
namespace {

constexpr Duration kExitTimeout = std::chrono::seconds(2);
constexpr Duration kHandOverTimeout = std::chrono::seconds(9);  // For all steps of the server.
constexpr Duration kExitPollInterval = std::chrono::milliseconds(10);
constexpr Duration kCallPollInterval = std::chrono::milliseconds(500);
// The Api promises "a few seconds", and a node's clock may run at half speed.
constexpr Duration kCallTimeout = std::chrono::seconds(20);
constexpr Duration kResponseLatency{20};

}  // namespace

SimulatedCluster::SimulatedCluster(uint64_t seed, ClusterConfig config)
    : config_(std::move(config)), nodes_(config_.nodes.size()), world_(seed) {
  for (NodeId node = 0; node < GetNodeCount(); ++node) {
    world_.AddMachine(kAllServiceKinds,
                      [this](Runtime& runtime) { return CreateService(runtime); });
  }
  world_.network().SetFilter([this](const Envelope& envelope) { return InspectMessage(envelope); });
  StopRemovedNodes();
}

NodeId SimulatedCluster::DrawNode() {
  while (true) {
    const auto node = static_cast<NodeId>(random().DrawBelow(GetNodeCount()));
    if (IsListed(node) && !unchecked_nodes_.contains(node)) return node;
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
  SPANTREE_CHECK(world_.network().GetMachineIndex(node) == node, "another machine has node_id={}",
                 node);
  const auto create_service = [=, this](Runtime& runtime) -> std::unique_ptr<Service> {
    if (node < GetNodeCount()) return CreateService(runtime);
    return CreateJoiner(runtime, CreateIdentity(node, fixed_roles, node - 1));
  };
  world_.AddMachine(kAllServiceKinds, create_service).Start();
  return node;
}

void SimulatedCluster::StartRejoining(NodeId node) {
  Trace("node {} starts with an empty disk, as a new node", node);
  GetMachine(node).CutPower();
  GetMachine(node).disk().Erase();
  nodes_[node].reset();
  unchecked_nodes_.erase(node);
  rejoining_nodes_.insert(node);
  GetMachine(node).Start();
}

void SimulatedCluster::StopRemovedNodes() {
  world_.Schedule(kCallPollInterval, [this] { StopRemovedNodes(); });
  if (std::cmp_equal(GetPlacement().nodes_size(), placement_.next_node_id())) return;
  for (NodeId node = 0; node < GetNodeCount(); ++node) {
    if (!GetMachine(node).IsUp()) continue;
    const bool is_listed =
        nodes_[node] ? FindNode(*nodes_[node]->map().GetPlacement(), GetNodeId(node)) != nullptr
                     : IsListed(node) || rejoining_nodes_.contains(node);
    if (is_listed) continue;
    exit_deadlines_.try_emplace(node, world_.GetTime() + kExitTimeout);
    GetMachine(node).Execute([this, node] {
      if (!nodes_[node] || (!nodes_[node]->StoreEvidence(0) && !nodes_[node]->HandOverReads()))
        exit_deadlines_[node] = {};
    });
    if (world_.GetTime() >= exit_deadlines_[node]) GetMachine(node).Crash();
  }
}

void SimulatedCluster::StopNode(NodeId node, const Task& on_exit) {
  PollExit(node, GetMachine(node).incarnation(), world_.GetTime() + kHandOverTimeout, on_exit);
}

void SimulatedCluster::PollExit(NodeId node, uint64_t incarnation, Duration deadline,
                                const Task& on_exit) {
  Machine& machine = GetMachine(node);
  if (!machine.IsUp() || machine.incarnation() != incarnation) return;
  if (world_.GetTime() >= deadline) {
    return world_.Schedule(nodes_[node] ? nodes_[node]->AnnounceExit() : Duration(),
                           [&machine, incarnation, on_exit] {
                             if (machine.IsUp() && machine.incarnation() == incarnation) on_exit();
                           });
  }
  const auto is_pending = std::make_shared<bool>(true);
  machine.Execute([this, node, is_pending] {
    *is_pending =
        nodes_[node] && (nodes_[node]->HandOverReads() || nodes_[node]->TransferLeadership() ||
                         nodes_[node]->HandOverToken());
  });
  world_.Schedule(kExitPollInterval, [=, this] {
    PollExit(node, incarnation, *is_pending ? deadline : Duration(), on_exit);
  });
}

void SimulatedCluster::StartAllNodes() {
  for (NodeId node = 0; node < GetNodeCount(); ++node) GetMachine(node).Start();
}

void SimulatedCluster::SetUncheckedNodes(std::set<NodeId> nodes) {
  for (const NodeId node : std::exchange(unchecked_nodes_, std::move(nodes))) {
    if (!GetMachine(node).IsUp()) nodes_[node].reset();
  }
}

std::unique_ptr<Service> SimulatedCluster::CreateService(Runtime& runtime) {
  const auto [node_id, kind] = runtime.GetAddress();
  const NodeId node = world_.network().GetMachineIndex(node_id);
  const NodeId last_seed = std::min<NodeId>(GetNodeCount(), kMaxSeedCount) - 1;
  wire::JoinRequest identity = CreateIdentity(node, {}, last_seed);
  identity.mutable_node()->set_zone(GetZoneName(config_, node));
  if (kind == *kServiceKinds.begin()) {
    GetPlacement();  // The previous boot may have had the only copy of the newest map.
    nodes_[node].reset();
    std::optional<Membership> membership = LoadMembership(node);
    if (!FindNode(membership ? membership->placement : placement_, node_id) &&
        !rejoining_nodes_.contains(node)) {
      throw IoError(kRemovalReason);
    }
    if (membership) {
      ClusterOptions options = config_.options;
      if (config_.keeps_resume_tokens) {
        options.log.resume_token_store = std::make_shared<SimulatedTokenStore>(
            resume_tokens_[node], GetMachine(node).disk().power_loss_count());
      }
      nodes_[node] =
          std::make_unique<Node>(options, identity, std::move(*membership),
                                 std::make_shared<ProtocolState>(GetSupportedProtocols()));
    }
  }
  return nodes_[node] ? nodes_[node]->CreateService(runtime) : CreateJoiner(runtime, identity);
}

std::unique_ptr<Service> SimulatedCluster::CreateJoiner(Runtime& runtime,
                                                        wire::JoinRequest identity) {
  if (runtime.GetAddress().service != ServiceKind::kGateway) return nullptr;
  const NodeId node = world_.network().GetMachineIndex(runtime.GetAddress().node);
  const uint64_t incarnation = GetMachine(node).incarnation();
  const auto handle_result = [this, node, incarnation](const Result<Membership>& membership) {
    SPANTREE_CHECK(
        membership && (rejoining_nodes_.contains(node) ? membership->node >= GetNodeCount()
                                                       : membership->node == GetNodeId(node)),
        "node={} got no id or another", node);
    world_.Schedule({}, [this, node, incarnation, membership] {
      if (GetMachine(node).incarnation() == incarnation) RestartAsMember(node, *membership);
    });
  };
  return std::make_unique<Joiner>(runtime, std::move(identity), Duration(), handle_result);
}

void SimulatedCluster::RestartAsMember(NodeId node, const Membership& membership) {
  Trace("node {} has node_id={} and the map of revision={} from a seed", node, membership.node,
        membership.placement.revision());
  GetMachine(node).Crash();
  if (node == GetNodeCount()) {
    config_.nodes.push_back(GetRoles(*FindNode(membership.placement, membership.node)));
    nodes_.emplace_back();
  }
  if (rejoining_nodes_.erase(node) > 0) world_.network().AssignNodeId(node, membership.node);
  join_result_ = membership;
  GetMachine(node).Start();
}

std::optional<Membership> SimulatedCluster::LoadMembership(NodeId node) {
  Disk& disk = GetMachine(node).disk();
  FinishDiskRecovery(disk);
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

// A removed machine joins again only by StartRejoining.
bool SimulatedCluster::IsJoinOfRemovedNode(const wire::Message& message) {
  const wire::MembershipMessage& body = message.cluster().membership();
  if (!body.has_join_request() || body.join_request().has_cluster_id()) return false;
  const NodeId node = body.join_request().node().address().port();
  return node < GetPlacement().next_node_id() && !IsListed(node) &&
         !rejoining_nodes_.contains(node);
}

// The handshake refuses another generation, except on a connection to an alias. Only the messages
// to an alias have a cluster id in their stamp, and the HistoryExchange that answers them has no
// stamp.
bool SimulatedCluster::IsRefusedByHandshake(const Envelope& envelope) const {
  const NodeId node = envelope.destination.node;
  const wire::HistoryStamp& stamp = envelope.message.stamp();
  return envelope.message.has_stamp() && !stamp.has_cluster_id() && node < nodes_.size() &&
         nodes_[node] && stamp.generation_id() != nodes_[node]->witness().generation_id();
}

Verdict SimulatedCluster::InspectMessage(const Envelope& envelope) {
  if (IsJoinOfRemovedNode(envelope.message) || IsRefusedByHandshake(envelope))
    return Verdict::kDrop;
  if (unchecked_nodes_.contains(envelope.sender.node)) return Verdict::kDeliver;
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
