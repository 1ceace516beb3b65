#pragma once

#include "graph/fragments.h"

namespace spantree {

struct CutSearchResult {
  // The minimum spanning forest over the fragments of the live links that the attempt leaves
  // unchanged or makes dearer, in LinkKey order (SearchResult::certificate).
  std::vector<CrossingLink> certificate;
  uint64_t examined_count = 0;
  // An estimate of the time that a position index in current coordinates would have saved.
  uint64_t overhead_ns = 0;
};

// The keys of Fragments::dearer_links, which a certificate omits because the forest has those
// links.
class DearerKeys {
 public:
  explicit DearerKeys(const Fragments& fragments) : links_(fragments.dearer_links) {}

  // `key` must not decrease from one call to the next.
  bool ContainsKey(LinkKey key) {
    while (!links_.empty() && GetKey(links_.front().link) < key) links_ = links_.subspan(1);
    return !links_.empty() && GetKey(links_.front().link) == key;
  }

 private:
  std::span<const CrossingLink> links_;
};

}  // namespace spantree
