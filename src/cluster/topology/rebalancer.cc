#include "cluster/topology/rebalancer.h"

#include <algorithm>
#include <map>
#include <set>

namespace spantree {
namespace {

bool IsLoading(const ReplicaCondition& condition) {
  return condition.is_healthy && !condition.has_replica;
}

bool IsHomeNode(const wire::ReplicaSet& replicas, NodeId node) {
  return std::ranges::count(replicas.home_nodes(), node) > 0;
}

// The slots that each node holds, or will hold as their home node, indexed by NodeId.
std::vector<int> CountSlotsByNode(const wire::Placement& placement) {
  std::vector<int> slot_counts(placement.next_node_id());
  for (const wire::ReplicaSet& replicas : placement.slots()) {
    for (const NodeId node : replicas.home_nodes()) ++slot_counts[node];
    for (const NodeId node : replicas.nodes()) slot_counts[node] += !IsHomeNode(replicas, node);
  }
  return slot_counts;
}

class SlotMover {
 public:
  SlotMover(wire::Placement& placement, const ConditionSource& get_condition)
      : placement_(placement),
        get_condition_(get_condition),
        nodes_(placement.next_node_id()),
        slot_counts_(CountSlotsByNode(placement)),
        slot_bytes_(placement.slots_size()) {
    for (int slot = 0; slot < placement.slots_size(); ++slot) {
      for (const NodeId node : placement.slots(slot).home_nodes()) ++nodes_[node].load;
      slot_bytes_[slot] = GetReplicaBytes(placement.slots(slot), ServiceKind::kShard,
                                          GetSlot(placement, slot), get_condition);
      for (const NodeId node : placement.slots(slot).nodes()) {
        if (!IsLoading(GetCondition(node, slot))) continue;
        nodes_[node].is_loading = true;
        loading_slots_.insert(slot);
      }
    }
    for (const wire::NodeInfo& node : placement.nodes()) {
      if (!GetRoles(node).shard) continue;
      Zone& zone = zones_[node.zone()];
      nodes_[node.id()].zone = &zone;
      if (GetCondition(node.id(), 0).is_healthy) zone.emplace(nodes_[node.id()].load, node.id());
    }
  }

  // Returns true if no slot is loading afterwards.
  bool StartMoves(size_t max_loading_count) {
    // Balancing before a drain has ended would move replicas twice.
    for (const bool is_balancing : {false, true}) {
      for (int slot = 0; slot < placement_.slots_size(); ++slot) {
        if (loading_slots_.size() >= max_loading_count) return false;
        if (loading_slots_.contains(slot)) continue;
        is_balancing ? BalanceSlot(slot) : CompleteSlot(slot);
      }
      if (has_deferred_move_) return false;
    }
    if (loading_slots_.empty() && !blocked_slots_.empty()) FreeCapacity(blocked_slots_.front());
    return loading_slots_.empty();
  }

 private:
  using Zone = std::set<std::pair<int, NodeId>>;  // The healthy shard nodes, by load.
  using Cost = std::pair<int, int>;  // The slot's other replicas in the zone, and the node's load.

  struct NodeState {
    Zone* zone = nullptr;  // Null without the shard role.
    int load = 0;
    bool is_loading = false;
  };

  ReplicaCondition GetCondition(NodeId node, int slot) const {
    return get_condition_({node, ServiceKind::kShard}, GetSlot(placement_, slot));
  }

  int CountZoneReplicas(int slot, int ignored_index, const Zone* zone) const {
    const auto& homes = placement_.slots(slot).home_nodes();
    int count = 0;
    for (int index = 0; index < homes.size(); ++index) {
      count += index != ignored_index && nodes_[homes[index]].zone == zone;
    }
    return count;
  }

  bool HasProvenCapacity(NodeId node, int slot_count) const {
    const wire::ReplicaSet& forest = placement_.forest();
    return GetCondition(node, 0).proven_capacity.CanHoldReplicas(
        IsHomeNode(forest, node) || FindReplica(forest, node), slot_count);
  }

  // The best other node for the home position `index` of `slot`, and its cost after the move.
  std::optional<std::pair<Cost, NodeId>> FindTarget(int slot, int index) const {
    const wire::ReplicaSet& replicas = placement_.slots(slot);
    const uint64_t required_bytes = slot_bytes_[slot];
    std::optional<std::pair<Cost, NodeId>> best;
    for (const auto& [name, zone] : zones_) {
      const auto entry = std::ranges::find_if(zone, [&](const auto& each) {
        return std::ranges::count(replicas.home_nodes(), each.second) == 0 &&
               (FindReplica(replicas, each.second) ||
                GetCondition(each.second, slot).free_memory_bytes >= required_bytes ||
                HasProvenCapacity(each.second, slot_counts_[each.second] + 1));
      });
      if (entry == zone.end()) continue;
      const std::pair target(Cost(CountZoneReplicas(slot, index, &zone), entry->first + 1),
                             entry->second);
      if (!best || target < *best) best = target;
    }
    return best;
  }

  // Replaces a home node that has lost the shard role, or adds a missing one.
  void CompleteSlot(int slot) {
    const auto& homes = placement_.slots(slot).home_nodes();
    // The primary leaves last, so that the searches stay spread meanwhile.
    int index = homes.size() - 1;
    while (index >= 0 && nodes_[homes[index]].zone != nullptr) --index;
    if (std::cmp_less(homes.size(), kReplicaCount) && index < 0) index = homes.size();
    if (index < 0) return;
    // The previous move's source frees its memory first.
    if (placement_.slots(slot).nodes_size() > homes.size() &&
        std::ranges::all_of(homes,
                            [&](NodeId node) { return GetCondition(node, slot).has_replica; })) {
      has_deferred_move_ = true;
      return;
    }
    const auto target = FindTarget(slot, index);
    target ? MoveReplica(slot, index, target->second) : blocked_slots_.push_back(slot);
  }

  // In a full cluster, all nodes with room may have `blocked_slot` already. Moves another slot to
  // one of them, from a node that can then take `blocked_slot`.
  void FreeCapacity(int blocked_slot) {
    bool is_releasing_replica = false;
    VisitReplicaSets(placement_, [&](const wire::ReplicaSet& replicas, ServiceKind, Slot) {
      is_releasing_replica |= replicas.nodes_size() > replicas.home_nodes_size();
    });
    if (is_releasing_replica) return;
    for (int slot = 0; slot < placement_.slots_size(); ++slot) {
      const wire::ReplicaSet& replicas = placement_.slots(slot);
      if (!IsSettled(replicas, ServiceKind::kShard, GetSlot(placement_, slot), get_condition_))
        continue;
      for (int index = 0; index < replicas.home_nodes_size(); ++index) {
        const NodeId source = replicas.home_nodes(index);
        const Zone* zone = nodes_[source].zone;
        if (zone == nullptr || IsHomeNode(placement_.slots(blocked_slot), source) ||
            !GetCondition(source, slot).is_healthy ||
            !HasProvenCapacity(source, slot_counts_[source])) {
          continue;
        }
        const auto target = FindTarget(slot, index);
        if (target && target->first.first <= CountZoneReplicas(slot, index, zone)) {
          return MoveReplica(slot, index, target->second);
        }
      }
    }
  }

  void BalanceSlot(int slot) {
    const wire::ReplicaSet& replicas = placement_.slots(slot);
    if (!IsSettled(replicas, ServiceKind::kShard, GetSlot(placement_, slot), get_condition_))
      return;
    std::set<std::pair<Cost, int>, std::greater<>> sources;
    for (int index = 0; index < replicas.home_nodes_size(); ++index) {
      const NodeState& source = nodes_[replicas.home_nodes(index)];
      sources.emplace(Cost(CountZoneReplicas(slot, index, source.zone), source.load), index);
    }
    for (const auto& [cost, index] : sources) {
      const auto target = FindTarget(slot, index);
      if (target && target->first < cost) return MoveReplica(slot, index, target->second);
    }
  }

  // `target` becomes the last home node, because it cannot search until it has loaded the slot.
  void MoveReplica(int slot, int index, NodeId target) {
    if (std::exchange(nodes_[target].is_loading, true)) {
      has_deferred_move_ = true;
      return;
    }
    auto& homes = *placement_.mutable_slots(slot)->mutable_home_nodes();
    if (index < homes.size()) {
      AddLoad(homes[index], -1);
      homes.erase(homes.begin() + index);
    }
    homes.Add(target);
    AddLoad(target, 1);
    loading_slots_.insert(slot);
  }

  void AddLoad(NodeId node, int change) {
    NodeState& state = nodes_[node];
    if (state.zone != nullptr && state.zone->erase({state.load, node}) > 0) {
      state.zone->emplace(state.load + change, node);
    }
    state.load += change;
  }

  wire::Placement& placement_;
  const ConditionSource& get_condition_;
  std::map<std::string_view, Zone> zones_;
  std::vector<NodeState> nodes_;        // Indexed by NodeId.
  const std::vector<int> slot_counts_;  // Before the moves, of which a node receives at most one.
  std::vector<int> blocked_slots_;      // Those for which CompleteSlot has found no target.
  std::vector<uint64_t> slot_bytes_;
  std::set<int> loading_slots_;
  bool has_deferred_move_ = false;
};

// Finds augmenting paths: each slot on a path passes its primary role on to another of its
// replicas.
class PrimaryBalancer {
 public:
  PrimaryBalancer(wire::Placement& placement, const ConditionSource& get_condition)
      : primary_slots_(placement.next_node_id()) {
    for (int slot = 0; slot < placement.slots_size(); ++slot) {
      wire::ReplicaSet& replicas = *placement.mutable_slots(slot);
      if (!IsSettled(replicas, ServiceKind::kShard, GetSlot(placement, slot), get_condition)) {
        primary_slots_.clear();
        return;
      }
      primary_slots_[replicas.home_nodes(0)].push_back(&replicas);
    }
  }

  void BalancePrimaries() {
    size_t max_count = 0;
    for (const auto& slots : primary_slots_) max_count = std::max(max_count, slots.size());
    for (size_t count = max_count; count >= 2; --count) {
      visited_nodes_.clear();
      for (NodeId node = 0; node < primary_slots_.size(); ++node) {
        if (primary_slots_[node].size() == count && ShiftPrimary(node, count - 2)) {
          visited_nodes_.clear();
        }
      }
    }
  }

 private:
  // Moves one primary from `node` to a node that has at most `max_count`.
  bool ShiftPrimary(NodeId node, size_t max_count) {
    if (!visited_nodes_.insert(node).second) return false;
    for (const bool is_direct : {true, false}) {
      for (wire::ReplicaSet* replicas : primary_slots_[node]) {
        auto& homes = *replicas->mutable_home_nodes();
        for (NodeId& next : homes) {
          if (is_direct ? primary_slots_[next].size() > max_count
                        : !ShiftPrimary(next, max_count)) {
            continue;
          }
          std::erase(primary_slots_[node], replicas);
          primary_slots_[next].push_back(replicas);
          std::swap(homes[0], next);
          return true;
        }
      }
    }
    return false;
  }

  std::vector<std::vector<wire::ReplicaSet*>> primary_slots_;  // By NodeId; empty during a move.
  std::set<NodeId> visited_nodes_;
};

}  // namespace

void RebalanceForest(wire::Placement& placement, const ConditionSource& get_condition) {
  const auto get_forest = [&](NodeId node) {
    return get_condition({node, ServiceKind::kForest}, Slot());
  };
  wire::ReplicaSet& forest = *placement.mutable_forest();
  // A replica that waits may need another node to take over.
  const auto is_progressing = [](const ReplicaCondition& condition) {
    return IsLoading(condition) && !condition.is_waiting;
  };
  if (std::ranges::any_of(forest.nodes(), is_progressing, get_forest)) return;
  auto& homes = *forest.mutable_home_nodes();
  const auto find_leaving_node = [&] {
    return std::ranges::find_if(
        homes, [&](NodeId node) { return !GetRoles(*FindNode(placement, node)).forest; });
  };

  const uint64_t required_bytes =
      GetReplicaBytes(forest, ServiceKind::kForest, Slot(), get_condition);
  int remaining_move_count = 1 + homes.size() / 8;
  bool has_new_node = false;
  const std::vector<int> slot_counts = CountSlotsByNode(placement);
  for (const NodeId node : FindNodes(placement, &NodeRoles::forest)) {
    const ReplicaCondition condition = get_forest(node);
    if (std::ranges::count(homes, node) > 0) continue;
    if (condition.is_failed) {
      // Only a home node gets a substitute.
      if (std::cmp_less(homes.size(), kReplicaCount)) homes.Add(node);
      continue;
    }
    has_new_node = true;
    const bool has_memory =
        FindReplica(forest, node) ||
        GetFreeBytesForForest(placement, node, condition) >= required_bytes ||
        condition.proven_capacity.CanHoldReplicas(/*has_forest=*/true, slot_counts[node]);
    if (!condition.is_healthy || !has_memory || remaining_move_count-- <= 0) continue;
    // A position determines a cell, so the other nodes keep theirs.
    const auto leaving_node = find_leaving_node();
    *(leaving_node == homes.end() ? homes.Add() : &*leaving_node) = node;
  }
  const auto leaving_node = find_leaving_node();
  if (has_new_node || leaving_node == homes.end()) return;
  // In a smaller set no node takes over the position of a home that could not load its replica.
  const size_t min_home_count =
      FindReplica(forest, *leaving_node)
          ? kReplicaCount
          : std::min(kReplicaCount, FindNodes(placement, &NodeRoles::forest).size());
  if (std::cmp_less_equal(homes.size(), min_home_count)) return;
  *leaving_node = *homes.rbegin();
  homes.RemoveLast();
}

void RebalanceSlots(wire::Placement& placement, const ConditionSource& get_condition,
                    size_t max_loading_count) {
  if (SlotMover(placement, get_condition).StartMoves(max_loading_count)) {
    PrimaryBalancer(placement, get_condition).BalancePrimaries();
  }
}

void UnblockRoleExchange(wire::Placement& placement, const ConditionSource& get_condition) {
  auto& homes = *placement.mutable_forest()->mutable_home_nodes();
  const auto leaving_node = std::ranges::find_if(homes, [&](NodeId node) {
    const NodeRoles roles = GetRoles(*FindNode(placement, node));
    return roles.shard && !roles.forest;
  });
  // Only one leaves at a time, and at least two replicas remain.
  if (leaving_node == homes.end() || std::cmp_less(homes.size(), kReplicaCount) ||
      std::cmp_less(homes.size(), FindNodes(placement, &NodeRoles::forest).size())) {
    return;
  }
  bool is_settled = true;
  VisitReplicaSets(placement,
                   [&](const wire::ReplicaSet& replicas, ServiceKind service, Slot slot) {
                     is_settled &= IsSettled(replicas, service, slot, get_condition);
                   });
  const uint64_t forest_bytes =
      GetReplicaBytes(placement.forest(), ServiceKind::kForest, Slot(), get_condition);
  // The memory of the slots of `node` that the leaving node could take instead of the forest.
  const auto count_movable_bytes = [&](NodeId node) {
    const ReplicaCondition target = get_condition({*leaving_node, ServiceKind::kShard}, Slot());
    const uint64_t max_bytes = target.is_healthy ? target.free_memory_bytes + forest_bytes : 0;
    uint64_t movable_bytes = 0;
    for (int slot = 0; slot < placement.slots_size(); ++slot) {
      const wire::ReplicaSet& replicas = placement.slots(slot);
      if (!FindReplica(replicas, node) || FindReplica(replicas, *leaving_node)) continue;
      const uint64_t byte_count =
          GetReplicaBytes(replicas, ServiceKind::kShard, GetSlot(placement, slot), get_condition);
      if (movable_bytes + byte_count <= max_bytes) movable_bytes += byte_count;
    }
    return movable_bytes;
  };
  const auto waits_for_own_slots = [&](const wire::NodeInfo& node) {
    const ReplicaCondition condition = get_condition({node.id(), ServiceKind::kForest}, Slot());
    if (!GetRoles(node).forest || GetRoles(node).shard || !condition.is_healthy ||
        FindReplica(placement.forest(), node.id())) {
      return false;
    }
    const uint64_t movable_bytes = count_movable_bytes(node.id());
    return movable_bytes > 0 && condition.free_memory_bytes + movable_bytes >= forest_bytes;
  };
  if (!is_settled || std::ranges::none_of(placement.nodes(), waits_for_own_slots)) return;
  *leaving_node = *homes.rbegin();
  homes.RemoveLast();
}

}  // namespace spantree
