// Decides which tiers to merge, relabel or rebuild. All decisions are functions of sizes: none
// reads a clock.
#pragma once

#include <optional>

#include "shard/base_layout.h"
#include "shard/tier.h"

namespace spantree {

// Relabelling is due at one pending piece per this many links. At worst, mapping fragments through
// all of them then costs about one scan of the links.
inline constexpr uint64_t kMinLinksPerPiece = 8;

struct CompactionPlan {
  enum class Kind : uint8_t {
    kMerge,    // Replaces tiers above the base with one.
    kRelabel,  // Moves all tiers to current coordinates, without copying their links.
    kReindex,  // Replaces the range indexes of the tiers that satisfy IsReindexingDue.
    kRebuild,  // One step of a rebuild.
  };

  bool IsLastRebuildStep() const { return kind == Kind::kRebuild && last_key == kMaxKey; }

  static constexpr LinkKey kMaxKey = {Cost::FromKey(INT64_MAX), LinkId(UINT64_MAX)};

  Kind kind;
  size_t first_index = 0;
  size_t end_index = 0;
  // A rebuild step moves the links through `last_key` of the first `source_count` tiers, and
  // divides them into `part_count` parts.
  size_t source_count = 0;
  LinkKey last_key = kMaxKey;
  size_t part_count = 1;
};

// The parts of a base with `link_count` links.
size_t ChoosePartCount(uint64_t link_count);

// A merge to run at once, of tiers from `first_index` on. It is small, unless the background merges
// do not keep up. It then has the lightest pair of tiers that bounds the tier count.
std::optional<CompactionPlan> SelectForegroundMerge(std::span<const Tier> tiers,
                                                    size_t first_index);

// Whether merging `tiers` is too little work to repay waking the compute threads for each loop.
bool IsSmallMerge(std::span<const Tier> tiers);

// The pieces of all splices above the bottom tier.
uint64_t CountPendingPieces(std::span<const Tier> tiers);

// How far the pending splices exceed their share of the memory, because no job has applied them.
enum class SpliceBacklog : uint8_t {
  kNormal,
  kOverdue,   // A job that applies them must finish soon. Without one, the foreground applies them.
  kCritical,  // The foreground applies them.
};
SpliceBacklog ClassifySpliceBacklog(std::span<const Tier> tiers);

// The share of the interval between two relabellings, plus that between two rebuilds, which
// `piece_count` pieces and `update_count` updates take in a store of `link_count` links.
double GetRelativeBacklog(uint64_t piece_count, uint64_t update_count, uint64_t link_count);
// The share of the interval between two relabellings in which searches lose `overhead_ns` to
// outdated coordinates.
double GetRelativeOverhead(uint64_t overhead_ns, uint64_t link_count);
// The threads of a job since whose start a relative `backlog` has arrived. A job on all cores
// preempts the threads of the epochs despite its lower priority, so it gets few unless it is late.
size_t ChooseJobThreadCount(double backlog);

// Whether the dead entries of the tier's range index have cost enough to repay a new one.
bool IsReindexingDue(const Tier& tier);

// Whether a tier gets a KeyPrefix, if its splice adds `step_count` steps to large fragments.
bool IsKeyPrefixDue(uint64_t step_count, uint64_t store_link_count);

// What decides, besides the sizes of the tiers, which job runs.
struct CompactionConditions {
  BaseLayout base;
  // The estimated time that searches have lost to outdated coordinates since the last relabelling.
  uint64_t search_overhead_ns = 0;
  // The mean size of a splice if relabelling is eager, else 0.
  uint64_t eager_piece_count = 0;
  // SearchPolicy::NeedsIndexes.
  bool needs_indexes = false;
  // The next search is expected to apply the pending splices.
  bool is_relabelled_by_search = false;
  // A snapshot would keep the replaced links in memory, so only an overdue rebuild starts.
  bool has_snapshot = false;
};

// A rebuild step, a relabelling or a reindexing.
std::optional<CompactionPlan> SelectBaseCompaction(std::span<const Tier> tiers,
                                                   const CompactionConditions& conditions);
// A merge of the top tier and lower ones from `first_index` on.
std::optional<CompactionPlan> SelectBackgroundMerge(std::span<const Tier> tiers, size_t first_index,
                                                    const CompactionConditions& conditions);

}  // namespace spantree
