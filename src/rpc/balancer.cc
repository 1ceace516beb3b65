#include "rpc/balancer.h"

#include <fmt/format.h>

#include <algorithm>

namespace spantree {

Error MakeUnknownOutcomeError(const Error& cause) {
  return {wire::OUTCOME_UNKNOWN,
          fmt::format("the request may have been applied: {}", cause.message)};
}

void Balancer::Call(wire::Message request, CallPolicy policy, Callback<NodeReply> callback) {
  if (calls_.size() >= kMaxOpenCalls) {
    return rpc_.runtime().Schedule({}, lifetime_.Guard([callback = std::move(callback)] {
      callback(Error{wire::OVERLOADED, fmt::format("{} requests await a reply", kMaxOpenCalls)});
    }));
  }
  OpenCall& call = calls_[++last_call_id_];
  call = {std::move(request), std::move(policy), std::move(callback), GetTime()};
  SendIfDue(last_call_id_, call);
  ScheduleTick();
}

void Balancer::SendDueCopies() {
  for (auto& [call_id, call] : calls_) SendIfDue(call_id, call);
}

void Balancer::ResendCalls() {
  for (auto& [call_id, call] : calls_) {
    if (!call.PermitsCopy() && !call.failure_time) {
      call.failure_time =
          GetTime() +
          (monitor_.IsFailed(call.node) ? Duration(0) : monitor_.timeouts().GetResendDelay());
    }
    call.watch.reset();
    call.tried_nodes.clear();
    call.send_time = GetTime();
  }
  SendDueCopies();
}

void Balancer::PenalizeNode(NodeId node, Duration duration) {
  penalty_end_times_[node] = GetTime() + duration;
}

// The copy or its reply may be the message in transfer, or be queued behind it.
bool Balancer::AwaitsTransfer(const OpenCall& call) const {
  return call.watch && rpc_.IsTransferring(call.first_hop);
}

NodeId Balancer::ChooseNode(const std::vector<NodeId>& nodes) {
  std::erase_if(penalty_end_times_, [&](const auto& entry) { return entry.second <= GetTime(); });
  return std::ranges::min(nodes, {}, [&](NodeId node) {
    return std::tuple(monitor_.IsSuspected(node), penalty_end_times_.contains(node),
                      monitor_.IsSlow(node));
  });
}

// If that node has failed too, it is suspected by the time at which it would get a copy.
void Balancer::MonitorNextNode(const OpenCall& call, std::vector<NodeId> nodes) {
  std::erase(nodes, call.node);
  if (!nodes.empty()) monitor_.ExpectReply(ChooseNode(nodes));
}

void Balancer::SendIfDue(uint64_t call_id, OpenCall& call) {
  const TimePoint now = GetTime();
  const bool has_failed = call.watch && call.watch->HasFailed();
  if (has_failed) {
    call.watch.reset();
    call.send_time = now;
    std::erase(call.tried_nodes, call.node);  // It may have restarted, or have a relay.
  }
  std::vector<NodeId> nodes = call.policy.list_nodes();
  // The cause of a second failure may affect all nodes, so their timeouts then run concurrently.
  if (has_failed && call.copy_count > 1 && call.first_hop.node == call.node) {
    for (const NodeId node : nodes) monitor_.ExpectReply(node);
  }
  // An old call may have waited for a live node until that fell silent or resigned. The refusal
  // comes at a tick, so its timeout starts one tick early.
  TimePoint outage_start_time = std::max(call.start_time, last_success_time_);
  const size_t failed_count = std::erase_if(nodes, [&](NodeId node) {
    if (!monitor_.IsFailed(node)) return false;
    outage_start_time = std::max(
        outage_start_time, now - monitor_.GetSilence(node) - monitor_.timeouts().GetTickInterval());
    return true;
  });
  outage_start_time_ =
      nodes.empty() ? std::min(outage_start_time_, outage_start_time) : TimePoint::max();
  if (nodes.empty()) return;
  const bool awaits_reply = call.watch && std::ranges::count(nodes, call.node) > 0;
  if (awaits_reply && call.first_hop.node == call.node && monitor_.IsSuspected(call.node)) {
    MonitorNextNode(call, nodes);
    // After a failure or a penalty, a node that is known to answer saves half of a second timeout.
    const bool follows_failure =
        failed_count > 0 || !penalty_end_times_.empty() ||
        std::ranges::any_of(nodes, std::bind_front(&FailureMonitor::IsRelayed, &monitor_));
    const auto is_alternative = [&](NodeId node) {
      return monitor_.IsReachable(node) && !monitor_.IsSuspected(node) &&
             std::ranges::count(call.tried_nodes, node) == 0;
    };
    if (follows_failure && std::ranges::any_of(nodes, is_alternative)) {
      std::erase_if(nodes, std::not_fn(is_alternative));
      call.send_time = now;
    }
  }
  const bool can_send =
      call.PermitsCopy() && (call.watch || now - call.start_time < call.policy.retry_timeout);
  if (awaits_reply || can_send) call.progress_time = now;
  if (!can_send || (now < call.send_time && (awaits_reply || !call.watch))) return;
  if (awaits_reply && AwaitsTransfer(call)) return;

  if (awaits_reply && call.node != rpc_.runtime().GetAddress().node) {
    PenalizeNode(call.node, monitor_.timeouts().call_timeout);
  }
  std::erase_if(nodes, [&](NodeId node) { return std::ranges::count(call.tried_nodes, node) > 0; });
  if (nodes.empty()) {
    if (call.is_last_round) call.policy.retry_timeout = {};
    call.tried_nodes.clear();
    // Many callers wait for the same few nodes, for example during a restart.
    call.send_time = now + std::max(monitor_.timeouts().retry_delay, (now - call.start_time) / 8);
    return;
  }
  if (call.policy.is_abandoned && call.policy.is_abandoned()) {
    call.error = Error{wire::UNAVAILABLE,
                       "the client closed its connection while the request awaited a replica"};
    call.is_refused = true;
    call.failure_time = now;
    return;
  }
  SendCopy(call_id, call, ChooseNode(nodes));
}

void Balancer::SendCopy(uint64_t call_id, OpenCall& call, NodeId node) {
  wire::Message copy = call.request;
  if (call.policy.prepare_copy) call.policy.prepare_copy(copy);
  const Address destination{node, call.policy.service};
  const Duration hedge_delay =
      std::max(call.policy.hedge_delay, std::min(3 * recent_latency_, call.policy.timeout / 2));
  call.send_time = GetTime() + hedge_delay * (1 + call.unrefused_count++);
  call.node = call.tried_nodes.emplace_back(node);
  call.first_hop = rpc_.ChooseFirstHop(destination, copy);
  call.watch = std::make_unique<NodeWatch>(monitor_, call.first_hop.node);
  auto handle_reply = [this, call_id, copy_number = ++call.copy_count, node,
                       send_time = GetTime()](Result<wire::Message> reply) {
    if (reply) recent_latency_ = std::max(GetTime() - send_time, recent_latency_ * 3 / 4);
    HandleReply(call_id, copy_number, node, std::move(reply));
  };
  rpc_.Call(destination, std::move(copy), call.policy.timeout, lifetime_.Guard(handle_reply));
}

void Balancer::HandleReply(uint64_t call_id, uint64_t copy_number, NodeId node,
                           Result<wire::Message> reply) {
  if (!calls_.contains(call_id) || (!reply && reply.error().code == wire::TIMEOUT)) return;
  OpenCall& call = calls_.at(call_id);
  const ReplyAction action = call.policy.review_reply(node, reply);
  if (reply) {
    // An isolated leader still answers its own node.
    if (node != rpc_.runtime().GetAddress().node) last_success_time_ = GetTime();
    return CompleteCall(call_id, NodeReply{node, std::move(*reply)});
  }
  if (reply.error().code != wire::OUTCOME_UNKNOWN) --call.unrefused_count;
  if (action == ReplyAction::kComplete || call.is_refused) {
    if (call.policy.kind == CallKind::kRepeatable || call.unrefused_count == 0 ||
        reply.error().code == wire::OUTCOME_UNKNOWN) {
      return CompleteCall(call_id, reply.error());
    }
    // A node refuses all queued copies of a write together, which makes its outcome known.
    call.error = reply.error();
    call.is_refused = true;
    call.failure_time = GetTime() + monitor_.timeouts().probe_interval;
    return;
  }
  if (call.PermitsCopy()) call.failure_time.reset();
  if (!call.is_last_round) call.error = reply.error();
  call.is_last_round |= action == ReplyAction::kFinishRound;
  if (copy_number == call.copy_count) {
    call.watch.reset();
    call.send_time = GetTime();
  }
  SendIfDue(call_id, call);
  if (std::optional<Error> error = CheckDeadlines(call)) CompleteCall(call_id, std::move(*error));
}

std::optional<Error> Balancer::CheckDeadlines(const OpenCall& call) const {
  const TimePoint now = GetTime();
  const Timeouts& timeouts = monitor_.timeouts();
  const bool has_no_node =
      now - call.progress_time > timeouts.probe_interval &&
      now - (outage_start_time_ <= now ? outage_start_time_ : call.start_time) >=
          timeouts.GetRefusalTimeout() &&
      !(call.policy.expects_node && call.policy.expects_node());
  const Duration age = now - call.start_time;
  const Duration timeout = AwaitsTransfer(call) ? call.policy.transfer_timeout
                           : call.watch         ? call.policy.timeout
                                                : call.policy.retry_timeout;
  if (call.failure_time ? now < *call.failure_time && age < call.policy.timeout
                        : !has_no_node && age < timeout) {
    return std::nullopt;
  }
  return call.error.value_or(
      Error{wire::UNAVAILABLE, fmt::format("no replica replied within {} ms", age.count() / 1000)});
}

void Balancer::CompleteCall(uint64_t call_id, Result<NodeReply> result) {
  OpenCall call = std::move(calls_.extract(call_id).mapped());
  call.watch.reset();
  if (!result && call.policy.kind != CallKind::kRepeatable && call.unrefused_count > 0) {
    result = MakeUnknownOutcomeError(result.error());
  }
  call.callback(std::move(result));
}

void Balancer::ScheduleTick() {
  if (calls_.empty() || std::exchange(is_tick_scheduled_, true)) return;
  rpc_.runtime().Schedule(monitor_.timeouts().GetTickInterval(),
                          lifetime_.Guard([this] { HandleTick(); }));
}

// A callback can add calls, but removes no other than its own.
void Balancer::HandleTick() {
  for (auto next = calls_.begin(); next != calls_.end();) {
    auto& [call_id, call] = *next++;
    SendIfDue(call_id, call);
    if (std::optional<Error> error = CheckDeadlines(call)) CompleteCall(call_id, std::move(*error));
  }
  is_tick_scheduled_ = false;
  ScheduleTick();
}

}  // namespace spantree
