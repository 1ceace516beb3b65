#include "cluster/epoch/work_dispatcher.h"

namespace spantree {
namespace {

// An idle poll is answered after this long, which tells the shard that its cell is alive.
constexpr Duration kPollDuration = std::chrono::milliseconds(100);

}  // namespace

void WorkDispatcher::HandleWorkRequest(const Caller& caller, wire::WorkRequest request) {
  Poll poll{caller, std::move(request)};
  if (!poll.request.slots().empty()) pollers_.RecordPoll(caller.address.node, poll.request);
  if (poll.request.slots().empty() || HasWork(poll)) return AnswerPoll(poll);
  polls_[caller.address.node] = std::move(poll);
  member_.runtime().Schedule(kPollDuration, lifetime_.Guard([this, caller] {
    const auto entry = polls_.find(caller.address.node);
    if (entry == polls_.end() || entry->second.caller.request_id != caller.request_id) return;
    AnswerPoll(entry->second);
    polls_.erase(entry);
  }));
}

// Before the attempt, a secondary would delay the search of its node's primary. During it, one that
// is more than one epoch behind follows that search in the same reply, so that it cannot starve.
bool WorkDispatcher::IsDeferred(const wire::WorkRequest::Slot& replica) const {
  if (!state_.is_large || !replica.is_secondary() || state_.hedged_slots.contains(replica.slot())) {
    return false;
  }
  return !state_.attempt || (!have_primaries_finished_ &&
                             Epoch(replica.label_epoch()) + 1 >= replica_.view()->GetEpoch());
}

wire::WorkRequest WorkDispatcher::SelectReplicas(wire::WorkRequest request) const {
  auto& slots = *request.mutable_slots();
  const auto deferred =
      std::ranges::remove_if(slots, std::bind_front(&WorkDispatcher::IsDeferred, this));
  slots.erase(deferred.begin(), deferred.end());
  return request;
}

bool WorkDispatcher::HasWork(const Poll& poll) const {
  const wire::WorkRequest request = SelectReplicas(poll.request);
  return feed_.NeedsSearch(request, state_.attempt.get()) ||
         feed_.NeedsAdvance(request, state_.is_large);
}

void WorkDispatcher::AnswerPollsWithWork() {
  std::erase_if(polls_, [&](const auto& entry) {
    if (!HasWork(entry.second)) return false;
    AnswerPoll(entry.second);
    return true;
  });
}

void WorkDispatcher::AdvanceIdleShards() {
  if (state_.attempt) return;
  std::erase_if(polls_, [&](const auto& entry) {
    if (!feed_.NeedsAdvance(SelectReplicas(entry.second.request), /*is_eager=*/true)) return false;
    AnswerPoll(entry.second);
    return true;
  });
}

void WorkDispatcher::AnswerPoll(const Poll& poll) {
  wire::Message reply;
  wire::WorkReply& work_reply = *reply.mutable_cluster()->mutable_work_reply();
  feed_.FillWork(SelectReplicas(poll.request), state_.attempt.get(), work_reply);
  work_reply.set_splits_results(state_.is_large);
  const NodeId node = poll.caller.address.node;
  if (!poll.request.has_missed_broadcast()) broadcaster_.OmitPayloads(node, work_reply);
  for (wire::WorkReply::Slot& work : *work_reply.mutable_slots()) {
    if (!work.has_attempt_updates()) continue;
    dispatch_times_[node] = member_.runtime().GetTime();
    const Slot slot = work.from().slot();
    if (const wire::MergeMembers* members = merge_plan_.FindMembers(slot, node)) {
      *work.mutable_merge_members() = *members;
    }
    if (!work.from().is_secondary()) {
      awaited_primaries_.insert(slot);
    } else if (state_.attempt->IsHedged(slot)) {
      awaited_secondaries_.insert(slot);
    }
  }
  member_.rpc().Reply(poll.caller, std::move(reply));
}

void WorkDispatcher::StartAttempt() {
  pollers_.StartAttempt();
  std::map<Slot, NodeId> primaries = pollers_.ListPrimaries();
  for (const Slot slot : state_.hedged_slots) primaries.erase(slot);
  const uint64_t cut_count = state_.attempt->fragments().count - 1;
  merge_plan_ = {primaries, cut_count / member_.options().cuts_per_merge_member};
  dispatch_times_.clear();
  awaited_primaries_.clear();
  awaited_secondaries_.clear();
  have_primaries_finished_ = false;
}

std::optional<TimePoint> WorkDispatcher::FindDispatchTime(NodeId node) const {
  const auto entry = dispatch_times_.find(node);
  return entry == dispatch_times_.end() ? std::nullopt : std::optional(entry->second);
}

bool WorkDispatcher::FinishSearch(const wire::SlotResult& result) {
  std::set<Slot>& awaited_slots =
      result.is_from_secondary() ? awaited_secondaries_ : awaited_primaries_;
  awaited_slots.erase(result.slot());
  if (state_.is_large && awaited_primaries_.empty() &&
      !std::exchange(have_primaries_finished_, true)) {
    // The cell forwards its results first.
    member_.runtime().Schedule(Duration(0), lifetime_.Guard([this] { AnswerPollsWithWork(); }));
  }
  return awaited_slots.empty();
}

}  // namespace spantree
