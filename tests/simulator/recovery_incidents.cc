// Offline recoveries. The model follows the new generation, and the former nodes are unchecked.
#include "io/diverged_file.h"
#include "raft/history.h"
#include "simulator/offline_recovery.h"
#include "simulator/old_disk_simulation.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;

// Above the number of file operations of ApplyRecoveryPlan.
constexpr uint64_t kMaxApplyOperationCount = 60;

std::set<NodeId> SubtractNodes(std::set<NodeId> nodes, const std::set<NodeId>& excluded_nodes) {
  std::erase_if(nodes, [&](NodeId node) { return excluded_nodes.contains(node); });
  return nodes;
}

// What no contact with another generation may change.
struct StoredGeneration {
  uint64_t generation_id = 0;
  size_t diverged_file_count = 0;

  bool operator==(const StoredGeneration&) const = default;
};

StoredGeneration ReadStoredGeneration(Machine& machine) {
  const DiskImage image = machine.disk().TakeSnapshot();
  Disk disk(/*seed=*/0);
  disk.Restore(image);
  StoredGeneration result{GetGenerationId(ReadDiskSummary(disk).history())};
  for (const auto& [service, files] : image) {
    result.diverged_file_count += std::ranges::count_if(
        files, [](const auto& file) { return file.first.ends_with(kDivergedSuffix); });
  }
  return result;
}

}  // namespace

// The survivors include only a minority of the voters. The other nodes are cut off, continue the
// former generation, and return with it.
void OldDiskSimulation::RunForcedRecovery() {
  const NodeSet running_nodes = GetRunningNodes();
  NodeSet absent_voters = GetVoters();
  const size_t quorum_size = absent_voters.size() / 2 + 1;
  std::erase_if(absent_voters, [&](NodeId node) { return !running_nodes.contains(node); });
  NodeSet survivors = DrawSlotHolders();
  const auto survives = [&](NodeId node) { return survivors.contains(node); };
  if (std::ranges::none_of(absent_voters, survives)) {
    survivors.insert(random_.DrawElement(absent_voters));
  }
  if (std::erase_if(absent_voters, survives) >= quorum_size) return RunOutage();
  NodeSet former_nodes = SubtractNodes(GetListedNodes(), survivors);

  BeginIncident("forced_recovery");
  world_.RunFor(700ms);
  IsolateUncheckedNodes(former_nodes);
  ExtendUncheckedHistory(SubtractNodes(running_nodes, survivors));
  const NodeSet emptied_voters = DrawSubset(absent_voters, random_.DrawElement({0.0, 0.5}));
  const NodeSet stopped_nodes = DrawSubset(former_nodes, random_.DrawElement({0.0, 0.0, 0.5, 1.0}));
  StopNodes(emptied_voters);
  StopNodes(stopped_nodes);
  former_nodes = SubtractNodes(former_nodes, emptied_voters);
  const NodeSet diverged_survivors = DrawSubset(former_nodes, random_.DrawElement({0.0, 0.0, 0.5}));
  former_nodes = SubtractNodes(former_nodes, diverged_survivors);
  StopNodes(diverged_survivors);
  bed_.client().HealNetwork();
  IsolateUncheckedNodes(former_nodes);
  RecoverWithFaults(survivors, diverged_survivors);
  RejoinNodes(emptied_voters);
  CommitRandomRequests();

  workload_.Start();
  world_.RunFor(random_.DrawDuration({}, 6000ms));
  const bool has_competing_plan = random_.DrawBool(0.2) && TryCompetingRecovery(former_nodes);
  const bool has_former_majority = unchecked_write_count_ > 0 && emptied_voters.empty() &&
                                   stopped_nodes.empty() && diverged_survivors.empty();
  ReturnFormerNodes(former_nodes, has_competing_plan || has_former_majority, has_competing_plan);
  if (has_competing_plan) {
    StopNodes(former_nodes);  // An emptied node could join either generation.
  } else if (random_.DrawBool()) {
    CheckLeaderlessNodesRefuse(former_nodes);
  }
  RejoinNodes(former_nodes);
}

// All nodes stop under load. The survivors include a voter of every majority, so the new generation
// must have every acknowledged write.
void OldDiskSimulation::RunLosslessRecovery() {
  WaitUntilMapIsStable();
  BeginIncident("lossless_recovery");
  NodeSet survivors = DrawSlotHolders();
  survivors.merge(DrawSubset(GetRunningNodes(), random_.DrawElement({0.0, 0.5, 1.0})));
  const NodeSet voters = GetVoters();
  while (2 * SubtractNodes(voters, survivors).size() > voters.size()) {
    survivors.insert(random_.DrawElement(voters));
  }
  const NodeSet former_nodes = SubtractNodes(GetListedNodes(), survivors);
  // Some of these writes are on only a part of the voters, or lack their epoch.
  for (uint64_t write_count = random_.DrawBelow(4); write_count > 0; --write_count) {
    CheckedClient& client = bed_.client();
    client.Write(cluster_.DrawNode(), client.history().AddRequest(generator_.DrawUpdates()),
                 kIgnoreResponse);
    world_.RunFor(random_.DrawDuration({}, 10ms));
  }
  StopNodes(former_nodes);
  cluster_.SetUncheckedNodes(former_nodes);
  RecoverWithFaults(survivors);
  CommitRandomRequests();
  ReturnFormerNodes(former_nodes, /*has_majority=*/false, /*has_competing_plan=*/false);
  if (random_.DrawBool()) CheckLeaderlessNodesRefuse(former_nodes);
  RejoinNodes(former_nodes);
}

// The `diverged_survivors` may have writes that the model lacks, which the operator gives up.
void OldDiskSimulation::RecoverWithFaults(NodeSet survivors, const NodeSet& diverged_survivors) {
  const NodeSet checked_survivors = survivors;
  survivors.insert(diverged_survivors.begin(), diverged_survivors.end());
  bed_.client().ExpectSessionsToEnd();
  // Their summaries then include unsynced data.
  for (const NodeId node : survivors) cluster_.GetMachine(node).Crash();
  StopNodes(DrawSubset(survivors, 0.5));
  for (const NodeId node : DrawSubset(survivors, random_.DrawElement({0.0, 0.0, 0.5, 1.0}))) {
    ReplaceDisk(node, cluster_.GetMachine(node).disk().TakeSnapshot(), RestoreMode::kFileCopy);
  }
  // The operator's clock is right, or shows 1970 or 2033.
  RecoveryOptions options{.unix_time_ms =
                              random_.DrawElement<int64_t>({0, 0, 1, 2'000'000'000'000})};
  if (!diverged_survivors.empty()) {
    ++cluster_.counters()["recovery.diverged_survivors"];
    options.source_node = FindSourceNode(cluster_, checked_survivors);
  }
  while (!TryApplyWithFaults(CreateRecoveryPlan(cluster_, survivors, options), survivors,
                             checked_survivors)) {
    ++cluster_.counters()["recovery.repeated_plan"];
    bed_.client().ExpectSessionsToEnd();
    options.source_node = FindSourceNode(cluster_, checked_survivors);
  }
  StartInRandomOrder(survivors);
}

// Returns false if a fault has changed a directory before `plan` was applied to it.
bool OldDiskSimulation::TryApplyWithFaults(const wire::RecoveryPlan& plan, const NodeSet& survivors,
                                           const NodeSet& startable_nodes) {
  const double fault_probability = random_.DrawElement({0.0, 0.3, 0.6});
  NodeSet unchanged_nodes = survivors;
  for (NodeSet pending_nodes = survivors; !pending_nodes.empty();) {
    const NodeId node = random_.DrawElement(pending_nodes);
    Disk& disk = cluster_.GetMachine(node).disk();
    const uint64_t power_loss_count = disk.power_loss_count();
    if (random_.DrawBool(fault_probability))
      disk.LosePowerAfter(random_.DrawBelow(kMaxApplyOperationCount));
    try {
      ApplyPlanToDisk(disk, plan);
    } catch (const InputError& error) {
      SPANTREE_CHECK(!unchanged_nodes.contains(node), "node={} refuses its plan: {}", node,
                     error.what());
      disk.CancelScheduledFaults();
      return false;
    }
    disk.CancelScheduledFaults();
    unchanged_nodes.erase(node);
    const bool has_lost_power = disk.power_loss_count() != power_loss_count;
    cluster_.Trace("node {} applies the plan: has_lost_power={}", node, has_lost_power);
    if (has_lost_power) {
      ++cluster_.counters()["recovery.power_loss_during_apply"];
    } else {
      pending_nodes.erase(node);
    }
    if (!pending_nodes.empty() && random_.DrawBool(fault_probability / 3)) {
      ++cluster_.counters()["recovery.start_after_partial_apply"];
      const NodeSet started_nodes = DrawSubset(startable_nodes, 0.8);
      StartInRandomOrder(started_nodes);
      world_.RunFor(random_.DrawDuration({}, 5000ms));
      StopNodes(started_nodes);
      unchanged_nodes = SubtractNodes(unchanged_nodes, started_nodes);
    }
  }
  return true;
}

// Returns false if `nodes` lack a log or a slot. They are then down.
bool OldDiskSimulation::TryCompetingRecovery(const NodeSet& nodes) {
  try {
    RecoverNodes(cluster_, nodes);
  } catch (const InputError& error) {
    cluster_.Trace("the competing plan is refused: {}", error.what());
    return false;
  }
  ++cluster_.counters()["recovery.competing_plan"];
  return true;
}

// With `has_majority`, their generation acknowledges writes until it meets its successor. That of a
// competing plan has no successor and lists no other node, so it must continue.
void OldDiskSimulation::ReturnFormerNodes(const NodeSet& nodes, bool has_majority,
                                          bool has_competing_plan) {
  std::map<NodeId, StoredGeneration> expected_generations;
  if (has_majority) WaitUntilUncheckedWriteSucceeds(nodes);
  for (const NodeId node : nodes)
    expected_generations[node] = ReadStoredGeneration(cluster_.GetMachine(node));
  bed_.client().HealNetwork();
  StartInRandomOrder(nodes);
  world_.RunFor(kMaxDetectionDelay);
  if (has_competing_plan) {
    ++cluster_.counters()["recovery.concurrent_generations"];
    WaitUntilUncheckedWriteSucceeds(nodes);
  } else if (has_majority) {
    ++cluster_.counters()["recovery.former_generation_refuses_writes"];
    for (const NodeId node : nodes) {
      const Result<VersionRange> write = WriteUnchecked(node);
      SPANTREE_CHECK(!write && write.error().code == wire::UNAVAILABLE,
                     "node={} answers a write beside its successor with: {}", node,
                     write ? "success" : write.error().message);
    }
  }
  for (const auto& [node, expected] : expected_generations) {
    SPANTREE_CHECK(ReadStoredGeneration(cluster_.GetMachine(node)) == expected,
                   "node={} has left generation {:016x} or renamed a file", node,
                   expected.generation_id);
  }
  CommitRandomRequests();
}

void OldDiskSimulation::CheckLeaderlessNodesRefuse(const NodeSet& former_nodes) {
  for (const NodeId sender : former_nodes) {
    for (const NodeId destination : SubtractNodes(former_nodes, {sender})) {
      world_.network().Block(sender, destination);
    }
  }
  world_.RunFor(2 * kMaxDetectionDelay);
  for (const NodeId node : former_nodes) CheckRefusal(node, kSuccessorRefusal);
  bed_.client().HealNetwork();
}

void OldDiskSimulation::RejoinNodes(const NodeSet& nodes) {
  for (const NodeId node : nodes) bed_.RejoinNode(node);
}

}  // namespace spantree::sim
