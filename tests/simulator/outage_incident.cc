// Nodes stop, and return in a random order with current, old or empty disks.
//
// Within the fault model the cluster must recover by itself. Beyond it, one node with current
// evidence keeps running, and the log must wait unless it has every acknowledged write.
#include "io/diverged_file.h"
#include "raft/members.h"
#include "simulator/fault_model.h"
#include "simulator/old_disk_simulation.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;

// Such a file shows that a second history has committed an entry, even if no client has seen it.
void CheckNoDivergedLog(SimulatedCluster& cluster) {
  for (NodeId node = 0; node < cluster.GetNodeCount(); ++node) {
    const auto directory = cluster.GetMachine(node).disk().OpenDirectory(ServiceKind::kLog);
    for (const std::string& name : directory->ListFiles()) {
      SPANTREE_CHECK(!name.ends_with(kDivergedSuffix), "node={} has the file log/{}", node, name);
    }
  }
}

}  // namespace

void OldDiskSimulation::RunOutage() {
  if (GetVoters().size() >= 3 && GetRunningNodes() == GetListedNodes() && random_.DrawBool()) {
    // The last writes reach only a bare majority of three voters.
    CopyAllDisks();
    StopNodes({random_.DrawElement(GetVoters())});
    CommitRandomRequests();
  }
  world_.RunFor(700ms);

  const DiskImages replacements = DrawReplacements();
  NodeSet informed_nodes = GetRunningNodes();
  std::erase_if(informed_nodes, [&](NodeId node) { return replacements.contains(node); });
  const bool is_within_model = IsWithinFaultModel(replacements, informed_nodes);
  BeginIncident(is_within_model ? "outage_within_model" : "outage_beyond_model");
  const NodeId informed_node = random_.DrawElement(informed_nodes);
  NodeSet stopped_nodes = DrawSubset(informed_nodes, random_.DrawElement({0.0, 0.5, 1.0, 1.0}));
  if (!is_within_model) stopped_nodes.erase(informed_node);
  StopNodes(stopped_nodes);
  // Without a member change the model allows any number of old disks, but the census cannot know
  // that, and waits if most nodes run from copied files.
  const auto old_disk_count =
      std::ranges::count_if(replacements, [](const auto& each) { return !each.second.empty(); });
  const bool allows_file_copies = !is_within_model || old_disk_count == 1;
  DiskImages current_disks;
  for (const auto& [node, image] : replacements) {
    current_disks[node] = cluster_.GetMachine(node).disk().TakeSnapshot();
    ReplaceDisk(node, image,
                random_.DrawBool() && allows_file_copies ? RestoreMode::kFileCopy
                                                         : RestoreMode::kBlockImage);
  }

  workload_.Start();
  NodeSet returning_nodes;
  for (NodeId node = 0; node < cluster_.GetNodeCount(); ++node) returning_nodes.insert(node);
  if (random_.DrawBool(0.7)) {
    // The informed nodes return last.
    std::erase_if(returning_nodes, [&](NodeId node) { return informed_nodes.contains(node); });
    StartInRandomOrder(std::exchange(returning_nodes, stopped_nodes));
    world_.RunFor(random_.DrawDuration({}, 8000ms));
  }
  StartInRandomOrder(returning_nodes);
  if (!is_within_model) RestoreDisksIfLogWaits(informed_node, current_disks);
}

OldDiskSimulation::DiskImages OldDiskSimulation::DrawReplacements() {
  const NodeSet voters = GetVoters();
  if (std::ranges::includes(voters, GetRunningNodes()) || random_.DrawBool(0.85)) {
    return random_.DrawBool() ? DrawIndependentReplacements() : DrawFormerVoterReplacements();
  }
  // All voters lose the last writes, so the log must wait, and the remedy also restores the slots.
  DiskImages replacements;
  for (const NodeId voter : voters) replacements[voter] = copies_.back().disks[voter];
  return replacements;
}

OldDiskSimulation::DiskImages OldDiskSimulation::DrawIndependentReplacements() {
  const NodeSet slot_holders = DrawSlotHolders();
  const double loss_probability = random_.DrawElement({0.3, 0.5, 1.0});
  const double rollback_probability = random_.DrawElement({0.5, 1.0});
  const size_t copy_count = random_.DrawBetween(1, copies_.size());
  DiskImages replacements;
  for (NodeId node = 0; node < cluster_.GetNodeCount(); ++node) {
    if (slot_holders.contains(node) || !random_.DrawBool(loss_probability)) continue;
    DiskImages& old_disks = copies_[random_.DrawBelow(copy_count)].disks;
    replacements[node] = random_.DrawBool(rollback_probability) ? old_disks[node] : DiskImage();
  }
  return replacements;
}

// The voters of one copy's map forget every later member list: one by a rollback, and the others by
// an empty disk. Some other nodes are emptied too.
OldDiskSimulation::DiskImages OldDiskSimulation::DrawFormerVoterReplacements() {
  ClusterCopy& copy = copies_[random_.DrawBelow(random_.DrawBetween(1, copies_.size()))];
  const wire::LogMembers& members = copy.placement.log_members();
  NodeSet voters(members.voters().begin(), members.voters().end());
  std::erase_if(voters, [&](NodeId node) {
    Machine& machine = cluster_.GetMachine(node);
    const auto map = ReadStoredMap(machine.disk().TakeSnapshot());
    return !machine.IsUp() && map && map->log_members().revision() <= members.revision();
  });
  NodeSet emptied_nodes = DrawSubset(GetListedNodes(), random_.DrawElement({0.0, 0.4}));
  std::erase_if(emptied_nodes, [&](NodeId node) { return IsVoter(members, node); });
  emptied_nodes.insert(voters.begin(), voters.end());
  for (const NodeId node : DrawSlotHolders(emptied_nodes)) {
    emptied_nodes.erase(node);
    voters.erase(node);
  }
  DiskImages replacements;
  for (const NodeId node : emptied_nodes) replacements[node] = {};
  if (!voters.empty()) {
    const NodeId node = random_.DrawElement(voters);
    replacements[node] = copy.disks[node];
  }
  return replacements;
}

bool OldDiskSimulation::IsWithinFaultModel(const DiskImages& replacements,
                                           const NodeSet& informed_nodes) {
  std::vector<wire::Placement> old_maps;
  NodeSet lost_nodes;
  for (const auto& [node, image] : replacements) {
    lost_nodes.insert(node);
    if (const std::optional<wire::Placement> map = ReadStoredMap(image)) old_maps.push_back(*map);
  }
  const auto is_covered = [&](const wire::Placement& map) {
    return IsOldCopyCountCovered(cluster_, map, old_maps.size()) &&
           std::ranges::any_of(informed_nodes,
                               [&](NodeId node) { return FindNode(map, node) != nullptr; });
  };
  return IsMinorityOfVoters(lost_nodes, cluster_.GetPlacement().log_members()) &&
         std::ranges::all_of(old_maps, is_covered);
}

void OldDiskSimulation::RestoreDisksIfLogWaits(NodeId informed_node,
                                               const DiskImages& current_disks) {
  const Version version = bed_.client().floor();
  if (world_.RunUntil([&] { return bed_.client().floor() > version; }, kProgressTimeout)) return;
  const Result<TreeSnapshot> tree = bed_.Export(informed_node);
  if (tree) return;
  CheckNoDivergedLog(cluster_);
  SPANTREE_CHECK(tree.error().message.find("spantree recover") != std::string::npos,
                 "the error at node={} names no remedy: {}", informed_node, tree.error().message);
  ++cluster_.counters()["incident.outage_beyond_model.refused"];
  NodeSet restored_nodes;
  for (const auto& [node, image] : current_disks) {
    ReplaceDisk(node, image);
    restored_nodes.insert(node);
  }
  StartInRandomOrder(restored_nodes);
}

}  // namespace spantree::sim
