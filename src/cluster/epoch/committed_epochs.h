// The committed epochs that a forest replica retains, for readers on other threads. They share the
// records with the replica's EpochHistory. Thread-safe; the lock is held only to copy pointers.
//
// It has nothing from before a version gap (log/version_gap.h), so the versions of its epochs count
// their updates.
#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "log/log_client.h"

namespace spantree {

struct CommittedEpoch {
  Version GetVersion() const { return Version(change.version()); }

  Epoch epoch;
  wire::ChangesReply::Change change;
  uint64_t base_tour_hash = 0;
  std::shared_ptr<const std::string> splice;  // Encoded, or null if the epoch reset the tour.
  std::vector<std::shared_ptr<const UpdateRecord>> updates;
};

// An estimate of the memory of `change`.
inline uint64_t CountChangeBytes(const wire::ChangesReply::Change& change) {
  return 2 * sizeof(change) + change.removed().size() + change.added().size();
}

struct EpochRange {
  // Calls visit(version, update) for the updates of `epochs`, in order.
  template <class Visit>
  void VisitUpdates(Visit visit) const {
    for (const auto& epoch : epochs) {
      for (const auto& record : epoch->updates) {
        Version version = record->from_version;
        for (const Update& update : DecodeUpdates(record->encoded_updates)) {
          version = version + 1;
          visit(version, update);
        }
      }
    }
  }

  Version first_version;  // The epochs up to it were no longer retained.
  std::vector<std::shared_ptr<const CommittedEpoch>> epochs;  // Consecutive.
  uint64_t change_bytes = 0;
};

class CommittedEpochs {
 public:
  explicit CommittedEpochs(Version first_version) : first_version_(first_version) {}

  // An epoch that starts before GetFirstVersion() is dropped at once.
  void AddEpoch(std::shared_ptr<const CommittedEpoch> epoch);
  // Drops the epochs that start before `version`, which may be above the last epoch's.
  void DropEpochsBefore(Version version);

  Version GetFirstVersion() const;
  // The retained epochs that overlap the versions (from_version, version]. It stops after the epoch
  // with which the changes reach `max_change_bytes`.
  EpochRange GetRange(Version from_version, Version version,
                      uint64_t max_change_bytes = UINT64_MAX) const;

 private:
  void DropHiddenEpochs();

  mutable std::mutex mutex_;
  Version first_version_;
  std::deque<std::shared_ptr<const CommittedEpoch>> epochs_;
};

}  // namespace spantree
