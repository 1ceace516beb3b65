// The forest at one committed epoch. Immutable, readable on any thread; it may outlive its Forest.
#pragma once

#include <mutex>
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

// What the Forests that continue one tree share, since only its newest version can be edited.
struct EditState {
  std::mutex delta_mutex;  // Held during ApplyDelta. It guards the next field.
  std::weak_ptr<const LazyTree> last_lazy_tree;
  std::mutex write_mutex;                  // Guards the other fields.
  std::optional<ChunkedTree> newest_tree;  // Absent after a failed edit.
  // `newest_tree` results from this encoded delta on the tour with that hash. An empty string
  // stands for no change.
  std::string last_delta;
  uint64_t base_tour_hash = 0;
};

class ForestView {
 public:
  // `tree` must have a store of its own.
  ForestView(const ForestHeader& header, ChunkedTree tree);
  ForestView(const ForestHeader& header, std::shared_ptr<const LazyTree> tree,
             std::shared_ptr<EditState> edit_state)
      : header_(header), tree_(std::move(tree)), edit_state_(std::move(edit_state)) {}

  // For use within src/forest.
  const ForestHeader& header() const { return header_; }
  const LazyTree& lookup_tree() const { return *tree_; }
  const std::shared_ptr<EditState>& edit_state() const { return edit_state_; }

  // Writes the chunks of the last delta, or waits for the thread that does. Path queries, scans,
  // ClassifyLinks and PlanDelta call it.
  const ChunkedTree& GetIndexedTree() const { return tree_->GetTree(); }
  bool IsIndexed() const { return tree_->IsWritten(); }

  Epoch GetEpoch() const { return header_.epoch; }
  Version GetVersion() const { return header_.version; }
  // Chained over all deltas. Equal on all replicas at one epoch.
  uint64_t GetTourHash() const { return header_.tour_hash; }
  TreeSummary GetSummary() const { return header_.summary; }
  uint32_t GetTourLength() const { return spantree::GetTourLength(header_.summary.site_count); }
  // The memory that all views of this forest need beyond that of the newest, as of the last delta.
  // After a view is released, later deltas reuse its share; it does not return to the system.
  size_t GetRetainedBytes() const { return tree_->GetRetainedBytes(); }
  // False after a tour reset, a bulk run, a recovery or a copy. Each view then holds a whole tree.
  bool SharesMemoryWith(const ForestView& other) const { return edit_state_ == other.edit_state_; }

  QueryResults AnswerQueries(std::span<const Query> queries) const;
  // The position of an unknown site is 0.
  std::vector<TourPosition> GetPositions(std::span<const SiteId> sites) const;

  // Appends at most `max_link_count` tree links, in an unspecified order. Start with cursor 0;
  // returns the next cursor, or nullopt after the last link.
  std::optional<uint64_t> ReadLinks(uint64_t cursor, size_t max_link_count,
                                    std::vector<Link>& output) const;
  void WriteBlocks(const BlockSink& sink) const;
  // The inverse of WriteBlocks.
  static ForestView ReadBlocks(const BlockSource& source);

 private:
  ForestHeader header_;
  std::shared_ptr<const LazyTree> tree_;
  std::shared_ptr<EditState> edit_state_;
};

}  // namespace spantree
