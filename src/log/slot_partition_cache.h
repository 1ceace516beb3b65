// Recently read log entries, divided by slot. When many slot replicas catch up together, as after a
// cell's failure or a restart of the cluster, each entry is then loaded and decoded only once.
#pragma once

#include <deque>
#include <map>

#include "log/log_header.h"

namespace spantree {

class SlotPartitionCache {
 public:
  explicit SlotPartitionCache(size_t max_bytes) : max_bytes_(max_bytes) {}

  bool ContainsEntry(const Entry& entry, uint32_t slot_count) const {
    return partitions_.contains({entry.header.index, slot_count});
  }
  // Appends the encoded updates of `slot` to `output`. `entry` must be committed, and needs its
  // payload unless ContainsEntry.
  void AppendUpdates(const Entry& entry, uint32_t slot, uint32_t slot_count, std::string& output);
  // Evicts the oldest entries down to the byte limit.
  void EvictEntries();

 private:
  using Key = std::pair<LogIndex, uint32_t>;  // With the slot count.
  struct Partition {
    std::string encoded_updates;  // By slot, then by version.
    // Where the updates of each slot that has any end.
    std::vector<std::pair<uint32_t, uint32_t>> end_offsets;

    size_t GetByteCount() const;
  };

  const size_t max_bytes_;
  size_t byte_count_ = 0;
  std::map<Key, Partition> partitions_;
  std::deque<Key> insertion_order_;
  std::vector<std::string> slot_buffers_;  // Empty between calls; they keep their capacity.
};

}  // namespace spantree
