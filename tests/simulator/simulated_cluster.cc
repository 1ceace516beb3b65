#include "simulator/simulated_cluster.h"

namespace spantree::sim {
namespace {

constexpr Duration kCallPollInterval = std::chrono::milliseconds(500);
// The Api promises "a few seconds", and a node's clock may run at half speed.
constexpr Duration kCallTimeout = std::chrono::seconds(20);
constexpr Duration kResponseLatency{20};

}  // namespace

SimulatedCluster::SimulatedCluster(uint64_t seed, ClusterConfig config)
    : config_(std::move(config)), nodes_(config_.nodes.size()), world_(seed) {
  for (NodeId node = 0; node < GetNodeCount(); ++node) {
    world_.AddMachine(kServiceKinds, [this](Runtime& runtime) { return CreateService(runtime); });
  }
  world_.network().SetFilter([this](const Envelope& envelope) { return InspectMessage(envelope); });
}

void SimulatedCluster::StartAllNodes() {
  for (NodeId node = 0; node < GetNodeCount(); ++node) GetMachine(node).Start();
}

std::unique_ptr<Service> SimulatedCluster::CreateService(Runtime& runtime) {
  const auto [node, kind] = runtime.GetAddress();
  const bool is_first_service = kind == kServiceKinds.front();
  if (is_first_service) nodes_[node] = std::make_unique<Node>(config_.options, first_placement_);
  return nodes_[node]->CreateService(runtime);
}

Verdict SimulatedCluster::InspectMessage(const Envelope& envelope) {
  export_observer_.ObserveMessage(envelope, world().GetTime());
  for (const UpdateRecord& record : observer_.ObserveMessage(envelope)) {
    if (commit_handler_) commit_handler_(record);
  }
  return message_filter_ ? message_filter_(envelope) : Verdict::kDeliver;
}

void SimulatedCluster::CompleteCall(PendingCall& call, Task notify_caller) {
  SPANTREE_CHECK(!call.is_complete, "node={} responded twice to one call", call.node);
  call.is_complete = true;
  world_.Schedule(kResponseLatency, std::move(notify_caller));
}

void SimulatedCluster::MonitorCall(std::shared_ptr<PendingCall> call) {
  world_.Schedule(kCallPollInterval, [this, call = std::move(call)] {
    if (call->is_complete) return;
    const Machine& machine = GetMachine(call->node);
    if (machine.incarnation() != call->incarnation) return CompleteCall(*call, call->abort);
    if (!machine.is_paused()) call->running_time += kCallPollInterval;
    SPANTREE_CHECK(call->running_time < kCallTimeout, "node={} does not respond to a call",
                   call->node);
    MonitorCall(call);
  });
}

void SimulatedCluster::WriteTrace(std::string_view text) const {
  fmt::print(stderr, "{:10.6f} {}\n", std::chrono::duration<double>(world_.GetTime()).count(),
             text);
}

}  // namespace spantree::sim
