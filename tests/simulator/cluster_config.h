// The nodes with which a simulated cluster is created. Their roles are fixed.
#pragma once

#include "cluster/config.h"
#include "cluster/roles.h"

namespace spantree::sim {

struct ClusterConfig {
  std::vector<NodeRoles> nodes;  // Indexed by NodeId.
  ClusterOptions options;
};

// For example FindNodes(config, &NodeRoles::log). In ascending order.
std::vector<NodeId> FindNodes(const ClusterConfig& config, bool NodeRoles::* role);
// The services that are active on `node` at the start; the gateway is always among them.
std::vector<ServiceKind> GetServiceKinds(const ClusterConfig& config, NodeId node);
wire::Placement CreatePlacement(const ClusterConfig& config);

}  // namespace spantree::sim
