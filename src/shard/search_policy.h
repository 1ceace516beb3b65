#pragma once

#include <cstdint>

#include "shard/search_mode.h"

namespace spantree {

// Chooses between the position index and the full scan, and between the two ways to apply splices:
// - Lazy: labels stay in old coordinates and keep their position index. Each piece costs searches a
//   little, and brings the next indexing closer.
// - Eager: a full scan also translates the labels, which drops the position index. The cost per
//   epoch is then proportional to the links and almost independent of the pieces.
// The choices affect speed, never a certificate (journal/shard-full-scan.md).
class SearchPolicy {
 public:
  void RecordSplice(uint64_t piece_count, uint64_t link_count);
  void RecordAbandonedIndexSearch();
  void RecordFullScan() { splices_since_scan_ = 0; }

  uint64_t mean_piece_count() const { return mean_piece_count_; }
  bool IsEager() const { return is_eager_; }
  // Whether a full scan relabelled in the previous epoch. False in a replica that does not search.
  bool IsRelabelledBySearch() const { return is_eager_ && splices_since_scan_ <= 1; }

 private:
  uint64_t mean_piece_count_ = 0;
  bool is_eager_ = false;
  uint64_t splices_since_scan_ = 2;
  // Multiplies the estimated cost of being lazy. Abandoned searches raise it, and it decays to 1.
  double lazy_cost_factor_ = 1;
};

// The estimated time after which a search of the position index is abandoned.
uint64_t GetIndexBudgetNs(SearchMode mode, uint64_t link_count);

}  // namespace spantree
