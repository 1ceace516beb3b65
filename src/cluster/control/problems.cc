#include "cluster/control/problems.h"

#include "io/logging.h"

namespace spantree {
namespace {

// Returns an empty string if the service works.
std::string_view DescribeFault(const ReportTable::ServiceState& state) {
  if (state.report.has_storage_failure()) return "cannot write its checkpoints; check its disk";
  if (state.restarts.is_in_crash_loop())
    return "restarts repeatedly; check its memory and messages";
  if (state.has_stalled_replica || state.report.has_recent_stall()) {
    return "has not caught up in time; check its disk, its network and its messages";
  }
  if (state.report.is_memory_full() && !state.report.replicas().empty()) {
    return "is full, so puts are refused; give that node more memory, or add shard nodes";
  }
  return "";
}

}  // namespace

std::string DescribeSet(ReplicaSetId set) {
  return set.service == ServiceKind::kForest ? "the forest"
                                             : fmt::format("slot {}", set.slot.index());
}

std::string DescribeLostSet(const ReportTable& reports, const wire::ReplicaSet& replicas,
                            ReplicaSetId set) {
  std::vector<std::string> states;
  for (const NodeId node : replicas.nodes()) {
    const bool is_reachable = reports.IsNodeReachable({node, set.service});
    states.push_back(
        fmt::format("node {} is {}", node, is_reachable ? "recovering" : "unreachable"));
  }
  return fmt::format(
      "{} has no serving replica ({}); if that lasts, start one of these nodes{}", DescribeSet(set),
      fmt::join(states, ", "),
      set.service == ServiceKind::kShard ? " with its data, or restore a backup" : "");
}

std::string DescribeSlotCountChange(const wire::Placement& placement) {
  const bool has_switched = placement.next_slots().empty();
  return fmt::format("the slot count is changing from {} to {}; this needs no action",
                     has_switched ? placement.retired_slots_size() : placement.slots_size(),
                     has_switched ? placement.slots_size() : placement.next_slots_size());
}

void AppendNodeProblems(const ReportTable& reports, std::vector<std::string>& problems) {
  for (const NodeId node : reports.ListSupersededNodes()) {
    problems.push_back(fmt::format(
        "node {} has a superseded history; save its data directory, empty it and restart the node",
        node));
  }
  for (const NodeId node : reports.ListNodesWithGatewayFailure()) {
    problems.push_back(fmt::format(
        "node {} cannot write the files in its directory gateway; check its disk", node));
  }
  for (const auto& [address, state] : reports.services()) {
    const std::string_view fault = DescribeFault(state);
    if (fault.empty() || !reports.IsReachable(state)) continue;
    problems.push_back(fmt::format("the {} service of node {} {}", GetServiceName(address.service),
                                   address.node, fault));
  }
}

}  // namespace spantree
