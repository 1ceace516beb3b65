#include "graph/slot.h"

#include <algorithm>

namespace spantree {

std::vector<Slot> ListOverlappingSlots(Slot slot, uint32_t slot_count) {
  const uint32_t first_index = slot.first_hash() * slot_count / kSlotHashCount;
  const uint32_t last_index = (slot.end_hash() - 1) * slot_count / kSlotHashCount;
  std::vector<Slot> slots;
  for (uint32_t index = first_index; index <= last_index; ++index) {
    slots.emplace_back(index, slot_count);
  }
  return slots;
}

void SlotCoverage::AddSlot(Slot slot) {
  uint64_t first_hash = slot.first_hash();
  uint64_t end_hash = slot.end_hash();
  auto range = first_hashes_.lower_bound(first_hash);
  while (range != first_hashes_.end() && range->second <= end_hash) {
    first_hash = std::min(first_hash, range->second);
    end_hash = std::max(end_hash, range->first);
    hash_count_ -= range->first - range->second;
    range = first_hashes_.erase(range);
  }
  first_hashes_.emplace_hint(range, end_hash, first_hash);
  hash_count_ += end_hash - first_hash;
}

bool SlotCoverage::OverlapsSlot(Slot slot) const {
  const auto range = first_hashes_.upper_bound(slot.first_hash());
  return range != first_hashes_.end() && range->second < slot.end_hash();
}

bool SlotCoverage::ContainsRange(uint64_t first_hash, uint64_t end_hash) const {
  const auto range = first_hashes_.lower_bound(end_hash);
  return range != first_hashes_.end() && range->second <= first_hash;
}

}  // namespace spantree
