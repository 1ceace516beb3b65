// What the epoch protocol knows of its forest replica. DeltaPipeline changes it, on the service's
// thread.
#pragma once

#include "cluster/epoch/epoch_history.h"

namespace spantree {

// The epoch after the committed view, from the arrival of its delta until it is published or
// discarded.
struct PendingEpoch {
  std::shared_ptr<const DeltaRecord> delta;
  bool is_committed = false;
  bool is_speculative = false;             // The next epoch need not wait for the commit.
  std::shared_ptr<const ForestView> view;  // Null until the delta is applied.
  std::optional<EncodedEpoch> encoded;     // Follows `view`.
};

struct ForestState {
  ForestState(std::shared_ptr<const ForestView> start_view, uint64_t max_history_bytes)
      : view(std::move(start_view)), history(*view, max_history_bytes) {}

  // The view on which attempts run. Null between the arrival of a delta and its use.
  std::shared_ptr<const ForestView> GetAttemptBase() const {
    if (!pending) return view;
    const bool is_usable = (pending->is_committed || pending->is_speculative) &&
                           pending->delta->version <= history.last_version();
    return is_usable ? pending->view : nullptr;
  }

  // The view to which shards are advanced.
  const std::shared_ptr<const ForestView>& GetShardView() const {
    return pending && pending->encoded && GetAttemptBase() ? pending->view : view;
  }

  std::shared_ptr<const ForestView> view;  // Committed, like the epochs of `history`.
  EpochHistory history;
  std::optional<NodeId> last_coordinator;  // Of the delta that led to `view`.
  std::optional<PendingEpoch> pending;
};

}  // namespace spantree
