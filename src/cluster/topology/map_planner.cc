#include "cluster/topology/map_planner.h"

#include <algorithm>

#include "cluster/topology/rebalancer.h"
#include "graph/check.h"
#include "log/members.h"

namespace spantree {
namespace {

// A loading replica takes time from the source of its checkpoint and from a forest replica.
constexpr int kMinConcurrentMoves = 2;
constexpr int kSlotsPerConcurrentMove = 8;
constexpr int kMaxLogMemberAddressCount = 32;

void AssignHomeNodes(wire::Placement& placement) {
  *placement.mutable_forest()->mutable_nodes() = placement.forest().home_nodes();
  for (wire::ReplicaSet& replicas : *placement.mutable_slots()) {
    *replicas.mutable_nodes() = replicas.home_nodes();
  }
}

// Slot i starts on the shard nodes of rank i, i + 1 and i + 2, which are in different cells.
void CreateSlots(wire::Placement& placement) {
  const std::vector<NodeId> shards = FindNodes(placement, &NodeRoles::shard);
  const size_t slot_count = placement.settings().slot_count();
  for (size_t slot = 0; slot < (slot_count > 0 ? slot_count : shards.size()); ++slot) {
    wire::ReplicaSet& replicas = *placement.add_slots();
    for (size_t index = 0; index < std::min(kReplicaCount, shards.size()); ++index) {
      replicas.add_home_nodes(shards[(slot + index) % shards.size()]);
    }
  }
  // The slots are empty, so the moves that the zones require complete at once.
  const auto get_condition = [](Address, Slot) {
    return ReplicaCondition{.is_healthy = true, .has_replica = true};
  };
  const auto has_moved = [](const wire::ReplicaSet& replicas) {
    return !std::ranges::equal(replicas.nodes(), replicas.home_nodes());
  };
  while (std::ranges::any_of(placement.slots(), has_moved)) {
    AssignHomeNodes(placement);
    RebalanceSlots(placement, get_condition, SIZE_MAX);
  }
}

bool IsReferenced(const wire::Placement& placement, NodeId node) {
  const auto contains_node = [node](const wire::ReplicaSet& replicas) {
    return FindReplica(replicas, node) || std::ranges::count(replicas.home_nodes(), node) > 0;
  };
  return IsLogMember(placement.log_members(), node) || contains_node(placement.forest()) ||
         std::ranges::any_of(placement.slots(), contains_node);
}

// With only two running nodes, the loss of both disks destroys the log too.
bool KeepsFailedSlotReplicas(const wire::Placement& placement, const ClusterHealth& health) {
  const size_t running_count = std::ranges::count_if(placement.nodes(), [&](const auto& node) {
    return GetRoles(node) != NodeRoles() && health.get_health(node.id()) != NodeHealth::kFailed;
  });
  return health.can_retain_log && running_count >= kReplicaCount;
}

}  // namespace

void InitializePlacement(wire::Placement& placement) {
  for (wire::NodeInfo& node : *placement.mutable_nodes()) {
    node.set_id(placement.next_node_id());
    placement.set_next_node_id(node.id() + 1);
  }
  AssignRoles(placement, [](NodeId) { return NodeHealth::kHealthy; });
  for (const RoleName& role : kRoleNames) {
    if (FindNodes(placement, role.member).empty()) {
      throw InputError(fmt::format("none of the {} founding nodes has the role {}",
                                   placement.nodes_size(), role.name));
    }
  }
  const std::vector<NodeId> log_nodes = FindNodes(placement, &NodeRoles::log);
  *placement.mutable_log_members() = MakeFoundingMembers(log_nodes);
  if (placement.settings().log_member_count() == 0 && log_nodes.size() >= kReplicaCount &&
      std::ranges::all_of(placement.nodes(), &wire::NodeInfo::has_fixed_roles)) {
    placement.mutable_settings()->set_log_member_count(log_nodes.size());
  }
  for (const NodeId node : FindNodes(placement, &NodeRoles::forest)) {
    placement.mutable_forest()->add_home_nodes(node);
  }
  CreateSlots(placement);
}

void AdmitNode(wire::Placement& placement, const wire::NodeInfo& node) {
  for (wire::NodeInfo& entry : *placement.mutable_nodes()) {
    if (IsSameAddress(entry.address(), node.address())) return CopyNodeProperties(node, entry);
  }
  if (std::cmp_greater_equal(placement.nodes_size(), kMaxNodeCount)) return;
  placement.set_established_id_limit(GetEstablishedIdLimit(placement));
  wire::NodeInfo& entry = *placement.add_nodes() = node;
  entry.set_id(placement.next_node_id());
  placement.set_next_node_id(entry.id() + 1);
}

void RecordLogMembers(wire::Placement& placement, const wire::LogMembers& members) {
  *placement.mutable_log_members() = members;
  auto& addresses = *placement.mutable_log_member_addresses();
  for (const wire::NodeInfo& node : placement.nodes()) {
    if (!IsLogMember(members, node.id())) continue;
    const auto previous =
        std::ranges::find_if(addresses, std::bind_front(IsSameAddress, node.address()));
    if (previous != addresses.end()) addresses.erase(previous);
    *addresses.Add() = node.address();
  }
  addresses.DeleteSubrange(0, std::max(0, addresses.size() - kMaxLogMemberAddressCount));
}

void PlanNextMap(wire::Placement& placement, const ClusterHealth& health, bool starts_moves) {
  AssignRoles(placement, health.get_health);
  if (starts_moves) {
    RebalanceForest(placement, health.get_condition);
    RebalanceSlots(placement, health.get_condition,
                   std::max(kMinConcurrentMoves, placement.slots_size() / kSlotsPerConcurrentMove));
    auto& nodes = *placement.mutable_nodes();
    const auto is_removable = [&](const wire::NodeInfo& node) {
      return node.state() == wire::NodeInfo::REMOVING && !IsReferenced(placement, node.id());
    };
    nodes.erase(std::remove_if(nodes.begin(), nodes.end(), is_removable), nodes.end());
  }
  PlanReplicaSets(placement, health.get_condition, KeepsFailedSlotReplicas(placement, health));
}

}  // namespace spantree
