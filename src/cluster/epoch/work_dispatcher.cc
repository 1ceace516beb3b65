#include "cluster/epoch/work_dispatcher.h"

#include "cluster/topology/epoch_memory.h"

namespace spantree {

void WorkDispatcher::HandleWorkRequest(const Caller& caller, wire::WorkRequest request) {
  if (request.has_missed_broadcast()) broadcaster_.RemoveReceiver(caller.address.node);
  Poll poll{caller, std::move(request),
            context_.now + context_.options.timeouts.GetWorkPollDuration()};
  if (!poll.request.slots().empty()) pollers_.RecordPoll(caller.address.node, poll.request);
  if (std::ranges::any_of(poll.request.slots(), &wire::WorkRequest::Slot::lacks_primary)) {
    HedgeSlotsWithoutPrimary();
  }
  if (poll.request.slots().empty() || HasWork(poll, state_.is_large)) return AnswerPoll(poll);
  expiry_time_ = std::min(expiry_time_, poll.expiry_time);
  polls_[caller.address.node] = std::move(poll);
}

void WorkDispatcher::HedgeSlotsWithoutPrimary() {
  for (const Slot slot : pollers_.ListSlotsWithoutPrimary()) {
    state_.hedged_slots.insert(slot);
    if (state_.forwarder) state_.forwarder->HedgeSlot(slot);
  }
}

void WorkDispatcher::HandleNodeFailure(NodeId node) {
  broadcaster_.HandleNodeFailure(node);
  const std::vector<Slot> slots = pollers_.RemoveNode(node);
  if (!state_.forwarder || !state_.forwarder->AwaitsPrimaries()) return;
  for (const Slot slot : slots) state_.forwarder->StopAwaitingPrimary(slot);
  HandleResult();
}

bool WorkDispatcher::IsLongEpochPending() const {
  const EpochHistory& history = context_.forest.history;
  const Timeouts& timeouts = context_.options.timeouts;
  return state_.is_large || timeouts.GetEpochRetryTimeout(history.CountUpdates(
                                context_.forest.view->GetVersion(), history.last_version())) >
                                timeouts.failure_timeout;
}

std::vector<NodeId> WorkDispatcher::ListWatchedNodes() const {
  return IsLongEpochPending() ? pollers_.ListNodes() : std::vector<NodeId>();
}

const Attempt* WorkDispatcher::FindAttempt() const {
  if (!state_.forwarder) return nullptr;
  const Attempt* attempt = state_.forwarder->attempt().get();
  return attempt->base->GetEpoch() == context_.forest.view->GetEpoch() ? attempt : nullptr;
}

// Before the attempt, a secondary would delay the search of its node's primary. During it, one that
// is more than one epoch behind follows that search in the same reply, so that it cannot starve.
bool WorkDispatcher::IsDeferred(const wire::WorkRequest::Slot& replica) const {
  if (!state_.is_large || !replica.is_secondary() ||
      state_.hedged_slots.contains(Slot(replica.slot())) || !context_.forest.GetAttemptBase()) {
    return false;
  }
  const Attempt* attempt = FindAttempt();
  return attempt == nullptr ||
         (!have_primaries_finished_ && replica.label_epoch() + 1 >= attempt->id.base_epoch());
}

ShardFeed::Task WorkDispatcher::ChooseTask(const wire::WorkRequest::Slot& replica) const {
  using enum ShardFeed::Task;
  if (feed_.IsAhead(replica) || IsDeferred(replica)) return kNone;
  return FindAttempt() != nullptr && state_.forwarder->NeedsSearch(replica) ? kSearch : kAdvance;
}

bool WorkDispatcher::HasWork(const Poll& poll, bool is_eager) const {
  return std::ranges::any_of(poll.request.slots(), [&](const wire::WorkRequest::Slot& replica) {
    const ShardFeed::Task task = ChooseTask(replica);
    return task == ShardFeed::Task::kAdvance ? feed_.NeedsAdvance(replica, is_eager)
                                             : task != ShardFeed::Task::kNone;
  });
}

void WorkDispatcher::AnswerPolls(bool is_eager) {
  expiry_time_ = TimePoint::max();
  std::erase_if(polls_, [&](const auto& entry) {
    const Poll& poll = entry.second;
    if (context_.now < poll.expiry_time && !HasWork(poll, is_eager)) {
      expiry_time_ = std::min(expiry_time_, poll.expiry_time);
      return false;
    }
    AnswerPoll(poll);
    return true;
  });
}

void WorkDispatcher::AnswerPoll(const Poll& poll) {
  using enum ShardFeed::Task;
  const NodeId node = poll.caller.address.node;
  // The work of a secondary would keep the node from answering the other members of its merge.
  const bool has_merge = std::ranges::any_of(poll.request.slots(), [&](const auto& replica) {
    return !replica.is_secondary() && ChooseTask(replica) == kSearch &&
           merge_plan_.FindMembers(Slot(replica.slot()), node) != nullptr;
  });
  const auto choose_task = [&](const wire::WorkRequest::Slot& replica) {
    return has_merge && replica.is_secondary() ? kNone : ChooseTask(replica);
  };
  WorkOrder& order =
      orders_.emplace_back(feed_.MakeOrder(poll.request, FindAttempt(), choose_task));
  order.caller = poll.caller;
  order.reply.set_splits_results(state_.is_large);
  order.reply.set_is_long_epoch_pending(IsLongEpochPending());
  if (!poll.request.has_missed_broadcast()) broadcaster_.OmitPayloads(order);
  for (wire::WorkReply::Slot& work : *order.reply.mutable_slots()) {
    const bool advances = work.from().label_epoch() < order.reply.base().epoch();
    if (work.has_attempt_updates() || (advances && work.from().is_secondary()))
      pollers_.MarkBusy(node);
    if (!work.has_attempt_updates()) continue;
    if (const auto* members = merge_plan_.FindMembers(Slot(work.from().slot()), node)) {
      *work.mutable_merge_members() = *members;
    }
    // In a large attempt a node searches its secondaries in turn, so no result waits for theirs.
    if (!state_.is_large || !work.from().is_secondary())
      state_.forwarder->RecordSearch(work.from());
  }
}

void WorkDispatcher::AdvanceState() {
  if (context_.now >= expiry_time_) AnswerPollsWithWork();
  SendOrders();
}

void WorkDispatcher::SendOrders() {
  if (orders_.empty()) return;
  context_.StartComputation(
      Computation::kRouting, /*unit_count=*/0,
      [orders = std::exchange(orders_, {})]() mutable {
        std::vector<SendAction> replies;
        replies.reserve(orders.size());
        for (WorkOrder& order : orders) {
          const Address shard = order.caller.address;
          replies.push_back({shard, std::move(order).BuildReply()});
        }
        return replies;
      },
      [this](std::vector<SendAction> replies) {
        for (SendAction& reply : replies) {
          if (reply.message.cluster().work_reply().has_attempt()) {
            dispatch_times_[reply.destination.node] = context_.now;
          }
          context_.actions.emplace_back(std::move(reply));
        }
      });
}

void WorkDispatcher::PartitionUpdates(Version from_version, Version version) {
  SendOrders();
  context_.actions.emplace_back(ComputeAction{
      Computation::kRouting, context_.forest.history.CountUpdates(from_version, version),
      [partition = feed_.GetPartition(from_version, version),
       slot = context_.topology.slots.front()] { partition->GetEncodedUpdates(slot); },
      nullptr});
}

void WorkDispatcher::StartAttempt() {
  pollers_.StartAttempt();
  HedgeSlotsWithoutPrimary();
  std::map<Slot, NodeId> primaries = pollers_.ListPrimaries();
  for (const Slot slot : state_.hedged_slots) primaries.erase(slot);
  // The members of a merge are disjoint.
  std::erase_if(primaries, [this](const auto& entry) {
    return entry.first.count() != context_.topology.slots.size();
  });
  const uint64_t cut_count = state_.forwarder->attempt()->cuts.links.size();
  // A node holds the certificates of all its members at once.
  std::map<NodeId, uint64_t> member_counts;
  std::erase_if(primaries, [&](const auto& entry) {
    const uint64_t member_count = ++member_counts[entry.second];
    return member_count > 1 && member_count * cut_count > kMaxMergingCutCount;
  });
  merge_plan_ = {primaries, cut_count / context_.options.cuts_per_merge_member};
  if (merge_plan_.EstimateSavedLinks(cut_count) < context_.options.min_merge_saving_links) {
    merge_plan_ = {};
  }
  dispatch_times_.clear();
  have_primaries_finished_ = false;
}

void WorkDispatcher::HandleResult() {
  if (!state_.forwarder->AwaitsPrimaries() && !std::exchange(have_primaries_finished_, true)) {
    AnswerPollsWithWork();
  }
}

std::optional<TimePoint> WorkDispatcher::FindDispatchTime(NodeId node) const {
  const auto entry = dispatch_times_.find(node);
  return entry == dispatch_times_.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace spantree
