// The tree after a delta, whose chunks are written by the first thread that needs them. Until then
// it answers lookups by id from the tree before the delta, which suffices for the next epoch's cuts
// and labels. So a node writes the chunks while the shards search. Thread-safe.
#pragma once

#include <atomic>
#include <mutex>

#include "forest/chunked_tree.h"
#include "forest/id_directory.h"
#include "forest/resolved_delta.h"

namespace spantree {

class LazyTree {
 public:
  struct FoundLinks {
    std::vector<uint32_t> id_indexes;
    UninitializedVector<TreeLink> links;
  };

  // A delta, indexed for lookups.
  struct Change {
    Change(ChunkedTree base_tree, ResolvedDelta resolved_delta, SplicedTour spliced_tour);

    ChunkedTree base;
    ResolvedDelta resolved;
    SplicedTour tour;
    // Each indexes the list of the same name.
    IdDirectory removed_links{0};
    IdDirectory added_links{0};
    IdDirectory repriced_links{0};
    IdDirectory reclaimed_sites{0};
    IdDirectory new_sites{0};
  };
  using Writer = std::function<ChunkedTree(const Change&)>;

  explicit LazyTree(ChunkedTree tree) : tree_(std::move(tree)), is_written_(true) {}
  LazyTree(std::shared_ptr<const Change> change, Writer write_tree)
      : change_(std::move(change)), write_tree_(std::move(write_tree)) {}

  bool IsWritten() const { return is_written_; }
  // Writes the chunks, or waits for the thread that does.
  const ChunkedTree& GetTree() const;

  // These never wait.
  size_t GetRetainedBytes() const;
  // The position of an absent site is 0.
  std::vector<TourPosition> FindPositions(std::span<const SiteId> sites) const;
  std::vector<bool> MarkTreeLinks(std::span<const TreeLinkId> ids) const;
  // Returns those of `ids` that are tree links. The elements of one id keep their order.
  FoundLinks FindLinks(std::span<const TreeLinkId> ids) const;

 private:
  // Returns null once `tree_` is set.
  std::shared_ptr<const Change> GetChange() const;

  mutable std::mutex change_mutex_;
  mutable std::shared_ptr<const Change> change_;
  mutable std::mutex write_mutex_;
  const Writer write_tree_;
  mutable std::optional<ChunkedTree> tree_;
  mutable std::atomic<bool> is_written_ = false;
};

}  // namespace spantree
