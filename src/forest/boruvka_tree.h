// The path-max index of an immutable tree (King, "A simpler minimum spanning tree verification
// algorithm").
//
// Level 0 has one cluster per node. In each round every cluster selects its lightest link, and the
// clusters that these links join form one cluster of the next level. The path maximum between two
// nodes is the heaviest link selected on their way up to their first common cluster.
//
// Building takes O(nodes) and no sort; a query takes O(log nodes) whatever the shape of the tree,
// and its upper levels stay in cache.
#pragma once

#include <span>

#include "forest/base_nodes.h"
#include "forest/reservable_part.h"

namespace spantree {

class BoruvkaTree : public ReservablePart {
 public:
  // Keeps only nodes.keys(). Takes 24 bytes per node at its peak, and 12 afterwards.
  explicit BoruvkaTree(const BaseNodes& nodes);

  // Raises each maxima[result_index] to the maximum of its segments.
  void RaiseMaxima(std::span<const PathSegment> segments, std::span<LinkKey> maxima) const;
  // `terminals` must be sorted by group.
  void CompressPaths(std::span<const Terminal> terminals, CompressedPaths& paths) const;
  const NodeKeys& keys() const { return *keys_; }
  // Without keys().
  size_t CountBytes() const {
    return leaves_.size() * sizeof(Leaf) + far_leaves_.size() * sizeof(LeafLinks) +
           clusters_.size() * sizeof(Cluster);
  }

 private:
  // The high 32 bits of a link's cost, then the index of its node. The cost bits decide most
  // comparisons without reading the node. 0 is the weight of an empty path.
  using Weight = uint64_t;

  struct Cluster {
    [[gnu::packed, gnu::aligned(4)]] Weight selected_link;
    uint32_t parent;
  };
  static_assert(sizeof(Cluster) == 12);
  // A cluster of level 0, which has two thirds of all clusters.
  struct [[gnu::packed]] Leaf {
    uint32_t packed_links;  // Decoded by GetLeafLinks.
    // The high 16 cost bits of the heaviest link selected on the way up to the top cluster of one
    // large component. No path between two nodes is heavier than both their bounds.
    uint16_t bound;
  };
  struct LeafLinks {
    uint32_t selected_node;
    uint32_t parent;
  };
  struct ContractedTree;
  struct Climber;

  Weight GetWeight(uint32_t node) const;
  LeafLinks GetLeafLinks(uint32_t node) const;
  bool IsLighter(Weight left, Weight right) const;
  Weight GetHeavier(Weight left, Weight right) const;
  template <class GetVertexWeight>
  ContractedTree BuildLevel(std::span<const uint32_t> parents, GetVertexWeight get_weight,
                            uint32_t next_level_start, Cluster* level) const;
  void PackLeaves(std::span<const Cluster> level);
  void ComputeBounds();
  size_t MergeClimbers(std::span<const Climber> group, Climber* output,
                       LargeVector<uint32_t>& slots, CompressedPaths& paths) const;
  void AscendFromLeaves(std::span<Climber> climbers) const;
  void AscendFromClusters(std::span<Climber> climbers) const;

  std::shared_ptr<const NodeKeys> keys_;
  const LinkKey* link_keys_;               // Those of `keys_`.
  UninitializedVector<Leaf> leaves_;       // By node.
  LargeVector<LeafLinks> far_leaves_;      // Those that do not fit a Leaf, in any order.
  std::vector<uint32_t> parent_origins_;   // By block of leaves.
  UninitializedVector<Cluster> clusters_;  // All levels but the last, from level 1.
};

}  // namespace spantree
