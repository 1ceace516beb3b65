// The latest report of each forest and shard service, on the log leader.
//
// A hub or the network can deliver a report after one of the service's next boot, which has voided
// its claims. Boots have no durable order, since a disk can be old, so each report repeats the
// stamp of the last reply that its boot has received. A report without a stamp of this term claims
// nothing, and supersedes all reports that have earlier stamps.
#pragma once

#include <map>

#include "cluster/control/capacity_table.h"
#include "cluster/control/control_context.h"
#include "cluster/control/generation_table.h"
#include "cluster/control/outage_table.h"
#include "cluster/control/restart_monitor.h"
#include "cluster/topology/placement.h"

namespace spantree {

inline const wire::ReplicaSet& GetReplicaSet(const wire::Placement& placement, ServiceKind service,
                                             Slot slot) {
  return service == ServiceKind::kForest ? placement.forest() : FindSlotReplicas(placement, slot);
}

class ReportTable {
 public:
  struct ServiceState {
    wire::ServiceReport report;
    std::optional<TimePoint> report_time;
    std::optional<NodeId> hub;     // That relayed the report.
    TimePoint healthy_time;        // Of the last report without a storage failure, to any leader.
    TimePoint start_time;          // Of the entry.
    uint64_t estimated_bytes = 0;  // The memory of all replicas in `report`.
    bool has_stalled_replica = false;  // In `report`, which can have thousands.
    uint64_t min_batch_number = 0;     // Of the stamps that are not superseded.
    // The last report in which all replicas served, or their lowest accounted version had advanced.
    TimePoint progress_time;
    Version progress_version;
    RestartMonitor restarts;
  };

  ReportTable(const ControlContext& context, const OutageTable& outages)
      : context_(context), outages_(outages) {}

  const std::map<Address, ServiceState>& services() const { return services_; }
  const wire::Placement& placement() const { return *placement_; }
  // The first of the latest revisions that differ only in NodeInfo::admin_revision.
  uint64_t claim_revision() const { return claim_revision_; }
  // For the reply to the last batch.
  const wire::ReportStamp& stamp() const { return stamp_; }
  CapacityTable& capacities() { return capacities_; }
  const GenerationTable& generations() const { return generations_; }

  // Forgets all reports. SetPlacement must follow.
  void StartTerm(uint64_t term);
  // Starts to track the services that have become active, and forgets the inactive ones.
  void SetPlacement(const std::shared_ptr<const wire::Placement>& placement);
  void AddReports(NodeId sender, wire::ReportBatch& batch);
  // Excludes `duration` from the time since each service was last healthy.
  void ShortenOutages(Duration duration);

  // A service whose hub is silent too remains reachable for as long as it needs to find another.
  bool IsReachable(const ServiceState& state) const;
  // The service is reachable, or its thread is busy while another service of its node reports.
  bool IsNodeReachable(Address address) const;
  // The nodes that do not report, and whose history is superseded according to a recent report.
  std::vector<NodeId> ListSupersededNodes() const;
  // The reachable nodes whose gateway cannot store its files.
  std::vector<NodeId> ListNodesWithGatewayFailure() const;
  // The reachable nodes that report a corrupt file in their log.
  std::vector<NodeId> ListNodesWithCorruptLog() const;
  // The reachable nodes that have no free space beyond the log's minimum and the next checkpoints.
  std::vector<NodeId> ListNodesWithFullDisk() const;
  // Null unless the service's last report has this replica.
  const wire::ReplicaReport* FindReport(Address address, Slot slot) const;
  // The same, but also null if that report may predate this term or the placement: the service
  // may have restarted since, or the replica may have been dropped and assigned again.
  const wire::ReplicaReport* FindClaim(Address address, Slot slot) const;
  // Reachable, and without a storage failure.
  bool IsHealthy(const ServiceState& state) const;
  // As reported, or less if the node's other service has reported more required memory.
  uint64_t GetFreeMemoryBytes(Address address) const;
  // The free space beyond the log's minimum and the next checkpoints, as the gateway of `node` has
  // last reported it, or UINT64_MAX.
  uint64_t GetUnreservedDiskBytes(NodeId node) const;
  // The estimate in `replica`, reduced if the estimates of all replicas that the node of `address`
  // holds exceed what it may use.
  uint64_t GetReplicaBytes(Address address, const wire::ReplicaReport& replica) const;
  // Records the replicas that each node serves now, unless it exceeds its memory limit.
  void UpdateProvenCapacities();
  // The links of all slots, with their staged puts, extrapolated from the serving replicas.
  uint64_t EstimateLinkCount() const;
  // True if a node has less free memory than the estimates of its replicas.
  bool HasMemoryPressure() const;
  // Empty if the node of `address` uses much memory besides its replicas.
  ProvenCapacity GetProvenCapacity(Address address) const;
  bool IsServing(Address address, Slot slot) const;
  // True if the service has not had time to report to this leader.
  bool AwaitsFirstReport(Address address) const;
  // The same, but only for the usual delay of a report, without any slack.
  bool IsFirstReportInTransit(const ServiceState& state) const;
  // Unreachable, or with a storage failure, for `timeout`. That may span many short terms.
  bool HasTimedOut(const ServiceState& state, Duration timeout) const;
  // True if the process of `node` is in a crash loop, and most log voters have not been since its
  // last boot. A fault that they share is no reason to replace one of them.
  bool IsNodeInCrashLoop(NodeId node) const;
  // For the next leader.
  OutageTable::Restarts EncodeRestarts() const;

 private:
  Duration GetReportTimeout() const;
  std::vector<NodeId> FilterReachableNodes(const std::set<NodeId>& nodes) const;
  uint64_t SumEstimatedBytes(NodeId node) const;

  const ControlContext& context_;
  const OutageTable& outages_;
  wire::ReportStamp stamp_;
  std::shared_ptr<const wire::Placement> placement_;
  uint64_t claim_revision_ = 0;
  std::map<Address, ServiceState> services_;
  std::map<NodeId, RestartMonitor> node_restarts_;  // Of the gateways.
  CapacityTable capacities_;                        // Remains valid in later terms.
  GenerationTable generations_;
  std::map<NodeId, TimePoint> batch_times_;        // Of each hub's last batch.
  std::map<NodeId, TimePoint> node_report_times_;  // Of any service, including the gateway.
  std::map<NodeId, TimePoint> superseded_times_;   // Of the last report that named each node.
  std::set<NodeId> failed_gateways_;               // Their last report has a storage failure.
  std::set<NodeId> corrupt_log_nodes_;             // Their last report has a corrupt log.
  std::map<NodeId, uint64_t> unreserved_disk_bytes_;
};

}  // namespace spantree
