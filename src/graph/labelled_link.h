// A link that names its sites by their positions in one tour, which take about 3 bytes each on the
// network instead of 8. A forest at that tour's epoch finds the sites again.
#pragma once

#include <array>

#include "graph/link.h"

namespace spantree {

struct LabelledLink {
  LinkKey key;
  std::array<TourPosition, 2> positions;  // Of site_a and site_b.
  // HashSites, if a forest has yet to verify the positions; otherwise 0.
  uint16_t site_hash = 0;

  friend bool operator==(const LabelledLink&, const LabelledLink&) = default;
};

constexpr uint16_t HashSites(SiteId site_a, SiteId site_b) {
  return MixBits(MixBits(site_a.value) + site_b.value) % UINT16_MAX + 1;
}

}  // namespace spantree
