// Makes the copy of a local cluster's directory a generation of its own, with its own addresses.
#pragma once

#include "server/cluster_file.h"

namespace spantree {

// If the nodes in `directory` are all restored copies, and their cluster has no other node,
// recovers them with the peer addresses of `base_port`, and updates `identity` and cluster.json.
// Likewise if they have been recovered before, and `base_port` has changed. Throws InputError if
// that could lose acknowledged writes.
// The next call completes an interrupted one. The caller holds the lock of `directory`.
void RecoverCopiedCluster(const std::filesystem::path& directory, uint16_t base_port,
                          ClusterIdentity& identity);

}  // namespace spantree
