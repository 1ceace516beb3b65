#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "forest/forest_view.h"
#include "io/runtime.h"
#include "log/witness.h"

namespace spantree {

// A view at `min_version` or later may answer reads before `expiry_time`.
struct ReadLease {
  Version min_version;
  TimePoint expiry_time;
};

// The view from which this node answers reads. The forest service sets it and the gateway supplies
// its leases, so it expires even while both threads are busy. Thread-safe.
class PublishedView {
 public:
  explicit PublishedView(const Witness& witness) : witness_(witness) {}

  // Returns null unless a view is set and has a lease at `now`.
  std::shared_ptr<const ForestView> GetView(TimePoint now) const;
  // The following views are withdrawn as soon as that of the Witness differs.
  void SetResetCount(uint64_t reset_count) { reset_count_ = reset_count; }
  void SetView(std::shared_ptr<const ForestView> view);
  void AddLease(ReadLease lease, TimePoint now);

  // Call it before SetView.
  void SetBaseVersion(Version base_version) { base_version_ = base_version; }
  // Call it after GetView. Only the forest service knows whether a restore has lost such a version.
  bool PrecedesRestore(Version version) const {
    return version < base_version_.load() && version != Version(0);
  }

 private:
  void UpdateExpiryTime();

  const Witness& witness_;
  std::atomic<uint64_t> reset_count_ = 0;
  std::atomic<Version> base_version_;
  mutable std::mutex mutex_;
  std::shared_ptr<const ForestView> view_;
  TimePoint expiry_time_ = TimePoint::min();  // The latest of the leases that `view_` satisfies.
  std::vector<ReadLease> leases_;
};

}  // namespace spantree
