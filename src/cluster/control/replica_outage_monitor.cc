#include "cluster/control/replica_outage_monitor.h"

#include <algorithm>
#include <set>

#include "cluster/member/reports.h"

namespace spantree {
namespace {

// A shard node that is cut off only from the log still works for its cell.
std::set<NodeId> ListShardsKnownOnlyToCells(const ReportTable& reports) {
  std::set<NodeId> nodes;
  for (const auto& [address, state] : reports.services()) {
    if (!reports.IsReachable(state)) continue;
    for (const NodeId node : state.report.polling_shards()) {
      const auto shard = reports.services().find({node, ServiceKind::kShard});
      if (shard != reports.services().end() && !reports.IsReachable(shard->second))
        nodes.insert(node);
    }
  }
  return nodes;
}

}  // namespace

std::optional<Error> ReplicaOutageMonitor::CheckOutage(const ReportTable& reports,
                                                       std::span<const ReplicaSetId> unserved_sets,
                                                       Epoch last_epoch, TimePoint now) {
  const std::pair progress(reports.stamp().term(), last_epoch);
  if (std::exchange(progress_, progress) != progress || unserved_sets.empty())
    outage_start_time_.reset();
  if (unserved_sets.empty()) return std::nullopt;

  const wire::Placement& placement = reports.placement();
  const std::set<NodeId> working_shards = ListShardsKnownOnlyToCells(reports);
  bool has_outage = false;
  for (const ReplicaSetId set : unserved_sets) {
    const bool is_forest = set.service == ServiceKind::kForest;
    const auto& nodes = GetReplicaSet(placement, set.service, set.slot).nodes();
    const auto may_serve = [&](NodeId node) {
      return reports.AwaitsFirstReport({node, set.service}) ||
             (!is_forest && working_shards.contains(node));
    };
    if (std::ranges::any_of(nodes, may_serve)) continue;
    has_outage = true;
    if (!outage_start_time_) outage_start_time_ = now;
    const bool has_running_node = std::ranges::any_of(
        nodes, [&](NodeId node) { return reports.IsNodeReachable({node, set.service}); });
    // A write may outlast a short recovery. And after a pause of the leader, all nodes seem to be
    // unreachable until their next reports.
    const Duration delay = has_running_node ? call_timeout_ : GetReportInterval(placement);
    if (now - *outage_start_time_ < delay) continue;
    return Error{wire::UNAVAILABLE,
                 fmt::format("no write can be applied: the replicas of {}, on nodes {}, are {}",
                             DescribeSet(set), fmt::join(nodes, ", "),
                             has_running_node ? "recovering or unreachable" : "unreachable")};
  }
  if (!has_outage) outage_start_time_.reset();
  return std::nullopt;
}

}  // namespace spantree
