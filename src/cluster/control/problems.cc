#include "cluster/control/problems.h"

#include <set>

#include "io/logging.h"

namespace spantree {
namespace {

std::string GetSetName(ServiceKind service, Slot slot) {
  return service == ServiceKind::kShard ? fmt::format("slot {}", slot)
                                        : fmt::format("the {}", GetServiceName(service));
}

std::set<NodeId> ListSupersededNodes(const ReportTable& reports) {
  std::set<NodeId> nodes;
  for (const auto& [address, state] : reports.services()) {
    for (const NodeId node : state.report.superseded_nodes()) {
      if (reports.IsReachable(state) && FindNode(reports.placement(), node) &&
          !reports.IsHealthy({node, ServiceKind::kGateway})) {
        nodes.insert(node);
      }
    }
  }
  return nodes;
}

}  // namespace

std::string DescribeLostSet(const ReportTable& reports, const wire::ReplicaSet& replicas,
                            ServiceKind service) {
  std::vector<std::string> states;
  for (const NodeId node : replicas.nodes()) {
    const bool is_reachable = reports.IsReachable(reports.services().at({node, service}));
    states.push_back(
        fmt::format("node {} is {}", node, is_reachable ? "recovering" : "unreachable"));
  }
  return fmt::format("{} has no serving replica ({}); if that lasts, start one of these nodes{}",
                     GetSetName(service, Slot(replicas.slot())), fmt::join(states, ", "),
                     service == ServiceKind::kShard ? " with its data, or restore a backup" : "");
}

void AppendNodeProblems(const ReportTable& reports, const OutageTable& outages,
                        std::vector<std::string>& problems) {
  for (const NodeId node : ListSupersededNodes(reports)) {
    problems.push_back(fmt::format(
        "node {} has a superseded history; save its data directory, empty it and restart the node",
        node));
  }
  const auto check_replicas = [&](const auto& nodes, ServiceKind service, Slot slot) {
    for (const NodeId node : nodes) {
      if (!outages.IsReplicaFailed({node, service}, slot)) continue;
      problems.push_back(fmt::format(
          "node {} has not caught up with {} in time; check its disk, its network and its messages",
          node, GetSetName(service, slot)));
    }
  };
  check_replicas(FindNodes(reports.placement(), &NodeRoles::log), ServiceKind::kLog, Slot());
  VisitReplicaSets(reports.placement(), [&](const auto& replicas, ServiceKind service, Slot slot) {
    check_replicas(replicas.home_nodes(), service, slot);
  });
}

}  // namespace spantree
