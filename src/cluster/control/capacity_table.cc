#include "cluster/control/capacity_table.h"

#include <algorithm>
#include <bit>

namespace spantree {
namespace {

// Sizes within 1% count as equal: the memory of equal machines differs by some pages, and the mean
// slot size depends on which replicas serve.
uint64_t AddTolerance(uint64_t byte_count) { return byte_count + byte_count / 100; }

uint64_t RoundSizeDown(uint64_t byte_count) {
  return byte_count - byte_count % std::max<uint64_t>(std::bit_floor(byte_count) / 512, 1);
}

}  // namespace

void CapacityTable::RecordLoads(std::span<const NodeLoad> loads) {
  GraphSize size;
  uint64_t slot_bytes = 0;
  int slot_count = 0;
  for (const NodeLoad& load : loads) {
    // The lowest estimate, because a larger node has a larger history.
    if (load.forest_bytes > 0 && (size.forest_bytes == 0 || load.forest_bytes < size.forest_bytes))
      size.forest_bytes = load.forest_bytes;
    slot_bytes += load.slot_bytes;
    slot_count += load.slot_count;
  }
  size.mean_slot_bytes = slot_bytes / std::max(slot_count, 1);

  std::erase_if(served_sizes_, [&](const auto& entry) {
    const auto& [key, served_size] = entry;
    return (key.has_forest && size.forest_bytes > AddTolerance(served_size.forest_bytes)) ||
           (key.slot_count > 0 && size.mean_slot_bytes > AddTolerance(served_size.mean_slot_bytes));
  });
  for (const NodeLoad& load : loads) {
    // A replica that lags has not shown that it fits the current graph. Slots differ in size too,
    // but by less than the tolerance once they are large enough to fill a node.
    if (AddTolerance(load.slot_bytes) < load.slot_count * size.mean_slot_bytes) continue;
    served_sizes_[{load.limit_bytes, load.forest_bytes > 0, load.slot_count}] = size;
  }

  capacities_.clear();
  ProvenCapacity capacity;
  for (const auto& [key, served_size] : served_sizes_) {
    capacity.slot_count = std::max(capacity.slot_count, key.slot_count);
    if (key.has_forest)
      capacity.slot_count_with_forest = std::max(capacity.slot_count_with_forest, key.slot_count);
    capacities_[key.limit_bytes] = capacity;
  }
}

ProvenCapacity CapacityTable::GetCapacity(uint64_t limit_bytes) const {
  const auto next = capacities_.upper_bound(AddTolerance(limit_bytes));
  return next == capacities_.begin() ? ProvenCapacity() : std::prev(next)->second;
}

void CapacityTable::AddServedLoad(const LoadKey& key, const GraphSize& size,
                                  wire::OutageNotice& notice) {
  wire::OutageNotice::ServedLoad& load = *notice.add_served_loads();
  load.set_limit_bytes(key.limit_bytes);
  load.set_has_forest(key.has_forest);
  load.set_slot_count(key.slot_count);
  load.set_forest_bytes(size.forest_bytes);
  load.set_mean_slot_bytes(size.mean_slot_bytes);
}

void CapacityTable::FillNotice(wire::OutageNotice& notice) {
  notice_sizes_ = served_sizes_;
  for (const auto& [key, size] : notice_sizes_) AddServedLoad(key, size, notice);
}

void CapacityTable::FillStoredNotice(wire::OutageNotice& notice) const {
  for (const auto& [key, size] : notice_sizes_) {
    AddServedLoad(key, {RoundSizeDown(size.forest_bytes), RoundSizeDown(size.mean_slot_bytes)},
                  notice);
  }
}

void CapacityTable::HandleNotice(const wire::OutageNotice& notice) {
  if (notice.served_loads().empty()) return;
  served_sizes_.clear();
  for (const wire::OutageNotice::ServedLoad& load : notice.served_loads()) {
    const LoadKey key{load.limit_bytes(), load.has_forest(), load.slot_count()};
    served_sizes_[key] = {load.forest_bytes(), load.mean_slot_bytes()};
  }
  notice_sizes_ = served_sizes_;
}

}  // namespace spantree
