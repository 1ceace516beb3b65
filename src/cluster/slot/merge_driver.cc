#include "cluster/slot/merge_driver.h"

#include "cluster/member/metrics.h"
#include "io/checksum.h"
#include "io/supported_protocols.h"

namespace spantree {

void MergeDriver::MergeCertificate(const wire::AttemptId& attempt,
                                   const wire::MergeMembers& members, Slot slot,
                                   uint32_t fragment_count, std::vector<CrossingLink> certificate,
                                   Duration timeout, ResultCallback callback) {
  SlotState* state = EnterAttempt(slot, attempt);
  // The other members do not repeat their messages for a repeated search.
  if (state == nullptr || std::exchange(state->has_started, true)) return callback(certificate);

  if (const auto member = std::ranges::find(members.slots(), slot.value);
      member == members.slots().end()) {
    callback(certificate);
  } else {
    ++merge_count_;
    wire::MergeMessage header;
    *header.mutable_attempt() = attempt;
    // Attempts on competing deltas can have equal epochs and versions.
    state->members_hash =
        ComputeChecksum(members.SerializeAsString() + attempt.SerializeAsString());
    header.set_members_hash(*state->members_hash);
    state->running.emplace(CertificateMerge(member - members.slots().begin(), members.slots_size(),
                                            fragment_count, std::move(certificate)),
                           members, std::move(header), std::move(callback), runtime_.GetTime());
    ScheduleTimeout(*state, timeout);
    SendMessages(*state);
  }
  for (auto& [rank, early] : std::exchange(state->early_messages, {})) {
    HandleStep(*state, early.first, std::move(early.second));
  }
}

void MergeDriver::HandleMessage(NodeId sender, wire::MergeMessage message, bool is_primary) {
  if (!message.has_step()) {
    for (auto& [slot, state] : slots_) {
      if (state.running && state.members_hash == message.members_hash()) FinishMerge(state);
    }
    return;
  }
  SlotState* state = EnterAttempt(Slot(message.slot()), message.attempt());
  if (state != nullptr && state->has_started) return HandleStep(*state, sender, std::move(message));
  if (state == nullptr || !is_primary) return SendRefusal(sender, message.members_hash());
  const uint32_t rank = message.step().sender_rank();
  state->early_messages[rank] = {sender, std::move(message)};
}

void MergeDriver::HandleStep(SlotState& state, NodeId sender, wire::MergeMessage message) {
  if (state.members_hash != message.members_hash())
    return SendRefusal(sender, message.members_hash());
  if (!state.running) return;
  state.running->message_time = runtime_.GetTime();
  state.running->merge.HandleMessage(std::move(*message.mutable_step()));
  SendMessages(state);
}

void MergeDriver::SendRefusal(NodeId destination, uint64_t members_hash) {
  if (protocol_.active_version() < kProtocolVersion7) return;
  wire::Message message;
  message.mutable_cluster()->mutable_merge()->set_members_hash(members_hash);
  runtime_.Send({destination, ServiceKind::kShard}, std::move(message));
}

void MergeDriver::AbandonMerges(std::optional<NodeId> node) {
  for (auto& [slot, state] : slots_) {
    if (state.running && (!node || std::ranges::count(state.running->members.nodes(), *node) > 0)) {
      FinishMerge(state);
    }
  }
}

MergeDriver::SlotState* MergeDriver::EnterAttempt(Slot slot, const wire::AttemptId& attempt) {
  SlotState& state = slots_[slot];
  const std::pair key(attempt.base_epoch(), attempt.version());
  if (key < state.attempt) return nullptr;
  if (std::exchange(state.attempt, key) != key) {
    state.has_started = false;
    state.early_messages.clear();
    if (state.running) FinishMerge(state);
    state.members_hash.reset();
  }
  return &state;
}

void MergeDriver::SendMessages(SlotState& state) {
  RunningMerge& running = *state.running;
  for (auto& [rank, body] : running.merge.TakeMessages()) {
    wire::Message envelope;
    wire::MergeMessage& message = *envelope.mutable_cluster()->mutable_merge() = running.header;
    message.set_slot(running.members.slots(static_cast<int>(rank)));
    *message.mutable_step() = std::move(body);
    runtime_.Send({running.members.nodes(static_cast<int>(rank)), ServiceKind::kShard},
                  std::move(envelope));
  }
  if (running.merge.IsFinished()) FinishMerge(state);
}

void MergeDriver::ScheduleTimeout(SlotState& state, Duration timeout) {
  const RunningMerge& running = *state.running;
  const Task check_progress =
      running.lifetime.Guard([this, &state, timeout, message_time = running.message_time] {
        if (state.running->message_time == message_time) return FinishMerge(state);
        ScheduleTimeout(state, timeout);
      });
  // Messages that arrived while this thread was busy are handled first.
  runtime_.Schedule(std::max(running.message_time + timeout - runtime_.GetTime(), Duration(0)),
                    [this, check_progress] { runtime_.Schedule(Duration(0), check_progress); });
}

void MergeDriver::FinishMerge(SlotState& state) {
  const std::vector<CrossingLink> links = state.running->merge.GetRemainingLinks();
  const ResultCallback callback = std::move(state.running->callback);
  if (!state.running->merge.IsFinished()) {
    ++incomplete_count_;
    for (const NodeId node : state.running->members.nodes()) {
      SendRefusal(node, state.running->header.members_hash());
    }
    state.members_hash.reset();
  }
  merge_duration_ += runtime_.GetTime() - state.running->start_time;
  state.running.reset();
  callback(links);
}

void MergeDriver::FillReport(wire::ServiceReport& report) const {
  auto& metrics = *report.mutable_metrics();
  AddMetric(metrics, "certificate_merges_total", merge_count_);
  AddMetric(metrics, "incomplete_certificate_merges_total", incomplete_count_);
  AddMetric(metrics, "certificate_merge_microseconds_total", merge_duration_.count());
}

}  // namespace spantree
