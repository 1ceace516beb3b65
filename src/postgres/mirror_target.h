// Tells the tree mirror's thread what the table follower has validated.
#pragma once

#include <mutex>

#include "postgres/connection.h"
#include "postgres/row_change.h"

namespace spantree::postgres {

// The cluster has a whole copy of the table on `server`, whose keys have `format`.
struct MirrorTarget {
  ServerIdentity server;
  uint64_t cluster_id = 0;
  RowFormat format;

  friend bool operator==(const MirrorTarget&, const MirrorTarget&) = default;
};

// Thread-safe. The mirror writes nothing while there is no target.
class SharedMirrorTarget {
 public:
  std::optional<MirrorTarget> GetTarget() const {
    const std::lock_guard lock(mutex_);
    return target_;
  }
  void SetTarget(std::optional<MirrorTarget> target) {
    const std::lock_guard lock(mutex_);
    target_ = std::move(target);
  }

 private:
  mutable std::mutex mutex_;
  std::optional<MirrorTarget> target_;
};

}  // namespace spantree::postgres
