// Converts between the sites of links and their positions in one tour. Pure functions.
#pragma once

#include <span>
#include <vector>

#include "forest/layered_tree.h"
#include "graph/labelled_link.h"

namespace spantree {

// The sites of a list of links: element 2 * i + side is that side of link i.
struct LinkEnds {
  // A new site has the position tour_length + its index in `new_sites`.
  std::vector<TourPosition> positions;
  std::vector<SiteId> new_sites;  // In order of appearance.
};

// The position of an unknown site is 0.
std::vector<TourPosition> FindEndPositions(const LayeredTree& tree, std::span<const Link> links);

std::vector<TourPosition> ListEndPositions(std::span<const LabelledLink> links);
// Labels `links` as a slot does.
UninitializedVector<LabelledLink> LabelLinks(const LayeredTree& tree, std::span<const Link> links);

LinkEnds ResolveLinkEnds(const LayeredTree& tree, uint32_t tour_length,
                         std::span<const Link> links);

}  // namespace spantree
