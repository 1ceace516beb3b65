#include "simulator/cluster_config.h"

#include "cluster/topology/map_planner.h"
#include "cluster/topology/protocol_upgrade.h"

namespace spantree::sim {

std::vector<NodeId> FindNodes(const ClusterConfig& config, bool NodeRoles::* role) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < config.nodes.size(); ++node) {
    if (config.nodes[node].*role) nodes.push_back(node);
  }
  return nodes;
}

std::vector<ServiceKind> GetServiceKinds(const ClusterConfig& config, NodeId node) {
  if (!config.has_fixed_roles) return kServiceKinds;
  wire::Placement placement;
  placement.add_nodes()->set_id(node);
  SetRoles(*placement.mutable_nodes(0), config.nodes[node]);
  std::vector<ServiceKind> kinds = kServiceKinds;
  std::erase_if(kinds, [&](ServiceKind kind) { return !IsServiceActive(placement, {node, kind}); });
  return kinds;
}

wire::JoinRequest CreateIdentity(NodeId node, std::optional<NodeRoles> fixed_roles,
                                 NodeId last_seed) {
  wire::JoinRequest identity;
  for (NodeId seed = 0; seed <= last_seed; ++seed)
    identity.mutable_plan()->add_seeds()->set_port(seed);
  wire::NodeInfo& info = *identity.mutable_node();
  info.mutable_address()->set_port(node);
  info.set_memory_bytes(uint64_t{4} << 30);
  info.set_min_protocol_version(GetSupportedProtocols().min_version);
  info.set_max_protocol_version(GetSupportedProtocols().max_version);
  info.set_has_fixed_roles(fixed_roles.has_value());
  SetRoles(info, fixed_roles.value_or(NodeRoles()));
  return identity;
}

ClusterConfig SetLogMemberCount(ClusterConfig config, uint32_t log_member_count) {
  config.settings.set_log_member_count(log_member_count);
  config.nodes = ChooseRoles(config.nodes.size(), /*core_count=*/1, config.settings);
  return config;
}

ClusterConfig MakeZonedConfig(size_t node_count, uint32_t zone_count) {
  ClusterConfig config{.nodes = std::vector<NodeRoles>(node_count),
                       .has_fixed_roles = false,
                       .zone_count = zone_count};
  std::ranges::transform(CreatePlacement(config).nodes(), config.nodes.begin(), GetRoles);
  return config;
}

std::string GetZoneName(const ClusterConfig& config, NodeId node) {
  return config.zone_count > 0 ? std::to_string(node % config.zone_count) : "";
}

wire::Placement CreatePlacement(const ClusterConfig& config) {
  wire::Placement placement;
  *placement.mutable_settings() = config.settings;
  for (NodeId node = 0; node < config.nodes.size(); ++node) {
    wire::NodeInfo& info = *placement.add_nodes() = CreateIdentity(node, config.nodes[node]).node();
    info.set_has_fixed_roles(config.has_fixed_roles);
    info.set_zone(GetZoneName(config, node));
  }
  InitializePlacement(placement);
  RaiseProtocolVersion(placement, config.protocol_version);
  return placement;
}

}  // namespace spantree::sim
