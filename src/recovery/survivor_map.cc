#include "recovery/survivor_map.h"

#include <algorithm>

#include "cluster/topology/node_table.h"
#include "graph/check.h"

namespace spantree {
namespace {

// The notices of a moved cluster must not reach the nodes at its former addresses, which may run
// the original of a copy. So the lists of addresses then keep only the survivors.
void ChangeAddresses(wire::Placement& placement,
                     const std::map<NodeId, wire::PeerAddress>& new_addresses) {
  if (new_addresses.empty()) return;
  const wire::Placement previous = placement;
  for (const auto& [id, address] : new_addresses) {
    const auto node = std::ranges::find(*placement.mutable_nodes(), id, &wire::NodeInfo::id);
    if (node == placement.mutable_nodes()->end()) {
      throw InputError(fmt::format("node {} gets the address {}, but has no summary", id,
                                   FormatAddress(address)));
    }
    *node->mutable_address() = address;
  }
  for (auto* addresses :
       {placement.mutable_founding_seeds(), placement.mutable_log_member_addresses()}) {
    for (const wire::PeerAddress& address : std::exchange(*addresses, {})) {
      if (const wire::NodeInfo* node = FindNodeByAddress(previous, address)) {
        *addresses->Add() = FindNode(placement, node->id())->address();
      }
    }
  }
}

void CheckAddresses(const wire::Placement& placement) {
  std::map<AddressKey, NodeId> nodes;
  for (const wire::NodeInfo& node : placement.nodes()) {
    const auto [entry, is_new] = nodes.emplace(GetAddressKey(node.address()), node.id());
    if (is_new) continue;
    throw InputError(fmt::format(
        "nodes {} and {} would both have the address {}; omit one, or change its address",
        entry->second, node.id(), FormatAddress(node.address())));
  }
}

void ActivateRole(wire::NodeInfo& node, bool NodeRoles::* role) {
  NodeRoles roles = GetRoles(node);
  roles.*role = true;
  SetRoles(node, roles);
  node.set_state(wire::NodeInfo::ACTIVE);
}

// A node that is to lose `role`, by a drain, a removal or new roles, does so only once other nodes
// have all replicas of `replicas`. It keeps the role if too few can take it.
void CancelInfeasibleHandovers(wire::Placement& placement, bool NodeRoles::* role,
                               const wire::ReplicaSet& replicas) {
  const auto is_candidate = [&](const wire::NodeInfo& node) {
    return node.state() == wire::NodeInfo::ACTIVE &&
           (!node.has_fixed_roles() || GetRoles(node).*role);
  };
  const size_t required_count = std::clamp<size_t>(replicas.home_nodes_size(), 1, kReplicaCount);
  size_t candidate_count = std::ranges::count_if(placement.nodes(), is_candidate);
  for (wire::NodeInfo& node : *placement.mutable_nodes()) {
    if (candidate_count >= required_count) return;
    const bool is_holder = std::ranges::count(replicas.nodes(), node.id()) > 0 ||
                           std::ranges::count(replicas.home_nodes(), node.id()) > 0;
    if (!is_holder || is_candidate(node)) continue;
    ActivateRole(node, role);
    ++candidate_count;
  }
}

void CancelInfeasibleHandovers(wire::Placement& placement) {
  wire::ReplicaSet voters;
  *voters.mutable_home_nodes() = placement.log_members().voters();
  CancelInfeasibleHandovers(placement, &NodeRoles::log, voters);
  CancelInfeasibleHandovers(placement, &NodeRoles::forest, placement.forest());
  for (const wire::ReplicaSet& replicas : placement.slots())
    CancelInfeasibleHandovers(placement, &NodeRoles::shard, replicas);
}

void AssignMissingRoles(wire::Placement& placement) {
  for (const RoleName& role : kRoleNames) {
    if (!FindNodes(placement, role.member).empty()) continue;
    wire::NodeInfo& node =
        *std::ranges::max_element(*placement.mutable_nodes(), {}, [](const wire::NodeInfo& each) {
          return std::tuple(each.state() == wire::NodeInfo::ACTIVE, !each.has_fixed_roles(),
                            each.memory_bytes());
        });
    ActivateRole(node, role.member);
  }
}

void RemoveLostReplicas(wire::ReplicaSet& replicas, const Survivors& survivors,
                        NodeId fallback_node) {
  const int home_count = std::max(replicas.home_nodes_size(), 1);
  for (auto* nodes : {replicas.mutable_nodes(), replicas.mutable_home_nodes()}) {
    const auto is_lost = [&](NodeId node) { return !survivors.contains(node); };
    nodes->erase(std::ranges::remove_if(*nodes, is_lost).begin(), nodes->end());
  }
  if (replicas.nodes().empty()) replicas.add_nodes(fallback_node);
  // The planner keeps one replica per home node, so a substitute takes the position of a lost one.
  for (const NodeId node : replicas.nodes()) {
    if (replicas.home_nodes_size() < home_count &&
        std::ranges::count(replicas.home_nodes(), node) == 0) {
      replicas.add_home_nodes(node);
    }
  }
}

}  // namespace

wire::Placement CreateSurvivorMap(const wire::Placement& previous, const Survivors& survivors,
                                  const std::map<NodeId, wire::PeerAddress>& new_addresses) {
  wire::Placement placement = previous;
  placement.clear_nodes();
  for (const auto& [id, summary] : survivors) {
    // A survivor may have joined after the end of the log.
    const wire::NodeInfo* node = FindNode(previous, id);
    *placement.add_nodes() =
        node != nullptr && IsSameAddress(node->address(), summary->node().address())
            ? *node
            : summary->node();
    placement.set_next_node_id(std::max(placement.next_node_id(), summary->next_node_id()));
  }
  // Every survivor stores this map, and no other node answers a census of its generation.
  placement.clear_established_id_limit();
  placement.clear_silent_removal_ids();
  placement.clear_silent_removal_count();
  placement.clear_removed_nodes();
  placement.clear_recovered_nodes();
  placement.clear_next_slots();
  placement.clear_retired_slots();
  ChangeAddresses(placement, new_addresses);
  CheckAddresses(placement);
  CancelInfeasibleHandovers(placement);
  AssignMissingRoles(placement);
  const auto get_memory_bytes = [&](NodeId node) {
    return FindNode(placement, node)->memory_bytes();
  };
  RemoveLostReplicas(
      *placement.mutable_forest(), survivors,
      std::ranges::max(FindNodes(placement, &NodeRoles::forest), {}, get_memory_bytes));
  const std::vector<NodeId> shard_nodes = FindNodes(placement, &NodeRoles::shard);
  for (int slot = 0; slot < placement.slots_size(); ++slot) {
    RemoveLostReplicas(*placement.mutable_slots(slot), survivors,
                       shard_nodes[slot % shard_nodes.size()]);
  }
  return placement;
}

}  // namespace spantree
