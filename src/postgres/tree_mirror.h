#pragma once

#include "postgres/sync_options.h"

namespace spantree::postgres {

// Keeps --tree-table equal to the service's tree, for the life of one set of connections. Returns
// after each copy of the source table, whose key types may then be different.
void MirrorTree(const SyncOptions& options, const std::string& owner);

}  // namespace spantree::postgres
