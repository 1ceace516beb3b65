#include "simulator/old_disk_simulation.h"

#include "raft/members.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using Request = wire::AdminRequest;

constexpr Duration kStableMapTimeout = std::chrono::seconds(120);

}  // namespace

OldDiskSimulation::OldDiskSimulation(TestBed& bed)
    : bed_(bed),
      cluster_(bed.cluster()),
      world_(bed.world()),
      random_(cluster_.random()),
      workload_options_(DrawWorkloadOptions(random_)),
      generator_(random_, workload_options_.graph),
      workload_(bed.client(), workload_options_) {}

void OldDiskSimulation::RunPhases() try {
  NetworkOptions& network = world_.network().options();
  network.duplication_probability = random_.DrawElement({0.0, 0.05});
  bed_.Start();
  bed_.CommitUpdates(generator_.DrawImport());
  WaitUntilMapIsStable();
  CopyAllDisks();
  RunRandomIncident();
  if (is_checked_history_replaced_) return;
  network.duplication_probability = 0;
  bed_.WaitUntilSettled();
  if (random_.DrawBool(0.25)) {
    RunLosslessRecovery();
    bed_.WaitUntilSettled();
  }
  bed_.CheckRecovery(workload_);
} catch (const InvariantViolation& violation) {
  throw InvariantViolation(fmt::format("{}: {}", incident_name_, violation.what()));
}

void OldDiskSimulation::RunRandomIncident() {
  if (random_.DrawBool(0.15)) return RunFork();
  for (uint64_t step_count = random_.DrawBetween(0, 5); step_count > 0; --step_count) {
    ChangeClusterRandomly();
    if (random_.DrawBool(0.3)) {
      world_.RunFor(random_.DrawDuration({}, 3000ms));
      CopyAllDisks();
    }
    WaitUntilMapIsStable();
  }
  if (GetVoters().size() >= 3 && random_.DrawBool(0.25)) return RunForcedRecovery();
  RunOutage();
}

void OldDiskSimulation::BeginIncident(std::string_view name) {
  incident_name_ = name;
  cluster_.Trace("INCIDENT {}: voters={} running_nodes={}", name, fmt::join(GetVoters(), ","),
                 fmt::join(GetRunningNodes(), ","));
  ++cluster_.counters()[fmt::format("incident.{}", name)];
}

// A majority of all nodes keeps running, since member changes need it. So do two shard nodes, since
// a slot keeps two replicas.
void OldDiskSimulation::ChangeClusterRandomly() {
  const NodeSet listed_nodes = GetListedNodes();
  const NodeSet running_nodes = GetRunningNodes();
  const auto running_shard_count =
      std::ranges::count_if(FindNodes(cluster_.GetPlacement(), &NodeRoles::shard),
                            [&](NodeId node) { return running_nodes.contains(node); });
  const bool has_spare_node = running_shard_count > 2 &&
                              running_nodes.size() > std::max<size_t>(3, GetVoters().size()) &&
                              2 * (running_nodes.size() - 1) > listed_nodes.size();
  if (running_nodes == listed_nodes && random_.DrawBool(0.1)) {
    StopNodes(running_nodes);
    StartInRandomOrder(running_nodes);
  } else if (!has_spare_node || random_.DrawBool(0.1)) {
    cluster_.Trace("node {} has joined", bed_.AddNode());
  } else if (random_.DrawBool(0.75)) {
    ReplaceVoter();
  } else {
    TryChangeNodes(Request::REMOVE, {random_.DrawElement(listed_nodes)});
  }
}

void OldDiskSimulation::ReplaceVoter() {
  const NodeId voter = random_.DrawElement(GetVoters());
  StopNodes({voter});
  bed_.WaitUntil("the replacement of a stopped voter has begun", [&] {
    return std::ranges::count(GetFinalVoters(cluster_.GetPlacement().log_members()), voter) == 0;
  });
  ++cluster_.counters()["incident.preparation.replaced_voter"];
}

bool OldDiskSimulation::TryChangeNodes(Request::Action action, const NodeSet& nodes) {
  cluster_.Trace("{} for nodes {}", Request::Action_Name(action), fmt::join(nodes, ","));
  Request request;
  request.set_action(action);
  request.mutable_nodes()->Assign(nodes.begin(), nodes.end());
  return static_cast<bool>(bed_.Administer(request));
}

void OldDiskSimulation::CopyAllDisks() {
  cluster_.Trace("all disks are copied");
  ClusterCopy& copy = copies_.emplace_back(ClusterCopy{cluster_.GetPlacement()});
  for (const NodeId node : GetListedNodes()) {
    copy.disks[node] = cluster_.GetMachine(node).disk().TakeSnapshot();
  }
}

void OldDiskSimulation::WaitUntilMapIsStable() {
  const Duration deadline = world_.GetTime() + kStableMapTimeout;
  while (true) {
    const uint64_t revision = cluster_.GetPlacement().revision();
    world_.RunFor(cluster_.config().options.replacement_timeout + 2000ms);
    CommitRandomRequests();
    bed_.WaitUntilTruncated(bed_.client().floor());
    const wire::Placement& placement = cluster_.GetPlacement();
    if (placement.revision() == revision) return;
    SPANTREE_CHECK(world_.GetTime() < deadline, "the map keeps changing; {}",
                   bed_.monitor().DescribeStatus());
  }
}

void OldDiskSimulation::CommitRandomRequests() {
  for (uint64_t request_count = random_.DrawBetween(1, 4); request_count > 0; --request_count) {
    bed_.CommitUpdates(generator_.DrawUpdates());
  }
}

OldDiskSimulation::NodeSet OldDiskSimulation::GetMachineIndexes(
    const google::protobuf::RepeatedField<NodeId>& node_ids) {
  NodeSet nodes;
  for (const NodeId node_id : node_ids) nodes.insert(world_.network().GetMachineIndex(node_id));
  return nodes;
}

OldDiskSimulation::NodeSet OldDiskSimulation::GetVoters() {
  return GetMachineIndexes(cluster_.GetPlacement().log_members().voters());
}

OldDiskSimulation::NodeSet OldDiskSimulation::GetListedNodes() {
  NodeSet nodes;
  for (const wire::NodeInfo& node : cluster_.GetPlacement().nodes())
    nodes.insert(node.address().port());
  return nodes;
}

OldDiskSimulation::NodeSet OldDiskSimulation::GetRunningNodes() {
  NodeSet nodes = GetListedNodes();
  std::erase_if(nodes, [this](NodeId node) { return !cluster_.GetMachine(node).IsUp(); });
  return nodes;
}

OldDiskSimulation::NodeSet OldDiskSimulation::DrawSubset(const NodeSet& nodes, double probability) {
  NodeSet subset = nodes;
  std::erase_if(subset, [&](NodeId) { return !random_.DrawBool(probability); });
  return subset;
}

OldDiskSimulation::NodeSet OldDiskSimulation::DrawSlotHolders(const NodeSet& avoided_nodes) {
  const NodeSet running_nodes = GetRunningNodes();
  NodeSet holders;
  for (const wire::ReplicaSet& slot : cluster_.GetPlacement().slots()) {
    NodeSet replicas = GetMachineIndexes(slot.nodes());
    if (std::ranges::any_of(replicas, [&](NodeId node) { return holders.contains(node); }))
      continue;
    std::erase_if(replicas, [&](NodeId node) { return !running_nodes.contains(node); });
    NodeSet preferred = replicas;
    std::erase_if(preferred, [&](NodeId node) { return avoided_nodes.contains(node); });
    holders.insert(random_.DrawElement(preferred.empty() ? replicas : preferred));
  }
  return holders;
}

void OldDiskSimulation::StopNodes(const NodeSet& nodes) {
  cluster_.Trace("nodes {} lose power", fmt::join(nodes, ","));
  for (const NodeId node : nodes) cluster_.GetMachine(node).CutPower();
}

void OldDiskSimulation::ReplaceDisk(NodeId node, const DiskImage& image, RestoreMode mode) {
  cluster_.Trace("node {} gets an {} disk", node, image.empty() ? "empty" : "earlier");
  cluster_.GetMachine(node).CutPower();
  cluster_.GetMachine(node).disk().Restore(image, mode);
}

void OldDiskSimulation::StartInRandomOrder(NodeSet nodes) {
  const Duration max_delay = random_.DrawElement({0ms, 1000ms, 8000ms, 8000ms});
  while (!nodes.empty()) {
    const NodeId node = nodes.extract(random_.DrawElement(nodes)).value();
    cluster_.Trace("node {} starts", node);
    cluster_.GetMachine(node).Start();
    world_.RunFor(random_.DrawDuration({}, max_delay));
  }
}

}  // namespace spantree::sim
