#include "simulator/liveness_simulation.h"

#include <fmt/ranges.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;

constexpr int kIncidentCount = 6;

ClusterConfig DrawConfig(Random& random) {
  const size_t member_count = random.DrawElement({3, 3, 4, 5, 5, 6, 7});
  const bool has_fixed_roles = random.DrawBool(0.3);
  ClusterConfig config = MakeScenarioConfig(has_fixed_roles ? MakeSeparateRoles(member_count, 1, 1)
                                                            : ChooseRoles(member_count));
  config.has_fixed_roles = has_fixed_roles;
  config.keeps_resume_tokens = true;
  // No failed member is replaced, since a member change has weaker guarantees.
  config.options.replacement_timeout = std::chrono::hours(1);
  return config;
}

class LivenessSimulation {
 public:
  LivenessSimulation(TestBed& bed, Workload& workload)
      : bed_(bed),
        cluster_(bed.cluster()),
        random_(cluster_.random()),
        workload_(workload),
        generator_(random_, {}),
        members_(FindNodes(cluster_.config(), &NodeRoles::log)),
        healthy_members_(members_) {}

  void Run() {
    bed_.Start();
    bed_.CommitUpdates(generator_.DrawImport());
    bed_.WaitUntilSettled();
    workload_.Start();
    for (int count = 0; count < kIncidentCount; ++count) {
      WaitUntilMembersAreActive();
      // A disk that hangs in an idle cluster is not noticed.
      workload_.SetWritesPaused(random_.DrawBool(0.3));
      if (CountTolerableFailures() > 0 && random_.DrawBool(0.4)) FailMember();
      RunIncident();
      bed_.CommitUpdates(generator_.DrawUpdates());
      bed_.ReadTree();
    }
    // Only now does every node return, so that all links can be compared.
    for (const NodeId node : members_) {
      Disk& disk = cluster_.GetMachine(node).disk();
      disk.EndStalls();
      disk.options() = {};
      cluster_.GetMachine(node).Start();
    }
    workload_.SetWritesPaused(false);
    bed_.CheckRecovery(workload_);
  }

 private:
  size_t CountFailures() const { return members_.size() - healthy_members_.size(); }

  // With default roles, the log members also hold the three replicas of the forest and each slot.
  size_t CountTolerableFailures() const {
    const size_t minority_size = (members_.size() - 1) / 2;
    return (cluster_.config().has_fixed_roles ? minority_size
                                              : std::min<size_t>(minority_size, 2)) -
           CountFailures();
  }

  bool ToleratesPowerLoss(size_t absent_count) const {
    return absent_count == 0 ||
           (absent_count == 1 && !cluster_.config().has_fixed_roles && members_.size() >= 4);
  }

  void RecordEvent(std::string_view name, const std::vector<NodeId>& nodes) {
    cluster_.Trace("{} nodes={}", name, nodes);
    ++cluster_.counters()[fmt::format("liveness.{}", name)];
  }

  // Often the leader.
  NodeId DrawHealthyMember() {
    const NodeId leader = bed_.monitor().status().leader;
    return std::ranges::count(healthy_members_, leader) > 0 && random_.DrawBool(0.3)
               ? leader
               : random_.DrawElement(healthy_members_);
  }

  // Returns `count` healthy members in a random order.
  std::vector<NodeId> DrawHealthyMembers(size_t count) {
    std::vector<NodeId> candidates = healthy_members_;
    std::vector<NodeId> nodes;
    while (nodes.size() < count) {
      std::erase(candidates, nodes.emplace_back(random_.DrawElement(candidates)));
    }
    return nodes;
  }

  void WaitRandomly(Duration max_duration) {
    bed_.world().RunFor(Duration(random_.DrawBelow(max_duration.count())));
  }

  // The guarantees are for one incident at a time. A token is refused until the node has stored the
  // timeline of a recovery election, which takes up to 500 ms.
  void WaitUntilMembersAreActive() {
    const Duration start_time = bed_.world().GetTime();
    const ClusterMonitor& monitor = bed_.monitor();
    bed_.WaitUntil("all healthy members are active", [&] {
      return monitor.status_time() > start_time &&
             std::ranges::all_of(healthy_members_, [&](NodeId node) {
               const std::string state = monitor.GetServiceState(node, "log");
               return state == "leader" || state == "follower";
             });
    });
    bed_.world().RunFor(1000ms);
  }

  void FailMember() {
    const NodeId node = DrawHealthyMember();
    std::erase(healthy_members_, node);
    Machine& machine = cluster_.GetMachine(node);
    switch (random_.DrawBelow(4)) {
      case 0:
        RecordEvent("dead_member", {node});
        machine.CutPower();
        break;
      case 1:
        RecordEvent("hung_log_disk", {node});
        machine.disk().BeginStall(ServiceKind::kLog);
        break;
      case 2:
        RecordEvent("hung_disk", {node});
        for (const ServiceKind service : kServiceKinds) machine.disk().BeginStall(service);
        break;
      default:
        RecordEvent("full_disk", {node});
        FillDisk(cluster_, node);
    }
    // A write in progress still completes, and the failure must precede the next incident.
    bed_.world().RunFor(10ms);
    if (random_.DrawBool(0.7)) WaitRandomly(6000ms);
  }

  void RunIncident() {
    switch (random_.DrawBelow(6)) {
      case 0:
        return RestartProcesses();
      case 1:
        return StopAllMembers();
      case 2:
        return ToleratesPowerLoss(CountFailures()) ? CutPowerOfSomeMembers() : RebootMember();
      case 3:
        return ToleratesPowerLoss(CountFailures() + 1) ? CutPowerBesidePausedMember()
                                                       : RestartProcesses();
      default:
        return RebootMember();
    }
  }

  void StopMember(NodeId node, bool loses_token) {
    Machine& machine = cluster_.GetMachine(node);
    cluster_.StopNode(
        node, [&machine, loses_token] { loses_token ? machine.CutPower() : machine.Crash(); });
    bed_.WaitUntil("the node has exited", [&] { return !machine.IsUp(); });
  }

  void StartMembers(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) {
      WaitRandomly(1000ms);
      cluster_.GetMachine(node).Start();
    }
  }

  void RestartProcesses() {
    const std::vector nodes = DrawHealthyMembers(1 + random_.DrawBelow(healthy_members_.size()));
    RecordEvent("process_restart", nodes);
    for (const NodeId node : nodes) cluster_.GetMachine(node).Crash();
    StartMembers(nodes);
  }

  void SetSyncLatency(Duration latency) {
    for (const NodeId node : members_)
      cluster_.GetMachine(node).disk().options().sync_latency = latency;
  }

  void RebootMember() {
    const bool has_slow_disks = random_.DrawBool(0.3);
    const NodeId node = DrawHealthyMember();
    RecordEvent(has_slow_disks ? "reboot_on_slow_disks" : "reboot", {node});
    if (has_slow_disks) SetSyncLatency(300ms);
    StopMember(node, /*loses_token=*/true);
    SetSyncLatency(DiskOptions().sync_latency);
    StartMembers({node});
  }

  // Some of the members never start again.
  void StopAllMembers() {
    const std::vector stop_order = DrawHealthyMembers(healthy_members_.size());
    RecordEvent("orderly_stop", stop_order);
    for (const NodeId node : stop_order) {
      StopMember(node, /*loses_token=*/false);
      if (random_.DrawBool()) WaitRandomly(2000ms);
    }
    const size_t absent_count = random_.DrawBelow(CountTolerableFailures() + 1);
    healthy_members_ = DrawHealthyMembers(healthy_members_.size() - absent_count);
    RecordEvent("start", healthy_members_);
    StartMembers(healthy_members_);
  }

  void CutPowerOfSomeMembers() {
    const std::vector nodes = DrawHealthyMembers(1 + random_.DrawBelow(healthy_members_.size()));
    RecordEvent("power_loss", nodes);
    for (const NodeId node : nodes) cluster_.GetMachine(node).CutPower();
    StartMembers(nodes);
  }

  // The paused member misses the recovery election, and stays active.
  void CutPowerBesidePausedMember() {
    std::vector nodes = DrawHealthyMembers(healthy_members_.size());
    Machine& paused_machine = cluster_.GetMachine(nodes.back());
    nodes.pop_back();
    RecordEvent("power_loss_beside_pause", nodes);
    paused_machine.Pause();
    for (const NodeId node : nodes) cluster_.GetMachine(node).CutPower();
    StartMembers(nodes);
    bed_.CommitUpdates(generator_.DrawUpdates());
    paused_machine.Resume();
  }

  TestBed& bed_;
  SimulatedCluster& cluster_;
  Random& random_;
  Workload& workload_;
  GraphGenerator generator_;
  const std::vector<NodeId> members_;
  std::vector<NodeId> healthy_members_;
};

}  // namespace

void FillDisk(SimulatedCluster& cluster, NodeId node) {
  Disk& disk = cluster.GetMachine(node).disk();
  const uint64_t capacity_bytes =
      disk.GetUsedBytes() + cluster.config().options.log.min_free_disk_bytes / 20;
  disk.options().capacity_bytes = capacity_bytes;
  cluster.world().Schedule(100ms, [&cluster, node, &disk, capacity_bytes] {
    if (disk.options().capacity_bytes == capacity_bytes) FillDisk(cluster, node);
  });
}

SimulationResult RunLivenessSimulation(uint64_t seed, bool is_verbose) {
  Random random(seed);
  const uint64_t world_seed = random.DrawBits();
  TestBed bed(world_seed, DrawConfig(random));
  if (is_verbose) bed.cluster().EnableTracing();
  Workload workload(bed.client(), {});
  LivenessSimulation simulation(bed, workload);
  return RunSteps(bed, [&] { simulation.Run(); });
}

}  // namespace spantree::sim
