// A LayeredTree whose last change is merged and indexed on first use. The next epoch's cuts need
// only lookups, so that work can overlap the shards' search. Cheap to copy, and readable on any
// thread.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "forest/layered_tree.h"

namespace spantree {

class LazyTree {
 public:
  // Every layer of `tree` has its path index.
  explicit LazyTree(LayeredTree tree) : lookup_tree_(std::move(tree)) {}
  // The layers from `first_merged_layer` on are to be merged, and may have none.
  LazyTree(LayeredTree tree, size_t first_merged_layer)
      : lookup_tree_(std::move(tree)),
        first_merged_layer_(first_merged_layer),
        merge_(std::make_shared<Merge>()) {}

  // For everything but RaiseMaxima and CompressPaths.
  const LayeredTree& lookup_tree() const { return lookup_tree_; }

  // Whether GetIndexedTree returns at once.
  bool IsIndexed() const { return !merge_ || merge_->is_finished; }

  // The first caller does the work, and concurrent callers wait for it.
  const LayeredTree& GetIndexedTree() const {
    if (!merge_) return lookup_tree_;
    std::call_once(merge_->flag, [this] {
      merge_->tree = lookup_tree_;
      merge_->tree.MergeLayers(first_merged_layer_);
      merge_->is_finished = true;
    });
    return merge_->tree;
  }

 private:
  struct Merge {
    std::once_flag flag;
    std::atomic<bool> is_finished = false;
    LayeredTree tree;
  };

  LayeredTree lookup_tree_;
  size_t first_merged_layer_ = 0;
  std::shared_ptr<Merge> merge_;
};

}  // namespace spantree
