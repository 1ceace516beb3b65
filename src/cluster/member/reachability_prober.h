// Finds the nodes that this service cannot reach although the log leader can. The reports do not
// show such a partial partition.
//
// A probe is a round trip to the node's gateway, so it fails if either direction is blocked, and
// succeeds while the node's other threads are busy. The result only selects routes.
#pragma once

#include <set>

#include "io/rpc.h"

namespace spantree {

wire::Message MakeBootProbe();

class ReachabilityProber {
 public:
  // `on_unreachable` is called when a node is still unreachable at the end of its probe interval.
  // The node counts as reachable again unless the callback calls ProbeNode for it.
  ReachabilityProber(Rpc& rpc, std::function<void(NodeId)> on_unreachable)
      : rpc_(rpc), on_unreachable_(std::move(on_unreachable)) {}

  // Does nothing within the probe interval of an earlier call for `node`.
  void ProbeNode(NodeId node);
  // `node` counts as unreachable until it answers a probe.
  void MarkUnreachable(NodeId node);
  bool IsUnreachable(NodeId node) const { return unreachable_nodes_.contains(node); }

 private:
  void EndProbeInterval(NodeId node);

  Rpc& rpc_;
  const std::function<void(NodeId)> on_unreachable_;
  std::set<NodeId> probed_nodes_;   // Those within their probe interval.
  std::set<NodeId> awaited_nodes_;  // Those without a reply since their last probe.
  std::set<NodeId> unreachable_nodes_;
};

}  // namespace spantree
