#include "cluster/query/export_handover.h"

#include "cluster/topology/placement.h"
#include "io/supported_protocols.h"

namespace spantree {

// The file of a stopping node's own gateway would not outlast the replica.
bool ExportHandover::CanSpool(NodeId gateway) const {
  return context_.node.map.protocol().active_version() >= kProtocolVersion7 &&
         !(context_.is_stopping && gateway == context_.runtime.GetAddress().node);
}

void ExportHandover::RequestSpoolingIfLeaving(NodeId gateway, const wire::ReplicaSet& replicas) {
  const bool is_leaving =
      context_.is_stopping || !FindReplica(replicas, context_.runtime.GetAddress().node);
  if (!is_leaving || !CanSpool(gateway) || !called_gateways_.insert(gateway).second) return;
  wire::Message request;
  request.mutable_cluster()->mutable_spool_exports();
  context_.rpc.Call({gateway, ServiceKind::kGateway}, std::move(request),
                    context_.node.options.timeouts.call_timeout,
                    [this, gateway](const Result<wire::Message>& reply) {
                      called_gateways_.erase(gateway);
                      const bool may_read =
                          reply || (reply.error().code == wire::TIMEOUT &&
                                    !context_.node.failure_monitor.IsFailed(gateway));
                      finished_gateways_.erase(gateway);
                      if (!may_read && context_.is_stopping) finished_gateways_.insert(gateway);
                    });
}

bool ExportHandover::IsAwaited(NodeId gateway) const {
  return CanSpool(gateway) && !finished_gateways_.contains(gateway);
}

}  // namespace spantree
