// Proposes the next cluster map and the log's members on the log leader: it admits nodes, applies
// the operator's requests, and runs the planner.
//
// It is a part of ControlProtocol. Its state is soft, so callers repeat a request until the
// committed map reflects it.
#pragma once

#include <map>
#include <set>

#include "cluster/control/log_contact_table.h"
#include "cluster/control/report_table.h"
#include "cluster/history/witness_table.h"
#include "cluster/topology/map_planner.h"

namespace spantree {

class Reconciler {
 public:
  Reconciler(ControlContext& context, const ReportTable& reports, LogContactTable& log_contacts);

  // Call it once per report interval on the serving leader. All nodes that have asked to join enter
  // in one revision.
  void Reconcile();
  bool HasRunInTerm() const { return context_.status.term == term_; }
  void HandleJoinRequest(const Caller& caller, const wire::JoinRequest& request);
  void HandleRemovalConfirmation(const Caller& caller, NodeId node);
  // Returns the refusal of a change that the reports already rule out. Needs HasRunInTerm.
  std::optional<Error> CheckAdminRequest(const wire::AdminRequest& request) const;
  // For a refused request. Returns true while the nodes release free pages that may be its cause.
  bool AwaitFreeMemory(const wire::AdminRequest& request);
  // On the serving leader. `probes` is the result of a round that began after `request` arrived,
  // and that included the nodes to which it gives roles. A refused request is redirected.
  void HandleAdminRequest(const Caller& caller, const wire::AdminRequest& request,
                          const wire::HealthReply& probes);
  // FindRetainedNode of the map that the last Reconcile has planned.
  std::optional<NodeId> retained_node() const { return retained_node_; }
  // As of the last check, a replica is not moved or rebuilt because no node has the memory.
  bool is_blocked_by_memory() const { return memory_block_count_ > 0; }
  // True while the nodes are to release their free pages, which count as used until then.
  bool NeedsFreeMemory() const { return context_.now < memory_request_end_; }
  WitnessTable& witnesses() { return witnesses_; }
  // Empty unless a change of the log members makes no progress.
  std::string DescribeBlockedChange(const wire::Placement& placement) const;

 private:
  // Removes the cause from the backoff of `placement` once its delay has passed.
  void ExpireResizeBackoff(wire::Placement& placement);
  // Makes the nodes release their free pages.
  void RequestFreeMemory(const wire::Placement& placement);
  // A resize that cannot start may be blocked for good, so its requests for free pages back off.
  void CheckResizeMemory(const wire::Placement& placement, const ClusterHealth& health);
  // True if it has found a block that the release of the nodes' free pages has not ended.
  bool CheckMemoryBlock(const wire::Placement& placement, const ClusterHealth& health);
  void ReportBlockedChange(const wire::Placement& placement, uint64_t witnessed_index);
  ClusterHealth GetHealth(const wire::Placement& placement) const;
  // The same, corrected by `silent_nodes_`.
  ClusterHealth GetHealth(const wire::Placement& placement, const wire::AdminRequest& request,
                          bool trusts_reports) const;
  // Returns false if the log already has a map that equals `next`.
  bool ProposeChange(const wire::Placement& placement, wire::Placement next);

  ControlContext& context_;
  const ReportTable& reports_;
  LogContactTable& log_contacts_;
  const ConditionSource get_condition_;
  uint64_t term_ = 0;  // Of the last Reconcile.
  std::optional<NodeId> retained_node_;
  std::map<AddressKey, wire::JoinRequest> join_requests_;
  std::set<NodeId> silent_nodes_;  // In the probes for the last AdminRequest.
  WitnessTable witnesses_;
  std::optional<uint64_t> last_witnessed_index_;  // At the last check for a blocked member change.
  std::optional<uint64_t> blocked_index_;         // The same, while that change stays blocked.
  TimePoint next_blocked_check_time_ = TimePoint::min();
  TimePoint next_memory_check_time_ = TimePoint::min();
  TimePoint memory_request_end_ = TimePoint::min();
  TimePoint admin_memory_end_ = TimePoint::min();  // Of the last release for an AdminRequest.
  uint64_t memory_block_count_ = 0;                // Consecutive checks that have found a block.
  uint64_t resize_block_count_ = 0;  // Consecutive checks in which only a resize was blocked.
  // When this leader first saw the current backoff. Nodes have no common clock.
  std::optional<TimePoint> backoff_start_time_;
  uint64_t last_revision_ = 0;
  int unchanged_interval_count_ = 0;
};

}  // namespace spantree
