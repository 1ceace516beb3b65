// Proposes the next cluster map and the log's members on the log leader: it admits nodes, applies
// the operator's requests, and runs the planner.
//
// Its state is soft. Callers repeat a request until the committed map reflects it.
#pragma once

#include <map>
#include <set>

#include "cluster/control/outage_table.h"
#include "cluster/history/witness_table.h"
#include "cluster/topology/cluster_map.h"
#include "cluster/topology/map_planner.h"
#include "log/log_service.h"

namespace spantree {

class Reconciler {
 public:
  Reconciler(Rpc& rpc, LogService& log, NodeContext& context)
      : rpc_(rpc), log_(log), context_(context) {}

  // Call it once per report interval on the serving leader. `placement` is the committed one, and
  // `get_condition` stays valid. All nodes that have asked to join enter in one revision.
  // `claim_revision` is that of the ReportTable.
  void Reconcile(const wire::Placement& placement, uint64_t claim_revision,
                 const ConditionSource& get_condition);
  bool HasRunInTerm() const { return log_.GetStatus().term == term_; }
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
  std::vector<NodeId> ListRespondingLogNodes() const;
  OutageTable::Outages ListLogOutages() const;
  // Excludes `duration` from the time since each log node last responded.
  void ShortenOutages(Duration duration);
  // FindRetainedNode of the map that the last Reconcile has planned.
  std::optional<NodeId> retained_node() const { return retained_node_; }
  // As of the last check, a replica is not moved or rebuilt because no node has the memory.
  bool is_blocked_by_memory() const { return memory_block_count_ > 0; }
  OutageTable& outages() { return outages_; }
  // True while the nodes are to release their free pages, which count as used until then.
  bool NeedsFreeMemory() const { return rpc_.runtime().GetTime() < memory_request_end_; }
  WitnessTable& witnesses() { return witnesses_; }
  // Empty unless a change of the log members makes no progress.
  std::string DescribeBlockedChange(const wire::Placement& placement) const;

 private:
  struct LogContact {
    TimePoint time;                     // Of the last reply to any leader, or of the first probe.
    std::optional<bool> is_responding;  // Absent until the first probe of this term is complete.
  };

  // True if it has found a block that the release of the nodes' free pages has not ended.
  bool CheckMemoryBlock(const wire::Placement& placement, const ClusterHealth& health);
  void ReportBlockedChange(const wire::Placement& placement, uint64_t witnessed_index);
  void ProbeLogNodes(const wire::Placement& placement, const LogStatus& status);
  ClusterHealth GetHealth(const wire::Placement& placement) const;
  // The same, corrected by `silent_nodes_`.
  ClusterHealth GetHealth(const wire::Placement& placement, const wire::AdminRequest& request,
                          bool trusts_reports) const;
  // Returns false if the log already has a map that equals `next`.
  bool ProposeChange(const wire::Placement& placement, wire::Placement next);

  Rpc& rpc_;
  LogService& log_;
  NodeContext& context_;
  uint64_t term_ = 0;  // Of the last Reconcile.
  ConditionSource get_condition_;
  std::optional<NodeId> retained_node_;
  std::map<NodeId, LogContact> log_contacts_;
  std::map<AddressKey, wire::JoinRequest> join_requests_;
  std::set<NodeId> silent_nodes_;  // In the probes for the last AdminRequest.
  WitnessTable witnesses_;
  OutageTable outages_;
  std::optional<uint64_t> last_witnessed_index_;  // At the last check for a blocked member change.
  std::optional<uint64_t> blocked_index_;         // The same, while that change stays blocked.
  TimePoint next_blocked_check_time_ = TimePoint::min();
  TimePoint next_memory_check_time_ = TimePoint::min();
  TimePoint memory_request_end_ = TimePoint::min();
  TimePoint admin_memory_end_ = TimePoint::min();  // Of the last release for an AdminRequest.
  uint64_t memory_block_count_ = 0;                // Consecutive checks that have found a block.
  uint64_t last_revision_ = 0;
  int unchanged_interval_count_ = 0;
};

}  // namespace spantree
