#include "log/leader_caller.h"

#include <fmt/format.h>

namespace spantree {
namespace {

// No client learns the outcome of a delta. A session is repeatable, but takes space in the table.
bool NeedsMajorityCheck(const wire::Proposal& proposal, CallKind kind) {
  return !proposal.has_delta() && (kind != CallKind::kRepeatable || proposal.has_session());
}

}  // namespace

LeaderCaller::LeaderCaller(Rpc& rpc, FailureMonitor& monitor, wire::LogMembers members)
    : rpc_(rpc), monitor_(monitor), members_(std::move(members)) {}

void LeaderCaller::Call(wire::Message request, CallKind kind, Callback<wire::Message> callback,
                        AbandonmentCheck is_abandoned) {
  LeaderCall call{std::move(request), kind, std::move(callback), std::move(is_abandoned),
                  GetTime()};
  if (!NeedsMajorityCheck(call.request.log().proposal(), kind)) return SendCall(std::move(call));
  if (unchecked_calls_.size() >= Balancer::kMaxOpenCalls) {
    return rpc_.runtime().Schedule({}, lifetime_.Guard([callback = std::move(call.callback)] {
      callback(Error{wire::OVERLOADED,
                     fmt::format("{} requests await the log", Balancer::kMaxOpenCalls)});
    }));
  }
  unchecked_calls_.emplace(++last_call_id_, std::move(call));
  ScheduleMajorityCheck();
}

// The calls made before the service next waits share one check.
void LeaderCaller::ScheduleMajorityCheck() {
  if (std::exchange(is_check_scheduled_, true)) return;
  rpc_.runtime().Schedule(Duration(0), lifetime_.Guard([this] {
    is_check_scheduled_ = false;
    wire::Message request;
    request.mutable_log()->mutable_bounds_request()->set_omits_bounds(true);
    Call(std::move(request), CallKind::kRepeatable,
         std::bind_front(&LeaderCaller::HandleMajorityCheck, this, last_call_id_));
  }));
}

void LeaderCaller::HandleMajorityCheck(uint64_t last_call_id, const Result<wire::Message>& reply) {
  while (!unchecked_calls_.empty() && unchecked_calls_.begin()->first <= last_call_id) {
    LeaderCall call = std::move(unchecked_calls_.extract(unchecked_calls_.begin()).mapped());
    reply ? SendCall(std::move(call)) : call.callback(reply.error());
  }
}

void LeaderCaller::SendCall(LeaderCall call) {
  const wire::Proposal& proposal = call.request.log().proposal();
  const size_t byte_count = call.request.ByteSizeLong() + proposal.reference().byte_count();
  CallPolicy policy{
      .service = ServiceKind::kLog,
      .kind = call.kind,
      .list_nodes = std::bind_front(&LeaderCaller::ListLeader, this, call.kind, call.start_time),
      .review_reply = std::bind_front(&LeaderCaller::ReviewReply, this, call.kind),
      .prepare_copy = [this](wire::Message& copy) { PrepareCopy(copy); },
      .expects_node = std::bind_front(&LeaderCaller::ExpectsLeader, this,
                                      proposal.has_committed_write(), call.start_time),
      .hedge_delay = proposal.has_write() || proposal.has_delta()
                         ? timeouts_.GetWriteResendDelay(byte_count)
                         : timeouts_.GetResendDelay(),
      .timeout = std::max(call.start_time + timeouts_.GetLogCallTimeout(proposal) - GetTime(),
                          Duration(0))};
  if (call.is_abandoned) {
    // A client that has shut down only its writes looks disconnected, and is served without a
    // fault.
    policy.is_abandoned = [this, start_time = call.start_time,
                           is_abandoned = std::move(call.is_abandoned)] {
      return is_abandoned(leader_change_time_ > start_time ? Duration(0)
                                                           : timeouts_.GetResendDelay());
    };
  }
  auto complete_call = [this, start_time = call.start_time,
                        callback = std::move(call.callback)](Result<NodeReply> reply) {
    if (reply && reply->message.log().has_redirect()) {
      return AwaitCommittedWrite(reply->message.log().redirect().committed_write(), start_time,
                                 callback);
    }
    if (reply) return callback(std::move(reply->message));
    Error error = reply.error();
    if (!HasLiveLeader(contact_time_)) error.message += DescribeMissingLeader();
    callback(std::move(error));
  };
  balancer_.Call(std::move(call.request), std::move(policy), std::move(complete_call));
}

// This or the next leader acknowledges it at its epoch, without a second append.
void LeaderCaller::AwaitCommittedWrite(const wire::CommittedWrite& write, TimePoint start_time,
                                       Callback<wire::Message> callback) {
  LeaderCall call{.start_time = start_time};
  *call.request.mutable_log()->mutable_proposal()->mutable_committed_write() = write;
  call.callback = [version = write.last_version(),
                   callback = std::move(callback)](Result<wire::Message> reply) {
    // That code comes from a leader after a recovery, or from a further call of this function.
    if (reply || reply.error().code == wire::OUTCOME_UNKNOWN) return callback(std::move(reply));
    callback(Error{.code = wire::OUTCOME_UNKNOWN,
                   .message = fmt::format("the write is committed at version {}, and becomes "
                                          "visible with its epoch, which is overdue: {}",
                                          version, reply.error().message),
                   .committed_version = version});
  };
  SendCall(std::move(call));
}

void LeaderCaller::UpdateMembers(const wire::LogMembers& members) {
  if (members.revision() <= members_.revision()) return;
  members_ = members;
  ready_times_.clear();
}

void LeaderCaller::HandleHint(NodeId sender, const wire::LeaderHint& hint) {
  UpdateMembers(hint.members());
  hint_time_ = GetTime();
  // A member that is in no conflict only knows that those in one do not vote.
  if (hint.has_log_conflict()) log_conflict_expiry_time_ = GetTime() + timeouts_.GetBusyTimeout();
  if (!hint.wait_reason().empty() &&
      (hint.has_log_conflict() || GetTime() >= log_conflict_expiry_time_)) {
    wait_reason_ = hint.wait_reason();
    wait_reason_time_ = GetTime();
  }
  if (!IsLogMember(members_, sender) && leader_ != sender) return;
  if (hint.wait_reason().empty()) ready_times_[sender] = GetTime();
  const bool is_from_leader = hint.term() != 0 && hint.leader() == sender;
  const bool was_silent = !HasLiveLeader(contact_time_);
  // Terms restart when all log members are replaced, so a live leader outranks a silent one.
  const std::pair former_leadership(leader_, term_);
  if (hint.term() > term_ || (is_from_leader && was_silent)) {
    leader_ = hint.leader();
    if (std::exchange(term_, hint.term()) != hint.term()) leader_change_time_ = GetTime();
  } else if (leader_ == sender && hint.term() == 0) {
    leader_.reset();
  }
  if (is_from_leader && hint.term() == term_) contact_time_ = GetTime();
  if (former_leadership != std::pair(leader_, term_)) return balancer_.ResendCalls();
  if (was_silent && is_from_leader) balancer_.SendDueCopies();
}

// The failure monitor knows nothing of a leader that this node reaches through a forwarder.
bool LeaderCaller::HasLiveLeader(TimePoint start_time) const {
  if (!leader_ || monitor_.IsFailed(*leader_)) return false;
  // Requests, replies and leader queries may all be queued behind a transfer.
  return rpc_.IsTransferring({*leader_, ServiceKind::kLog}) ||
         GetTime() - std::max(contact_time_, start_time) <
             (monitor_.IsReachable(*leader_)
                  ? timeouts_.GetBusyTimeout()
                  : timeouts_.GetRefusalTimeout() - timeouts_.probe_interval);
}

// An election on slow disks outlasts the refusal timeout. It is awaited while a majority answers,
// and for a committed write, whose failure would report an unknown outcome.
bool LeaderCaller::ExpectsLeader(bool is_committed_write, TimePoint start_time) const {
  const TimePoint now = GetTime();
  const auto is_ready = [&](NodeId voter) {
    return ready_times_.contains(voter) && now - ready_times_.at(voter) < timeouts_.failure_timeout;
  };
  return now - std::max(contact_time_, start_time) < timeouts_.GetBusyTimeout() &&
         (is_committed_write ||
          2 * std::ranges::count_if(members_.voters(), is_ready) > members_.voters_size());
}

// After an idle period, deltas and resent writes wait for the answer to a query.
std::vector<NodeId> LeaderCaller::ListLeader(CallKind kind, TimePoint start_time) {
  const bool is_live = HasLiveLeader(kind == CallKind::kRepeatable ? start_time : contact_time_);
  if (!is_live || GetTime() - std::max(contact_time_ + timeouts_.probe_interval, start_time) >=
                      timeouts_.probe_interval) {
    QueryMembers();
  }
  // The balancer sends nothing to a failed leader, and times the refusal from its last round trip.
  return is_live || (leader_ && monitor_.IsFailed(*leader_)) ? std::vector{*leader_}
                                                             : std::vector<NodeId>();
}

void LeaderCaller::PrepareCopy(wire::Message& copy) {
  if (!copy.log().has_proposal()) return;
  wire::Proposal& proposal = *copy.mutable_log()->mutable_proposal();
  proposal.set_term(std::max(term_, proposal.term()));
  proposal.set_client_id(client_id_);
  proposal.set_send_number(++last_send_number_);
}

ReplyAction LeaderCaller::ReviewReply(CallKind kind, NodeId member, Result<wire::Message>& reply) {
  if (!reply || !reply->log().has_redirect()) {
    if (leader_ == member) contact_time_ = GetTime();
    return ReplyAction::kComplete;
  }
  HandleHint(member, reply->log().redirect().hint());
  if (reply->log().redirect().has_committed_write()) return ReplyAction::kComplete;
  const bool may_apply =
      kind != CallKind::kRepeatable && reply->log().redirect().is_outcome_unknown();
  reply = Error{may_apply ? wire::OUTCOME_UNKNOWN : wire::UNAVAILABLE,
                fmt::format("node {} does not lead the log", member)};
  return ReplyAction::kRetry;
}

void LeaderCaller::QueryMembers() {
  if (GetTime() < next_query_time_) return;
  next_query_time_ = GetTime() + timeouts_.probe_interval;
  wire::Message query;
  query.mutable_log()->mutable_leader_query();
  for (const NodeId member : ListLogMembers(members_)) {
    rpc_.Call({member, ServiceKind::kLog}, query, timeouts_.call_timeout,
              lifetime_.Guard([this, member](const Result<wire::Message>& reply) {
                if (reply) HandleHint(member, reply->log().leader_hint());
              }));
  }
}

std::string LeaderCaller::DescribeMissingLeader() const {
  const TimePoint min_time = GetTime() - timeouts_.GetRefusalTimeout();
  std::string text = "; no log leader was reachable";
  if (wait_reason_time_ >= min_time) {
    text += "; " + wait_reason_;
  } else if (hint_time_ < min_time) {
    text += fmt::format(
        "; the log members, nodes {}, do not answer: start them. If they run, check the network "
        "and their /healthz",
        fmt::join(members_.voters(), ", "));
  }
  return text;
}

}  // namespace spantree
