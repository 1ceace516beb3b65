// Queries on the node table of the cluster map. Node ids are sparse and never reused.
#pragma once

#include <array>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "io/runtime.h"

namespace spantree {

inline constexpr size_t kMaxNodeCount = 4096;
inline constexpr size_t kMaxSeedCount = 16;
// Of a slot, and the least for the forest and the log, if there are enough nodes.
inline constexpr size_t kReplicaCount = 3;

struct NodeRoles {
  bool log = false;
  bool forest = false;
  bool shard = false;

  friend bool operator==(const NodeRoles&, const NodeRoles&) = default;
};

struct RoleName {
  std::string_view name;
  bool NodeRoles::* member;
};
inline constexpr std::array kRoleNames = {RoleName{"log", &NodeRoles::log},
                                          RoleName{"forest", &NodeRoles::forest},
                                          RoleName{"shard", &NodeRoles::shard}};

// The text form is like "log+shard", or "gateway" for a node without roles. Throws InputError.
NodeRoles ParseRoles(std::string_view text);
std::string FormatRoles(const NodeRoles& roles);
// Empty for a gateway.
std::vector<std::string> GetRoleNames(const NodeRoles& roles);

NodeRoles GetRoles(const wire::NodeInfo& node);
void SetRoles(wire::NodeInfo& node, const NodeRoles& roles);
// Copies what may change when a node restarts: the URL, the zone, the size and the versions.
void CopyNodeProperties(const wire::NodeInfo& source, wire::NodeInfo& target);

// Null if the table has no such node. O(log nodes).
const wire::NodeInfo* FindNode(const wire::Placement& placement, NodeId node);
const wire::NodeInfo* FindNodeByAddress(const wire::Placement& placement,
                                        const wire::PeerAddress& address);
// For example FindNodes(placement, &NodeRoles::shard). In ascending order.
std::vector<NodeId> FindNodes(const wire::Placement& placement, bool NodeRoles::* role);
// The voters.
std::vector<NodeId> GetLogMembers(const wire::Placement& placement);

// The nodes below it are established (cluster/history/witness_table.h).
inline NodeId GetEstablishedIdLimit(const wire::Placement& placement) {
  const NodeId limit = placement.established_id_limit();
  return limit > 0 ? limit : placement.next_node_id();
}

// Every node runs all services, but one is active only if it holds a replica or may be given one.
bool IsServiceActive(const wire::Placement& placement, Address service);

// Orders host9 before host10.
using AddressKey = std::tuple<size_t, std::string, uint32_t>;
inline AddressKey GetAddressKey(const wire::PeerAddress& address) {
  return {address.host().size(), address.host(), address.port()};
}
inline bool IsSameAddress(const wire::PeerAddress& left, const wire::PeerAddress& right) {
  return left.port() == right.port() && left.host() == right.host();
}
// "host:port".
std::string FormatAddress(const wire::PeerAddress& address);
// Lists the ids and addresses of the first `nodes`, for messages to the operator.
std::string DescribeNodes(const wire::Placement& placement, std::span<const NodeId> nodes);

}  // namespace spantree
