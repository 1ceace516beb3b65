// The forest at one committed epoch. Immutable, readable on any thread; it may outlive its Forest.
#pragma once

#include <span>
#include <vector>

#include "forest/lazy_tree.h"
#include "graph/background.h"
#include "graph/query.h"

namespace spantree {

// Written to checkpoints as is.
struct ForestHeader {
  Epoch epoch;
  Version version;
  uint64_t tour_hash = 0;
  TreeSummary summary;
};

class ForestView {
 public:
  ForestView(const ForestHeader& header, LazyTree tree) : header_(header), tree_(std::move(tree)) {}
  ForestView(const ForestHeader& header, LayeredTree tree)
      : header_(header), tree_(std::move(tree)) {}

  // For use within src/forest. A LinkLocation is valid only in the tree that returned it.
  const ForestHeader& header() const { return header_; }
  const LayeredTree& lookup_tree() const { return tree_.lookup_tree(); }
  // Builds the path index of the last delta, or waits for the thread that does. Path queries,
  // ClassifyLinks and PlanDelta call it.
  const LayeredTree& GetIndexedTree() const { return tree_.GetIndexedTree(); }
  bool IsIndexed() const { return tree_.IsIndexed(); }

  Epoch GetEpoch() const { return header_.epoch; }
  Version GetVersion() const { return header_.version; }
  // Chained over all deltas. Equal on all replicas at one epoch.
  uint64_t GetTourHash() const { return header_.tour_hash; }
  TreeSummary GetSummary() const { return header_.summary; }
  uint32_t GetTourLength() const { return spantree::GetTourLength(header_.summary.site_count); }
  bool SharesBaseWith(const ForestView& other) const {
    return lookup_tree().base == other.lookup_tree().base;
  }
  // The parts that this view keeps in memory. Views that share a part list the same address.
  std::vector<MemoryPart> ListMemoryParts() const;
  // The bytes that this view keeps in memory beyond those of `other`.
  uint64_t CountBytesNotIn(const ForestView& other) const;
  // Returns the same forest, with its path index, for a holder that reserves all its memory. Other
  // old views defer the next rebuild, which makes epochs slower; this one does not.
  std::shared_ptr<const ForestView> CreateReservedView() const;

  QueryResults AnswerQueries(std::span<const Query> queries) const;
  // The position of an unknown site is 0.
  std::vector<TourPosition> GetPositions(std::span<const SiteId> sites) const;

  // Appends at most `max_link_count` tree links, in an unspecified order. Start with cursor 0;
  // returns the next cursor, or nullopt after the last link.
  std::optional<uint64_t> ReadLinks(uint64_t cursor, size_t max_link_count,
                                    std::vector<Link>& output) const;
  void WriteBlocks(const BlockSink& sink) const;
  // The same, but releases `view` before the first block. While the disk is slow, a rebuild can
  // then free its directories, path index and layers.
  static void WriteBlocks(std::shared_ptr<const ForestView> view, const BlockSink& sink);
  // The inverse of WriteBlocks.
  static ForestView ReadBlocks(const BlockSource& source);

 private:
  ForestHeader header_;
  LazyTree tree_;
};

}  // namespace spantree
