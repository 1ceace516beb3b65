#pragma once

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <optional>

#include "graph/fragments.h"
#include "graph/packed_key.h"

namespace spantree {

struct CutSearchResult {
  // The minimum spanning forest over the fragments of the live links that the attempt leaves
  // unchanged or makes dearer, in LinkKey order (SearchResult::certificate).
  std::vector<CrossingLink> certificate;
  uint64_t examined_count = 0;
  // An estimate of the time that labels in current coordinates would have saved.
  uint64_t overhead_ns = 0;
  // The search began on the range indexes, and had to finish with a scan.
  bool has_exceeded_budget = false;
  // Present if the search scanned a KeyPrefix: whether that united most of the large fragments.
  std::optional<bool> is_prefix_effective;
};

inline LinkKey GetCrossingKey(const CrossingLink& crossing) { return GetKey(crossing.link); }

inline void SortByKey(std::vector<CrossingLink>& links) {
  boost::sort::pdqsort_branchless(links.begin(), links.end(),
                                  [](const CrossingLink& left, const CrossingLink& right) {
                                    return PackKey(GetKey(left.link)) < PackKey(GetKey(right.link));
                                  });
}

// The keys of Fragments::dearer_links, which a certificate omits because the forest has those
// links.
class DearerKeys {
 public:
  explicit DearerKeys(std::span<const CrossingLink> dearer_links) : links_(dearer_links) {}

  // `key` must not decrease from one call to the next.
  bool ContainsKey(LinkKey key) {
    while (!links_.empty() && GetKey(links_.front().link) < key) links_ = links_.subspan(1);
    return !links_.empty() && GetKey(links_.front().link) == key;
  }

 private:
  std::span<const CrossingLink> links_;
};

}  // namespace spantree
