// Links whose sites are dense indexes: the result of Kruskal's algorithm and the input of a tour.
#pragma once

#include "graph/large_vector.h"
#include "graph/link.h"

namespace spantree {

struct IndexedLink {
  LinkKey key;
  uint32_t site_a = 0;
  uint32_t site_b : 31 = 0;
  uint32_t is_replaced : 1 = 0;  // Has a meaning only during a merge.
};

using IndexedLinks = UninitializedVector<IndexedLink>;

struct IndexedForest {
  IndexedLinks links;                      // In key order, with distinct ids and no cycle.
  UninitializedVector<uint64_t> site_ids;  // By index. A site may have no link.

  Link GetLink(size_t index) const {
    const IndexedLink& link = links[index];
    return {link.key.id, SiteId(site_ids[link.site_a]), SiteId(site_ids[link.site_b]),
            link.key.cost};
  }

  // For a loop that is at links[index] and reads `values` at the sites of each link.
  template <class Values>
  [[gnu::always_inline]] void PrefetchSites(size_t index, const Values& values) const {
    if (index + kPrefetchDistance >= links.size()) return;
    __builtin_prefetch(&values[links[index + kPrefetchDistance].site_a]);
    __builtin_prefetch(&values[links[index + kPrefetchDistance].site_b]);
  }
};

}  // namespace spantree
