#include "cluster/topology/slot_table.h"

#include <algorithm>

namespace spantree {

void UpgradeSlots(wire::Placement& placement) {
  if (placement.founding_slot_count() > 0) return;
  const int slot_count = placement.slots_size();
  placement.set_founding_slot_count(slot_count);
  placement.set_target_slot_count(slot_count);
  for (int index = 0; index < slot_count; ++index) {
    placement.mutable_slots(index)->set_slot(Slot(index, slot_count).value);
  }
}

const wire::ReplicaSet& FindSlotReplicas(const wire::Placement& placement, Slot slot) {
  const auto found =
      std::ranges::lower_bound(placement.slots(), slot.value, {}, &wire::ReplicaSet::slot);
  const bool is_listed = found != placement.slots().end() && found->slot() == slot.value;
  return is_listed ? *found : wire::ReplicaSet::default_instance();
}

std::vector<Slot> ListActiveSlots(const wire::Placement& placement) {
  std::vector<Slot> slots;
  for (const wire::ReplicaSet& replicas : placement.slots()) {
    if (replicas.state() == wire::ReplicaSet::ACTIVE) slots.emplace_back(replicas.slot());
  }
  std::ranges::sort(slots, {}, [](Slot slot) { return std::pair(slot.first_hash(), slot); });
  std::vector<Slot> outer_slots;
  for (const Slot slot : slots) {
    if (outer_slots.empty() || slot.end_hash() > outer_slots.back().end_hash()) {
      outer_slots.push_back(slot);
    }
  }
  return outer_slots;
}

std::vector<RangeSource> ListRangeSources(
    const google::protobuf::RepeatedPtrField<wire::ReplicaSet>& slots, uint64_t hash,
    size_t rotation) {
  std::vector<RangeSource> sources;
  std::vector<RangeSource> primaries;
  for (const wire::ReplicaSet& replicas : slots) {
    const Slot slot(replicas.slot());
    if (replicas.state() == wire::ReplicaSet::LOADING || hash < slot.first_hash() ||
        hash >= slot.end_hash()) {
      continue;
    }
    for (const NodeId node : replicas.nodes()) {
      (node == replicas.nodes(0) ? primaries : sources).push_back({slot, node});
    }
  }
  if (!sources.empty()) std::ranges::rotate(sources, sources.begin() + rotation % sources.size());
  sources.insert(sources.end(), primaries.begin(), primaries.end());
  return sources;
}

std::string GetSlotCheckpointName(const wire::Placement& placement, Slot slot) {
  return slot.count() == placement.founding_slot_count()
             ? fmt::format("slot-{}.checkpoint", slot.index())
             : fmt::format("slot-{}-of-{}.checkpoint", slot.index(), slot.count());
}

}  // namespace spantree
