// What the components of a gateway, forest or shard service may use of it: its thread, its
// connections, and its view of the cluster.
//
// Invariant: placement, layout and slots are of one revision. They change only when the controller
// answers a report, or while the service is inactive, so they can lag behind the node's ClusterMap.
// Ownership: it is a part of the service, which outlives its components.
// Threading: the service's thread only, except for what node_context() returns.
#pragma once

#include <set>

#include "cluster/topology/cell_layout.h"
#include "cluster/topology/cluster_map.h"
#include "cluster/topology/slot_table.h"
#include "io/rpc.h"
#include "log/log_client.h"

namespace spantree {

// Scales the configured chunk cache to the memory of `node`.
RelayOptions GetRelayOptions(NodeContext& context, NodeId node);

class ServiceContext {
 public:
  Runtime& runtime() const { return rpc_.runtime(); }
  NodeId node() const { return runtime().GetAddress().node; }
  Rpc& rpc() { return rpc_; }
  LogClient& log() { return log_; }

  const NodeContext& node_context() const { return node_context_; }
  const ClusterOptions& options() const { return node_context_.options; }
  const Timeouts& timeouts() const { return options().timeouts; }
  FailureMonitor& failure_monitor() const { return node_context_.failure_monitor; }
  const Witness& witness() const { return node_context_.witness; }
  const ProtocolState& protocol() const { return node_context_.map.protocol(); }
  // Returns a history that contains this service's state, or nullopt if the node has left that.
  std::optional<wire::History> GetOwnHistory() const;

  const wire::Placement& placement() const { return *placement_; }
  const CellLayout& layout() const { return layout_; }
  uint32_t slot_count() const { return placement_->slots_size(); }
  // The active slots, in ascending order.
  const std::vector<Slot>& slots() const { return slots_; }

  // These are as of the controller's last reply.
  const std::string& wait_reason() const { return wait_reason_; }
  const std::set<NodeId>& slow_nodes() const { return slow_nodes_; }
  bool IsSlow(NodeId node) const { return slow_nodes_.contains(node); }
  bool IsForestServing(NodeId node) const { return serving_forests_.contains(node); }
  // Up to `count` forests: the two most preferred, then the serving ones, then the others.
  std::vector<NodeId> ListNearbyForests(size_t count) const;

 protected:
  ServiceContext(Runtime& runtime, NodeContext& node_context);

  // Takes the placement from the node's ClusterMap.
  void RefreshPlacement();
  // Also calls RefreshPlacement.
  void UpdateClusterView(const wire::ReportReply& reply);

 private:
  NodeContext& node_context_;
  const uint64_t reset_count_ = node_context_.witness.reset_count();
  Rpc rpc_;
  LogClient log_;
  std::shared_ptr<const wire::Placement> placement_;
  CellLayout layout_;
  std::vector<Slot> slots_ = ListSlots(*placement_);
  std::set<NodeId> serving_forests_;
  std::set<NodeId> slow_nodes_;
  std::string wait_reason_;
};

}  // namespace spantree
