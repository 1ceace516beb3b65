// What one epoch changes in the tree, as committed to the log.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "graph/labelled_link.h"
#include "graph/large_vector.h"

namespace spantree {

// A moved link is both removed and added.
struct Delta {
  uint64_t base_tour_hash = 0;
  bool has_cuts = false;  // If false, no path maximum rises.
  UninitializedVector<LinkId> removed_links;
  // Real and virtual, labelled in the base tour. new_sites[i] is at the tour's length plus i.
  UninitializedVector<LabelledLink> added_links;
  UninitializedVector<LinkKey> repriced_links;
  std::vector<SiteId> removed_virtual_links;
  std::vector<SiteId> new_sites;
  std::vector<SiteId> reclaimed_sites;

  friend bool operator==(const Delta&, const Delta&) = default;
};

// A format version byte, then the fields as columns (graph/link_codec.h). The log supplies the
// checksum.
std::string EncodeDelta(const Delta& delta);
Delta DecodeDelta(std::string_view encoded);

}  // namespace spantree
