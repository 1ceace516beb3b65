// The first cluster map and each following one, as pure functions.
#pragma once

#include "cluster/topology/config.h"
#include "cluster/topology/placement.h"
#include "cluster/topology/roles.h"

namespace spantree {

// What the log leader knows about the nodes.
struct ClusterHealth {
  HealthSource get_health;
  ConditionSource get_condition;
  ClusterOptions options{.max_memory_utilization = 1};
  bool is_log_nearly_full = false;
  bool can_start_resize = true;
};

// Completes the first map of a cluster, of which `nodes` and `settings` are set. Throws InputError
// if fixed roles leave no node for one of the three roles.
void InitializePlacement(wire::Placement& placement);

// Adds `node` with a new id, unless the table is full. If its address is listed, updates that
// entry's URL, zone and size instead.
void AdmitNode(wire::Placement& placement, const wire::NodeInfo& node);

// Copies the log's committed list into the map, and remembers the addresses of its members.
void RecordLogMembers(wire::Placement& placement, const wire::LogMembers& members);

// Names a node that lacks the memory for its share of the replicas under the roles of `next`.
std::optional<std::string> CheckMemory(const wire::Placement& next, const ClusterHealth& health);

// AssignRoles, but automatic nodes keep the shard role while the others cannot hold the slots.
void PlanRoles(wire::Placement& placement, const ClusterHealth& health);

ClusterHealth AssumeUnlimitedMemory(ClusterHealth health);

// True if the next step would differ with unlimited free memory.
bool IsBlockedByMemory(const wire::Placement& placement, const ClusterHealth& health);

// One step toward the roles and the balance. Without `starts_moves` it only completes moves and
// replaces failed replicas.
void PlanNextMap(wire::Placement& placement, const ClusterHealth& health, bool starts_moves);

}  // namespace spantree
