// The labels of a store's lightest links, in more recent coordinates than their tiers have.
//
// Where exchanges move subtrees far, a large fragment has very many intervals in old coordinates.
// The lightest links usually unite the large fragments, so a search can run Kruskal's algorithm on
// them first, and map only the resulting groups further down.
#pragma once

#include "shard/tier.h"

namespace spantree {

class KeyPrefix {
 public:
  // Has the lightest links of the first `tier_count` of `tiers`, in the coordinates of the last of
  // `tiers`. It saves translations by starting from their newest prefix.
  KeyPrefix(std::span<const Tier> tiers, size_t tier_count);

  // The prefix consists of the links that are lighter than this.
  LinkKey key_limit() const { return key_limit_; }
  size_t CountLinks(const Tier& tier) const;
  // Returns the labels of the first CountLinks(tier) links, or null if the tier is newer.
  const LargeArray<Label>* FindLabels(const Tier& tier) const;
  // False if a merge has replaced one of `lower_tiers` since this prefix was created.
  bool CoversTiers(std::span<const Tier> lower_tiers) const;

 private:
  struct Part {
    std::weak_ptr<const LinkTable> table;
    LargeArray<Label> labels;
  };

  LargeArray<Label> TranslateLabels(std::span<const Tier> tiers) const;

  LinkKey key_limit_;
  std::vector<Part> parts_;
};

}  // namespace spantree
