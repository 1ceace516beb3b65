// Certificates are merged while they arrive, so their memory follows the cuts and not the slots.
#pragma once

#include <algorithm>

#include "forest/epoch.h"

namespace spantree {

// A merge leaves one link per cut, so the repeated merges add at most a third to the work of one.
constexpr uint64_t GetMaxUnmergedLinkCount(uint64_t cut_count) {
  return std::max<uint64_t>(3 * cut_count, 1 << 17);
}

// Call it between the certificates that are appended to `links`.
inline void LimitCertificateLinks(UninitializedVector<LabelledLink>& links,
                                  const Fragments& fragments) {
  if (links.size() > GetMaxUnmergedLinkCount(fragments.count)) KeepSpanningForest(links, fragments);
}

}  // namespace spantree
