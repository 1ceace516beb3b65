#pragma once

#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "graph/splice.h"

namespace spantree {

// Passes splices from a store to its running job. Thread-safe.
class SpliceQueue {
 public:
  void PushSplice(std::shared_ptr<const Splice> splice) {
    const std::scoped_lock lock(mutex_);
    splices_.push_back(std::move(splice));
  }

  // Removes all splices, and returns them oldest first.
  std::vector<std::shared_ptr<const Splice>> TakeSplices() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(splices_, {});
  }

 private:
  std::mutex mutex_;
  std::vector<std::shared_ptr<const Splice>> splices_;
};

}  // namespace spantree
