#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "forest/forest_view.h"
#include "log/witness.h"

namespace spantree {

// Passes the latest view from the forest service to the HTTP threads. Null while this node may not
// answer reads. Thread-safe.
class PublishedView {
 public:
  explicit PublishedView(const Witness& witness) : witness_(witness) {}

  std::shared_ptr<const ForestView> GetView() const {
    const std::scoped_lock lock(mutex_);
    return generation_ == witness_.generation() ? view_ : nullptr;
  }

  // The following views are withdrawn as soon as the Witness leaves `generation`.
  void StartGeneration(uint64_t generation) { generation_ = generation; }

  void SetView(std::shared_ptr<const ForestView> view) {
    const std::scoped_lock lock(mutex_);
    view_.swap(view);  // The previous view is released after the lock.
  }

  // Call it before SetView.
  void SetBaseVersion(Version base_version) { base_version_ = base_version; }
  // Call it after GetView. Only the forest service knows whether a restore has lost such a version.
  bool PrecedesRestore(Version version) const {
    return version < base_version_.load() && version != Version(0);
  }

 private:
  const Witness& witness_;
  std::atomic<uint64_t> generation_ = 0;
  std::atomic<Version> base_version_;
  mutable std::mutex mutex_;
  std::shared_ptr<const ForestView> view_;
};

}  // namespace spantree
