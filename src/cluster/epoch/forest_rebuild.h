// Recomputes the forest from the slot checkpoints and the log, when no forest checkpoint is left.
//
// It reads one slot at a time and keeps only a spanning forest of the links so far, so its memory
// is O(sites). The old tour cannot be recomputed, so it ends by committing a tour reset.
#pragma once

#include <memory>

#include "cluster/member/checkpointer.h"
#include "forest/forest.h"
#include "io/memory_account.h"
#include "log/slot_replay.h"

namespace spantree {

// True if the node stays within its memory limit with a forest replica of `site_count` sites.
bool CanHoldSites(const MemoryAccount& account, uint64_t site_count);

// Destroying it cancels it, also from within its callback.
class ForestRebuild {
 public:
  // Fails if a slot is unavailable, or if another forest replica commits an epoch meanwhile. Fails
  // with MEMORY_FULL before it reads more sites than the node can hold.
  ForestRebuild(ServiceContext& service, SourceSpeedTable& source_speeds,
                Callback<std::unique_ptr<Forest>> callback);

  // Of the log from which the forest is recomputed.
  const LogBounds& bounds() const { return bounds_; }
  // After MEMORY_FULL: a number of sites that the node cannot hold.
  uint64_t GetRefusedSiteCount() const;

 private:
  class TreeBuilder;

  bool HasWholeLog() const { return bounds_.truncated_version == bounds_.base_version; }
  void DownloadSlot();
  void ReadUpdates(Version after_version);
  void MergeSlot(const std::shared_ptr<SlotReplay>& replay, const Result<std::monostate>& result);
  void CommitTourReset();
  void AwaitNextDelta();
  void FinishRebuild(Result<std::unique_ptr<Forest>> result);

  ServiceContext& service_;
  SourceSpeedTable& source_speeds_;
  Callback<std::unique_ptr<Forest>> callback_;
  LogBounds bounds_;
  Slot slot_{0, service_.slot_count()};
  std::unique_ptr<CheckpointDownload> download_;
  std::shared_ptr<TreeBuilder> builder_;  // Used by one background task at a time.
  std::unique_ptr<Forest> forest_;        // Null before the last slot is merged.
  Lifetime lifetime_;
};

}  // namespace spantree
