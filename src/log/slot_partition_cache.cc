#include "log/slot_partition_cache.h"

#include <algorithm>

#include "log/packed_updates.h"

namespace spantree {

size_t SlotPartitionCache::Partition::GetByteCount() const {
  return 3 * sizeof(*this) + encoded_updates.capacity() +
         end_offsets.capacity() * sizeof(end_offsets[0]);
}

void SlotPartitionCache::AppendUpdates(const Entry& entry, uint32_t slot, uint32_t slot_count,
                                       std::string& output) {
  const auto [position, is_new] = partitions_.try_emplace({entry.header.index, slot_count});
  auto& [encoded_updates, end_offsets] = position->second;
  if (is_new) {
    encoded_updates = UnpackUpdates(std::string(entry.GetBody()));
    slot_buffers_.resize(slot_count);
    AppendUpdatesBySlot(encoded_updates, slot_buffers_);
    encoded_updates.clear();
    for (uint32_t each = 0; each < slot_count; ++each) {
      if (slot_buffers_[each].empty()) continue;
      encoded_updates += slot_buffers_[each];
      end_offsets.emplace_back(each, encoded_updates.size());
      slot_buffers_[each].clear();
    }
    byte_count_ += position->second.GetByteCount();
    insertion_order_.push_back(position->first);
  }
  const auto end = std::ranges::lower_bound(end_offsets, std::pair(slot, uint32_t{0}));
  if (end == end_offsets.end() || end->first != slot) return;
  const uint32_t offset = end == end_offsets.begin() ? 0 : std::prev(end)->second;
  output.append(encoded_updates, offset, end->second - offset);
}

void SlotPartitionCache::EvictEntries() {
  for (; byte_count_ > max_bytes_; insertion_order_.pop_front()) {
    byte_count_ -= partitions_.extract(insertion_order_.front()).mapped().GetByteCount();
  }
}

}  // namespace spantree
