#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "shard/search_mode.h"

namespace spantree {

// Chooses between the range indexes and the full scan, and between the two ways to apply splices:
// - Lazy: labels stay in old coordinates and keep their range index. Each piece costs searches a
//   little, and brings the next indexing closer.
// - Eager: a full scan also translates the labels, which drops the range index. The cost per
//   epoch is then proportional to the links and almost independent of the pieces.
// Large splices alone do not make a store eager: a stall causes some at any load, and the scans
// that follow would keep the epochs large. The pieces must also arrive faster than lazy stores
// sustain. The choices affect speed, never a certificate (journal/shard-full-scan.md).
class SearchPolicy {
 public:
  void RecordElapsedTime(std::chrono::microseconds duration);
  void RecordSplice(uint64_t piece_count, uint64_t link_count);
  // `has_exceeded_budget` is that of a search with the budget of GetIndexBudgetNs.
  void RecordIndexSearch(bool has_exceeded_budget);
  // `is_prefix_effective` is that of the CutSearchResult.
  void RecordSearch(std::optional<bool> is_prefix_effective);
  // The lightest links may have changed.
  void RecordRebuild() { ineffective_prefix_count_ = 0; }
  void RecordFullScan() { splices_since_scan_ = 0; }

  // The estimated CPU time after which an index search finishes with a scan: about the wall time of
  // that scan. After abandoned searches, most get only enough for the small fragments, whose unions
  // also shorten the scan.
  uint64_t GetIndexBudgetNs(SearchMode mode, uint64_t link_count) const;
  uint64_t mean_piece_count() const { return mean_piece_count_; }
  bool IsEager() const { return is_eager_; }
  // Whether a full scan relabelled in the previous epoch. False in a replica that does not search.
  bool IsRelabelledBySearch() const { return is_eager_ && splices_since_scan_ <= 1; }
  // Also in a replica that does not search: the scan of a hedge would delay its node's primary.
  bool NeedsIndexes() const { return !is_eager_; }
  // False if the lightest links do not unite the large fragments, as in an expensive region, and in
  // a replica that seldom searches.
  bool NeedsKeyPrefixes() const;

 private:
  int ineffective_prefix_count_ = 0;  // Of consecutive scans.
  uint64_t splices_since_search_ = 0;
  uint64_t mean_piece_count_ = 0;
  // A leaky bucket: the pieces beyond the sustainable rate, up to one relabelling interval.
  uint64_t excess_piece_count_ = 0;
  bool is_overloaded_ = false;  // From when the bucket is full until it is empty.
  bool is_eager_ = false;
  uint64_t splices_since_scan_ = 2;
  // Multiplies the estimated cost of being lazy. Abandoned searches raise it, and it decays to 1.
  double lazy_cost_factor_ = 1;
  // Exponential backoff, in searches with a reduced budget.
  int backoff_length_ = 0;
  int remaining_backoff_count_ = 0;
};

}  // namespace spantree
