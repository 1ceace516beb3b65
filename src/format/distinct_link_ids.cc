#include "format/distinct_link_ids.h"

#include <utility>

#include "graph/check.h"
#include "graph/parallel_algorithms.h"

namespace spantree {

// With different sizes the partitions grow at different times, so the input never pauses for long.
DistinctLinkIds::DistinctLinkIds() {
  constexpr size_t kMinSlotCount = 32;
  for (size_t index = 0; index < partitions_.size(); ++index) {
    partitions_[index].slots = LargeArray<uint64_t>(kMinSlotCount + index % kMinSlotCount);
  }
}

// HashClientId is a bijection, so equal hashes mean equal ids.
void DistinctLinkIds::AddIds(std::span<const LinkId> ids) {
  std::vector<uint64_t> hashes(ids.size());
  std::ranges::transform(ids, hashes.begin(), [](LinkId id) { return HashClientId(id.value); });
  const size_t task_count =
      std::clamp<size_t>(ids.size() / kScanGrainSize, 1, GetComputeThreadCount());
  std::vector<size_t> repeated_indexes(task_count);
  RunInParallel(task_count, [&](size_t task) {
    repeated_indexes[task] = InsertHashes(hashes, partitions_.size() * task / task_count,
                                          partitions_.size() * (task + 1) / task_count);
  });
  if (const size_t index = std::ranges::min(repeated_indexes); index < ids.size()) {
    row_count_ += index + 1;
    throw InputError(fmt::format("row {}: link_id {} appears twice; {}", row_count_, ids[index],
                                 kRepeatedLinkIdRemedy));
  }
  row_count_ += ids.size();
}

size_t DistinctLinkIds::InsertHashes(std::span<const uint64_t> hashes, size_t begin, size_t end) {
  UninitializedVector<uint32_t> indexes(hashes.size());
  size_t count = 0;
  for (uint32_t index = 0; index < hashes.size(); ++index) {
    indexes[count] = index;
    count += hashes[index] % partitions_.size() - begin < end - begin ? 1 : 0;
  }
  for (size_t rank = 0; rank < count; ++rank) {
    const uint64_t later_hash = hashes[indexes[std::min(rank + kPrefetchDistance, count - 1)]];
    const Partition& later_partition = partitions_[later_hash % partitions_.size()];
    __builtin_prefetch(&later_partition.slots[later_partition.GetHomeIndex(later_hash)]);

    const uint64_t hash = hashes[indexes[rank]];
    const bool is_new = hash == 0 ? !std::exchange(has_zero_hash_, true)
                                  : partitions_[hash % partitions_.size()].InsertHash(hash);
    if (!is_new) return indexes[rank];
  }
  return hashes.size();
}

uint64_t& DistinctLinkIds::Partition::FindSlot(uint64_t hash) {
  size_t index = GetHomeIndex(hash);
  while (slots[index] != 0 && slots[index] != hash) {
    if (++index == slots.size()) index = 0;
  }
  return slots[index];
}

bool DistinctLinkIds::Partition::InsertHash(uint64_t hash) {
  if (std::exchange(FindSlot(hash), hash) != 0) return false;
  if (5 * ++hash_count > 4 * slots.size()) {
    // Reading a fresh page first would map it twice, and interrupt the other threads.
    LargeArray<uint64_t> new_slots(2 * slots.size(), Contents::kArbitrary);
    std::ranges::fill(new_slots, 0);
    for (const uint64_t old_hash : std::exchange(slots, std::move(new_slots))) {
      if (old_hash != 0) FindSlot(old_hash) = old_hash;
    }
  }
  return true;
}

}  // namespace spantree
