// Decides whether a forest replica may take more memory than its reserve plans for a rebuild.
//
// Two things take it further: layers that grow faster than they are rebuilt, and a checkpoint that
// still reads a replaced base. Both may use the node's free memory. Without that, the next rebuild
// waits for the checkpoint, and the next delta for the rebuild. Used on the service's thread.
#pragma once

#include <memory>

#include "forest/forest_view.h"
#include "io/memory_account.h"

namespace spantree {

class ForestBudget {
 public:
  explicit ForestBudget(std::shared_ptr<MemoryAccount> account) : excess_(std::move(account)) {}

  // Returns a function that writes `view` once, on any thread. One checkpoint at a time is counted.
  std::function<void(const BlockSink&)> PrepareCheckpoint(std::shared_ptr<const ForestView> view);

  // `view` is the current one, and indexed.
  void RecordView(const ForestView& view);
  // Both apply to the last recorded view, and may measure the node's memory.
  bool CanGrowLayers() const { return excess_.FitsFreeMemory(); }
  bool CanStartRebuild() const { return !has_retained_base_ || excess_.FitsFreeMemory(); }

 private:
  // What a checkpoint retains until its last block is written.
  struct CheckpointInput {
    const BaseNodes* nodes;
    uint64_t byte_count;
  };

  PeakExcess excess_;
  bool has_retained_base_ = false;  // A rebuild has replaced the base of the checkpoint.
  std::weak_ptr<const CheckpointInput> checkpoint_input_;
};

}  // namespace spantree
