#include "shard/search_policy.h"

#include <algorithm>

#include "graph/parallel_for.h"
#include "shard/merge_policy.h"
#include "shard/search_budget.h"

namespace spantree {
namespace {

constexpr uint64_t kWindowSize = 4;
constexpr int kMaxIneffectivePrefixCount = 4;
constexpr double kMaxLazyCostFactor = 16;
constexpr double kLazyCostDecayPerEpoch = 0.995;
constexpr int kMaxBackoffLength = 15;
constexpr uint64_t kBackoffBudgetDivisor = 3;
// Estimates from bench/shard.
constexpr uint64_t kFullScanSetupNs = 50'000;
constexpr uint64_t kMappedNsPerLink = 4;
constexpr uint64_t kFilteredNsPerLink = 2;
// A scan maps about this many labels despite its GroupFilter.
constexpr uint64_t kUnfilteredLinkCount = 500'000;
// The full scan gains up to this factor more from the compute threads than an index search does.
constexpr size_t kMaxFullScanSpeedup = 2;
// What a splice piece costs a lazy store, in merges, searches and indexing.
constexpr uint64_t kLazyNsPerPiece = 1000;
// The rate that lazy stores sustain grows with the compute threads, up to kMaxLazySpeedup of them.
constexpr uint64_t kLazyPiecesPerSecondAndThread = 125'000;
constexpr size_t kMaxLazySpeedup = 4;

// In the CPU time of an index search that takes as long.
uint64_t EstimateFullScanNs(uint64_t link_count, uint64_t mapped_count) {
  const size_t speedup = std::min(GetComputeThreadCount(), kMaxFullScanSpeedup);
  return kFullScanSetupNs +
         (kMappedNsPerLink * mapped_count + kFilteredNsPerLink * (link_count - mapped_count)) /
             speedup;
}

}  // namespace

void SearchPolicy::RecordElapsedTime(std::chrono::microseconds duration) {
  const uint64_t pieces_per_second =
      kLazyPiecesPerSecondAndThread * std::min(GetComputeThreadCount(), kMaxLazySpeedup);
  const uint64_t drained_count = pieces_per_second * duration / std::chrono::seconds(1);
  excess_piece_count_ -= std::min(excess_piece_count_, drained_count);
  if (excess_piece_count_ == 0) is_overloaded_ = false;
}

void SearchPolicy::RecordSplice(uint64_t piece_count, uint64_t link_count) {
  const uint64_t max_excess_count = link_count / kMinLinksPerPiece;
  excess_piece_count_ = std::min(excess_piece_count_ + piece_count - 1, max_excess_count);
  if (excess_piece_count_ == max_excess_count) is_overloaded_ = true;
  mean_piece_count_ = ((kWindowSize - 1) * mean_piece_count_ + piece_count) / kWindowSize;
  lazy_cost_factor_ = std::max(1.0, kLazyCostDecayPerEpoch * lazy_cost_factor_);
  const uint64_t threshold = EstimateFullScanNs(link_count, /*mapped_count=*/link_count) /
                             (lazy_cost_factor_ * kLazyNsPerPiece);
  is_eager_ = is_overloaded_ && mean_piece_count_ > (is_eager_ ? threshold / 2 : threshold);
  if (piece_count > 1) ++splices_since_scan_;
  ++splices_since_search_;
}

void SearchPolicy::RecordSearch(std::optional<bool> is_prefix_effective) {
  splices_since_search_ = 0;
  if (!is_prefix_effective) return;
  ineffective_prefix_count_ = *is_prefix_effective ? 0 : ineffective_prefix_count_ + 1;
}

bool SearchPolicy::NeedsKeyPrefixes() const {
  return ineffective_prefix_count_ < kMaxIneffectivePrefixCount &&
         splices_since_search_ <= kWindowSize;
}

void SearchPolicy::RecordIndexSearch(bool has_exceeded_budget) {
  if (remaining_backoff_count_ > 0) {
    --remaining_backoff_count_;
  } else if (has_exceeded_budget) {
    backoff_length_ = std::min(2 * backoff_length_ + 1, kMaxBackoffLength);
    remaining_backoff_count_ = backoff_length_;
    lazy_cost_factor_ = std::min(2 * lazy_cost_factor_, kMaxLazyCostFactor);
  } else {
    backoff_length_ = 0;
  }
}

uint64_t SearchPolicy::GetIndexBudgetNs(SearchMode mode, uint64_t link_count) const {
  if (mode == SearchMode::kIndex) return SearchBudget::kUnlimitedNs;
  const uint64_t scan_ns =
      EstimateFullScanNs(link_count, std::min(link_count, kUnfilteredLinkCount));
  return remaining_backoff_count_ > 0 ? scan_ns / kBackoffBudgetDivisor : scan_ns;
}

}  // namespace spantree
