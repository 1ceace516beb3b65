// Collects the labels of segments block by block, in any order, while the tour changes.
#pragma once

#include <vector>

#include "shard/segment.h"

namespace spantree {

class SegmentLabeller {
 public:
  // Nothing else may read the labels of `segments`, of which there is at least one. Each block lies
  // within one segment.
  SegmentLabeller(std::vector<Segment> segments, size_t links_per_block);

  size_t links_per_block() const { return links_per_block_; }
  // At least 1.
  size_t block_count() const { return blocks_.size(); }
  bool IsLabelled(size_t block_index) const { return blocks_[block_index].is_labelled; }
  // The site_a and site_b of each link.
  std::vector<SiteId> ListSites(size_t block_index) const;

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

  struct Block {
    std::span<const Link> links;
    Label* labels;
    bool is_labelled = false;
  };

  void MergeLastGroups();

  std::vector<Segment> segments_;
  size_t links_per_block_;
  std::vector<Block> blocks_;
  std::vector<Group> groups_{1};
};

}  // namespace spantree
