#include "cluster/query/query_runner.h"

#include "cluster/codec/slot_query.h"
#include "cluster/query/catch_up.h"
#include "cluster/topology/slot_table.h"

namespace spantree {
namespace {

using std::chrono_literals::operator""ms;

// A snapshot waits for the shard service's current step of an epoch.
constexpr ScatterGather::Timing kPinTiming{
    .min_hedge_delay = 20ms, .hedge_latency_factor = 1, .retry_interval = 100ms};
constexpr int kMaxAttemptCount = 8;

std::vector<Slot> ListUncoveredSlots(const SlotTask& task, const auto& replicas) {
  std::set<Slot> covered_slots;
  for (const auto& replica : replicas) covered_slots.emplace(replica.slot());
  std::vector<Slot> slots;
  for (const auto& [slot, input] : task.inputs) {
    if (!covered_slots.contains(slot)) slots.push_back(slot);
  }
  return slots;
}

bool AreAtVersion(const auto& replicas, Version version) {
  return std::ranges::all_of(replicas, [version](const wire::SlotReply::Replica& replica) {
    return Version(replica.snapshot().version()) == version;
  });
}

}  // namespace

QueryRunner::QueryRunner(QueryContext& context, ViewWaiter& views, SlotClient& client,
                         std::shared_ptr<SnapshotSteps> steps, Version min_version,
                         Duration timeout, Duration lease, Callback<Version> callback)
    : context_(context),
      views_(views),
      client_(client),
      steps_(std::move(steps)),
      requested_version_(min_version),
      lease_(lease),
      callback_(std::move(callback)) {
  context_.runtime.Schedule(timeout, lifetime_.Guard([this, timeout] {
    CompleteQuery(Error{wire::UNAVAILABLE,
                        fmt::format("the slots did not finish the query within {} ms; retry, or "
                                    "send a smaller one",
                                    timeout / 1ms)});
  }));
  context_.runtime.Schedule(0ms, lifetime_.Guard([this] { StartAttempt(); }));
}

void QueryRunner::StartAttempt() {
  ++attempt_count_;
  snapshot_id_ = context_.runtime.GetRandom();
  min_version_ = requested_version_;
  placement_ = context_.node.map.GetPlacement();
  step_context_.slots = ListSlots(*placement_);
  if (!steps_->PinsSlotsFirst()) return ChooseView();
  PinSlots(step_context_.slots, /*uses_all_replicas=*/false, /*small_task=*/nullptr,
           [this](const auto& /*outputs*/) { ChooseView(); });
}

void QueryRunner::RetryQuery(const Error& cause) {
  if (attempt_count_ == kMaxAttemptCount) return CompleteQuery(cause);
  ReleaseSnapshots();
  context_.runtime.Schedule((attempt_count_ - 1) * context_.node.options.timeouts.retry_delay,
                            lifetime_.Guard([this] { StartAttempt(); }));
}

void QueryRunner::ReleaseSnapshots() {
  if (call_) EndCall();
  client_.RenewSnapshots(snapshot_id_, std::exchange(asked_replicas_, {}), 0ms);
  pinned_replicas_.clear();
}

wire::PinnedSnapshots QueryRunner::TakeSnapshots() {
  wire::PinnedSnapshots snapshots;
  snapshots.set_snapshot_id(snapshot_id_);
  snapshots.set_version(step_context_.view->GetVersion().value);
  for (const wire::SlotReply::Replica& replica : pinned_replicas_) {
    *snapshots.add_replicas() = replica;
    asked_replicas_.erase(GetReplicaKey(replica));
  }
  return snapshots;
}

void QueryRunner::StartCall(wire::SlotRequest request, std::vector<Slot> slots,
                            const SlotCallOptions& options, Callback<SlotCallResult> callback) {
  request.set_snapshot_id(snapshot_id_);
  request.set_lease_microseconds(lease_.count());
  call_ = std::make_unique<SlotCall>(
      client_, std::move(request), std::move(slots), options,
      [this, callback = std::move(callback)](Result<SlotCallResult> result) {
        EndCall();
        callback(std::move(result));
      });
}

void QueryRunner::EndCall() {
  asked_replicas_.merge(call_->ListAskedReplicas());
  call_.reset();
}

void QueryRunner::PinSlots(std::vector<Slot> slots, bool uses_all_replicas,
                           const SlotTask* small_task,
                           std::function<void(std::vector<std::string>)> on_pinned) {
  wire::SlotRequest request;
  request.set_action(wire::SlotRequest::PIN);
  request.set_needs_labels(has_labels_);
  if (small_task != nullptr) {
    request.set_function(GetSlotFunctionIndex(*small_task->function));
    request.set_shared_input(small_task->shared_input);
    request.set_version(step_context_.view->GetVersion().value);
  }
  for (const Slot slot : slots) {
    for (const NodeId node : FindSlotReplicas(*placement_, slot).nodes()) {
      wire::SlotRequest::Target& target = *request.add_targets();
      target.set_slot(slot.value);
      target.set_node(node);
      if (small_task != nullptr) target.set_input(small_task->inputs.at(slot));
    }
  }
  // The replica that answers first may be the one that has failed the previous attempt.
  const SlotCallOptions options{kPinTiming, kSlotLookupTimeout,
                                uses_all_replicas || attempt_count_ > 1};
  StartCall(std::move(request), std::move(slots), options,
            [this, on_pinned = std::move(on_pinned)](Result<SlotCallResult> result) {
              if (!result) {
                const bool has_new_slot_count =
                    context_.node.map.GetPlacement()->slots_size() != placement_->slots_size();
                return has_new_slot_count ? RetryQuery(result.error())
                                          : CompleteQuery(result.error());
              }
              for (const wire::SlotReply::Replica& replica : result->replicas) {
                min_version_ = std::max(min_version_, Version(replica.snapshot().version()));
                pinned_replicas_.push_back(replica);
              }
              on_pinned(std::move(result->outputs));
            });
}

void QueryRunner::ChooseView() {
  views_.WaitForVersion(min_version_, 2 * kSlotLookupTimeout, lifetime_.Guard([this] {
    const Result<PublishedReplica> replica = views_.GetReplica(min_version_);
    if (!replica) return CompleteQuery(replica.error());
    step_context_.view = replica->view;
    step_context_.epochs = replica->epochs;
    views_.WaitForIndex(replica->view, lifetime_.Guard([this] {
      RunStep(steps_->IsSmall(),
              [steps = steps_, context = step_context_] { return steps->StartQuery(context); });
    }));
  }));
}

void QueryRunner::RunStep(bool is_small, std::function<std::optional<SlotTask>()> step) {
  context_.RunWork(is_small, Lane::kQueryStep, std::move(step),
                   lifetime_.Guard([this](std::optional<SlotTask> task) {
                     if (!task) return CompleteQuery(step_context_.view->GetVersion());
                     PrepareTask(std::make_shared<const SlotTask>(std::move(*task)));
                   }));
}

void QueryRunner::PrepareTask(const std::shared_ptr<const SlotTask>& task) {
  if (task->function->needs_labels && !std::exchange(has_labels_, true) &&
      !asked_replicas_.empty()) {
    return RetryQuery({wire::UNAVAILABLE, "the tree changed during the query"});
  }
  std::vector<Slot> slots = ListUncoveredSlots(*task, pinned_replicas_);
  if (slots.empty()) return BuildRequest(task);
  // The slots are mostly at the view's version, and a small task then needs no second round trip.
  const bool runs_with_pin = steps_->IsSmall() && !has_labels_ && asked_replicas_.empty();
  PinSlots(std::move(slots), task->function->uses_all_replicas,
           runs_with_pin ? task.get() : nullptr,
           [this, task, runs_with_pin](std::vector<std::string> outputs) {
             const Version version = step_context_.view->GetVersion();
             if (min_version_ > version) return ChooseView();
             if (runs_with_pin && AreAtVersion(pinned_replicas_, version)) {
               return ContinueSteps(task, std::move(outputs));
             }
             BuildRequest(task);
           });
}

void QueryRunner::BuildRequest(const std::shared_ptr<const SlotTask>& task) {
  context_.RunWork(
      steps_->IsSmall() && AreAtVersion(pinned_replicas_, step_context_.view->GetVersion()),
      Lane::kQueryStep,
      [context = step_context_, task, replicas = pinned_replicas_, has_labels = has_labels_] {
        return BuildTaskRequest(context, *task, replicas, has_labels);
      },
      lifetime_.Guard(std::bind_front(&QueryRunner::SendTask, this, task)));
}

void QueryRunner::SendTask(const std::shared_ptr<const SlotTask>& task, wire::SlotRequest request) {
  if (const auto slots = ListUncoveredSlots(*task, request.targets()); !slots.empty()) {
    return RetryQuery({wire::UNAVAILABLE, fmt::format("slot {} is too far behind version {}",
                                                      slots.front().index(), request.version())});
  }
  std::vector<Slot> slots;
  for (const auto& [slot, input] : task->inputs) slots.push_back(slot);
  StartCall(std::move(request), std::move(slots),
            {kSlotTaskTiming, kSlotLookupTimeout, task->function->uses_all_replicas},
            [this, task](Result<SlotCallResult> result) {
              if (result) return FinishTask(task, std::move(*result));
              // A second attempt has asked all replicas.
              if (result.error().code == wire::MEMORY_FULL && attempt_count_ > 1)
                return CompleteQuery(result.error());
              RetryQuery(result.error());
            });
}

void QueryRunner::FinishTask(const std::shared_ptr<const SlotTask>& task, SlotCallResult result) {
  // Whether the other snapshots of these slots have advanced is unknown.
  std::erase_if(pinned_replicas_,
                [&](const auto& replica) { return task->inputs.contains(Slot(replica.slot())); });
  std::ranges::move(result.replicas, std::back_inserter(pinned_replicas_));
  ContinueSteps(task, std::move(result.outputs));
}

void QueryRunner::ContinueSteps(const std::shared_ptr<const SlotTask>& task,
                                std::vector<std::string> outputs) {
  const bool is_small = steps_->IsContinuationSmall(outputs);
  RunStep(is_small,
          [steps = steps_, context = step_context_, task, outputs = std::move(outputs)]() mutable {
            return steps->ContinueQuery(
                context, CombineOutputs(*task->function, task->shared_input, std::move(outputs)));
          });
}

}  // namespace spantree
