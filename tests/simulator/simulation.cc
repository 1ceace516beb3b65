#include "simulator/simulation.h"

#include "simulator/fault_injector.h"
#include "simulator/old_disk_simulation.h"
#include "simulator/resizer.h"
#include "simulator/test_bed.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;

std::vector<NodeRoles> DrawRoles(Random& random) {
  // The default roles change at 16 and at 32 nodes. Such clusters are slow to simulate.
  if (random.DrawBool(0.01)) return ChooseRoles(random.DrawBetween(10, 34));
  const size_t node_count = random.DrawElement({1, 2, 3, 3, 3, 4, 4, 5, 5, 6, 7, 8, 9});
  if (random.DrawBool()) return ChooseRoles(node_count);
  std::vector<NodeRoles> nodes(node_count);
  const auto assign_role = [&](bool NodeRoles::* role, size_t max_count) {
    for (size_t count = std::min(node_count, max_count); count > 0;) {
      if (!std::exchange(nodes[random.DrawBelow(node_count)].*role, true)) --count;
    }
  };
  assign_role(&NodeRoles::log, random.DrawElement({1, 2, 3, 3, 3, 4, 5, 5}));
  assign_role(&NodeRoles::forest, random.DrawBetween(1, 5));
  assign_role(&NodeRoles::shard, random.DrawBetween(1, 7));
  return nodes;
}

// Each limit is either small enough to be reached in a run, or out of reach.
ClusterOptions DrawClusterOptions(Random& random) {
  ClusterOptions options;
  options.log.session_timeout = random.DrawElement({1500ms, 5000ms, 600'000ms});
  options.log.max_session_table_bytes = random.DrawElement({2048, 16 << 20});
  options.log.segment_bytes = random.DrawElement({512, 4096, 65'536});
  options.log.max_backlog_updates = random.DrawElement({20, 300, 1'000'000});
  options.log.min_free_disk_bytes = random.DrawElement({32'768, 262'144});
  options.search_mode =
      random.DrawElement({SearchMode::kAutomatic, SearchMode::kFlatScan, SearchMode::kIndex});
  options.max_epoch_updates = random.DrawElement({1, 30, 200'000});
  options.cuts_per_merge_member = random.DrawElement({1, 1, 1000});
  options.min_merge_saving_links = 0;
  options.min_broadcast_saving_bytes = random.DrawElement({1, 2 << 20});
  options.checkpoint_interval_updates = random.DrawElement({20, 200, 8'000'000});
  options.checkpoint_interval = random.DrawElement({300ms, 1000ms, 3000ms});
  options.links_per_checkpoint_block = random.DrawElement({3, 20, 65'536});
  options.links_per_export_page = random.DrawElement({8, 16'384});
  options.replacement_timeout = random.DrawElement({1500ms, 4000ms, 60'000ms});
  options.history_bytes = random.DrawElement({1000, 20'000, 96 << 20});
  return options;
}

Timeouts DrawTimeouts(Random& random) {
  const Duration probe_interval = random.DrawDuration(20ms, 80ms);
  return {.probe_interval = probe_interval,
          .failure_timeout = random.DrawDuration(3 * probe_interval, 6 * probe_interval),
          .retry_delay = random.DrawDuration(5ms, 80ms),
          .call_timeout = random.DrawDuration(1500ms, 4500ms)};
}

void DrawBulkOptions(Random& random, ClusterOptions& options) {
  options.log.max_bulk_run_updates = random.DrawElement({30, 64'000'000});
  options.log.bulk_quiet_time = random.DrawElement({0ms, 100ms});
  options.log.bulk_backoff = random.DrawElement({0ms, 1000ms});
  options.min_bulk_batch_updates = random.DrawElement({1, 20, 2'000'000});
  options.bulk_idle_timeout = random.DrawElement({20ms, 300ms, 3000ms});
}

void DrawHardware(SimulatedCluster& cluster) {
  Random& random = cluster.random();
  cluster.world().network().options().max_latency = random.DrawElement({1ms, 1ms, 8ms});
  for (NodeId node = 0; node < cluster.GetNodeCount(); ++node) {
    const auto delay = random.DrawElement<Duration>({Duration(100), 1ms, 10ms});
    cluster.GetMachine(node).SetMaxBackgroundDelay(delay);
    using enum Computation;
    for (const Computation stage : {kCut, kRouting, kClassify, kMerge, kPlan, kTreeChange}) {
      cluster.GetMachine(node).SetComputationCost(stage, delay / 200);
    }
  }
}

void TraceConfig(const SimulatedCluster& cluster) {
  const std::vector<NodeRoles>& nodes = cluster.config().nodes;
  const ClusterOptions& options = cluster.config().options;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    cluster.Trace("node {}: log={} forest={} shard={}", node, nodes[node].log, nodes[node].forest,
                  nodes[node].shard);
  }
  cluster.Trace(
      "session_timeout_us={} segment_bytes={} max_backlog_updates={} max_epoch_updates={} "
      "checkpoint_interval_updates={} checkpoint_interval_us={} replacement_timeout_us={} "
      "history_bytes={}",
      options.log.session_timeout.count(), options.log.segment_bytes,
      options.log.max_backlog_updates, options.max_epoch_updates,
      options.checkpoint_interval_updates, options.checkpoint_interval.count(),
      options.replacement_timeout.count(), options.history_bytes);
}

// A slot count changes only in a healthy cluster, so the faults resume once that has begun.
void ChangeSlotCountUnderFaults(TestBed& bed, FaultInjector& injector, const wire::NodeList& list) {
  SimulatedCluster& cluster = bed.cluster();
  Random& random = cluster.random();
  std::vector<NodeId> shards;
  for (const wire::NodeList::Entry& entry : list.entries()) {
    if (GetRoles(entry.node()) == NodeRoles{.shard = true}) shards.push_back(entry.node().id());
  }
  bool is_merge = !shards.empty() && random.DrawBool(0.7);
  if (is_merge) {
    wire::AdminRequest request;
    request.set_action(wire::AdminRequest::DRAIN);
    request.add_nodes(random.DrawElement(shards));
    is_merge = static_cast<bool>(bed.Administer(request));
  }
  if (!is_merge) injector.MonitorMachine(bed.AddNode(NodeRoles{.shard = true}));
  // Automatic roles can compensate for the change, and a large cluster tolerates it.
  const Duration deadline = bed.world().GetTime() + 10'000ms;
  const bool awaits_switch = random.DrawBool(0.3);
  const auto is_in_phase = [&] {
    const wire::Placement& placement = cluster.GetPlacement();
    return !(awaits_switch ? placement.retired_slots() : placement.next_slots()).empty();
  };
  bed.WaitUntil("the slot count changes",
                [&] { return is_in_phase() || bed.world().GetTime() > deadline; });
  if (!is_in_phase()) return;
  ++cluster.counters()[is_merge ? "resize.merge_under_faults" : "resize.split_under_faults"];
  bed.world().RunFor(random.DrawDuration({}, awaits_switch ? 300ms : 1500ms));
  injector.Resume();
  bed.world().RunFor(random.DrawDuration(500ms, 5000ms));
  injector.Stop();
}

void RunPhases(TestBed& bed, SimulationMode mode) {
  Random& random = bed.cluster().random();
  DrawHardware(bed.cluster());
  if (mode.returns_old_disks) return OldDiskSimulation(bed).RunPhases();
  WorkloadOptions options = DrawWorkloadOptions(random);
  if (mode.has_bulk_writes) {
    options.bulk_probability = random.DrawElement({0.5, 0.9, 0.97});
    options.replacement_probability = random.DrawElement({0.0, 0.02, 0.3});
  }
  options.has_catalog_requests = mode.deposes_leaders;
  Workload workload(bed.client(), options);
  FaultInjector injector(bed.client(), bed.monitor());
  Resizer resizer(bed.cluster(), bed.monitor(),
                  [&](NodeId node) { injector.MonitorMachine(node); });
  bed.Start();
  workload.Start();
  // Faults also hit the bootstrap of the log.
  if (random.DrawBool(0.8)) bed.WaitUntilHealthy();
  injector.Start();
  if (mode.has_competing_deltas) injector.PartitionCoordinatorsPeriodically();
  if (mode.deposes_leaders) injector.DeposeLeadersPeriodically();
  if (mode.resizes_cluster) resizer.Start();
  // A long run has time to recover from damage, and to be damaged elsewhere.
  const Duration max_duration =
      random.DrawBool(0.03) ? 120'000ms : random.DrawElement({8000ms, 20'000ms});
  bed.world().RunFor(random.DrawDuration(2000ms, max_duration));
  resizer.Stop();
  injector.Stop();
  if (mode.resizes_cluster) {
    bed.WaitUntil("the last join and node changes have ended", [&] { return resizer.IsIdle(); });
    ChangeSlotCountUnderFaults(bed, injector, bed.WaitUntilSettled());
    bed.WaitUntilSettled();
  }
  bed.CheckRecovery(workload);
}

}  // namespace

SimulationResult RunSteps(TestBed& bed, const Task& steps) {
  SimulationResult result;
  try {
    steps();
  } catch (const std::exception& error) {
    result.failure = fmt::format("at time_us={}: {}", bed.world().GetTime().count(), error.what());
  }
  result.trace_hash = bed.world().trace_hash();
  result.counters = bed.cluster().counters();
  if (const uint64_t revision = bed.cluster().observer().placement_revision()) {
    result.counters["status.placement_changed"] = revision;
  }
  if (const uint64_t count = bed.cluster().observer().slot_count_change_count()) {
    result.counters["status.slot_count_changed"] = count;
  }
  result.counters["simulation.events"] = bed.world().GetEventCount();
  result.counters["simulation.time_ms"] = bed.world().GetTime() / 1ms;
  return result;
}

SimulationResult RunSimulation(uint64_t seed, bool is_verbose, SimulationMode mode) {
  Random random(seed);
  ClusterConfig config{DrawRoles(random), DrawClusterOptions(random)};
  config.keeps_resume_tokens = seed % 5 != 0;
  if (seed % 7 == 0) config.protocol_version = GetSupportedProtocols().min_version;
  if (mode.has_bulk_writes) DrawBulkOptions(random, config.options);
  // In some runs, payloads of a few updates travel as streams of several chunks.
  if (seed % 3 == 0) config.options.log.relay = {1 + seed % 100, 1 + seed % 400, 40 + seed % 200};
  if (mode.resizes_cluster) {
    // The roles separate at 16 nodes.
    config.nodes = ChooseRoles(random.DrawElement({1, 2, 3, 3, 3, 4, 4, 4, 5, 5, 6, 7, 8, 15}));
    config.has_fixed_roles = false;
  }
  // Some small clusters behave like large ones, and some relay only their reports.
  if (seed % 5 == 0) config.options.max_direct_node_count = 0;
  if (seed % 10 == 1) config.options.max_direct_node_count = config.nodes.size();
  if (mode.returns_old_disks) {
    config.nodes = ChooseRoles(random.DrawElement({1, 2, 3, 3, 4, 5, 5, 5, 6, 6, 9}));
    config.has_fixed_roles = false;
    config.options.replacement_timeout = random.DrawElement({2500ms, 4000ms});
    // Beyond the fault model, any one node must be heard. In a large cluster few send notices.
    config.options.max_direct_node_count = ClusterOptions().max_direct_node_count;
  }
  const uint64_t world_seed = random.DrawBits();
  if (random.DrawBool()) config.options.timeouts = DrawTimeouts(random);
  TestBed bed(world_seed, std::move(config));
  if (is_verbose) bed.cluster().EnableTracing();
  TraceConfig(bed.cluster());

  return RunSteps(bed, [&] { RunPhases(bed, mode); });
}

}  // namespace spantree::sim
