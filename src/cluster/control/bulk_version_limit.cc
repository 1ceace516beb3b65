#include "cluster/control/bulk_version_limit.h"

#include "cluster/topology/sizing.h"

namespace spantree {
namespace {

// The part of a node's memory above the default max_memory_utilization.
constexpr double kMarginFraction = 0.1;
// What a forest node needs during an ordinary epoch, for each put between two new sites.
constexpr double kEpochBytesPerPut = 600;

struct Accounting {
  bool requires_serving = false;
  double extra_fraction = 0;      // Of a node's memory, which counts as free too.
  double extra_forest_bytes = 0;  // Per put.
};

std::map<NodeId, double> ComputeBytesPerPut(const wire::Placement& placement,
                                            double extra_forest_bytes) {
  std::map<NodeId, double> bytes_per_put;
  VisitReplicaSets(placement, [&](const wire::ReplicaSet& replicas, ServiceKind service, Slot) {
    for (const NodeId node : replicas.nodes()) {
      bytes_per_put[node] += service == ServiceKind::kForest
                                 ? 2.0 * kMemoryBytesPerSite + extra_forest_bytes
                                 : 1.0 * kMemoryBytesPerLink / placement.slots_size();
    }
  });
  return bytes_per_put;
}

Version ComputeVersionLimit(const ReportTable& reports, const Accounting& accounting) {
  const wire::Placement& placement = reports.placement();
  const std::map<NodeId, double> bytes_per_put =
      ComputeBytesPerPut(placement, accounting.extra_forest_bytes);
  Version limit(UINT64_MAX);
  VisitReplicaSets(
      placement, [&](const wire::ReplicaSet& replicas, ServiceKind service, Slot slot) {
        bool has_report = false;
        for (const NodeId node : replicas.nodes()) {
          const wire::ReplicaReport* report = reports.FindReport({node, service}, slot);
          if (report == nullptr || !report->has_accounted_version()) continue;
          const ReportTable::ServiceState& state = reports.services().at({node, service});
          if (!reports.IsReachable(state) || (accounting.requires_serving && !report->is_serving()))
            continue;
          const double byte_count =
              state.report.free_memory_bytes() +
              accounting.extra_fraction * FindNode(placement, node)->memory_bytes();
          const auto put_count = static_cast<uint64_t>(byte_count / bytes_per_put.at(node));
          limit = std::min(limit, Version(report->accounted_version() + put_count));
          has_report = true;
        }
        if (!has_report) limit = Version(0);
      });
  return limit;
}

}  // namespace

Version ComputeBulkVersionLimit(const ReportTable& reports) {
  return ComputeVersionLimit(reports, {});
}

// A node releases its free pages only when it would be full, so one with room may report none.
Version ComputePutVersionLimit(const ReportTable& reports) {
  return ComputeVersionLimit(reports, {.requires_serving = true,
                                       .extra_fraction = kMarginFraction / 2,
                                       .extra_forest_bytes = kEpochBytesPerPut});
}

uint64_t ComputeFallbackBacklogLimit(const wire::Placement& placement) {
  uint64_t limit = UINT64_MAX;
  for (const auto& [node, bytes_per_put] :
       ComputeBytesPerPut(placement, /*extra_forest_bytes=*/0)) {
    const double byte_count = kMarginFraction * FindNode(placement, node)->memory_bytes();
    limit = std::min(limit, static_cast<uint64_t>(byte_count / bytes_per_put));
  }
  return limit;
}

}  // namespace spantree
