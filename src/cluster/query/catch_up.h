// A snapshot is at whichever epoch its replica had reached. The origin sends it what a cell would
// send to the replica: the updates, labels and splices up to the epoch of the origin's view.
#pragma once

#include "cluster/query/snapshot_query.h"

namespace spantree {

// Returns the request that runs `task` at context.view. Its targets are those of `replicas` that
// the task names and that the retained epochs lead to that view.
wire::SlotRequest BuildTaskRequest(const SnapshotContext& context, const SlotTask& task,
                                   std::span<const wire::SlotReply::Replica> replicas,
                                   bool has_labels);

// The target for a snapshot that needs no catch-up.
wire::SlotRequest::Target MakeTarget(const wire::SlotReply::Replica& replica, std::string input);

}  // namespace spantree
