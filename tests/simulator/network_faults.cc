// The faults of FaultInjector that concern the network.
#include "simulator/catch_up_filter.h"
#include "simulator/competing_deltas_filter.h"
#include "simulator/fault_injector.h"

namespace spantree::sim {

using std::chrono_literals::operator""ms;

bool FaultInjector::IsolateNode(NodeId node) {
  client_.Isolate({node});
  ScheduleUndo([this] { client_.HealNetwork(); });
  return true;
}

bool FaultInjector::SplitCluster(NodeId node) {
  std::vector<NodeId> side;
  for (NodeId other = 0; other < cluster_.GetNodeCount(); ++other) {
    if (other == node || random_.DrawBool(0.4)) side.push_back(other);
  }
  client_.Isolate(side);
  ScheduleUndo([this] { client_.HealNetwork(); });
  return true;
}

bool FaultInjector::BlockOneDirection(NodeId node) {
  const bool blocks_output = random_.DrawBool();
  const double block_probability = random_.DrawElement({0.4, 1.0});
  for (NodeId other = 0; other < cluster_.GetNodeCount(); ++other) {
    if (!random_.DrawBool(block_probability)) continue;
    world_.network().Block(blocks_output ? node : other, blocks_output ? other : node);
  }
  ScheduleUndo([this] { client_.HealNetwork(); });
  return true;
}

bool FaultInjector::DegradeNetwork(NodeId /*node*/) {
  NetworkOptions& options = world_.network().options();
  options.loss_probability = random_.DrawElement({0.0, 0.02, 0.1, 0.3});
  options.duplication_probability = random_.DrawElement({0.0, 0.05, 0.3});
  options.delay_probability = random_.DrawElement({0.0, 0.05, 0.3});
  options.max_delay = random_.DrawElement({5ms, 100ms, 1000ms, 4000ms});
  ScheduleStep(2 * DrawFaultDuration(), [this] { RestoreNetworkQuality(); });
  return true;
}

// The node resumes with client calls and old replies queued, and cannot learn of its successor.
bool FaultInjector::DeposeWhilePaused(NodeId node) {
  cluster_.GetMachine(node).Pause();
  client_.Isolate({node});
  ScheduleStep(random_.DrawDuration(500ms, 2500ms), [this, node] {
    cluster_.GetMachine(node).Resume();
    ScheduleUndo([this] { client_.HealNetwork(); });
  });
  return true;
}

// The next boot receives copies of requests that the previous one has executed without a reply.
bool FaultInjector::DuplicateAcrossRestart(NodeId node) {
  NetworkOptions& options = world_.network().options();
  options.duplication_probability = 1;
  options.loss_probability = 0.3;
  options.max_delay = random_.DrawElement({200ms, 1000ms});
  ScheduleStep(random_.DrawDuration(50ms, 400ms), [this, node] {
    RestoreNetworkQuality();
    cluster_.GetMachine(node).Crash();
    cluster_.GetMachine(node).Start();
  });
  return true;
}

// It can outlast the shortest catch-up timeout, of 10 s.
bool FaultInjector::PreventCatchUp(NodeId node) {
  cluster_.SetMessageFilter(MakeCatchUpFilter(
      {node, random_.DrawElement({ServiceKind::kLog, ServiceKind::kForest, ServiceKind::kShard})}));
  ScheduleStep(12'000ms + DrawFaultDuration(), [this] { cluster_.SetMessageFilter(nullptr); });
  return true;
}

void FaultInjector::PartitionCoordinatorsPeriodically() {
  if (is_stopped_) return cluster_.SetMessageFilter(nullptr);
  const auto forests = cluster_.GetPlacement().forest().nodes();
  const NodeId victim = forests[static_cast<int>(random_.DrawBelow(forests.size()))];
  cluster_.SetMessageFilter(MakeCompetingDeltasFilter(victim, random_.DrawBool()));
  ScheduleStep(random_.DrawDuration(300ms, 1500ms),
               [this] { PartitionCoordinatorsPeriodically(); });
}

void FaultInjector::RestoreNetworkQuality() {
  NetworkOptions& options = world_.network().options();
  options.loss_probability = options.duplication_probability = options.delay_probability = 0;
}

}  // namespace spantree::sim
