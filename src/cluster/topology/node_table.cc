#include "cluster/topology/node_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "cluster/topology/placement.h"
#include "graph/check.h"
#include "raft/members.h"

namespace spantree {
namespace {

constexpr uint32_t kLogBit = 1;
constexpr uint32_t kForestBit = 2;
constexpr uint32_t kShardBit = 4;
constexpr std::string_view kGatewayName = "gateway";

}  // namespace

NodeRoles ParseRoles(std::string_view text) {
  NodeRoles roles;
  if (text == kGatewayName) return roles;
  if (text.empty()) throw InputError("the role list has an empty entry");
  for (const auto part : std::views::split(text, '+')) {
    const std::string_view name(part.begin(), part.end());
    const auto* const role = std::ranges::find(kRoleNames, name, &RoleName::name);
    if (role == kRoleNames.end()) {
      throw InputError(fmt::format(
          "unknown role \"{}\" in \"{}\": expected log, forest or shard, joined by +, or gateway",
          name, text));
    }
    roles.*role->member = true;
  }
  return roles;
}

std::vector<std::string> GetRoleNames(const NodeRoles& roles) {
  std::vector<std::string> names;
  for (const RoleName& role : kRoleNames) {
    if (roles.*role.member) names.emplace_back(role.name);
  }
  return names;
}

std::string FormatRoles(const NodeRoles& roles) {
  if (roles == NodeRoles()) return std::string(kGatewayName);
  return fmt::to_string(fmt::join(GetRoleNames(roles), "+"));
}

NodeRoles GetRoles(const wire::NodeInfo& node) {
  const uint32_t mask = node.role_mask();
  return {(mask & kLogBit) != 0, (mask & kForestBit) != 0, (mask & kShardBit) != 0};
}

void SetRoles(wire::NodeInfo& node, const NodeRoles& roles) {
  node.set_role_mask(roles.log * kLogBit + roles.forest * kForestBit + roles.shard * kShardBit);
}

void CopyNodeProperties(const wire::NodeInfo& source, wire::NodeInfo& target) {
  target.set_http_url(source.http_url());
  target.set_zone(source.zone());
  target.set_core_count(source.core_count());
  target.set_memory_bytes(source.memory_bytes());
  target.set_software_version(source.software_version());
  target.set_min_protocol_version(source.min_protocol_version());
  target.set_max_protocol_version(source.max_protocol_version());
}

const wire::NodeInfo* FindNodeByAddress(const wire::Placement& placement,
                                        const wire::PeerAddress& address) {
  for (const wire::NodeInfo& node : placement.nodes()) {
    if (IsSameAddress(node.address(), address)) return &node;
  }
  return nullptr;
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
  return {placement.log_members().voters().begin(), placement.log_members().voters().end()};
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
      return roles.log || IsLogMember(placement.log_members(), service.node);
    case ServiceKind::kForest:
      // A shard node substitutes for a failed forest replica.
      return roles.forest || roles.shard || has_replica(placement.forest());
    case ServiceKind::kShard:
      return roles.shard || std::ranges::any_of(placement.slots(), has_replica) ||
             std::ranges::any_of(placement.next_slots(), has_replica) ||
             std::ranges::any_of(placement.retired_slots(), has_replica);
    case ServiceKind::kGateway:
    case ServiceKind::kQuery:
    case ServiceKind::kMonitor:
      break;
  }
  return true;
}

std::string FormatAddress(const wire::PeerAddress& address) {
  const bool is_ipv6 = address.host().find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", address.host(), address.port())
                 : fmt::format("{}:{}", address.host(), address.port());
}

std::string DescribeNodes(const wire::Placement& placement, std::span<const NodeId> nodes) {
  constexpr size_t kMaxDescribedNodeCount = 16;
  std::vector<std::string> names;
  for (const NodeId id : nodes.first(std::min(nodes.size(), kMaxDescribedNodeCount))) {
    const wire::NodeInfo* node = FindNode(placement, id);
    names.push_back(
        fmt::format("node {} ({})", id, node ? FormatAddress(node->address()) : "not in the map"));
  }
  if (nodes.size() > names.size()) {
    names.push_back(fmt::format("and {} more", nodes.size() - names.size()));
  }
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace spantree
