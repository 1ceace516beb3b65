// Decides which tiers to merge or relabel. A merge always includes the top tier, so it is named by
// the index of its lowest tier. All decisions are functions of sizes: none reads a clock.
#pragma once

#include <optional>

#include "shard/tier.h"

namespace spantree {

// Relabelling is due at one pending piece per this many links. At worst, mapping fragments through
// all of them then costs about one scan of the links.
inline constexpr uint64_t kMinLinksPerPiece = 8;

// A merge to run at once, of tiers from `first_index` on. It is either small, or the fallback that
// bounds the tier count and memory when background merges do not keep up.
std::optional<size_t> SelectForegroundMerge(std::span<const Tier> tiers, size_t first_index);

// The pieces of all splices above the bottom tier.
uint64_t CountPendingPieces(std::span<const Tier> tiers);

// Whether the pending splices would delay a search too long, because no job has applied them.
bool IsRelabellingOverdue(std::span<const Tier> tiers);

// Whether a tier whose splice has `piece_count` pieces gets a KeyPrefix.
bool IsKeyPrefixDue(uint64_t piece_count, uint64_t store_link_count);

// What decides, besides the sizes of the tiers, which job runs.
struct CompactionConditions {
  // The tiers below this index belong to a running job.
  size_t pinned_tier_count = 0;
  // The estimated time that searches have lost to outdated coordinates since the last relabelling.
  uint64_t search_overhead_ns = 0;
  // SearchPolicy::NeedsIndexes.
  bool needs_indexes = false;
  // The next search is expected to apply the pending splices.
  bool is_relabelled_by_search = false;
  // A snapshot would keep the replaced links in memory, so only an overdue rebuild starts.
  bool has_snapshot = false;
};

struct CompactionPlan {
  enum class Kind : uint8_t {
    kMerge,    // Replaces the tiers with one. From index 0, this is a rebuild.
    kRelabel,  // Moves all tiers to current coordinates, without copying their links.
  };

  Kind kind;
  size_t first_index = 0;
};

std::optional<CompactionPlan> SelectCompaction(std::span<const Tier> tiers,
                                               const CompactionConditions& conditions);

}  // namespace spantree
