// Chooses the roles of the nodes, as a pure function of the node table; see docs/operations.md.
//
// Fixed roles never change. A node keeps an automatic role unless another node is strictly more
// suitable, so a second call with the same input changes nothing.
#pragma once

#include "cluster/topology/node_table.h"

namespace spantree {

// From the best to the worst.
enum class NodeHealth : uint8_t {
  kHealthy,
  kUnknown,  // Keeps its roles, but is the last choice for another one.
  // It still votes for a part of the time, so it leaves the log only for a substitute.
  kInCrashLoop,
  kFailed,  // For at least the replacement timeout.
};
using HealthSource = std::function<NodeHealth(NodeId)>;
// Whether a node has the memory for a replica of the forest at its present size.
using ForestCapacityCheck = std::function<bool(const wire::NodeInfo&)>;

// O(nodes * (forest replicas + log members)). The default is for an empty graph.
void AssignRoles(
    wire::Placement& placement, const HealthSource& get_health,
    const ForestCapacityCheck& can_hold_forest = [](const wire::NodeInfo&) { return true; });

// The nodes with the log role, without the failed ones that have a substitute. In ascending order.
std::vector<NodeId> ChooseLogMembers(const wire::Placement& placement,
                                     const HealthSource& get_health);

// The LogMembers.max_lost_disk_count for `voter_count` voters. It is 0 unless they are more than
// that count requires, so that a recovery election can omit one.
uint32_t ChooseMaxLostDiskCount(const wire::Placement& placement, size_t voter_count);

// False during a change of the log's members, and while it has fewer than it should and can have.
bool HasAllLogMembers(const wire::Placement& placement, const wire::LogMembers& members);

// The roles in a new cluster of `node_count` equal nodes.
std::vector<NodeRoles> ChooseRoles(size_t node_count, uint32_t core_count = 1,
                                   const wire::ClusterSettings& settings = {});

}  // namespace spantree
