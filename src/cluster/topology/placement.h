// Which nodes hold each replica, as pure functions: the home nodes, or substitutes for failed ones.
#pragma once

#include <climits>
#include <optional>
#include <set>
#include <vector>

#include "cluster/topology/node_table.h"
#include "cluster/topology/slot_table.h"

namespace spantree {

// The index of `node` in `replicas`. Index 0 is the primary.
std::optional<size_t> FindReplica(const wire::ReplicaSet& replicas, NodeId node);

// Calls `visit(replicas, service, slot)` for the forest, as Slot(), and for each assigned slot.
template <class Visitor>
void VisitReplicaSets(const wire::Placement& placement, Visitor visit) {
  visit(placement.forest(), ServiceKind::kForest, Slot());
  VisitAssignedSlots(placement, [&](const wire::ReplicaSet& replicas, Slot slot) {
    visit(replicas, ServiceKind::kShard, slot);
  });
}

// False while the forest or a slot has fewer home nodes than kReplicaCount and than its role has
// nodes: a cluster that has grown gets the further replicas a few at a time.
bool HasAllHomeNodes(const wire::Placement& placement);

// Names a replica that the forest or shard `service` still has to load, if there is one: it is
// assigned and `has_replica` is false for it, or it is yet to be assigned.
std::optional<std::string> DescribeMissingReplica(const wire::Placement& placement, Address service,
                                                  const std::function<bool(Slot)>& has_replica);

// What the controller knows about a node, for one replica set.
struct NodeCondition {
  bool is_failed = false;        // Unreachable or unable to checkpoint for the replacement timeout.
  bool can_add_replica = false;  // Reachable now, with enough disk and memory.
  bool has_replica = false;      // Serves this replica, and has a usable checkpoint.
  size_t replica_count = 0;      // Over all replica sets.
  bool is_last_resort = false;   // A substitute only while no other candidate is as suitable.
  // Like is_last_resort, and decides before it: with the replica, the node is full or nearly so.
  bool lacks_headroom = false;
  std::string_view zone;
  bool has_unreplicated_snapshots = false;  // See ReplicaCondition.
};

// Returns the next members of a replica set: its home nodes where possible, otherwise the least
// loaded of `candidates` in the zone with the fewest members. A member leaves only when at least
// `min_replica_count` others remain and all of them have the replica, so no step loses a copy that
// is still needed. One with unreplicated snapshots stays too. Substitutes fill the set only up to
// `required_count`.
wire::ReplicaSet PlanReplicaSet(const wire::ReplicaSet& current,
                                const std::vector<NodeId>& candidates, int min_replica_count,
                                const std::function<NodeCondition(NodeId)>& get_condition,
                                int required_count = INT_MAX);

// The replicas, at their current sizes, that some node has served with at most a given memory
// limit. Estimates and free memory cannot show that a node fits the replicas of an equal node that
// is full.
struct ProvenCapacity {
  int slot_count = 0;
  int slot_count_with_forest = -1;  // Negative if no such node has served the forest.

  bool CanHoldReplicas(bool has_forest, int required_slot_count) const {
    return required_slot_count <= (has_forest ? slot_count_with_forest : slot_count);
  }
};

// What the reports of a forest or shard service say about it and about one replica.
struct ReplicaCondition {
  bool is_failed = false;   // Unreachable or unable to checkpoint for the replacement timeout.
  bool is_healthy = false;  // Reachable now, and able to checkpoint.
  bool is_stalled = false;  // Reachable now, but its disk or any of its replicas does not work.
  uint64_t free_memory_bytes = 0;
  bool has_replica = false;   // Serves the replica, and claims a checkpoint that the log continues.
  uint64_t memory_bytes = 0;  // Of the replica.
  bool is_lost = false;       // Unreachable for longer than a restart takes, or failed.
  bool is_slow = false;       // Of the node; see FailureMonitor.
  ProvenCapacity proven_capacity;  // For the node's memory limit.
  uint64_t checkpoint_bytes = 0;   // Of the replica.
  uint64_t free_disk_bytes = 0;    // Beyond what the log and the next checkpoints need.
  bool is_in_crash_loop = false;   // Unlike is_failed, also if all other replicas are in one.
  // Stalled for the replacement timeout. Unlike is_failed, also if no other replica works.
  bool has_stall_timed_out = false;
  bool has_outdated_map = false;  // The service has not reported the current map yet.
  bool is_serving = false;  // Unlike has_replica, it does not need a claim for the current map.
  bool is_waiting = false;  // It cannot load, and reports the reason. That may need an operator.
  // A forest replica that has not failed holds tree snapshots that another one has yet to copy.
  bool has_unreplicated_snapshots = false;
};
// The slot of a forest replica is Slot(). Must accept any address.
using ConditionSource = std::function<ReplicaCondition(Address, Slot)>;

// Evaluates `get_condition` once for each assigned slot replica, and on each call for any other.
// The result is valid until a report arrives.
ConditionSource CacheSlotConditions(const wire::Placement& placement,
                                    ConditionSource get_condition);

// The memory that another replica would need: the least with which a node holds it.
uint64_t GetReplicaBytes(const wire::ReplicaSet& replicas, ServiceKind service, Slot slot,
                         const ConditionSource& get_condition);
// The free memory of `node`, and the shard's reserve for an epoch, which a forest replica replaces.
uint64_t GetFreeBytesForForest(const wire::Placement& placement, NodeId node,
                               const ReplicaCondition& condition);
// The sum of GetReplicaBytes over the slots that are assigned to each node, indexed by NodeId.
std::vector<uint64_t> SumSlotBytesByNode(const wire::Placement& placement,
                                         const ConditionSource& get_condition);
// The free memory that a node must keep beside a further replica, for its caches and for puts.
uint64_t GetHeadroomBytes(const wire::NodeInfo& node);
// True if exactly the home nodes are assigned, and all of them have the replica.
bool IsSettled(const wire::ReplicaSet& replicas, ServiceKind service, Slot slot,
               const ConditionSource& get_condition);

// Applies PlanReplicaSet to the forest, and to each active or started next slot. Shard nodes
// substitute for any replica, and forest nodes for those of slots. A failed slot replica without a
// substitute stays assigned, so that the log continues its checkpoint, unless the log depends on
// the other replicas' disks too.
void PlanReplicaSets(wire::Placement& placement, const ConditionSource& get_condition,
                     int required_forest_count = INT_MAX);

// The nodes that will drop a replica once another node has loaded it, or once a change of the slot
// count has ended. Without `can_start_moves`, it omits the moves that are not in progress.
std::set<NodeId> FindNodesLosingReplicas(const wire::Placement& placement, bool can_start_moves);

// Returns the node of a failed slot replica that is assigned and has no substitute.
std::optional<NodeId> FindRetainedNode(const wire::Placement& placement,
                                       const ConditionSource& get_condition);

}  // namespace spantree
