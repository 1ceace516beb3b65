#include "cluster/topology/slot_resizer.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "cluster/topology/rebalancer.h"
#include "io/checkpoint_transfer.h"

namespace spantree {
namespace {

// A new count reloads every link, so a small surplus is tolerated. A surplus node only lacks a
// primary, whereas a surplus slot makes one node search twice.
constexpr size_t kSlotsPerSurplusNode = 10;
constexpr size_t kNodesPerSurplusSlot = 20;
// For the puts during the resize, and for the memory that a node needs besides the links.
constexpr double kMemoryMarginFactor = 1.25;
// By default the delay after a cancellation grows from 15 s to 32 minutes.
constexpr int kFirstDelaysPerReplacementTimeout = 4;
constexpr uint32_t kMaxDelayDoublingCount = 7;
// The replicas of this many next slots can download one active slot at a time.
constexpr int kMaxLoadingCountPerSource = CheckpointServer::kMaxPinCount / kReplicaCount;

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

// What one replica of a new slot needs.
struct ReplicaSize {
  double memory_bytes = 0;
  double disk_bytes = 0;
};

ReplicaSize EstimateReplicaSize(const wire::Placement& placement, size_t slot_count,
                                const ConditionSource& get_condition) {
  double memory_bytes = 0;
  double checkpoint_bytes = 0;
  for (const Slot slot : ListSlots(placement)) {
    const wire::ReplicaSet& replicas = FindSlotReplicas(placement, slot);
    memory_bytes += GetReplicaBytes(replicas, ServiceKind::kShard, slot, get_condition);
    checkpoint_bytes +=
        get_condition({replicas.nodes(0), ServiceKind::kShard}, slot).checkpoint_bytes;
  }
  // A new checkpoint, and the copies of its sources, which extend up to one old slot to each side.
  return {memory_bytes / slot_count,
          2 * checkpoint_bytes / slot_count + 2 * checkpoint_bytes / placement.slots_size()};
}

// The further replicas that `node` has the space for. It has a fractional part.
double ComputeCapacity(const wire::Placement& placement, NodeId node, const ReplicaSize& size,
                       const ConditionSource& get_condition) {
  const ReplicaCondition condition = get_condition({node, ServiceKind::kShard}, Slot());
  const double memory_bytes = static_cast<double>(condition.free_memory_bytes) -
                              static_cast<double>(GetHeadroomBytes(*FindNode(placement, node)));
  const double capacity = memory_bytes / std::max(size.memory_bytes, 1.0);
  if (size.disk_bytes == 0) return capacity;
  return std::min(capacity, condition.free_disk_bytes / size.disk_bytes);
}

bool HasSpaceForSlots(const wire::Placement& placement, const ReplicaSets& slots,
                      const ReplicaSize& size, const ConditionSource& get_condition) {
  return std::ranges::all_of(CountPendingReplicas(slots), [&](const auto& entry) {
    const auto [node, replica_count] = entry;
    // A node that has died during the resize gets substitutes.
    return !get_condition({node, ServiceKind::kShard}, Slot()).is_healthy ||
           replica_count <= ComputeCapacity(placement, node, size, get_condition);
  });
}

// A lack of disk space needs no check, since it cancels the resize.
bool HasMemoryForNextSlots(const wire::Placement& placement, const ConditionSource& get_condition) {
  const ReplicaSize size =
      EstimateReplicaSize(placement, placement.next_slots_size(), get_condition);
  return HasSpaceForSlots(placement, placement.next_slots(), {size.memory_bytes}, get_condition);
}

size_t CountShardZones(const wire::Placement& placement) {
  std::set<std::string_view> zones;
  for (const wire::NodeInfo& node : placement.nodes()) {
    if (GetRoles(node).shard) zones.insert(node.zone());
  }
  return std::min(zones.size(), kReplicaCount);
}

// Uses the largest set of shard nodes that have the space for equal shares, so that a full node
// does not prevent its own relief. The replicas spread to the other nodes after the switch. Returns
// no slots if there is no such set, or if it lacks a zone that the replicas need.
ReplicaSets PlaceSlotsByCapacity(wire::Placement placement, size_t slot_count,
                                 const ReplicaSize& size, const ConditionSource& get_condition) {
  std::multimap<double, wire::NodeInfo*> shards;  // By capacity.
  for (wire::NodeInfo& node : *placement.mutable_nodes()) {
    if (!GetRoles(node).shard) continue;
    shards.emplace(ComputeCapacity(placement, node.id(), size, get_condition), &node);
  }
  const size_t zone_count = CountShardZones(placement);
  const size_t replica_count = std::min(kReplicaCount, shards.size());
  for (; shards.size() >= replica_count && CountShardZones(placement) == zone_count;
       shards.erase(shards.begin())) {
    const auto [capacity, node] = *shards.begin();
    if (capacity >= std::ceil(1.0 * replica_count * slot_count / shards.size())) {
      return PlaceSlots(placement, slot_count);
    }
    SetRoles(*node, {});
  }
  return {};
}

struct Obstacle {
  std::string cause;  // Completes "cancelled because".
  bool lacks_memory = false;
};

void CancelResize(wire::Placement& placement, const Obstacle& obstacle) {
  placement.clear_next_slots();
  wire::ResizeBackoff& backoff = *placement.mutable_resize_backoff();
  backoff.set_slot_count(placement.slots_size());
  backoff.set_shard_count(FindNodes(placement, &NodeRoles::shard).size());
  backoff.set_cancellation_count(backoff.cancellation_count() + 1);
  backoff.set_memory_cancellation_count(backoff.memory_cancellation_count() +
                                        obstacle.lacks_memory);
  backoff.set_cause(obstacle.cause);
}

// `condition` is that of the replica of `slot` on `node`.
std::optional<Obstacle> FindObstacle(const wire::Placement& placement, NodeId node, Slot slot,
                                     const ReplicaCondition& condition) {
  if (!IsActiveSlot(placement, slot) && !condition.is_failed) {
    if (condition.is_healthy && condition.free_memory_bytes == 0) {
      return Obstacle{fmt::format("node {} lacks memory", node), /*lacks_memory=*/true};
    }
    if ((condition.is_healthy || condition.is_stalled) && condition.free_disk_bytes == 0) {
      return Obstacle{fmt::format("node {} lacks disk space", node)};
    }
  }
  // The load of both counts may be the cause, and would then crash a substitute too.
  if (condition.is_in_crash_loop) return Obstacle{fmt::format("node {} restarts repeatedly", node)};
  if (condition.has_stall_timed_out && !condition.is_failed) {
    return Obstacle{fmt::format("slot {} makes no progress on node {}", slot, node)};
  }
  return std::nullopt;
}

bool StartResize(wire::Placement& placement, const ConditionSource& get_condition) {
  const std::vector<NodeId> shards = FindNodes(placement, &NodeRoles::shard);
  const size_t slot_count = ChooseSlotCount(placement.slots_size(), shards.size());
  // Missing replicas and the removal of a node are more urgent, and moves provide both sooner.
  if (placement.settings().slot_count() > 0 || std::cmp_equal(slot_count, placement.slots_size()) ||
      !placement.resize_backoff().cause().empty() || !HasAllHomeNodes(placement) ||
      !std::ranges::includes(shards, ListHomeNodes(placement.slots())) ||
      !AreNodesHealthy(shards, get_condition) ||
      !IsSettled(placement.forest(), ServiceKind::kForest, Slot(), get_condition) ||
      !AreSlotsSettled(placement.slots(), get_condition)) {
    return false;
  }
  ReplicaSize size = EstimateReplicaSize(placement, slot_count, get_condition);
  size.memory_bytes *=
      std::pow(kMemoryMarginFactor, 1 + placement.resize_backoff().memory_cancellation_count());
  ReplicaSets slots = PlaceSlotsByCapacity(placement, slot_count, size, get_condition);
  for (wire::ReplicaSet& replicas : slots) replicas.clear_nodes();
  // The zones can make the shares unequal.
  if (slots.empty() || !HasSpaceForSlots(placement, slots, size, get_condition)) return false;
  *placement.mutable_next_slots() = std::move(slots);
  if (placement.founding_slot_count() == 0)
    placement.set_founding_slot_count(placement.slots_size());
  return true;
}

bool IsWaveLoading(const ReplicaSets& slots, const ConditionSource& get_condition) {
  for (int index = 0; index < slots.size() && !slots[index].nodes().empty(); ++index) {
    // Unlike IsSettled, it accepts substitutes.
    const auto is_loaded = [&](NodeId node) {
      return get_condition({node, ServiceKind::kShard}, Slot(index, slots.size())).has_replica;
    };
    if (std::ranges::count_if(slots[index].nodes(), is_loaded) < slots[index].home_nodes_size()) {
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

bool CancelObstructedResize(wire::Placement& placement, const ConditionSource& get_condition,
                            bool is_log_nearly_full) {
  const std::vector<NodeId> shards = FindNodes(placement, &NodeRoles::shard);
  if (std::cmp_not_equal(placement.resize_backoff().shard_count(), shards.size()) ||
      std::cmp_not_equal(placement.resize_backoff().slot_count(), placement.slots_size())) {
    placement.clear_resize_backoff();
  }
  if (placement.next_slots().empty()) return false;
  // This is no failure, so it needs no backoff.
  if (!std::ranges::includes(shards, ListHomeNodes(placement.next_slots())) ||
      std::cmp_not_equal(ChooseSlotCount(placement.next_slots_size(), shards.size()),
                         placement.next_slots_size())) {
    placement.clear_next_slots();
    return true;
  }
  std::optional<Obstacle> obstacle;
  if (is_log_nearly_full) obstacle = {"the log's disk is nearly full"};
  VisitAssignedSlots(placement, [&](const wire::ReplicaSet& replicas, Slot slot) {
    for (const NodeId node : replicas.nodes()) {
      if (obstacle) return;
      obstacle =
          FindObstacle(placement, node, slot, get_condition({node, ServiceKind::kShard}, slot));
    }
  });
  if (obstacle) CancelResize(placement, *obstacle);
  return obstacle.has_value();
}

void CancelResizeWithoutSubstitute(wire::Placement& placement,
                                   const ConditionSource& get_condition) {
  if (placement.next_slots().empty()) return;
  std::optional<Obstacle> obstacle;
  VisitAssignedSlots(placement, [&](const wire::ReplicaSet& replicas, Slot slot) {
    const auto is_working = [&](NodeId node) {
      return !get_condition({node, ServiceKind::kShard}, slot).is_failed;
    };
    if (std::ranges::count_if(replicas.nodes(), is_working) < replicas.home_nodes_size()) {
      obstacle = {fmt::format("no node can replace a failed replica of slot {}", slot)};
    }
  });
  if (obstacle) CancelResize(placement, *obstacle);
}

void CancelResizeWithoutMemory(wire::Placement& placement, const ConditionSource& get_condition) {
  if (!placement.next_slots().empty() && !IsWaveLoading(placement.next_slots(), get_condition) &&
      !HasMemoryForNextSlots(placement, get_condition)) {
    CancelResize(placement,
                 {"the nodes lack the memory for the remaining slots", /*lacks_memory=*/true});
  }
}

Duration GetResizeDelay(const wire::ResizeBackoff& backoff, Duration replacement_timeout) {
  // A lack of memory raises the memory for the next start instead.
  const uint32_t failure_count = backoff.cancellation_count() - backoff.memory_cancellation_count();
  if (failure_count == 0) return {};
  return replacement_timeout / kFirstDelaysPerReplacementTimeout *
         (1 << std::min(failure_count - 1, kMaxDelayDoublingCount));
}

bool AdvanceResize(wire::Placement& placement, const ConditionSource& get_condition,
                   int max_loading_count, bool can_start) {
  if (!placement.retired_slots().empty()) {
    // A forest node coordinates epochs and runs slot queries with the slots of its own map.
    const auto uses_retired_slots = [&](NodeId node) {
      const ReplicaCondition condition = get_condition({node, ServiceKind::kForest}, Slot());
      return condition.has_outdated_map && !condition.is_lost;
    };
    if (std::ranges::none_of(placement.forest().nodes(), uses_retired_slots)) {
      placement.clear_retired_slots();
    }
    return true;
  }
  if (placement.next_slots().empty() && !(can_start && StartResize(placement, get_condition)))
    return false;
  ReplicaSets& next_slots = *placement.mutable_next_slots();
  if (IsWaveLoading(next_slots, get_condition)) return true;
  if (CountPendingReplicas(next_slots).empty()) {
    placement.mutable_retired_slots()->Swap(placement.mutable_slots());
    placement.mutable_slots()->Swap(&next_slots);
    placement.clear_resize_backoff();
  } else if (HasMemoryForNextSlots(placement, get_condition)) {
    if (next_slots.size() > kMaxLoadingCountPerSource * placement.slots_size()) {
      max_loading_count = std::min(max_loading_count, kMaxLoadingCountPerSource);
    }
    StartWave(next_slots, max_loading_count);
  }
  return true;
}

}  // namespace spantree
