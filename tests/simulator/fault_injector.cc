#include "simulator/fault_injector.h"

#include "cluster/topology/slot_table.h"

namespace spantree::sim {

using std::chrono_literals::operator""ms;

FaultInjector::FaultInjector(CheckedClient& client, const ClusterMonitor& monitor)
    : client_(client),
      cluster_(client.cluster()),
      world_(cluster_.world()),
      random_(cluster_.random()),
      monitor_(monitor),
      fault_model_(client, monitor) {
  for (NodeId node = 0; node < cluster_.GetNodeCount(); ++node) MonitorMachine(node);
}

void FaultInjector::MonitorMachine(NodeId node) {
  cluster_.GetMachine(node).SetTerminationHandler([this, node] { HandleTermination(node); });
}

void FaultInjector::Start() {
  const std::initializer_list<FaultKind> all_kinds = {
      {"crash", &FaultInjector::CrashNode},
      {"planned_reboot", &FaultInjector::RebootWhileAnotherIsDown},
      {"long_outage", &FaultInjector::StopUntilReplaced},
      {"pause", &FaultInjector::PauseNode},
      {"power_loss", &FaultInjector::CutPower},
      {"power_loss_between_file_operations", &FaultInjector::CutPowerBetweenFileOperations},
      {"power_loss_of_all_nodes", &FaultInjector::CutAllPower},
      {"clock_skew", &FaultInjector::SkewClock},
      {"full_memory", &FaultInjector::FillMemory},
      {"isolation", &FaultInjector::IsolateNode},
      {"split", &FaultInjector::SplitCluster},
      {"one_way_partition", &FaultInjector::BlockOneDirection},
      {"lossy_network", &FaultInjector::DegradeNetwork},
      {"deposed_while_paused", &FaultInjector::DeposeWhilePaused},
      {"duplicates_across_restart", &FaultInjector::DuplicateAcrossRestart},
      {"stuck_replica", &FaultInjector::PreventCatchUp},
      {"leader_changes_in_long_outage", &FaultInjector::ChangeLeadersDuringOutage},
      {"bit_flip_until_scrubbed", &FaultInjector::FlipBitUntilScrubbed},
      {"slow_disk", &FaultInjector::SlowDownDisk},
      {"stalled_disk", &FaultInjector::StallDisk},
      {"full_disk", &FaultInjector::FillDisk},
      {"failed_sync", &FaultInjector::FailSync},
      {"empty_disk", &FaultInjector::EraseDisk},
      {"old_disk", &FaultInjector::RollBackDisk},
      {"earlier_disk_copy", &FaultInjector::RestoreEarlierCopy},
      {"shortened_log_file", &FaultInjector::ShortenLogFile},
      {"bit_flip", &FaultInjector::FlipBit},
      {"all_forests_lost", &FaultInjector::EraseAllForests},
      {"majority_with_old_disk", &FaultInjector::FormMajorityWithOldDisk},
  };
  const double enable_probability = random_.DrawElement({0.1, 0.3, 1.0});
  enabled_kinds_ = {random_.DrawElement(all_kinds)};
  for (const FaultKind& kind : all_kinds) {
    if (random_.DrawBool(enable_probability)) enabled_kinds_.push_back(kind);
  }
  max_fault_interval_ = random_.DrawElement({500ms, 1500ms, 3000ms, 5000ms});
  CopyDisksPeriodically();
  ScheduleNextFault();
}

void FaultInjector::Stop() {
  is_stopped_ = true;
  client_.RunAfterNextAcknowledgement(nullptr);
  while (!pending_steps_.empty()) pending_steps_.extract(pending_steps_.begin()).mapped()();
  // A node can have terminated in one of those steps.
  cluster_.StartAllNodes();
  world_.RunFor({});
  have_faults_ended_ = true;
}

void FaultInjector::Resume() {
  is_stopped_ = false;
  have_faults_ended_ = false;
  InjectFault();
  ScheduleNextFault();
}

void FaultInjector::InjectFault() {
  const FaultKind kind = random_.DrawElement(enabled_kinds_);
  const NodeId node = monitor_.DrawTarget();
  if (!(this->*kind.inject)(node)) return;
  cluster_.Trace("FAULT {} at node {}", kind.name, node);
  ++cluster_.counters()[fmt::format("fault.{}", kind.name)];
  if (IsChangingSlotCount(cluster_.GetPlacement())) {
    ++cluster_.counters()[fmt::format("slot_resize_fault.{}", kind.name)];
  }
}

void FaultInjector::ScheduleNextFault() {
  world_.Schedule(random_.DrawDuration({}, max_fault_interval_), [this] {
    if (is_stopped_) return;
    InjectFault();
    ScheduleNextFault();
  });
}

Duration FaultInjector::DrawFaultDuration() {
  return random_.DrawDuration({}, random_.DrawElement({50ms, 700ms, 2500ms, 6000ms}));
}

void FaultInjector::ScheduleStep(Duration delay, Task step) {
  const uint64_t step_id = next_step_id_++;
  pending_steps_[step_id] = std::move(step);
  world_.Schedule(delay, [this, step_id] {
    if (const auto entry = pending_steps_.extract(step_id)) entry.mapped()();
  });
}

void FaultInjector::HandleTermination(NodeId node) {
  const std::string& reason = cluster_.GetMachine(node).termination_reason();
  cluster_.Trace("node {} terminated: {}", node, reason);
  if (reason == kRemovalReason && !FindNode(cluster_.GetPlacement(), node)) return;
  SPANTREE_CHECK(!have_faults_ended_, "node={} terminated after all faults had ended: {}", node,
                 reason);
  const bool has_lost_power = reason == kPowerLossReason;
  SPANTREE_CHECK(has_lost_power || nodes_with_disk_errors_.contains(node),
                 "node={} terminated without a disk fault: {}", node, reason);
  ++cluster_.counters()[has_lost_power ? "node.lost_power_in_callback" : "node.failed_on_io_error"];
  ScheduleRestart(node);
}

}  // namespace spantree::sim
