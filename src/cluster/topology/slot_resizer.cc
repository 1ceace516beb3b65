#include "cluster/topology/slot_resizer.h"

#include <algorithm>
#include <set>

namespace spantree {
namespace {

using wire::ReplicaSet;

// A new count reloads every link, so a small surplus is tolerated. A surplus node only lacks a
// primary, whereas a surplus slot makes one node search twice.
constexpr size_t kSlotsPerSurplusNode = 10;
constexpr size_t kNodesPerSurplusSlot = 20;

// Returns true if it has deleted any.
bool DeleteSlots(wire::Placement& placement, const auto& predicate) {
  auto& slots = *placement.mutable_slots();
  const int previous_count = slots.size();
  slots.erase(std::remove_if(slots.begin(), slots.end(), predicate), slots.end());
  return slots.size() < previous_count;
}

bool HasTargetCount(const wire::Placement& placement, const ReplicaSet& replicas) {
  return Slot(replicas.slot()).count() == placement.target_slot_count();
}

void UpdateTargetCount(wire::Placement& placement) {
  const size_t shard_count = FindNodes(placement, &NodeRoles::shard).size();
  if (shard_count == placement.planned_shard_count()) return;
  placement.set_planned_shard_count(shard_count);
  const size_t slot_count = placement.target_slot_count();
  if (shard_count > slot_count + slot_count / kSlotsPerSurplusNode ||
      slot_count > shard_count + shard_count / kNodesPerSurplusSlot) {
    placement.set_target_slot_count(shard_count);
  }
}

// Returns nullopt while no slot that overlaps `slot` is loaded.
std::optional<uint64_t> EstimateBytes(const wire::Placement& placement, Slot slot,
                                      const ConditionSource& get_condition) {
  std::optional<uint64_t> byte_count;
  for (const ReplicaSet& replicas : placement.slots()) {
    const Slot source(replicas.slot());
    if (!source.Overlaps(slot)) continue;
    for (const NodeId node : replicas.nodes()) {
      const ReplicaCondition condition = get_condition({node, ServiceKind::kShard}, source);
      if (!condition.has_replica) continue;
      byte_count =
          std::max(byte_count.value_or(0), condition.memory_bytes * source.count() / slot.count());
    }
  }
  return byte_count;
}

// Places the new slots like those of a new cluster: on consecutive shard nodes, which are in
// different cells, and each slot one node after the previous one. Zones and memory take precedence.
class SlotPlacer {
 public:
  SlotPlacer(wire::Placement& placement, const ConditionSource& get_condition)
      : placement_(placement), get_condition_(get_condition) {
    std::vector<uint64_t> reserved_bytes(placement.next_node_id());
    std::vector<size_t> loads(placement.next_node_id());
    std::vector<uint64_t> hash_counts(placement.next_node_id());
    ReserveMemory(placement.forest(), ServiceKind::kForest, reserved_bytes);
    for (const ReplicaSet& replicas : placement.slots()) {
      ReserveMemory(replicas, ServiceKind::kShard, reserved_bytes);
      for (const NodeId node : replicas.home_nodes()) {
        loads[node] += HasTargetCount(placement, replicas) ? 1 : 0;
        hash_counts[node] += kSlotHashCount / Slot(replicas.slot()).count();
      }
    }
    const std::vector<NodeId> shards = FindNodes(placement, &NodeRoles::shard);
    replica_count_ = std::min(kReplicaCount, shards.size());
    for (const NodeId node : shards) {
      const ReplicaCondition condition = get_condition({node, ServiceKind::kShard}, Slot());
      if (!condition.is_healthy || condition.free_memory_bytes < reserved_bytes[node]) continue;
      ring_.push_back({node, FindNode(placement, node)->zone(),
                       condition.free_memory_bytes - reserved_bytes[node], loads[node]});
    }
    // From the emptiest node on, the later waves reach nodes that the earlier ones have emptied.
    std::ranges::rotate(ring_, std::ranges::min_element(ring_, {}, [&](const Candidate& each) {
                          return hash_counts[each.node];
                        }));
  }

  // Returns false if too few nodes have `byte_count` bytes of free memory.
  bool AddSlot(Slot slot, uint64_t byte_count) {
    if (slot.index() > 0) RotateRingPast(Slot(slot.index() - 1, slot.count()));
    ReplicaSet replicas;
    replicas.set_slot(slot.value);
    replicas.set_state(ReplicaSet::LOADING);
    while (std::cmp_less(replicas.nodes_size(), replica_count_)) {
      Candidate* candidate = ChooseNode(replicas, byte_count);
      if (candidate == nullptr) return false;
      candidate->free_bytes -= byte_count;
      ++candidate->load;
      replicas.add_nodes(candidate->node);
      replicas.add_home_nodes(candidate->node);
    }
    *placement_.add_slots() = std::move(replicas);
    auto& slots = *placement_.mutable_slots();
    std::sort(slots.pointer_begin(), slots.pointer_end(),
              [](const auto* left, const auto* right) { return left->slot() < right->slot(); });
    return true;
  }

 private:
  struct Candidate {
    NodeId node;
    std::string_view zone;
    uint64_t free_bytes;
    size_t load;  // Its slots of the target count.
  };

  // A node's report does not include the replicas that it has yet to load.
  void ReserveMemory(const ReplicaSet& replicas, ServiceKind service,
                     std::vector<uint64_t>& reserved_bytes) const {
    const uint64_t byte_count = GetReplicaBytes(replicas, service, get_condition_);
    std::set<NodeId> nodes(replicas.nodes().begin(), replicas.nodes().end());
    nodes.insert(replicas.home_nodes().begin(), replicas.home_nodes().end());
    for (const NodeId node : nodes) {
      if (!get_condition_({node, service}, Slot(replicas.slot())).has_replica) {
        reserved_bytes[node] += byte_count;
      }
    }
  }

  void RotateRingPast(Slot slot) {
    const NodeId primary = FindSlotReplicas(placement_, slot).home_nodes(0);
    std::ranges::sort(ring_, {}, [primary](const Candidate& each) {
      return std::pair(each.node <= primary, each.node);
    });
  }

  Candidate* ChooseNode(const ReplicaSet& replicas, uint64_t byte_count) {
    std::vector<std::string_view> zones;
    for (const NodeId node : replicas.nodes())
      zones.emplace_back(FindNode(placement_, node)->zone());
    Candidate* best = nullptr;
    std::pair<size_t, size_t> best_cost(SIZE_MAX, SIZE_MAX);
    for (Candidate& each : ring_) {
      const std::pair<size_t, size_t> cost(std::ranges::count(zones, each.zone),
                                           std::max(each.load + 1, replica_count_));
      if (cost >= best_cost || each.free_bytes < byte_count || FindReplica(replicas, each.node))
        continue;
      best = &each;
      best_cost = cost;
    }
    return best;
  }

  wire::Placement& placement_;
  const ConditionSource& get_condition_;
  size_t replica_count_ = 0;
  std::vector<Candidate> ring_;  // The healthy shard nodes, the most preferred first.
};

}  // namespace

void CompleteSlotWave(wire::Placement& placement, const ConditionSource& get_condition) {
  const auto count_replicas = [&](const ReplicaSet& replicas, bool ReplicaCondition::* flag) {
    return std::ranges::count_if(replicas.nodes(), [&](NodeId node) {
      return get_condition({node, ServiceKind::kShard}, Slot(replicas.slot())).*flag;
    });
  };
  DeleteSlots(placement, [&](const ReplicaSet& replicas) {
    return replicas.state() == ReplicaSet::LOADING &&
           count_replicas(replicas, &ReplicaCondition::is_failed) > 0;
  });
  SlotCoverage coverage;
  for (ReplicaSet& replicas : *placement.mutable_slots()) {
    if (!HasTargetCount(placement, replicas)) continue;
    if (replicas.state() == ReplicaSet::LOADING &&
        count_replicas(replicas, &ReplicaCondition::has_replica) == replicas.nodes_size()) {
      replicas.set_state(ReplicaSet::ACTIVE);
    }
    if (replicas.state() == ReplicaSet::ACTIVE) coverage.AddSlot(Slot(replicas.slot()));
  }
  for (ReplicaSet& replicas : *placement.mutable_slots()) {
    if (!HasTargetCount(placement, replicas) && coverage.ContainsSlot(Slot(replicas.slot()))) {
      replicas.set_state(ReplicaSet::RETIRED);
    }
  }
}

bool ResizeSlots(wire::Placement& placement, const ConditionSource& get_condition,
                 size_t max_loading_count) {
  UpdateTargetCount(placement);
  const auto is_loading = [](const ReplicaSet& replicas) {
    return replicas.state() == ReplicaSet::LOADING;
  };
  const bool has_deleted_slots = DeleteSlots(placement, [&](const ReplicaSet& replicas) {
    return replicas.state() == ReplicaSet::RETIRED ||
           (is_loading(replicas) && !HasTargetCount(placement, replicas));
  });
  // Between two waves the nodes free their memory, and the log can be truncated.
  if (has_deleted_slots || std::ranges::any_of(placement.slots(), is_loading)) return true;

  std::vector<Slot> missing_slots =
      ListOverlappingSlots(kWholeHashSpace, placement.target_slot_count());
  std::erase_if(missing_slots,
                [&](Slot slot) { return !FindSlotReplicas(placement, slot).nodes().empty(); });
  if (missing_slots.empty()) return false;
  missing_slots.resize(std::min(missing_slots.size(), max_loading_count));
  SlotPlacer placer(placement, get_condition);
  for (const Slot slot : missing_slots) {
    const std::optional<uint64_t> byte_count = EstimateBytes(placement, slot, get_condition);
    if (!byte_count) break;
    if (!placer.AddSlot(slot, *byte_count)) return slot != missing_slots.front();
  }
  return true;
}

}  // namespace spantree
