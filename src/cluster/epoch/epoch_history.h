// A forest replica's recent past: the updates that await their epoch, and as many committed epochs
// as fit a byte limit. Lagging shards and watches are served from it.
//
// A loading slot reads its updates from the log, but loses all progress if it misses one splice. So
// while slots load, the splices of dropped epochs are retained under a separate byte limit.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "cluster/topology/config.h"
#include "forest/forest_view.h"
#include "graph/splice.h"
#include "log/log_client.h"

namespace spantree {

class EpochHistory {
 public:
  // Starts empty, at the state of `view`.
  EpochHistory(const ForestView& view, const ClusterOptions& options);

  // The retained updates are (first_version(), last_version()].
  Version first_retained_version() const { return first_version_; }
  // Clients see nothing from before a version gap (log/version_gap.h).
  Version first_version() const { return std::max(first_version_, gap_end_version_); }
  Version last_version() const { return last_version_; }

  // By how much it can grow in a forest of `site_count` sites.
  uint64_t GetUnusedBytes(uint64_t site_count) const;

  void AddUpdates(UpdateRecord record);
  // Records the epoch that led to `view`. `splice` is null if that epoch reset the tour.
  void AddEpoch(const ForestView& view, const Splice* splice, const TreeChange& change,
                TimePoint now);
  // Whether later calls of AddEpoch retain the splices of dropped epochs.
  void SetSpliceRetention(bool is_enabled) { retains_splices_ = is_enabled; }

  // Both bounds must be retained request boundaries.
  std::vector<Update> GetUpdates(Version from_version, Version version) const;
  // The first request boundary at least `update_count` after `from_version`, or last_version().
  Version FindBoundary(Version from_version, uint64_t update_count) const;

  // True if the retained splices lead from a tour with `tour_hash` at `epoch` to the current one.
  bool CanTranslate(Epoch epoch, uint64_t tour_hash) const;
  // Both require CanTranslate for `from_epoch`.
  bool ExceedsSpliceLimit(Epoch from_epoch) const;
  void FillSpliceRun(Epoch from_epoch, wire::SpliceRun& run) const;

  // Adds a bounded number of epochs that end after `from_version` >= first_version().
  void FillChanges(Version from_version, wire::ChangesReply& reply) const;

 private:
  using Change = wire::ChangesReply::Change;
  struct SpliceEntry {
    uint64_t base_tour_hash = 0;
    std::string splice;
    TimePoint time;
  };

  static uint64_t GetByteCount(const Change& change);
  static uint64_t GetByteCount(const SpliceEntry& entry);
  static uint64_t GetByteCount(const UpdateRecord& record);
  std::deque<UpdateRecord>::const_iterator FindRecordAfter(Version version) const;
  uint64_t GetMaxBytes(uint64_t site_count) const;
  const SpliceEntry& GetSpliceOfOldestEpoch() const;
  void DropOldestEpoch();

  uint64_t max_bytes_;
  Duration min_duration_;
  uint64_t byte_count_ = 0;
  uint64_t backlog_bytes_ = 0;  // The part of `byte_count_` for updates that await their epoch.
  bool retains_splices_ = false;
  uint64_t retained_splice_bytes_ = 0;  // Of dropped epochs, and not part of `byte_count_`.
  std::deque<UpdateRecord> updates_;
  Version first_version_;
  Version last_version_;
  Version gap_end_version_;
  // One per epoch, and the last of each is that of `epoch_`. There can be more splices.
  std::deque<Change> changes_;
  std::deque<SpliceEntry> splices_;
  Epoch epoch_;
  Version epoch_version_;
  uint64_t tour_hash_ = 0;
  Epoch reset_epoch_;  // No splice leads to it.
};

}  // namespace spantree
