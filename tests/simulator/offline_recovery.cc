#include "simulator/offline_recovery.h"

namespace spantree::sim {
namespace {

template <class Function>
auto CallWithDirectories(Disk& disk, const Function& function) {
  return function(ServiceDirectories{
      *disk.OpenDirectory(ServiceKind::kGateway), *disk.OpenDirectory(ServiceKind::kLog),
      *disk.OpenDirectory(ServiceKind::kForest), *disk.OpenDirectory(ServiceKind::kShard)});
}

}  // namespace

wire::DirectorySummary ReadDiskSummary(Disk& disk) {
  return CallWithDirectories(disk, ReadDirectorySummary);
}

wire::RecoveryPlan CreateRecoveryPlan(SimulatedCluster& cluster, const std::set<NodeId>& survivors,
                                      RecoveryOptions options) {
  std::vector<wire::DirectorySummary> summaries;
  for (const NodeId node : survivors) {
    SPANTREE_CHECK(!cluster.GetMachine(node).IsUp(), "node={} holds its directory's lock", node);
    summaries.push_back(ReadDiskSummary(cluster.GetMachine(node).disk()));
  }
  options.generation_id = cluster.random().DrawBits() | 1;
  if (options.unix_time_ms == 0) options.unix_time_ms = cluster.GetMachine(0).GetUnixTimeMs();
  wire::RecoveryPlan plan = PlanRecovery(summaries, options);
  cluster.Trace("plan of generation {:016x}: survivors={} source_node={} kept_version={}",
                plan.generation_id(), fmt::join(survivors, ","), plan.source_node(),
                plan.kept_version());
  return plan;
}

ApplyResult ApplyPlanToDisk(Disk& disk, const wire::RecoveryPlan& plan) {
  return CallWithDirectories(disk, [&](const ServiceDirectories& directories) {
    return ApplyRecoveryPlan(directories, plan);
  });
}

void FinishDiskRecovery(Disk& disk) { CallWithDirectories(disk, FinishRecovery); }

wire::RecoveryPlan RecoverNodes(SimulatedCluster& cluster, const std::set<NodeId>& survivors,
                                const RecoveryOptions& options) {
  for (const NodeId node : survivors) cluster.GetMachine(node).CutPower();
  wire::RecoveryPlan plan = CreateRecoveryPlan(cluster, survivors, options);
  for (const NodeId node : survivors) ApplyPlanToDisk(cluster.GetMachine(node).disk(), plan);
  for (const NodeId node : survivors) cluster.GetMachine(node).Start();
  return plan;
}

}  // namespace spantree::sim
