// Injects overlapping faults at random times, often at the leader and the coordinator, and restarts
// nodes that terminate. Each seed enables a random subset of the kinds of fault.
#pragma once

#include "simulator/fault_model.h"

namespace spantree::sim {

class FaultInjector {
 public:
  FaultInjector(CheckedClient& client, const ClusterMonitor& monitor);

  // Call it for each machine that is added later.
  void MonitorMachine(NodeId node);
  void Start();
  // Makes deltas compete until Stop, in addition to the other faults.
  void PartitionCoordinatorsPeriodically();
  // Suspends leaders with uncommitted writes until Stop, also in addition
  // (deposed_leader_fault.cc).
  void DeposeLeadersPeriodically();
  // Ends all faults at once. From then on a node that terminates is a violation.
  void Stop();
  // After Stop. The first fault is immediate.
  void Resume();

 private:
  struct FaultKind {
    std::string_view name;
    // Returns false if the fault does not apply to `node` now.
    bool (FaultInjector::*inject)(NodeId node);
  };

  void InjectFault();
  void ScheduleNextFault();
  Duration DrawFaultDuration();
  // Runs `step` after `delay`, or in Stop.
  void ScheduleStep(Duration delay, Task step);
  void ScheduleUndo(Task undo) { ScheduleStep(DrawFaultDuration(), std::move(undo)); }
  void HandleTermination(NodeId node);

  // process_faults.cc
  bool CrashNode(NodeId node);
  bool RebootWhileAnotherIsDown(NodeId node);
  bool StopUntilReplaced(NodeId node);
  bool ChangeLeadersDuringOutage(NodeId node);
  bool PauseNode(NodeId node);
  bool CutPower(NodeId node);
  bool CutPowerBetweenFileOperations(NodeId node);
  bool CutAllPower(NodeId node);
  bool SkewClock(NodeId node);
  bool FillMemory(NodeId node);
  void ScheduleRestart(NodeId node);

  // network_faults.cc
  bool IsolateNode(NodeId node);
  bool SplitCluster(NodeId node);
  bool BlockOneDirection(NodeId node);
  bool DegradeNetwork(NodeId node);
  bool DeposeWhilePaused(NodeId node);
  bool DuplicateAcrossRestart(NodeId node);
  bool PreventCatchUp(NodeId node);
  void RestoreNetworkQuality();

  // disk_faults.cc
  bool SlowDownDisk(NodeId node);
  bool StallDisk(NodeId node);
  bool FillDisk(NodeId node);
  bool FailSync(NodeId node);
  bool EraseDisk(NodeId node);
  bool RollBackDisk(NodeId node);
  bool RestoreEarlierCopy(NodeId node);
  bool FlipBit(NodeId node) { return FlipBitAndRestartLater(node, {}); }
  bool FlipBitUntilScrubbed(NodeId node);
  bool FlipBitAndRestartLater(NodeId node, Duration min_restart_delay);
  bool ShortenLogFile(NodeId node);
  bool EraseAllForests(NodeId node);
  bool FormMajorityWithOldDisk(NodeId node);
  // Begins the damage of all directories of `node`, or of one. Returns those that may be damaged.
  std::vector<ServiceKind> BeginDamage(
      NodeId node, const std::function<bool(std::span<const ServiceKind>)>& try_begin);
  bool TryRestoreImage(NodeId node, const DiskImage& image);
  void CopyDisksPeriodically();
  // Stops `node`, and takes the directories of `services` from `image`.
  void ReplaceDirectories(NodeId node, std::span<const ServiceKind> services, DiskImage image);
  void ScheduleEndOfDamage(NodeId node);

  CheckedClient& client_;
  SimulatedCluster& cluster_;
  World& world_;
  Random& random_;
  const ClusterMonitor& monitor_;
  FaultModel fault_model_;

  std::vector<FaultKind> enabled_kinds_;
  Duration max_fault_interval_{};
  bool is_stopped_ = false;
  bool have_faults_ended_ = false;
  uint64_t next_step_id_ = 0;
  std::map<uint64_t, Task> pending_steps_;
  std::map<NodeId, std::vector<DiskImage>> disk_copies_;
  std::set<NodeId> nodes_with_disk_errors_;  // Only these may terminate with an IoError.
};

}  // namespace spantree::sim
