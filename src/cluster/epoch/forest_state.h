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
  std::shared_ptr<const ForestView> view;  // Null until the delta is applied.
  std::optional<EncodedEpoch> encoded;     // Follows `view`.
};

struct ForestState {
  ForestState(std::shared_ptr<const ForestView> start_view, const ClusterOptions& options)
      : view(std::move(start_view)), history(*view, options) {}

  // The committed view on which attempts run. It is null from the arrival of a delta until that is
  // both committed and applied, and is ahead of `view` only while its epoch is being encoded.
  std::shared_ptr<const ForestView> GetAttemptBase() const {
    if (!pending) return view;
    return pending->is_committed ? pending->view : nullptr;
  }

  std::shared_ptr<const ForestView> view;  // Committed, like the epochs of `history`.
  EpochHistory history;
  std::optional<NodeId> last_coordinator;  // Of the delta that led to `view`.
  std::optional<PendingEpoch> pending;
};

}  // namespace spantree
