#include "cluster/node_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/placement.h"

namespace spantree {
namespace {

constexpr uint32_t kLogBit = 1;
constexpr uint32_t kForestBit = 2;
constexpr uint32_t kShardBit = 4;

}  // namespace

NodeRoles GetRoles(const wire::NodeInfo& node) {
  const uint32_t mask = node.role_mask();
  return {(mask & kLogBit) != 0, (mask & kForestBit) != 0, (mask & kShardBit) != 0};
}

void SetRoles(wire::NodeInfo& node, const NodeRoles& roles) {
  node.set_role_mask(roles.log * kLogBit + roles.forest * kForestBit + roles.shard * kShardBit);
}

const wire::NodeInfo* FindNode(const wire::Placement& placement, NodeId node) {
  const auto& nodes = placement.nodes();
  const auto found = std::partition_point(nodes.begin(), nodes.end(),
                                          [node](const auto& each) { return each.id() < node; });
  return found != nodes.end() && found->id() == node ? &*found : nullptr;
}

std::vector<NodeId> FindNodes(const wire::Placement& placement, bool NodeRoles::* role) {
  std::vector<NodeId> nodes;
  for (const wire::NodeInfo& node : placement.nodes()) {
    if (GetRoles(node).*role) nodes.push_back(node.id());
  }
  return nodes;
}

std::vector<NodeId> GetLogMembers(const wire::Placement& placement) {
  return {placement.log_members().begin(), placement.log_members().end()};
}

bool IsServiceActive(const wire::Placement& placement, Address service) {
  const wire::NodeInfo* node = FindNode(placement, service.node);
  if (node == nullptr) return false;
  const NodeRoles roles = GetRoles(*node);
  const auto has_replica = [&](const wire::ReplicaSet& replicas) {
    return FindReplica(replicas, service.node).has_value();
  };
  switch (service.service) {
    case ServiceKind::kLog:
      return roles.log || std::ranges::count(placement.log_members(), service.node) > 0;
    case ServiceKind::kForest:
      // A shard node substitutes for a failed forest replica.
      return roles.forest || roles.shard || has_replica(placement.forest());
    case ServiceKind::kShard:
      return roles.shard || std::ranges::any_of(placement.slots(), has_replica);
    case ServiceKind::kGateway:
      break;
  }
  return true;
}

std::string FormatAddress(const wire::PeerAddress& address) {
  const bool is_ipv6 = address.host().find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", address.host(), address.port())
                 : fmt::format("{}:{}", address.host(), address.port());
}

}  // namespace spantree
