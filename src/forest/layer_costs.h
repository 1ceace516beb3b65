// The costs that a layer adds, and the negatives of those that it removes, by lower tour position.
// Not thread-safe.
//
// Each link counts at the position of one of its sites, its owner: the child for a link of the
// base, and site_a for an entry of a layer. Merging lower layers changes no owner, but rebuilding
// the base does.
//
// A merge appends entries to the lower of its layers, and replaces some in place. So the index
// follows a layer through its merges: it compares the entries, and indexes only the differences.
#pragma once

#include <memory>

#include "forest/layered_tree.h"

namespace spantree {

struct OwnedCost {
  Cost cost;  // 0 for a virtual link.
  TourPosition owner;
};

// With the owner's position in the tour of the whole `tree`. `location` must be present.
OwnedCost GetOwnedCost(const LayeredTree& tree, LinkLocation location);

class LayerCosts {
 public:
  // Of the index, and of its construction.
  static constexpr size_t kMaxBytesPerEntry = 96;

  // Whether it is the index of that layer. Level 1 is the lowest.
  bool IsIndexOf(const LayeredTree& tree, uint32_t level) const;
  // Whether it is that of a layer over the same lower tree, which that layer may have absorbed.
  bool MayPrecede(const LayeredTree& tree, uint32_t level) const;
  bool HasExpiredBase() const { return base_.expired(); }
  size_t entry_count() const { return entries_.size(); }
  size_t CountBytes() const;

  // Makes it the index of that layer.
  void IndexLayer(const LayeredTree& tree, uint32_t level);
  // Adds the costs at the lower positions with each label, except label 0, to sums[label].
  void AddCosts(std::span<const StepFunction::Step> labels, std::span<TotalCost> sums) const;

 private:
  struct [[gnu::packed]] Term {
    int64_t cost_key;
    uint32_t owner;
  };
  // What the terms say about an entry of the layer.
  struct [[gnu::packed]] Entry {
    uint64_t link_id;
    Term term;  // Its owner is 0 for a tombstone, and its cost may be virtual.
  };
  struct SortedTerms {
    UninitializedVector<Term> terms;  // By owner.
    SampledSums sums;
  };

  static Entry MakeEntry(const TreeLink& link);
  static void AppendTerm(Term term, int sign, UninitializedVector<Term>& terms);
  // Returns false if entries_ are not a prefix of `links` by id.
  bool UpdateEntries(std::span<const TreeLink> links, UninitializedVector<Term>& terms);
  void AppendEntries(const LayeredTree& tree, uint32_t level, UninitializedVector<Term>& terms);
  void AddTerms(UninitializedVector<Term> terms);

  std::weak_ptr<const BaseTree> base_;
  std::weak_ptr<const TourChange> change_;
  std::optional<std::weak_ptr<const TourChange>> lower_change_;  // Absent for level 1.
  UninitializedVector<Entry> entries_;
  std::vector<SortedTerms> parts_;  // Each is several times as large as the next.
};

}  // namespace spantree
