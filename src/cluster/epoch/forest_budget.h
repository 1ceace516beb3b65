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
  explicit ForestBudget(std::shared_ptr<MemoryAccount> account)
      : account_(account), excess_(std::move(account)) {}

  // Returns a function that writes `view` once, on any thread. One checkpoint at a time is counted.
  std::function<void(const BlockSink&)> PrepareCheckpoint(std::shared_ptr<const ForestView> view);

  // `view` is the current one, and indexed.
  void RecordView(const ForestView& view);
  // These three apply to the last recorded view, and may measure the node's memory.
  bool CanGrowLayers() const { return excess_.FitsFreeMemory(); }
  bool CanStartRebuild() const { return !has_retained_base_ || excess_.FitsFreeMemory(); }
  // False if a rebuild leaves no room for further layers even in the margin above the threshold.
  // The index of a long path is so large that this happens before the rebuild is overdue.
  bool CanGrowLayersDuringRebuild() const;

 private:
  // What a checkpoint retains until its last block is written.
  struct CheckpointInput {
    const BaseNodes* nodes;
    uint64_t byte_count;
  };

  const std::shared_ptr<MemoryAccount> account_;
  PeakExcess excess_;
  uint64_t min_excess_bytes_ = 0;   // What a rebuild takes even if no layers are merged beside it.
  bool has_retained_base_ = false;  // A rebuild has replaced the base of the checkpoint.
  std::weak_ptr<const CheckpointInput> checkpoint_input_;
};

}  // namespace spantree
