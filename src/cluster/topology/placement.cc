#include "cluster/topology/placement.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "cluster/topology/protocol_upgrade.h"
#include "cluster/topology/sizing.h"
#include "io/supported_protocols.h"
#include "raft/members.h"

namespace spantree {
namespace {

// The forest can be recomputed from the slots.
constexpr int kMinForestReplicas = 1;

// The nodes with `role` that are about as large as those with `home_role`. An import can multiply a
// replica within seconds, so free memory alone does not qualify a node of another role.
std::vector<NodeId> FindLargeNodes(const wire::Placement& placement, bool NodeRoles::* role,
                                   bool NodeRoles::* home_role) {
  uint64_t home_bytes = UINT64_MAX;
  for (const wire::NodeInfo& node : placement.nodes()) {
    if (GetRoles(node).*home_role) home_bytes = std::min(home_bytes, node.memory_bytes());
  }
  std::vector<NodeId> nodes = FindNodes(placement, role);
  std::erase_if(nodes, [&](NodeId node) {
    return FindNode(placement, node)->memory_bytes() < home_bytes / 4 * 3;
  });
  return nodes;
}

std::vector<NodeId> FindSlotSubstitutes(const wire::Placement& placement) {
  std::vector<NodeId> nodes;
  std::ranges::set_union(FindNodes(placement, &NodeRoles::shard),
                         FindLargeNodes(placement, &NodeRoles::forest, &NodeRoles::shard),
                         std::back_inserter(nodes));
  return nodes;
}

std::vector<NodeId> FindForestSubstitutes(const wire::Placement& placement) {
  std::vector<NodeId> nodes = FindLargeNodes(placement, &NodeRoles::shard, &NodeRoles::forest);
  // Neighbors share slots, which would slow all of their replicas, and the log takes the lowest
  // ids.
  std::ranges::sort(nodes, {}, [](NodeId node) { return std::pair(node % kReplicaCount, ~node); });
  return nodes;
}

int GetRequiredHomeCount(const wire::Placement& placement, bool NodeRoles::* role) {
  return static_cast<int>(std::min(kReplicaCount, FindNodes(placement, role).size()));
}

// A third copy protects against the loss of the other two disks. It adds nothing if that loss would
// take half of the log's voters too, as in a cluster of three or four nodes.
int GetMinSlotReplicaCount(const wire::Placement& placement, Slot slot,
                           const ConditionSource& get_condition) {
  const wire::LogMembers& members = placement.log_members();
  const auto voter_count =
      std::ranges::count_if(FindSlotReplicas(placement, slot).nodes(), [&](NodeId node) {
        return IsVoter(members, node) &&
               get_condition({node, ServiceKind::kShard}, slot).has_replica &&
               !get_condition({node, ServiceKind::kShard}, slot).is_failed;
      });
  return 2 * voter_count >= members.voters_size() ? kReplicaCount - 1 : kReplicaCount;
}

// The memory of the assigned replicas that their nodes' reports do not include yet, by NodeId.
std::vector<uint64_t> SumUnloadedBytesByNode(const wire::Placement& placement,
                                             const ConditionSource& get_condition) {
  std::vector<uint64_t> unloaded_bytes(placement.next_node_id());
  VisitReplicaSets(
      placement, [&](const wire::ReplicaSet& replicas, ServiceKind service, Slot slot) {
        const uint64_t byte_count = GetReplicaBytes(replicas, service, slot, get_condition);
        for (const NodeId node : replicas.nodes()) {
          const ReplicaCondition condition = get_condition({node, service}, slot);
          if (condition.has_replica) continue;
          unloaded_bytes[node] += byte_count - std::min(byte_count, condition.memory_bytes);
        }
      });
  return unloaded_bytes;
}

// The replicas of a next slot report no size before they have started.
uint64_t EstimateNextReplicaBytes(const wire::Placement& placement, Slot slot,
                                  const ConditionSource& get_condition) {
  const Slot source = ListOverlappingSlots(slot, placement.slots_size()).front();
  return GetReplicaBytes(FindSlotReplicas(placement, source), ServiceKind::kShard, source,
                         get_condition) *
         source.count() / slot.count();
}

}  // namespace

std::optional<size_t> FindReplica(const wire::ReplicaSet& replicas, NodeId node) {
  const auto found = std::ranges::find(replicas.nodes(), node);
  if (found == replicas.nodes().end()) return std::nullopt;
  return found - replicas.nodes().begin();
}

bool HasAllHomeNodes(const wire::Placement& placement) {
  const int slot_home_count = GetRequiredHomeCount(placement, &NodeRoles::shard);
  return placement.forest().home_nodes_size() >=
             GetRequiredHomeCount(placement, &NodeRoles::forest) &&
         std::ranges::all_of(placement.slots(), [&](const wire::ReplicaSet& replicas) {
           return replicas.home_nodes_size() >= slot_home_count;
         });
}

std::optional<std::string> DescribeMissingReplica(const wire::Placement& placement, Address service,
                                                  const std::function<bool(Slot)>& has_replica) {
  const bool is_forest = service.service == ServiceKind::kForest;
  const auto role = is_forest ? &NodeRoles::forest : &NodeRoles::shard;
  const wire::NodeInfo* node = FindNode(placement, service.node);
  const int required_count =
      node != nullptr && GetRoles(*node).*role ? GetRequiredHomeCount(placement, role) : 0;
  std::optional<std::string> description;
  VisitReplicaSets(placement, [&](const wire::ReplicaSet& replicas, ServiceKind kind, Slot slot) {
    if (description || kind != service.service) return;
    if (!is_forest && !IsActiveSlot(placement, slot)) return;
    const auto describe = [&](std::string_view state) {
      description = fmt::format(
          "{} {}", is_forest ? "the forest" : fmt::format("slot {}", slot.index()), state);
    };
    if (FindReplica(replicas, service.node)) {
      if (!has_replica(slot)) describe("is loading");
    } else if (std::ranges::count(replicas.home_nodes(), service.node) > 0) {
      describe("has not moved back, which needs free memory and disk space on this node");
    } else if (replicas.home_nodes_size() < required_count) {
      describe(fmt::format("has {} of {} replicas; a further one needs free memory and disk space",
                           replicas.home_nodes_size(), required_count));
    }
  });
  return description;
}

wire::ReplicaSet PlanReplicaSet(const wire::ReplicaSet& current,
                                const std::vector<NodeId>& candidates, int min_replica_count,
                                const std::function<NodeCondition(NodeId)>& get_condition,
                                int required_count) {
  wire::ReplicaSet next;
  *next.mutable_home_nodes() = current.home_nodes();
  const auto is_eligible = [&](NodeId node) {
    if (next.nodes_size() == current.home_nodes_size() || FindReplica(next, node)) return false;
    if (next.nodes_size() >= required_count &&
        std::ranges::count(current.home_nodes(), node) == 0) {
      return false;
    }
    const NodeCondition condition = get_condition(node);
    return FindReplica(current, node) ? !condition.is_failed : condition.can_add_replica;
  };

  for (const NodeId node : current.home_nodes()) {
    if (is_eligible(node)) next.add_nodes(node);
  }
  const auto is_substitute = [&](NodeId node) {
    const NodeCondition condition = get_condition(node);
    return is_eligible(node) && !condition.is_last_resort && !condition.lacks_headroom;
  };
  const auto is_loaded = [&](NodeId node) {
    return FindReplica(current, node) && get_condition(node).has_replica;
  };
  const auto is_loaded_substitute = [&](NodeId node) {
    return is_substitute(node) && is_loaded(node);
  };
  // A substitute whose load outlasted the timeout may finish before the one that was added then. It
  // is preferred only if that completes the set: a mere change of the order would void the claims.
  const bool can_complete =
      std::ranges::all_of(next.nodes(), is_loaded) &&
      next.nodes_size() + std::ranges::count_if(current.nodes(), is_loaded_substitute) >=
          std::min(required_count, current.home_nodes_size());
  for (const NodeId node : current.nodes()) {
    if (can_complete ? is_loaded_substitute(node) : is_substitute(node)) next.add_nodes(node);
  }
  while (next.nodes_size() < current.home_nodes_size()) {
    std::vector<NodeId> eligible;
    std::ranges::copy_if(candidates, std::back_inserter(eligible), is_eligible);
    if (eligible.empty()) break;
    std::multiset<std::string_view> zones;
    for (const NodeId node : next.nodes()) zones.insert(get_condition(node).zone);
    next.add_nodes(std::ranges::min(eligible, {}, [&](NodeId node) {
      const NodeCondition condition = get_condition(node);
      return std::tuple(zones.count(condition.zone), condition.lacks_headroom,
                        condition.is_last_resort, !FindReplica(current, node),
                        condition.replica_count);
    }));
  }

  const bool is_complete =
      next.nodes_size() >= std::min(min_replica_count, current.home_nodes_size()) &&
      std::ranges::all_of(next.nodes(), is_loaded);
  for (const NodeId node : current.nodes()) {
    if (!FindReplica(next, node) &&
        (!is_complete || get_condition(node).has_unreplicated_snapshots))
      next.add_nodes(node);
  }
  return next;
}

ConditionSource CacheSlotConditions(const wire::Placement& placement,
                                    ConditionSource get_condition) {
  std::vector<std::vector<std::pair<Address, ReplicaCondition>>> slots(placement.slots_size());
  for (int index = 0; index < placement.slots_size(); ++index) {
    slots[index].reserve(placement.slots(index).nodes_size());
    for (const NodeId node : placement.slots(index).nodes()) {
      const Address address{node, ServiceKind::kShard};
      slots[index].emplace_back(address, get_condition(address, GetSlot(placement, index)));
    }
  }
  return [slots = std::move(slots), get_condition = std::move(get_condition)](Address address,
                                                                              Slot slot) {
    if (slot.IsValid() && slot.count() == slots.size()) {
      for (const auto& [cached_address, condition] : slots[slot.index()]) {
        if (cached_address == address) return condition;
      }
    }
    return get_condition(address, slot);
  };
}

uint64_t GetReplicaBytes(const wire::ReplicaSet& replicas, ServiceKind service, Slot slot,
                         const ConditionSource& get_condition) {
  uint64_t max_bytes = 0;
  uint64_t min_loaded_bytes = UINT64_MAX;
  for (const NodeId node : replicas.nodes()) {
    const ReplicaCondition condition = get_condition({node, service}, slot);
    max_bytes = std::max(max_bytes, condition.memory_bytes);
    if (condition.has_replica)
      min_loaded_bytes = std::min(min_loaded_bytes, condition.memory_bytes);
  }
  return std::min(max_bytes, min_loaded_bytes);
}

// Otherwise a repair would make a substitute full, which refuses all puts at once. A home node gets
// its replica back without it.
uint64_t GetHeadroomBytes(const wire::NodeInfo& node) {
  return std::min(node.memory_bytes() / 10, kMaxRequestMemoryBytes);
}

uint64_t GetFreeBytesForForest(const wire::Placement& placement, NodeId node,
                               const ReplicaCondition& condition) {
  const wire::NodeInfo& info = *FindNode(placement, node);
  // A node without free memory may lack a part of its reserve.
  const bool has_shard_reserve = GetRoles(info).shard && !FindReplica(placement.forest(), node) &&
                                 condition.free_memory_bytes > 0;
  return condition.free_memory_bytes +
         (has_shard_reserve ? GetEpochReserveBytes(ServiceKind::kShard, info.memory_bytes()) : 0);
}

std::vector<uint64_t> SumSlotBytesByNode(const wire::Placement& placement,
                                         const ConditionSource& get_condition) {
  std::vector<uint64_t> slot_bytes(placement.next_node_id());
  for (const Slot slot : ListSlots(placement)) {
    const wire::ReplicaSet& replicas = FindSlotReplicas(placement, slot);
    const uint64_t byte_count = GetReplicaBytes(replicas, ServiceKind::kShard, slot, get_condition);
    for (const NodeId node : replicas.nodes()) slot_bytes[node] += byte_count;
  }
  return slot_bytes;
}

bool IsSettled(const wire::ReplicaSet& replicas, ServiceKind service, Slot slot,
               const ConditionSource& get_condition) {
  return std::ranges::equal(replicas.nodes(), replicas.home_nodes()) &&
         std::ranges::all_of(replicas.nodes(), [&](NodeId node) {
           return get_condition({node, service}, slot).has_replica;
         });
}

void PlanReplicaSets(wire::Placement& placement, const ConditionSource& get_condition,
                     int required_forest_count) {
  std::vector<size_t> replica_counts(placement.next_node_id());
  for (const NodeId node : placement.forest().nodes()) ++replica_counts[node];
  VisitAssignedSlots(placement, [&](const wire::ReplicaSet& replicas, Slot) {
    for (const NodeId node : replicas.nodes()) ++replica_counts[node];
  });
  const std::vector<NodeId> forest_substitutes = FindForestSubstitutes(placement);
  const std::vector<NodeId> slot_substitutes = FindSlotSubstitutes(placement);
  std::vector<uint64_t> reserved_bytes = SumUnloadedBytesByNode(placement, get_condition);

  const auto plan_set = [&](wire::ReplicaSet& current, ServiceKind service, Slot slot) {
    const uint64_t required_bytes = service == ServiceKind::kShard && !IsActiveSlot(placement, slot)
                                        ? EstimateNextReplicaBytes(placement, slot, get_condition)
                                        : GetReplicaBytes(current, service, slot, get_condition);
    const auto get_node_condition = [&](NodeId node) {
      const wire::NodeInfo& info = *FindNode(placement, node);
      const bool has_shard_role = GetRoles(info).shard;
      // A forest node's shard service reports only once it has a slot.
      const bool uses_forest_report =
          !has_shard_role && service == ServiceKind::kShard && !FindReplica(current, node);
      const ReplicaCondition condition =
          get_condition({node, uses_forest_report ? ServiceKind::kForest : service}, slot);
      const bool is_home = std::ranges::count(current.home_nodes(), node) > 0;
      const bool is_forest = service == ServiceKind::kForest;
      // The forest's reserve must not make a substitute full.
      const uint64_t epoch_bytes =
          is_forest && !is_home ? GetEpochReserveBytes(service, info.memory_bytes()) : 0;
      const uint64_t free_bytes = is_forest ? GetFreeBytesForForest(placement, node, condition)
                                            : condition.free_memory_bytes;
      const auto has_proven_capacity = [&] {
        // A capacity counts slots of one size.
        if (IsChangingSlotCount(placement)) return false;
        const bool has_forest = is_forest || FindReplica(placement.forest(), node);
        const size_t replica_count = replica_counts[node] + !FindReplica(current, node);
        return condition.proven_capacity.CanHoldReplicas(has_forest, replica_count - has_forest);
      };
      const uint64_t needed_bytes = reserved_bytes[node] + required_bytes + epoch_bytes +
                                    (is_home ? 0 : GetHeadroomBytes(info));
      const bool has_memory = free_bytes >= needed_bytes || has_proven_capacity();
      // A substitute moves only off a full node, so that it does not alternate between two.
      const bool lacks_headroom = FindReplica(current, node)
                                      ? condition.has_replica && condition.free_memory_bytes == 0
                                      : free_bytes < needed_bytes + required_bytes / 4;
      // A substitute that has lost its role is replaced like a failed one.
      const bool must_leave =
          !is_home && !has_shard_role && !(service == ServiceKind::kShard && GetRoles(info).forest);
      return NodeCondition{condition.is_failed || must_leave,
                           condition.is_healthy && has_memory,
                           condition.has_replica,
                           replica_counts[node],
                           !has_shard_role,
                           lacks_headroom,
                           info.zone(),
                           condition.has_unreplicated_snapshots};
    };
    wire::ReplicaSet planned =
        service == ServiceKind::kForest
            ? PlanReplicaSet(current, forest_substitutes, kMinForestReplicas, get_node_condition,
                             required_forest_count)
            : PlanReplicaSet(current, slot_substitutes,
                             GetMinSlotReplicaCount(placement, slot, get_condition),
                             get_node_condition);
    for (const NodeId node : planned.nodes()) {
      if (FindReplica(current, node)) continue;
      ++replica_counts[node];
      reserved_bytes[node] += required_bytes;
    }
    current = std::move(planned);
  };
  plan_set(*placement.mutable_forest(), ServiceKind::kForest, Slot());
  for (int index = 0; index < placement.slots_size(); ++index) {
    plan_set(*placement.mutable_slots(index), ServiceKind::kShard, GetSlot(placement, index));
  }
  // A leader of release 0.2.0 would wait forever for the home node of a next slot with a
  // substitute.
  if (GetProtocolVersion(placement) < kProtocolVersion7) return;
  for (int index = 0; index < placement.next_slots_size(); ++index) {
    if (placement.next_slots(index).nodes().empty()) continue;
    plan_set(*placement.mutable_next_slots(index), ServiceKind::kShard,
             Slot(index, placement.next_slots_size()));
  }
}

std::set<NodeId> FindNodesLosingReplicas(const wire::Placement& placement, bool can_start_moves) {
  std::set<NodeId> nodes;
  VisitReplicaSets(placement, [&](const wire::ReplicaSet& replicas, ServiceKind service, Slot) {
    // The slots of one count will be dropped, whether the change completes or is cancelled.
    if (service == ServiceKind::kShard && IsChangingSlotCount(placement)) {
      return nodes.insert(replicas.nodes().begin(), replicas.nodes().end());
    }
    if (!can_start_moves && replicas.nodes_size() <= replicas.home_nodes_size()) return;
    const auto role = service == ServiceKind::kForest ? &NodeRoles::forest : &NodeRoles::shard;
    for (int index = 0; index < replicas.nodes_size(); ++index) {
      const NodeId node = replicas.nodes(index);
      const bool awaits_move = std::ranges::count(replicas.home_nodes(), node) > 0 &&
                               !(GetRoles(*FindNode(placement, node)).*role);
      // PlanReplicaSet appends the members that leave.
      if (awaits_move || index >= replicas.home_nodes_size()) nodes.insert(node);
    }
  });
  return nodes;
}

std::optional<NodeId> FindRetainedNode(const wire::Placement& placement,
                                       const ConditionSource& get_condition) {
  for (const Slot slot : ListSlots(placement)) {
    const wire::ReplicaSet& replicas = FindSlotReplicas(placement, slot);
    const auto is_failed = [&](NodeId node) {
      return get_condition({node, ServiceKind::kShard}, slot).is_failed;
    };
    const auto failed_count = std::ranges::count_if(replicas.nodes(), is_failed);
    if (failed_count > 0 && replicas.nodes_size() - failed_count < replicas.home_nodes_size()) {
      return *std::ranges::find_if(replicas.nodes(), is_failed);
    }
  }
  return std::nullopt;
}

}  // namespace spantree
