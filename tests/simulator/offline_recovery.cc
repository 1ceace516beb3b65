#include "simulator/offline_recovery.h"

#include "raft/history.h"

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

// That is the highest log of the newest generation, unless nodes that lack its plan have formed a
// majority and continued a former one.
NodeId FindSourceNode(SimulatedCluster& cluster, const std::set<NodeId>& survivors) {
  std::map<NodeId, wire::History> logs;
  for (const NodeId node : survivors)
    logs[node] = ReadDiskSummary(cluster.GetMachine(node).disk()).log().history();
  const auto get_position = [&](NodeId node) { return DecodePosition(logs[node].last_position()); };
  const auto get_rank = [&](NodeId node) {
    return std::pair(GetLastTimeline(logs[node]).forced_count(), get_position(node));
  };
  // The generations that precede the newest one, and the positions at which plans have ended them.
  wire::History history = logs[std::ranges::max(survivors, {}, get_rank)];
  std::map<uint64_t, LogPosition> end_positions;
  while (!history.timelines().empty()) {
    const wire::Timeline last = GetLastTimeline(history);
    history.mutable_timelines()->RemoveLast();
    if (last.is_offline_recovery())
      end_positions[GetGenerationId(history)] = DecodePosition(last.base_position());
  }
  const auto continues_former_generation = [&](NodeId node) {
    const auto end = end_positions.find(GetGenerationId(logs[node]));
    return end != end_positions.end() && get_position(node) > end->second;
  };
  return cluster.GetNodeId(std::ranges::max(survivors, {}, [&](NodeId node) {
    return std::pair(continues_former_generation(node), get_rank(node));
  }));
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
