#include "cluster/member/reachability_prober.h"

namespace spantree {
namespace {

constexpr Duration kProbeInterval = std::chrono::seconds(1);
// A slot query is sent for the last time after 750 ms, and must then take the new route.
constexpr Duration kProbeTimeout = std::chrono::milliseconds(500);
// Late replies count, since a network may take seconds to set up a new path.
constexpr Duration kMaxRoundTripTime = std::chrono::seconds(5);

}  // namespace

wire::Message MakeBootProbe() {
  wire::Message probe;
  probe.mutable_cluster()->mutable_boot_probe();
  return probe;
}

void ReachabilityProber::ProbeNode(NodeId node) {
  Runtime& runtime = rpc_.runtime();
  if (node == runtime.GetAddress().node || !probed_nodes_.insert(node).second) return;
  awaited_nodes_.insert(node);
  rpc_.Call({node, ServiceKind::kGateway}, MakeBootProbe(), kMaxRoundTripTime,
            [this, node](const Result<wire::Message>& reply) {
              if (!reply && reply.error().code == wire::TIMEOUT) return;
              awaited_nodes_.erase(node);
              unreachable_nodes_.erase(node);
            });
  runtime.Schedule(kProbeTimeout, [this, node] {
    // On a slow link, the probe may be queued behind the message in transfer.
    if (awaited_nodes_.erase(node) > 0 && !rpc_.IsTransferring({node, ServiceKind::kForest})) {
      unreachable_nodes_.insert(node);
    }
    rpc_.runtime().Schedule(kProbeInterval - kProbeTimeout,
                            [this, node] { EndProbeInterval(node); });
  });
}

void ReachabilityProber::MarkUnreachable(NodeId node) {
  unreachable_nodes_.insert(node);
  ProbeNode(node);
}

void ReachabilityProber::EndProbeInterval(NodeId node) {
  probed_nodes_.erase(node);
  if (IsUnreachable(node)) on_unreachable_(node);
  if (!probed_nodes_.contains(node)) unreachable_nodes_.erase(node);
}

}  // namespace spantree
