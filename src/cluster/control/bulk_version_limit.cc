#include "cluster/control/bulk_version_limit.h"

#include "cluster/topology/sizing.h"

namespace spantree {

Version ComputeBulkVersionLimit(const ReportTable& reports) {
  const wire::Placement& placement = reports.placement();
  std::map<NodeId, double> bytes_per_put;
  VisitReplicaSets(placement, [&](const wire::ReplicaSet& replicas, ServiceKind service, Slot) {
    for (const NodeId node : replicas.nodes()) {
      bytes_per_put[node] += service == ServiceKind::kForest
                                 ? 2.0 * kMemoryBytesPerSite
                                 : 1.0 * kMemoryBytesPerLink / placement.slots_size();
    }
  });

  Version limit(UINT64_MAX);
  VisitReplicaSets(
      placement, [&](const wire::ReplicaSet& replicas, ServiceKind service, Slot slot) {
        bool has_report = false;
        for (const NodeId node : replicas.nodes()) {
          const wire::ReplicaReport* report = reports.FindReport({node, service}, slot);
          if (report == nullptr || !report->has_accounted_version()) continue;
          const ReportTable::ServiceState& state = reports.services().at({node, service});
          if (!reports.IsReachable(state)) continue;
          const auto put_count =
              static_cast<uint64_t>(state.report.free_memory_bytes() / bytes_per_put[node]);
          limit = std::min(limit, Version(report->accounted_version() + put_count));
          has_report = true;
        }
        if (!has_report) limit = Version(0);
      });
  return limit;
}

}  // namespace spantree
