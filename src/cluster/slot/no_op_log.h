// The recent no-ops of one slot replica, in memory. A replica receives its updates without their
// versions, so it records indexes, and a forest replica converts them. Thread-safe.
#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "graph/update.h"
#include "wire/analysis.pb.h"

namespace spantree {

class NoOpLog {
 public:
  // Nothing is known about the updates up to `version`.
  explicit NoOpLog(Version version = {}, size_t max_bytes = 4 << 20)
      : first_version_(version + 1), max_bytes_(max_bytes) {}

  // `indexes` refer to this slot's `update_count` updates in (from_version, version].
  void AddBatch(Version from_version, Version version, uint64_t update_count,
                std::vector<uint32_t> indexes);
  // Sets first_version, and adds the batches that overlap `versions`.
  void FillResult(VersionRange versions, wire::NoOpReport::Slot& result) const;

 private:
  struct Batch {
    Version from_version;
    Version version;
    uint64_t update_count = 0;
    std::vector<uint32_t> indexes;

    size_t GetByteCount() const { return sizeof(Batch) + indexes.size() * sizeof(uint32_t); }
  };

  mutable std::mutex mutex_;
  Version first_version_;
  size_t max_bytes_;
  size_t byte_count_ = 0;
  std::deque<Batch> batches_;
};

}  // namespace spantree
