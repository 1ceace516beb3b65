#include "cluster/topology/slot_resizer.h"

#include <algorithm>

#include "cluster/topology/rebalancer.h"

namespace spantree {
namespace {

// A new count reloads every link, so a small surplus is tolerated. A surplus node only lacks a
// primary, whereas a surplus slot makes one node search twice.
constexpr size_t kSlotsPerSurplusNode = 10;
constexpr size_t kNodesPerSurplusSlot = 20;
// For the puts during the resize, and so that a cancelled one does not start again at once.
constexpr double kMemoryMarginFactor = 1.25;

std::vector<NodeId> ListHomeNodes(const ReplicaSets& slots) {
  std::set<NodeId> nodes;
  for (const wire::ReplicaSet& replicas : slots) {
    nodes.insert(replicas.home_nodes().begin(), replicas.home_nodes().end());
  }
  return {nodes.begin(), nodes.end()};
}

bool AreSlotsSettled(const ReplicaSets& slots, const ConditionSource& get_condition) {
  for (int index = 0; index < slots.size(); ++index) {
    if (!IsSettled(slots[index], ServiceKind::kShard, Slot(index, slots.size()), get_condition)) {
      return false;
    }
  }
  return true;
}

bool AreNodesHealthy(const std::vector<NodeId>& nodes, const ConditionSource& get_condition) {
  return std::ranges::all_of(nodes, [&](NodeId node) {
    const ReplicaCondition condition = get_condition({node, ServiceKind::kShard}, Slot());
    return condition.is_healthy && !condition.is_stalled && !condition.is_lost;
  });
}

// The replicas that each node is still to get: those of the `slots` that have no nodes yet.
std::map<NodeId, int> CountPendingReplicas(const ReplicaSets& slots) {
  std::map<NodeId, int> replica_counts;
  for (const wire::ReplicaSet& replicas : slots) {
    if (!replicas.nodes().empty()) continue;
    for (const NodeId node : replicas.home_nodes()) ++replica_counts[node];
  }
  return replica_counts;
}

bool HasMemoryForSlots(const wire::Placement& placement, const ReplicaSets& slots,
                       double margin_factor, const ConditionSource& get_condition) {
  double total_bytes = 0;
  for (const Slot slot : ListSlots(placement)) {
    total_bytes += GetReplicaBytes(FindSlotReplicas(placement, slot), ServiceKind::kShard, slot,
                                   get_condition);
  }
  const double replica_bytes = margin_factor * total_bytes / slots.size();
  return std::ranges::all_of(CountPendingReplicas(slots), [&](const auto& entry) {
    const auto [node, count] = entry;
    return count * replica_bytes + GetHeadroomBytes(*FindNode(placement, node)) <
           get_condition({node, ServiceKind::kShard}, Slot()).free_memory_bytes;
  });
}

bool HasDiskSpaceForSlots(const wire::Placement& placement, const ReplicaSets& slots,
                          const ConditionSource& get_condition) {
  double total_bytes = 0;
  for (const Slot slot : ListSlots(placement)) {
    const NodeId primary = FindSlotReplicas(placement, slot).nodes(0);
    total_bytes += get_condition({primary, ServiceKind::kShard}, slot).checkpoint_bytes;
  }
  // A new checkpoint, and the copies of its sources, which extend up to one old slot to each side.
  const double replica_bytes =
      2 * total_bytes / slots.size() + 2 * total_bytes / placement.slots_size();
  return std::ranges::all_of(CountPendingReplicas(slots), [&](const auto& entry) {
    const auto [node, count] = entry;
    return count * replica_bytes <
           get_condition({node, ServiceKind::kShard}, Slot()).free_disk_bytes;
  });
}

bool StartResize(wire::Placement& placement, const ConditionSource& get_condition) {
  const std::vector<NodeId> shards = FindNodes(placement, &NodeRoles::shard);
  const size_t slot_count = ChooseSlotCount(placement.slots_size(), shards.size());
  // Missing replicas and the removal of a node are more urgent, and moves provide both sooner.
  if (placement.settings().slot_count() > 0 || std::cmp_equal(slot_count, placement.slots_size()) ||
      !HasAllHomeNodes(placement) ||
      !std::ranges::includes(shards, ListHomeNodes(placement.slots())) ||
      !AreNodesHealthy(shards, get_condition) ||
      !IsSettled(placement.forest(), ServiceKind::kForest, Slot(), get_condition) ||
      !AreSlotsSettled(placement.slots(), get_condition)) {
    return false;
  }
  ReplicaSets slots = PlaceSlots(placement, slot_count);
  for (wire::ReplicaSet& replicas : slots) replicas.clear_nodes();
  if (!HasMemoryForSlots(placement, slots, kMemoryMarginFactor, get_condition) ||
      !HasDiskSpaceForSlots(placement, slots, get_condition)) {
    return false;
  }
  *placement.mutable_next_slots() = std::move(slots);
  if (placement.founding_slot_count() == 0)
    placement.set_founding_slot_count(placement.slots_size());
  return true;
}

bool IsWaveLoading(const ReplicaSets& slots, const ConditionSource& get_condition) {
  for (int index = 0; index < slots.size() && !slots[index].nodes().empty(); ++index) {
    if (!IsSettled(slots[index], ServiceKind::kShard, Slot(index, slots.size()), get_condition)) {
      return true;
    }
  }
  return false;
}

// The log can be truncated between two waves.
void StartWave(ReplicaSets& slots, int max_loading_count) {
  for (wire::ReplicaSet& replicas : slots) {
    if (replicas.nodes().empty() && max_loading_count-- > 0) {
      *replicas.mutable_nodes() = replicas.home_nodes();
    }
  }
}

}  // namespace

// Slot i starts on the shard nodes of rank i, i + 1 and i + 2, which are in different cells.
ReplicaSets PlaceSlots(const wire::Placement& placement, size_t slot_count) {
  const std::vector<NodeId> shards = FindNodes(placement, &NodeRoles::shard);
  wire::Placement planned = placement;
  planned.clear_slots();
  for (size_t slot = 0; slot < slot_count; ++slot) {
    wire::ReplicaSet& replicas = *planned.add_slots();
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
  while (std::ranges::any_of(planned.slots(), has_moved)) {
    for (wire::ReplicaSet& replicas : *planned.mutable_slots()) {
      *replicas.mutable_nodes() = replicas.home_nodes();
    }
    RebalanceSlots(planned, get_condition, SIZE_MAX);
  }
  return std::move(*planned.mutable_slots());
}

size_t ChooseSlotCount(size_t slot_count, size_t shard_count) {
  const bool needs_split = shard_count > slot_count + slot_count / kSlotsPerSurplusNode;
  const bool needs_merge = slot_count > shard_count + shard_count / kNodesPerSurplusSlot;
  return shard_count > 0 && (needs_split || needs_merge) ? shard_count : slot_count;
}

void CancelObstructedResize(wire::Placement& placement, const ConditionSource& get_condition) {
  if (placement.next_slots().empty()) return;
  const std::vector<NodeId> shards = FindNodes(placement, &NodeRoles::shard);
  bool is_obstructed = !std::ranges::includes(shards, ListHomeNodes(placement.next_slots())) ||
                       ChooseSlotCount(placement.next_slots_size(), shards.size()) !=
                           static_cast<size_t>(placement.next_slots_size());
  VisitAssignedSlots(placement, [&](const wire::ReplicaSet& replicas, Slot slot) {
    for (const NodeId node : replicas.nodes()) {
      const ReplicaCondition condition = get_condition({node, ServiceKind::kShard}, slot);
      is_obstructed |= condition.is_failed || condition.is_stalled || condition.is_in_crash_loop ||
                       (condition.is_healthy && condition.free_memory_bytes == 0);
    }
  });
  if (is_obstructed) placement.clear_next_slots();
}

void CancelResizeWithoutMemory(wire::Placement& placement, const ConditionSource& get_condition) {
  if (!placement.next_slots().empty() && !IsWaveLoading(placement.next_slots(), get_condition) &&
      !HasMemoryForSlots(placement, placement.next_slots(), /*margin_factor=*/1, get_condition)) {
    placement.clear_next_slots();
  }
}

bool AdvanceResize(wire::Placement& placement, const ConditionSource& get_condition,
                   int max_loading_count) {
  if (!placement.retired_slots().empty()) {
    placement.clear_retired_slots();
    return true;
  }
  if (placement.next_slots().empty() && !StartResize(placement, get_condition)) return false;
  ReplicaSets& next_slots = *placement.mutable_next_slots();
  if (IsWaveLoading(next_slots, get_condition)) return true;
  if (CountPendingReplicas(next_slots).empty()) {
    placement.mutable_retired_slots()->Swap(placement.mutable_slots());
    placement.mutable_slots()->Swap(&next_slots);
  } else if (HasMemoryForSlots(placement, next_slots, /*margin_factor=*/1, get_condition)) {
    StartWave(next_slots, max_loading_count);
  }
  return true;
}

}  // namespace spantree
