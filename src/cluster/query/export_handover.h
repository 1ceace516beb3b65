// Asks gateways to spool the exports that read from this node (gateway/export_spooler.h), because
// the node is stopping or no longer has the replica from which their pages come.
#pragma once

#include <set>

#include "cluster/query/query_context.h"

namespace spantree {

class ExportHandover {
 public:
  explicit ExportHandover(QueryContext& context) : context_(context) {}

  // Call it periodically for each export of `gateway` that reads a replica of `replicas`.
  void RequestSpoolingIfLeaving(NodeId gateway, const wire::ReplicaSet& replicas);
  // False if an export of `gateway` would gain nothing from a later exit of this node.
  bool IsAwaited(NodeId gateway) const;

 private:
  bool CanSpool(NodeId gateway) const;

  QueryContext& context_;
  std::set<NodeId> called_gateways_;  // With a request in progress.
  // Since this node began to stop, they have not answered, or have no export that reads from it.
  std::set<NodeId> finished_gateways_;
};

}  // namespace spantree
