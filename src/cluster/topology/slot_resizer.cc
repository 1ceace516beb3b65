#include "cluster/topology/slot_resizer.h"

#include <algorithm>

#include "cluster/topology/rebalancer.h"

namespace spantree {
namespace {

// A new count reloads every link, so a small surplus is tolerated. A surplus node only lacks a
// primary, whereas a surplus slot makes one node search twice.
constexpr size_t kSlotsPerSurplusNode = 10;
constexpr size_t kNodesPerSurplusSlot = 20;
// Each slot adds a certificate to every epoch. Beyond this count, slots split only to give each
// shard node a replica. See journal/slot-resizing.md.
constexpr size_t kMaxSlotCountForSearch = 32;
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

bool HasSpaceForSlots(const wire::Placement& placement, const ReplicaSets& slots,
                      const ConditionSource& get_condition) {
  double memory_bytes = 0;
  double checkpoint_bytes = 0;
  for (const Slot slot : ListSlots(placement)) {
    const wire::ReplicaSet& replicas = FindSlotReplicas(placement, slot);
    memory_bytes += GetReplicaBytes(replicas, ServiceKind::kShard, slot, get_condition);
    checkpoint_bytes +=
        get_condition({replicas.nodes(0), ServiceKind::kShard}, slot).checkpoint_bytes;
  }
  const double replica_memory_bytes = kMemoryMarginFactor * memory_bytes / slots.size();
  // A new checkpoint, and the copies of its sources, which extend up to one old slot to each side.
  const double replica_disk_bytes =
      2 * checkpoint_bytes / slots.size() + 2 * checkpoint_bytes / placement.slots_size();
  std::map<NodeId, int> replica_counts;
  for (const wire::ReplicaSet& replicas : slots) {
    for (const NodeId node : replicas.home_nodes()) ++replica_counts[node];
  }
  return std::ranges::all_of(replica_counts, [&](const auto& entry) {
    const auto [node, count] = entry;
    const ReplicaCondition condition = get_condition({node, ServiceKind::kShard}, Slot());
    return count * replica_memory_bytes + GetHeadroomBytes(*FindNode(placement, node)) <
               condition.free_memory_bytes &&
           count * replica_disk_bytes < condition.free_disk_bytes;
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
  if (!HasSpaceForSlots(placement, slots, get_condition)) return false;
  for (wire::ReplicaSet& replicas : slots) replicas.clear_nodes();
  *placement.mutable_next_slots() = std::move(slots);
  if (placement.founding_slot_count() == 0)
    placement.set_founding_slot_count(placement.slots_size());
  return true;
}

// The log can be truncated between two waves. Returns false if all next slots are loaded.
bool LoadNextWave(ReplicaSets& slots, const ConditionSource& get_condition, int max_loading_count) {
  int started_count = 0;
  for (int index = 0; index < slots.size() && started_count < max_loading_count; ++index) {
    wire::ReplicaSet& replicas = slots[index];
    if (replicas.nodes().empty()) {
      *replicas.mutable_nodes() = replicas.home_nodes();
      ++started_count;
    } else if (!IsSettled(replicas, ServiceKind::kShard, Slot(index, slots.size()),
                          get_condition)) {
      return true;
    }
  }
  return started_count > 0;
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
  const size_t best_count = std::max(std::min(shard_count, kMaxSlotCountForSearch),
                                     (shard_count + kReplicaCount - 1) / kReplicaCount);
  if (best_count > slot_count + slot_count / kSlotsPerSurplusNode) return best_count;
  const bool needs_merge = slot_count > shard_count + shard_count / kNodesPerSurplusSlot;
  return shard_count > 0 && needs_merge ? shard_count : slot_count;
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
      is_obstructed |= condition.is_failed || condition.is_stalled ||
                       (condition.is_healthy && condition.free_memory_bytes == 0);
    }
  });
  if (is_obstructed) placement.clear_next_slots();
}

bool AdvanceResize(wire::Placement& placement, const ConditionSource& get_condition,
                   int max_loading_count) {
  if (!placement.retired_slots().empty()) {
    placement.clear_retired_slots();
    return true;
  }
  if (placement.next_slots().empty() && !StartResize(placement, get_condition)) return false;
  if (!LoadNextWave(*placement.mutable_next_slots(), get_condition, max_loading_count)) {
    placement.mutable_retired_slots()->Swap(placement.mutable_slots());
    placement.mutable_slots()->Swap(placement.mutable_next_slots());
  }
  return true;
}

}  // namespace spantree
