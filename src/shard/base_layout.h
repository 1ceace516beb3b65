#pragma once

#include <cstddef>

namespace spantree {

// The lowest tiers of a store form its *base*. They have the same coordinates and consecutive key
// ranges, so that a rebuild can replace one of these *parts* at a time (journal/range-index.md).
//
// Each step of a rebuild moves the lightest remaining links of its *sources*, the tiers that
// existed at its start, to new parts directly above them. The last step removes the sources.
struct BaseLayout {
  bool IsRebuilding() const { return source_count > 0; }
  // Returns the layout before the first step.
  BaseLayout StartRebuild(size_t tier_count) const { return {tier_count, tier_count, end_index}; }

  size_t end_index = 1;       // Of the parts. No merge includes a lower tier.
  size_t source_count = 0;    // 0 unless a rebuild is in progress.
  size_t old_part_count = 0;  // The lowest sources are the parts of the previous base.
};

}  // namespace spantree
