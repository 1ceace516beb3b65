#include "simulator/cluster_config.h"

#include "cluster/placement.h"

namespace spantree::sim {

std::vector<NodeId> FindNodes(const ClusterConfig& config, bool NodeRoles::* role) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < config.nodes.size(); ++node) {
    if (config.nodes[node].*role) nodes.push_back(node);
  }
  return nodes;
}

std::vector<ServiceKind> GetServiceKinds(const ClusterConfig& config, NodeId node) {
  wire::Placement placement;
  placement.add_nodes()->set_id(node);
  SetRoles(*placement.mutable_nodes(0), config.nodes[node]);
  std::vector<ServiceKind> kinds = kServiceKinds;
  std::erase_if(kinds, [&](ServiceKind kind) { return !IsServiceActive(placement, {node, kind}); });
  return kinds;
}

wire::Placement CreatePlacement(const ClusterConfig& config) {
  wire::Placement placement;
  for (const NodeRoles& roles : config.nodes) {
    wire::NodeInfo& node = *placement.add_nodes();
    node.mutable_address()->set_port(placement.nodes_size() - 1);
    node.set_has_fixed_roles(true);
    SetRoles(node, roles);
  }
  InitializePlacement(placement);
  return placement;
}

}  // namespace spantree::sim
