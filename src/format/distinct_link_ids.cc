#include "format/distinct_link_ids.h"

#include <utility>

#include "graph/check.h"
#include "graph/large_vector.h"

namespace spantree {

// MixBits is a bijection, so equal hashes mean equal ids.
void DistinctLinkIds::AddIds(std::span<const LinkId> ids) {
  for (size_t index = 0; index < ids.size(); ++index) {
    const uint64_t later_hash =
        MixBits(ids[std::min(index + kPrefetchDistance, ids.size() - 1)].value);
    const Partition& later_partition = partitions_[later_hash % partitions_.size()];
    __builtin_prefetch(&later_partition.slots[later_partition.GetHomeIndex(later_hash)]);

    ++row_count_;
    const uint64_t hash = MixBits(ids[index].value);
    const bool is_new = hash == 0 ? !std::exchange(has_zero_hash_, true)
                                  : partitions_[hash % partitions_.size()].InsertHash(hash);
    if (!is_new) {
      throw InputError(fmt::format("row {}: link_id {} appears twice; {}", row_count_, ids[index],
                                   kRepeatedLinkIdRemedy));
    }
  }
}

uint64_t& DistinctLinkIds::Partition::FindSlot(uint64_t hash) {
  size_t index = GetHomeIndex(hash);
  while (slots[index] != 0 && slots[index] != hash) index = (index + 1) & (slots.size() - 1);
  return slots[index];
}

bool DistinctLinkIds::Partition::InsertHash(uint64_t hash) {
  if (std::exchange(FindSlot(hash), hash) != 0) return false;
  if (5 * ++hash_count > 4 * slots.size()) {
    for (const uint64_t old_hash : std::exchange(slots, LargeArray<uint64_t>(2 * slots.size()))) {
      if (old_hash != 0) FindSlot(old_hash) = old_hash;
    }
  }
  return true;
}

}  // namespace spantree
