#pragma once

#include "postgres/mirror_target.h"
#include "postgres/sync_state.h"

namespace spantree::postgres {

// Keeps --tree-table equal to the service's tree, for the life of one set of connections. Waits for
// a target, and returns when it changes.
void MirrorTree(const SyncOptions& options, const SyncOwner& owner,
                const SharedMirrorTarget& shared_target);

}  // namespace spantree::postgres
