// Collects the labels of segments while the tour changes: the position of each distinct site, in
// blocks of any order. Replicas with equal segments have equal blocks.
#pragma once

#include <vector>

#include "graph/splice.h"
#include "shard/segment.h"

namespace spantree {

class SegmentLabeller {
 public:
  // Nothing else may read the labels of `segments`. A block has the sites of `links_per_block`
  // links without a common site. O(links), on the compute threads.
  SegmentLabeller(std::vector<Segment> segments, size_t links_per_block);

  size_t links_per_block() const { return links_per_block_; }
  // At least 1.
  size_t block_count() const { return is_labelled_.size(); }
  bool IsLabelled(size_t block_index) const { return is_labelled_[block_index]; }
  std::span<const SiteId> ListSites(size_t block_index) const;

  // Moves the labels so far to the next epoch.
  void ApplySplice(Splice splice);
  // `positions` are the current ones of ListSites(block_index), which is not labelled yet.
  void SetLabels(size_t block_index, std::span<const TourPosition> positions);
  // Requires all blocks to be labelled. Returns the segments with the current labels.
  std::vector<Segment> FinishSegments() &&;

 private:
  // Blocks with labels of one epoch. Groups are merged like the digits of a binary counter, so a
  // label is translated O(log block_count) times.
  struct Group {
    std::vector<size_t> block_indexes;
    std::vector<Splice> splices;  // To the epoch of the next group, or else the current one.
  };

  std::span<TourPosition> GetPositions(size_t block_index);
  void MergeLastGroups();

  std::vector<Segment> segments_;  // Until the end, their labels hold indexes in `sites_`.
  size_t links_per_block_;
  UninitializedVector<SiteId> sites_;
  UninitializedVector<TourPosition> positions_;  // By site.
  std::vector<bool> is_labelled_;                // By block.
  std::vector<Group> groups_{1};
};

}  // namespace spantree
