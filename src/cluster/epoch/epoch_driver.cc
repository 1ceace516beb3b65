#include "cluster/epoch/epoch_driver.h"

#include "cluster/member/stage_timer.h"
#include "cluster/topology/epoch_memory.h"
#include "cluster/topology/sizing.h"
#include "io/supported_protocols.h"
#include "rpc/broadcast.h"

namespace spantree {
namespace {

constexpr std::array kComputationMetrics = {
    std::pair(Computation::kCut, "cut_microseconds_total"),
    std::pair(Computation::kRouting, "route_microseconds_total"),
    std::pair(Computation::kClassify, "classify_microseconds_total"),
    std::pair(Computation::kMerge, "merge_microseconds_total"),
    std::pair(Computation::kPlan, "plan_microseconds_total")};

}  // namespace

EpochDriver::EpochDriver(ServiceContext& service, ForestReplica& replica)
    : service_(service),
      replica_(replica),
      context_{service.node(), service.options(), replica.pipeline().state(),
               std::bind_front(&EpochDriver::IsAvailable, this)} {
  context_.can_stream_delta = std::bind_front(&EpochDriver::CanStreamDelta, this);
  for (const auto& [computation, name] : kComputationMetrics)
    computation_durations_[computation] = {};
  UpdateTopology();
}

void EpochDriver::UpdateTopology() {
  const CellLayout& layout = service_.layout();
  EpochTopology& topology = context_.topology = {
      .revision = service_.placement().revision(),
      .takeover_order = layout.takeover_order(),
      .slots = service_.slots(),
      .max_epoch_update_count = GetMaxEpochUpdateCount(service_.placement()),
      .max_combined_update_count = FindMaxCombinedUpdateCount(service_.placement())};
  for (const NodeId node : topology.takeover_order) {
    if (layout.IsCell(node)) topology.cells.push_back(node);
    if (service_.IsForestServing(node)) topology.serving_nodes.push_back(node);
  }
}

void EpochDriver::HandleProgress() {
  service_.failure_monitor().SetForestCurrent(replica_.IsCurrent());
  RunEvent([this] { protocol_.HandleProgress(); });
  UpdateWatches();
}

void EpochDriver::HandleMessage(const Caller& caller, wire::ClusterMessage message) {
  if (message.has_delta_proposal()) {
    return replica_.AddProposal(std::move(*message.mutable_delta_proposal()));
  }
  if (message.has_streamed_delta_proposal()) {
    return ReceiveDelta(caller.address, message.streamed_delta_proposal());
  }
  if (message.has_epoch_request())
    replica_.pipeline().ConfirmBase(message.epoch_request().attempt());
  RunEvent([&] { protocol_.HandleMessage(caller, std::move(message)); });
}

// After an error the replica reads the delta from the log.
void EpochDriver::ReceiveDelta(Address coordinator, const wire::StreamedDeltaProposal& streamed) {
  const auto add_proposal = [this, coordinator,
                             attempt = streamed.attempt()](Result<std::string> payload) {
    if (!payload) return;
    wire::DeltaProposal proposal;
    *proposal.mutable_attempt() = attempt;
    proposal.set_coordinator(coordinator.node);
    proposal.set_payload(std::move(*payload));
    replica_.AddProposal(std::move(proposal));
  };
  service_.log().ReceivePayload(coordinator, streamed.reference(), lifetime_.Guard(add_proposal));
}

bool EpochDriver::CanStreamDelta(size_t byte_count) const {
  return service_.protocol().active_version() >= kProtocolVersion7 &&
         service_.log().CanStreamPayload(byte_count);
}

// An action on the replica leads to a nested call.
void EpochDriver::RunEvent(const Task& event) {
  context_.now = service_.runtime().GetTime();
  event();
  for (EpochAction& action : std::exchange(context_.actions, {})) {
    std::visit([this](auto& alternative) { PerformAction(std::move(alternative)); }, action);
  }
  ScheduleTimer();
}

void EpochDriver::PerformAction(SendAction action) {
  if (action.message.cluster().has_cell_result()) {
    ++forwarded_message_count_;
    forwarded_bytes_ += action.message.ByteSizeLong();
  }
  service_.runtime().Send(action.destination, std::move(action.message));
}

void EpochDriver::PerformAction(const BroadcastAction& action) {
  Broadcast(service_.runtime(), action.nodes, action.service, action.message, action.stripe_count);
}

void EpochDriver::PerformAction(ComputeAction action) {
  Runtime& runtime = service_.runtime();
  const Computation computation = action.computation;
  const auto duration = std::make_shared<Duration>(0);
  runtime.RunInBackground(
      computation == Computation::kRouting ? Lane::kRouting : Lane::kEpoch,
      [&runtime, computation, duration, count = action.unit_count, work = std::move(action.work)] {
        MeasureStage(runtime, *duration, work);
        runtime.RecordComputation(computation, count);
      },
      lifetime_.Guard([this, computation, duration, finish = std::move(action.finish)] {
        computation_durations_[computation] += *duration;
        if (finish) RunEvent([&] { protocol_.HandleCompletion(finish); });
      }));
}

void EpochDriver::PerformAction(PrepareAction action) {
  replica_.AddProposal(std::move(action.proposal));
}

void EpochDriver::PerformAction(const CommitAction& action) {
  const auto handle_result =
      lifetime_.Guard([this, delta = action.delta](const Result<Epoch>& result) {
        if (result) return replica_.pipeline().ConfirmDelta(delta);
        RunEvent([&] { protocol_.HandleCommitError(delta, result.error()); });
      });
  if (action.stream_receivers.empty() || !CanStreamDelta(action.delta->payload.size())) {
    return service_.log().CommitDelta(*action.delta, handle_result);
  }
  wire::Message message;
  auto& proposal = *message.mutable_cluster()->mutable_streamed_delta_proposal();
  *proposal.mutable_attempt() = action.attempt;
  *proposal.mutable_reference() =
      service_.log().StreamDelta(*action.delta, action.stream_receivers, handle_result);
  Broadcast(service_.runtime(), action.stream_receivers, ServiceKind::kForest, message,
            /*stripe_count=*/0);
}

void EpochDriver::ScheduleTimer() {
  const TimePoint deadline = protocol_.GetDeadline();
  if (deadline >= (timer_times_.empty() ? TimePoint::max() : *timer_times_.begin())) return;
  timer_times_.insert(deadline);
  Runtime& runtime = service_.runtime();
  const Task handle_timer = lifetime_.Guard([this, deadline] {
    timer_times_.erase(deadline);
    RunEvent([this] { protocol_.HandleTimer(); });
  });
  // Results that have arrived meanwhile are handled first.
  runtime.Schedule(std::max(deadline - runtime.GetTime(), Duration(0)),
                   [&runtime, handle_timer] { runtime.Schedule(Duration(0), handle_timer); });
}

bool EpochDriver::IsAvailable(NodeId node) const {
  if (node == service_.node()) return replica_.IsCurrent();
  FailureMonitor& monitor = service_.failure_monitor();
  return !monitor.IsFailed(node) && !monitor.LacksCurrentForest(node);
}

void EpochDriver::UpdateWatches() {
  std::vector<NodeId> failed_nodes;
  for (auto& [node, watch] : watches_) {
    if (watch.TakeFailure()) failed_nodes.push_back(node);
  }
  for (const NodeId node : failed_nodes) RunEvent([&] { protocol_.HandleNodeFailure(node); });

  std::vector<NodeId> nodes = protocol_.ListWatchedNodes();
  // A partition may separate the coordinator from its cells, but not from its successor.
  if (context_.forest.last_coordinator == service_.node()) {
    std::ranges::copy(context_.topology.cells, std::back_inserter(nodes));
  }
  std::erase_if(watches_,
                [&](const auto& entry) { return std::ranges::count(nodes, entry.first) == 0; });
  const size_t recovered_count = std::erase_if(watches_, [this](const auto& entry) {
    return entry.second.HasFailed() && !service_.failure_monitor().IsFailed(entry.first);
  });
  if (recovered_count > 0) RunEvent([this] { protocol_.HandleMessageLoss(); });
  for (const NodeId node : nodes) watches_.try_emplace(node, service_.failure_monitor(), node);
}

void EpochDriver::FillReport(wire::ServiceReport& report) {
  context_.now = service_.runtime().GetTime();
  auto& metrics = *report.mutable_metrics();
  AddMetric(metrics, "is_cell", service_.layout().IsCell(service_.node()) ? 1 : 0);
  AddMetric(metrics, "has_epoch_job", service_.layout().HasEpochJob(service_.node()) ? 1 : 0);
  AddMetric(metrics, "forwarded_messages_total", forwarded_message_count_);
  AddMetric(metrics, "forwarded_bytes_total", forwarded_bytes_);
  for (const auto& [computation, name] : kComputationMetrics) {
    AddMetric(metrics, name, computation_durations_.at(computation).count());
  }
  protocol_.FillReport(report);
}

}  // namespace spantree
