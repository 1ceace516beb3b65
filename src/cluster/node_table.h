// Queries on the node table of the cluster map. Node ids are sparse and never reused.
#pragma once

#include <string>
#include <vector>

#include "io/runtime.h"

namespace spantree {

struct NodeRoles {
  bool log = false;
  bool forest = false;
  bool shard = false;

  friend bool operator==(const NodeRoles&, const NodeRoles&) = default;
};

NodeRoles GetRoles(const wire::NodeInfo& node);
void SetRoles(wire::NodeInfo& node, const NodeRoles& roles);

// Null if the table has no such node. O(log nodes).
const wire::NodeInfo* FindNode(const wire::Placement& placement, NodeId node);
// For example FindNodes(placement, &NodeRoles::shard). In ascending order.
std::vector<NodeId> FindNodes(const wire::Placement& placement, bool NodeRoles::* role);
std::vector<NodeId> GetLogMembers(const wire::Placement& placement);

// Every node runs all services, but one is active only if it holds a replica or may be given one.
bool IsServiceActive(const wire::Placement& placement, Address service);

// "host:port".
std::string FormatAddress(const wire::PeerAddress& address);

}  // namespace spantree
