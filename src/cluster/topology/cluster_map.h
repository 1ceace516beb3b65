// What the services of one node share. Thread-safe.
#pragma once

#include <memory>
#include <mutex>

#include "cluster/topology/config.h"
#include "cluster/topology/node_status.h"
#include "cluster/topology/node_table.h"
#include "io/protocol_version.h"
#include "log/witness.h"
#include "raft/members.h"
#include "rpc/failure_monitor.h"

namespace spantree {

// The newest placement that any service of the node has received. Its revision never decreases.
class ClusterMap {
 public:
  // Both this and Update raise `protocol` to the version of the placement, and throw as that does.
  explicit ClusterMap(wire::Placement placement,
                      std::shared_ptr<ProtocolState> protocol = std::make_shared<ProtocolState>());

  std::shared_ptr<const wire::Placement> GetPlacement() const;
  // Ignores a `placement` that is not newer. Tells `runtime` the addresses of the new nodes.
  void Update(Runtime& runtime, const wire::Placement& placement);
  // Its active version can be ahead of the placement's.
  ProtocolState& protocol() const { return *protocol_; }

 private:
  const std::shared_ptr<ProtocolState> protocol_;
  mutable std::mutex mutex_;
  std::shared_ptr<const wire::Placement> placement_;
};

struct NodeContext {
  // A copy of the data directory may predate any change of the cluster, so it is no evidence.
  bool IsUnconfirmedCopy() const { return is_restored_copy && !witness.is_confirmed(); }

  const ClusterOptions options;
  const wire::JoinRequest identity;  // What the command line says about this node and its cluster.
  const bool is_founder;             // This process was waiting when the cluster was founded.
  // The highest on disk at the start. It is the only evidence in the files of release 0.1.0.
  const Version checkpoint_version;
  const bool is_restored_copy;  // The data directory, as of the start.
  ClusterMap map;
  Witness witness;
  FailureMonitor failure_monitor;
  NodeStatusStore status;
};

}  // namespace spantree
