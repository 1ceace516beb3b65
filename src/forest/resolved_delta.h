// A delta with the state that its base tree has for the links and sites that it names.
#pragma once

#include "forest/delta.h"
#include "forest/tour_splice.h"

namespace spantree {

struct ResolvedDelta {
  Delta delta;
  std::vector<LinkLocation> removed_locations;  // The real links, then the virtual ones.
  std::vector<LinkLocation> repriced_locations;
  UninitializedVector<TreeLink> removed_links;
  UninitializedVector<TreeLink> repriced_links;  // At their old costs.
  UninitializedVector<Link> added_links;
  LinkEnds added_ends;
};

ResolvedDelta ResolveDelta(const ChunkedTree& base, Delta delta);

// Returns the tree after the delta. `base` must be the newest version of its store.
ChunkedTree WriteDelta(const ChunkedTree& base, const ResolvedDelta& resolved,
                       const SplicedTour& tour);
// Returns a successor of `tree` that equals `base`, from which `delta` led to `tree`. O(delta).
ChunkedTree RevertDelta(const ChunkedTree& base, const Delta& delta, const ChunkedTree& tree);

}  // namespace spantree
