#include "cluster/topology/service_context.h"

#include <span>

#include "cluster/topology/sizing.h"

namespace spantree {
namespace {

void SetMonitoredCluster(const wire::Placement& placement, NodeContext& context) {
  std::vector<NodeId> nodes;
  for (const wire::NodeInfo& node : placement.nodes()) nodes.push_back(node.id());
  context.failure_monitor.SetClusterNodes(
      std::move(nodes), /*permits_all_paths=*/GetTreeDepth(placement, context.options) == 1);
}

}  // namespace

RelayOptions GetRelayOptions(NodeContext& context, NodeId node) {
  RelayOptions options = context.options.log.relay;
  options.max_cache_bytes =
      std::min(options.max_cache_bytes, GetMaxChunkCacheBytes(*context.map.GetPlacement(), node));
  return options;
}

ServiceContext::ServiceContext(Runtime& runtime, NodeContext& node_context)
    : node_context_(node_context),
      rpc_(runtime),
      log_(rpc_, node_context.failure_monitor, node_context.map.GetPlacement()->log_members(),
           GetRelayOptions(node_context, node()), &node_context.witness),
      placement_(node_context.map.GetPlacement()),
      layout_(*placement_, options(), node()) {
  SetMonitoredCluster(*placement_, node_context_);
}

std::optional<wire::History> ServiceContext::GetOwnHistory() const {
  wire::History history = witness().GetHistory();
  if (reset_count_ != witness().reset_count()) return std::nullopt;
  return history;
}

std::vector<NodeId> ServiceContext::ListNearbyForests(size_t count) const {
  std::vector<NodeId> forests = layout_.preferred_forests();
  const auto further = std::span(forests).subspan(std::min<size_t>(2, forests.size()));
  std::ranges::stable_partition(further, std::bind_front(&ServiceContext::IsForestServing, this));
  forests.resize(std::min(count, forests.size()));
  return forests;
}

void ServiceContext::RefreshPlacement() {
  const std::shared_ptr<const wire::Placement> placement = node_context_.map.GetPlacement();
  if (std::exchange(placement_, placement) == placement) return;
  layout_ = {*placement, options(), node(), slow_nodes_};
  slots_ = ListSlots(*placement);
  SetMonitoredCluster(*placement, node_context_);
}

void ServiceContext::UpdateClusterView(const wire::ReportReply& reply) {
  wait_reason_ = reply.wait_reason();
  serving_forests_ = {reply.serving_forests().begin(), reply.serving_forests().end()};
  const std::set<NodeId> slow_nodes(reply.slow_nodes().begin(), reply.slow_nodes().end());
  failure_monitor().SetSlowNodes(slow_nodes);
  if (std::exchange(slow_nodes_, slow_nodes) != slow_nodes) {
    layout_ = {*placement_, options(), node(), slow_nodes};
  }
  RefreshPlacement();
}

}  // namespace spantree
