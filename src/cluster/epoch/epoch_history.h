// A forest replica's recent past: the updates that await their epoch, and as many committed epochs
// as fit a byte limit. Lagging shards and watches are served from it.
//
// A loading slot reads its updates from the log, but loses all progress if it misses one splice. So
// while slots load, the splices of dropped epochs are retained under a separate byte limit.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "cluster/codec/shared_payloads.h"
#include "cluster/epoch/committed_epochs.h"
#include "cluster/topology/config.h"
#include "forest/forest_view.h"
#include "graph/splice.h"
#include "log/log_client.h"

namespace spantree {

// Consecutive updates. It shares their records with the history, so an executor can read it.
struct UpdateRange {
  UninitializedVector<Update> DecodeRecords() const;

  std::vector<std::shared_ptr<const UpdateRecord>> records;
};

struct EncodedEpoch {
  wire::ChangesReply::Change change;            // Without its versions.
  std::shared_ptr<const SharedPayload> splice;  // Null if the epoch reset the tour.
};

EncodedEpoch EncodeEpoch(const Splice* splice, const TreeChange& change);
// Returns a run that leads to `view`, without its splices.
wire::SpliceRun DescribeSpliceRun(const ForestView& view);

class EpochHistory {
 public:
  // Starts empty, at the state of `view`.
  EpochHistory(const ForestView& view, const ClusterOptions& options);

  // The retained updates are (first_version(), last_version()].
  Version first_version() const { return first_version_; }
  Version last_version() const { return last_version_; }

  // By how much it can grow in a forest of `site_count` sites.
  uint64_t GetUnusedBytes(uint64_t site_count) const;

  void AddUpdates(UpdateRecord record);
  // Records the epoch that led to `view`.
  void AddEpoch(const ForestView& view, EncodedEpoch epoch, TimePoint now);
  // Drops the oldest epochs while the byte limit is exceeded. That includes the last two only if
  // they end at or before `slot_version`, which all slots have applied. AddEpoch calls it.
  void TrimEpochs(const ForestView& view, std::optional<Version> slot_version, TimePoint now);
  // Whether later calls of TrimEpochs retain the splices of dropped epochs.
  void SetSpliceRetention(bool is_enabled) { retains_splices_ = is_enabled; }

  // Both bounds must be retained request boundaries.
  UpdateRange GetUpdates(Version from_version, Version version) const;
  // The versions in (from_version, version], without those of the gaps up to last_version().
  uint64_t CountUpdates(Version from_version, Version version) const;
  uint64_t CountUpdates(const wire::AttemptId& id) const {
    return CountUpdates(Version(id.base_version()), Version(id.version()));
  }
  // The first request boundary at least `update_count` versions after `from_version`, or
  // last_version(). It is an earlier one if several requests would exceed `max_combined_count`.
  Version FindBoundary(Version from_version, uint64_t update_count,
                       uint64_t max_combined_count = UINT64_MAX) const;

  // True if the retained splices lead from a tour with `tour_hash` at `epoch` to the current one.
  bool CanTranslate(Epoch epoch, uint64_t tour_hash) const;
  // Both require CanTranslate for `from_epoch`.
  bool ExceedsSpliceLimit(Epoch from_epoch) const;
  std::vector<std::shared_ptr<const SharedPayload>> ListSplices(Epoch from_epoch) const;

  std::shared_ptr<const CommittedEpochs> committed_epochs() const { return committed_epochs_; }

 private:
  using Records = std::deque<std::shared_ptr<const UpdateRecord>>;
  // No update has a version in (from_version, version]. See log/version_gap.h.
  struct VersionGap {
    Version from_version;
    Version version;
  };
  struct SpliceEntry {
    uint64_t base_tour_hash = 0;
    std::shared_ptr<const SharedPayload> splice;  // Null for a tour reset.
    TimePoint time;
  };

  static uint64_t GetByteCount(const SpliceEntry& entry);
  static uint64_t GetByteCount(const UpdateRecord& record);
  Records::const_iterator FindRecordAfter(Version version) const;
  uint64_t GetMaxBytes(uint64_t site_count) const;
  const SpliceEntry& GetSpliceOfOldestEpoch() const;
  void DropOldestEpoch();

  uint64_t max_bytes_;
  Duration min_duration_;
  uint64_t max_recent_bytes_;
  uint64_t max_retained_splice_bytes_;
  uint64_t byte_count_ = 0;
  uint64_t backlog_bytes_ = 0;  // The part of `byte_count_` for updates that await their epoch.
  bool retains_splices_ = false;
  uint64_t retained_splice_bytes_ = 0;  // Of dropped epochs, and not part of `byte_count_`.
  Records updates_;
  Version first_version_;
  Version last_version_;
  std::vector<VersionGap> gaps_;  // One per offline recovery.
  // One per epoch, and the last of each is that of `epoch_`. There can be more splices.
  std::deque<std::shared_ptr<const CommittedEpoch>> epochs_;
  std::deque<SpliceEntry> splices_;
  std::shared_ptr<CommittedEpochs> committed_epochs_;  // Those of `epochs_` after the last gap.
  Epoch epoch_;
  Version epoch_version_;
  uint64_t tour_hash_ = 0;
  Epoch reset_epoch_;  // No splice leads to it.
};

}  // namespace spantree
