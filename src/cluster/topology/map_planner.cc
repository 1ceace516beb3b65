#include "cluster/topology/map_planner.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/topology/cell_layout.h"
#include "cluster/topology/job_order.h"
#include "cluster/topology/rebalancer.h"
#include "cluster/topology/sizing.h"
#include "cluster/topology/slot_resizer.h"
#include "graph/check.h"
#include "raft/members.h"

namespace spantree {
namespace {

// A loading replica takes time from the source of its checkpoint and from a forest replica.
constexpr int kMinConcurrentMoves = 2;
constexpr int kSlotsPerConcurrentMove = 8;
constexpr int kMaxLogMemberAddressCount = 32;
constexpr int kMaxRemovedNodeCount = 128;
// The fraction of a small node's usable memory that the forest and its slots may need. The rest is
// for the puts while the replica moves away.
constexpr double kMaxUtilizationToKeepForest = 2.0 / 3;
// The least memory that must remain: for one request, the end of the log and the process.
constexpr double kMinRemainingBytes = kMaxRequestMemoryBytes + (96 << 20);
// A node gains the forest only up to this part of that size, so that the role does not alternate.
constexpr double kGainFraction = 3.0 / 4;

bool IsReferenced(const wire::Placement& placement, NodeId node) {
  bool is_referenced = IsLogMember(placement.log_members(), node);
  VisitReplicaSets(placement, [&](const wire::ReplicaSet& replicas, ServiceKind, Slot) {
    is_referenced |=
        FindReplica(replicas, node) || std::ranges::count(replicas.home_nodes(), node) > 0;
  });
  return is_referenced;
}

void RemoveDrainedNodes(wire::Placement& placement) {
  auto& nodes = *placement.mutable_nodes();
  auto& removed_nodes = *placement.mutable_removed_nodes();
  for (auto node = nodes.begin(); node != nodes.end();) {
    if (node->state() != wire::NodeInfo::REMOVING || IsReferenced(placement, node->id())) {
      ++node;
      continue;
    }
    wire::NodeInfo& removed = *removed_nodes.Add();
    removed.set_id(node->id());
    *removed.mutable_address() = node->address();
    node = nodes.erase(node);
  }
  removed_nodes.DeleteSubrange(0, std::max(0, removed_nodes.size() - kMaxRemovedNodeCount));
}

bool AreSlotSizesKnown(const wire::Placement& placement, const ConditionSource& get_condition) {
  for (const Slot slot : ListSlots(placement)) {
    if (std::ranges::none_of(FindSlotReplicas(placement, slot).nodes(), [&](NodeId node) {
          return get_condition({node, ServiceKind::kShard}, slot).has_replica;
        })) {
      return false;
    }
  }
  return true;
}

// Uses the replicas' estimates, because the free memory varies with the load.
ForestCapacityCheck MakeForestCapacityCheck(const wire::Placement& placement,
                                            const ClusterHealth& health) {
  const ConditionSource& get_condition = health.get_condition;
  // The largest estimate, since a replica that is behind in a bulk run has counted fewer sites.
  uint64_t forest_bytes = 0;
  bool is_forest_size_known = false;
  for (const NodeId node : placement.forest().nodes()) {
    const ReplicaCondition condition = get_condition({node, ServiceKind::kForest}, Slot());
    forest_bytes = std::max(forest_bytes, condition.memory_bytes);
    is_forest_size_known |= condition.has_replica;
  }
  // Otherwise the sizes are lower bounds, as after an election.
  const bool are_sizes_known = is_forest_size_known && AreSlotSizesKnown(placement, get_condition);
  return [are_sizes_known, forest_bytes,
          max_memory_utilization = health.options.max_memory_utilization,
          slot_bytes = SumSlotBytesByNode(placement, get_condition)](const wire::NodeInfo& node) {
    const double max_bytes =
        std::min(kMaxUtilizationToKeepForest * max_memory_utilization * node.memory_bytes(),
                 node.memory_bytes() - kMinRemainingBytes);
    const double required_bytes = forest_bytes + slot_bytes[node.id()];
    if (GetRoles(node).forest) return required_bytes <= max_bytes;
    return are_sizes_known && required_bytes <= kGainFraction * max_bytes;
  };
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
  *placement.mutable_log_members() =
      MakeFoundingMembers(log_nodes, ChooseMaxLostDiskCount(placement, log_nodes.size()));
  if (placement.settings().log_member_count() == 0 && log_nodes.size() >= kReplicaCount &&
      std::ranges::all_of(placement.nodes(), &wire::NodeInfo::has_fixed_roles)) {
    placement.mutable_settings()->set_log_member_count(log_nodes.size());
  }
  for (const NodeId node : FindNodes(placement, &NodeRoles::forest)) {
    placement.mutable_forest()->add_home_nodes(node);
  }
  *placement.mutable_forest()->mutable_nodes() = placement.forest().home_nodes();
  const uint32_t slot_count = placement.settings().slot_count();
  *placement.mutable_slots() = PlaceSlots(
      placement, slot_count > 0 ? slot_count : FindNodes(placement, &NodeRoles::shard).size());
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

std::optional<std::string> CheckMemory(const wire::Placement& next, const ClusterHealth& health) {
  const ConditionSource& get_condition = health.get_condition;
  const uint64_t forest_bytes =
      GetReplicaBytes(next.forest(), ServiceKind::kForest, Slot(), get_condition);
  std::vector<uint64_t> held_bytes(next.next_node_id());
  for (const NodeId node : next.forest().nodes()) held_bytes[node] += forest_bytes;
  uint64_t slot_bytes = 0;
  for (const Slot slot : ListSlots(next)) {
    slot_bytes +=
        GetReplicaBytes(FindSlotReplicas(next, slot), ServiceKind::kShard, slot, get_condition);
  }
  slot_bytes /= next.slots_size();
  size_t replica_count = 0;
  std::vector<size_t> home_slot_counts(next.next_node_id());
  for (const wire::ReplicaSet& replicas : next.slots()) {
    for (const NodeId node : replicas.home_nodes()) ++home_slot_counts[node];
    replica_count += replicas.home_nodes_size();
    for (const NodeId node : replicas.nodes()) held_bytes[node] += slot_bytes;
  }
  // Nodes drop the replicas of the second slot count, also if its change is cancelled.
  std::vector<uint64_t> released_bytes(next.next_node_id());
  VisitAssignedSlots(next, [&](const wire::ReplicaSet& replicas, Slot slot) {
    if (IsActiveSlot(next, slot)) return;
    for (const NodeId node : replicas.nodes()) {
      released_bytes[node] += get_condition({node, ServiceKind::kShard}, slot).memory_bytes;
    }
  });
  const size_t shard_count = FindNodes(next, &NodeRoles::shard).size();
  const size_t max_slot_count = (replica_count + shard_count - 1) / shard_count;
  const uint64_t shard_bytes = max_slot_count * slot_bytes;
  // This many shard nodes get max_slot_count - 1 slots.
  size_t smaller_share_count = max_slot_count * shard_count - replica_count;

  for (const wire::NodeInfo& node : next.nodes()) {
    const NodeRoles roles = GetRoles(node);
    const uint64_t required_bytes = roles.forest * forest_bytes + roles.shard * shard_bytes;
    const ReplicaCondition condition = get_condition({node.id(), ServiceKind::kForest}, Slot());
    const auto available_bytes = static_cast<uint64_t>(
        condition.is_healthy
            ? held_bytes[node.id()] + released_bytes[node.id()] + condition.free_memory_bytes
            : health.options.max_memory_utilization * node.memory_bytes());
    if (required_bytes <= std::max(available_bytes, held_bytes[node.id()])) continue;
    const ProvenCapacity& capacity = condition.proven_capacity;
    if (capacity.CanHoldReplicas(roles.forest, roles.shard * max_slot_count)) continue;
    if (roles.shard && smaller_share_count > 0 && home_slot_counts[node.id()] < max_slot_count &&
        capacity.CanHoldReplicas(roles.forest, max_slot_count - 1)) {
      --smaller_share_count;
      continue;
    }
    return fmt::format("node {} would need {} MiB of memory for its replicas, but has {} MiB",
                       node.id(), required_bytes >> 20, available_bytes >> 20);
  }
  return std::nullopt;
}

void PlanRoles(wire::Placement& placement, const ClusterHealth& health) {
  std::vector<NodeId> leaving_shards = FindNodes(placement, &NodeRoles::shard);
  AssignRoles(placement, health.get_health, MakeForestCapacityCheck(placement, health));
  std::erase_if(leaving_shards, [&](NodeId id) {
    const wire::NodeInfo& node = *FindNode(placement, id);
    return GetRoles(node).shard || node.has_fixed_roles() || node.state() != wire::NodeInfo::ACTIVE;
  });
  if (leaving_shards.empty() ||
      (AreSlotSizesKnown(placement, health.get_condition) && !CheckMemory(placement, health))) {
    return;
  }
  for (wire::NodeInfo& node : *placement.mutable_nodes()) {
    if (!std::ranges::binary_search(leaving_shards, node.id())) continue;
    NodeRoles roles = GetRoles(node);
    roles.shard = true;
    SetRoles(node, roles);
  }
}

ClusterHealth AssumeUnlimitedMemory(ClusterHealth health) {
  health.get_condition = [get_condition = health.get_condition](Address address, Slot slot) {
    ReplicaCondition condition = get_condition(address, slot);
    condition.free_memory_bytes = UINT64_MAX / 2;
    return condition;
  };
  return health;
}

bool IsBlockedByMemory(const wire::Placement& placement, const ClusterHealth& health) {
  const auto plan_map = [&](const ClusterHealth& assumed_health) {
    wire::Placement next = placement;
    PlanNextMap(next, assumed_health, /*starts_moves=*/true);
    return next.SerializeAsString();
  };
  return plan_map(health) != plan_map(AssumeUnlimitedMemory(health));
}

void PlanNextMap(wire::Placement& placement, const ClusterHealth& health, bool starts_moves) {
  PlanRoles(placement, health);
  const bool is_resize_cancelled =
      CancelObstructedResize(placement, health.get_condition, health.is_log_nearly_full);
  // The reports do not show yet what the cancellation frees.
  if (starts_moves && !is_resize_cancelled) {
    const int max_loading_count = std::max(
        kMinConcurrentMoves,
        std::max(placement.slots_size(), placement.next_slots_size()) / kSlotsPerConcurrentMove);
    RebalanceForest(placement, health.get_condition);
    // The next slots are placed in balance, so the active ones move only to free memory for them.
    if (!AdvanceResize(placement, health.get_condition, max_loading_count,
                       health.can_start_resize && !health.is_log_nearly_full)) {
      RebalanceSlots(placement, health.get_condition, max_loading_count);
      UnblockRoleExchange(placement, health.get_condition);
    }
    RemoveDrainedNodes(placement);
  }
  ReassignFaultyJobs(placement, health.options, health.get_condition);
  PlanReplicaSets(placement, health.get_condition,
                  static_cast<int>(CountRequiredForests(placement, health.options)));
  CancelResizeWithoutSubstitute(placement, health.get_condition);
}

}  // namespace spantree
