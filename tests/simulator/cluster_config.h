// The nodes with which a simulated cluster is created.
#pragma once

#include "cluster/topology/config.h"
#include "cluster/topology/roles.h"
#include "io/protocol_version.h"

namespace spantree::sim {

struct ClusterConfig {
  std::vector<NodeRoles> nodes;  // Indexed by NodeId.
  ClusterOptions options;
  bool has_fixed_roles = true;  // Otherwise `nodes` must be the result of ChooseRoles.
  wire::ClusterSettings settings;
  // If it is false, a crash makes a log member rejoin, as in a container with its own /dev/shm.
  bool keeps_resume_tokens = true;
  uint32_t zone_count = 0;  // A node's zone is its id modulo this. Without zones it is 0.
  uint32_t protocol_version = GetSupportedProtocols().max_version;  // Active at the founding.
};

// For example FindNodes(config, &NodeRoles::log). In ascending order.
std::vector<NodeId> FindNodes(const ClusterConfig& config, bool NodeRoles::* role);
// The services that can be active on `node`; the gateway is always among them.
std::vector<ServiceKind> GetServiceKinds(const ClusterConfig& config, NodeId node);
// The command line of `node`. Its seeds are all nodes up to `last_seed`.
wire::JoinRequest CreateIdentity(NodeId node, std::optional<NodeRoles> fixed_roles,
                                 NodeId last_seed = 0);
// Replaces the nodes by as many with automatic roles, of which `log_member_count` have the log.
ClusterConfig SetLogMemberCount(ClusterConfig config, uint32_t log_member_count);
// The default roles and options for nodes in `zone_count` zones.
ClusterConfig MakeZonedConfig(size_t node_count, uint32_t zone_count);
std::string GetZoneName(const ClusterConfig& config, NodeId node);
wire::Placement CreatePlacement(const ClusterConfig& config);

}  // namespace spantree::sim
