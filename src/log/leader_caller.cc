#include "log/leader_caller.h"

#include <fmt/format.h>

namespace spantree {

<<<<<<< HEAD
using std::chrono::milliseconds;

constexpr Duration kTickInterval = milliseconds(50);
constexpr Duration kQueryInterval = milliseconds(100);
// Deltas and resent writes wait for a query's answer if the leader has been silent for this long.
constexpr Duration kMaxSilenceBeforeWrite = milliseconds(500);
constexpr Duration kNoLeaderTimeout = milliseconds(1400);
constexpr Duration kResendInterval = milliseconds(300);
// Writes can be large, and their replies are held back under overload.
constexpr Duration kWriteResendInterval = milliseconds(700);
constexpr Duration kWriteResendIntervalPerMebibyte = milliseconds(1000);
constexpr size_t kMaxOpenCalls = 65'536;

Duration GetResendInterval(const wire::Message& request, int earlier_sends) {
  const wire::Proposal& proposal = request.log().proposal();
  if (!proposal.has_write() && !proposal.has_delta()) return kResendInterval;
  const auto byte_count = static_cast<int64_t>(request.ByteSizeLong());
  return (kWriteResendInterval + kWriteResendIntervalPerMebibyte * byte_count / (1 << 20)) *
         (1 + 2 * earlier_sends);
}

}  // namespace

LeaderCaller::LeaderCaller(Rpc& rpc, wire::LogMembers members)
    : rpc_(rpc),
      members_(std::move(members)),
      client_id_(rpc.runtime().GetRandom()),
      last_contact_time_(GetTime() - kNoLeaderTimeout),
      next_query_time_(GetTime()) {}
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
using std::chrono::milliseconds;

constexpr Duration kTickInterval = milliseconds(50);
constexpr Duration kQueryInterval = milliseconds(100);
// A write that goes to an unreachable leader has an unknown outcome, and one that is not sent can
// be refused. So writes wait for a query's answer if the leader has been silent for this long.
constexpr Duration kMaxSilenceBeforeWrite = milliseconds(500);
constexpr Duration kNoLeaderTimeout = milliseconds(1400);
constexpr Duration kResendInterval = milliseconds(300);
// Writes can be large, and their replies are held back under overload.
constexpr Duration kWriteResendInterval = milliseconds(700);
constexpr Duration kWriteResendIntervalPerMebibyte = milliseconds(1000);
constexpr size_t kMaxOpenCalls = 65'536;

Duration GetResendInterval(const wire::Message& request, CallKind kind, int earlier_sends) {
  if (kind == CallKind::kRepeatable) return kResendInterval;
  const auto byte_count = static_cast<int64_t>(request.ByteSizeLong());
  return (kWriteResendInterval + kWriteResendIntervalPerMebibyte * byte_count / (1 << 20)) *
         (1 + 2 * earlier_sends);
}

}  // namespace

LeaderCaller::LeaderCaller(Rpc& rpc, wire::LogMembers members)
    : rpc_(rpc),
      members_(std::move(members)),
      client_id_(rpc.runtime().GetRandom()),
      last_contact_time_(GetTime() - kNoLeaderTimeout),
      next_query_time_(GetTime()) {}
=======
LeaderCaller::LeaderCaller(Rpc& rpc, FailureMonitor& monitor, wire::LogMembers members)
    : rpc_(rpc), monitor_(monitor), members_(std::move(members)) {}
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)

<<<<<<< HEAD
void LeaderCaller::Call(wire::Message request, CallKind kind, Callback<wire::Message> callback,
                        AbandonmentCheck is_abandoned) {
  if (calls_.size() >= kMaxOpenCalls) {
    rpc_.runtime().Schedule(Duration(0), lifetime_.Guard([callback = std::move(callback)] {
      callback(Error{wire::OVERLOADED, fmt::format("{} requests await the log", kMaxOpenCalls)});
    }));
    return;
  }
  OpenCall& call = calls_[++last_call_id_];
  call = {std::move(request), kind, std::move(callback), GetTime(), GetTime()};
  call.is_abandoned = std::move(is_abandoned);
  if (IsAwaitingMajority(last_call_id_, call)) return ScheduleMajorityCheck();
  SendIfDue(last_call_id_, call);
  if (call.sent_term == 0) QueryMembers();
  ScheduleTick();
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
void LeaderCaller::Call(wire::Message request, CallKind kind, Callback<wire::Message> callback) {
  if (calls_.size() >= kMaxOpenCalls) {
    rpc_.runtime().Schedule(Duration(0), lifetime_.Guard([callback = std::move(callback)] {
      callback(Error{wire::OVERLOADED, fmt::format("{} requests await the log", kMaxOpenCalls)});
    }));
    return;
  }
  OpenCall& call = calls_[++last_call_id_];
  call = {std::move(request), kind, std::move(callback), GetTime(), GetTime()};
  SendIfDue(last_call_id_, call);
  if (call.sent_term == 0) QueryMembers();
  ScheduleTick();
=======
void LeaderCaller::Call(wire::Message request, CallKind kind, Callback<wire::Message> callback) {
  const wire::Proposal& proposal = request.log().proposal();
  CallPolicy policy{.service = ServiceKind::kLog,
                    .kind = kind,
                    .list_nodes = std::bind_front(&LeaderCaller::ListLeader, this, kind, GetTime()),
                    .review_reply = std::bind_front(&LeaderCaller::ReviewReply, this, kind),
                    .prepare_copy = [this](wire::Message& copy) { PrepareCopy(copy); },
                    .hedge_delay = proposal.has_write() || proposal.has_delta()
                                       ? timeouts_.GetWriteResendDelay(request.ByteSizeLong())
                                       : timeouts_.GetResendDelay(),
                    .timeout = timeouts_.call_timeout};
  balancer_.Call(std::move(request), std::move(policy),
                 [this, callback = std::move(callback)](Result<NodeReply> reply) {
                   if (reply) return callback(std::move(reply->message));
                   Error error = reply.error();
                   if (!HasLiveLeader(contact_time_)) error.message += DescribeMissingLeader();
                   callback(std::move(error));
                 });
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
}

// No client learns the outcome of a delta. A session is repeatable, but takes space in the table.
bool LeaderCaller::IsAwaitingMajority(uint64_t call_id, const OpenCall& call) const {
  const wire::Proposal& proposal = call.request.log().proposal();
  return call_id > checked_call_id_ && !proposal.has_delta() &&
         (call.kind != CallKind::kRepeatable || proposal.has_session());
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
  std::vector<uint64_t> call_ids;
  for (auto next = calls_.upper_bound(checked_call_id_);
       next != calls_.end() && next->first <= last_call_id; ++next) {
    if (IsAwaitingMajority(next->first, next->second)) call_ids.push_back(next->first);
  }
  if (reply) checked_call_id_ = std::max(checked_call_id_, last_call_id);
  for (const uint64_t call_id : call_ids) {
    reply ? SendIfDue(call_id, calls_.at(call_id)) : CompleteCall(call_id, reply.error());
  }
}

void LeaderCaller::UpdateMembers(const wire::LogMembers& members) {
  if (members.revision() > members_.revision()) members_ = members;
}

void LeaderCaller::HandleHint(NodeId sender, const wire::LeaderHint& hint) {
  UpdateMembers(hint.members());
  hint_time_ = GetTime();
  // A member that is in no conflict only knows that those in one do not vote.
  if (hint.has_log_conflict()) log_conflict_expiry_time_ = GetTime() + kNoLeaderTimeout;
  if (!hint.wait_reason().empty() &&
      (hint.has_log_conflict() || GetTime() >= log_conflict_expiry_time_)) {
    wait_reason_ = hint.wait_reason();
    wait_reason_time_ = GetTime();
  }
  if (!IsLogMember(members_, sender) && leader_ != sender) return;
  const bool is_from_leader = hint.term() != 0 && hint.leader() == sender;
  const bool was_silent = !HasLiveLeader(contact_time_);
  // Terms restart when all log members are replaced, so a live leader outranks a silent one. After
  // a forced recovery, another node can also lead the same term.
  const bool reuses_term = hint.term() == term_ && leader_ != sender;
  const std::pair former_leadership(leader_, term_);
  if (hint.term() > term_ || (is_from_leader && (was_silent || reuses_term))) {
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
  return leader_ && !monitor_.IsFailed(*leader_) &&
         GetTime() - std::max(contact_time_, start_time) <
             (monitor_.IsReachable(*leader_)
                  ? timeouts_.GetBusyTimeout()
                  : timeouts_.GetRefusalTimeout() - timeouts_.probe_interval);
}

<<<<<<< HEAD
void LeaderCaller::SendIfDue(uint64_t call_id, OpenCall& call) {
  const TimePoint now = GetTime();
  if (!leader_ || (call.sent_term == term_ && now < call.next_send_time)) return;
  if (call.refusal || IsAwaitingMajority(call_id, call)) return;
  if (call.kind != CallKind::kRepeatable && now - last_contact_time_ > kMaxSilenceBeforeWrite) {
    return;
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
void LeaderCaller::SendIfDue(uint64_t call_id, OpenCall& call) {
  const TimePoint now = GetTime();
  if (!leader_ || (call.sent_term == term_ && now < call.next_send_time)) return;
  if (call.kind != CallKind::kRepeatable && now - last_contact_time_ > kMaxSilenceBeforeWrite) {
    return;
=======
// A write that goes to an unreachable leader has an unknown outcome, and one that is not sent can
// be refused. So after an idle period, a write waits for the answer to a query.
std::vector<NodeId> LeaderCaller::ListLeader(CallKind kind, TimePoint start_time) {
  const bool is_live = HasLiveLeader(kind == CallKind::kRepeatable ? start_time : contact_time_);
  if (!is_live || GetTime() - std::max(contact_time_ + timeouts_.probe_interval, start_time) >=
                      timeouts_.probe_interval) {
    QueryMembers();
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  }
<<<<<<< HEAD
  if (call.kind == CallKind::kAtMostOnceWrite && call.unrefused_sends > 0) return;
  // A client that has shut down only its writes looks disconnected, and is served without a fault.
  const bool is_delayed =
      leader_change_time_ > call.start_time || now - call.start_time >= kResendInterval;
  if (is_delayed && call.is_abandoned && call.is_abandoned()) {
    call.refusal =
        Error{wire::UNAVAILABLE,
              "the client closed its connection while the request awaited the log leader"};
    call.refusal_deadline = now;
    return;
  }

  wire::Message request = call.request;
  if (request.log().has_proposal()) {
    wire::Proposal& proposal = *request.mutable_log()->mutable_proposal();
    proposal.set_term(term_);
    proposal.set_client_id(client_id_);
    proposal.set_send_number(++last_send_number_);
  }
  call.sent_term = term_;
  call.next_send_time = now + GetResendInterval(request, call.unrefused_sends);
  ++call.unrefused_sends;
  rpc_.Call(
      {*leader_, ServiceKind::kLog}, std::move(request), kLeaderCallTimeout,
      lifetime_.Guard(std::bind_front(&LeaderCaller::HandleReply, this, call_id, *leader_, term_)));
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  if (call.kind == CallKind::kAtMostOnceWrite && call.unrefused_sends > 0) return;

  wire::Message request = call.request;
  if (request.log().has_proposal()) {
    wire::Proposal& proposal = *request.mutable_log()->mutable_proposal();
    proposal.set_term(term_);
    proposal.set_client_id(client_id_);
    proposal.set_send_number(++last_send_number_);
  }
  call.sent_term = term_;
  call.next_send_time = now + GetResendInterval(request, call.kind, call.unrefused_sends);
  ++call.unrefused_sends;
  rpc_.Call(
      {*leader_, ServiceKind::kLog}, std::move(request), kLeaderCallTimeout,
      lifetime_.Guard(std::bind_front(&LeaderCaller::HandleReply, this, call_id, *leader_, term_)));
=======
  // The balancer sends nothing to a failed leader, and times the refusal from its last round trip.
  return is_live || (leader_ && monitor_.IsFailed(*leader_)) ? std::vector{*leader_}
                                                             : std::vector<NodeId>();
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
}

<<<<<<< HEAD
void LeaderCaller::HandleReply(uint64_t call_id, NodeId member, uint64_t term,
                               Result<wire::Message> reply) {
  if (!reply && reply.error().code == wire::TIMEOUT) return;
  const bool is_redirect = reply && reply->log().has_redirect();
  if (!is_redirect && term == term_) {
    wire::LeaderHint hint;
    hint.set_term(term);
    hint.set_leader(member);
    HandleHint(member, hint);
  }
  if (const auto position = calls_.find(call_id); position != calls_.end()) {
    OpenCall& call = position->second;
    if (!reply || !reply->log().redirect().is_outcome_unknown()) --call.unrefused_sends;
    // The leader refuses all queued copies of a write together, which makes its outcome known.
    if (!reply && call.unrefused_sends > 0 && call.request.log().proposal().has_write()) {
      call.refusal = reply.error();
      call.refusal_deadline = GetTime() + kTickInterval;
      return;
    }
    if (!is_redirect) return CompleteCall(call_id, std::move(reply));
    if (term == call.sent_term) call.next_send_time = GetTime();
    if (const wire::Redirect& redirect = reply->log().redirect(); redirect.has_committed_write()) {
      *call.request.mutable_log()->mutable_proposal()->mutable_committed_write() =
          redirect.committed_write();
      call.kind = CallKind::kIdempotentWrite;
    }
  }
  if (is_redirect) HandleHint(member, reply->log().redirect().hint());
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
void LeaderCaller::HandleReply(uint64_t call_id, NodeId member, uint64_t term,
                               Result<wire::Message> reply) {
  if (!reply && reply.error().code == wire::TIMEOUT) return;
  const bool is_redirect = reply && reply->log().has_redirect();
  if (!is_redirect && term == term_) {
    wire::LeaderHint hint;
    hint.set_term(term);
    hint.set_leader(member);
    HandleHint(member, hint);
  }
  if (const auto position = calls_.find(call_id); position != calls_.end()) {
    OpenCall& call = position->second;
    if (!reply || !reply->log().redirect().is_outcome_unknown()) --call.unrefused_sends;
    if (!is_redirect) return CompleteCall(call_id, std::move(reply));
    if (term == call.sent_term) call.next_send_time = GetTime();
  }
  if (is_redirect) HandleHint(member, reply->log().redirect().hint());
=======
void LeaderCaller::PrepareCopy(wire::Message& copy) {
  if (!copy.log().has_proposal()) return;
  wire::Proposal& proposal = *copy.mutable_log()->mutable_proposal();
  proposal.set_term(term_);
  proposal.set_client_id(client_id_);
  proposal.set_send_number(++last_send_number_);
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
}

ReplyAction LeaderCaller::ReviewReply(CallKind kind, NodeId member, Result<wire::Message>& reply) {
  if (!reply || !reply->log().has_redirect()) {
    if (leader_ == member) contact_time_ = GetTime();
    return ReplyAction::kComplete;
  }
  HandleHint(member, reply->log().redirect().hint());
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
<<<<<<< HEAD
  for (const NodeId member : ListLogMembers(members_))
    rpc_.Send({member, ServiceKind::kLog}, query);
}

void LeaderCaller::ScheduleTick() {
  if (std::exchange(is_tick_scheduled_, true)) return;
  rpc_.runtime().Schedule(kTickInterval, lifetime_.Guard([this] { HandleTick(); }));
}

// Requests, replies and leader queries may all be queued behind that transfer.
bool LeaderCaller::IsLeaderTransferring() const {
  return leader_ && rpc_.IsTransferring({*leader_, ServiceKind::kLog});
}

void LeaderCaller::HandleTick() {
  is_tick_scheduled_ = false;
  std::vector<std::pair<uint64_t, Error>> failures;
  for (auto& [call_id, call] : calls_) {
    if (std::optional<Error> error = CheckDeadlines(call)) {
      failures.emplace_back(call_id, std::move(*error));
    } else if (call.unrefused_sends == 0 || call.sent_term != term_ || !IsLeaderTransferring()) {
      SendIfDue(call_id, call);
    }
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  for (const NodeId member : ListLogMembers(members_))
    rpc_.Send({member, ServiceKind::kLog}, query);
}

void LeaderCaller::ScheduleTick() {
  if (std::exchange(is_tick_scheduled_, true)) return;
  rpc_.runtime().Schedule(kTickInterval, lifetime_.Guard([this] { HandleTick(); }));
}

void LeaderCaller::HandleTick() {
  is_tick_scheduled_ = false;
  std::vector<std::pair<uint64_t, Error>> failures;
  for (auto& [call_id, call] : calls_) {
    if (std::optional<Error> error = CheckDeadlines(call)) {
      failures.emplace_back(call_id, std::move(*error));
    } else {
      SendIfDue(call_id, call);
    }
=======
  for (const NodeId member : ListLogMembers(members_)) {
    rpc_.Call({member, ServiceKind::kLog}, query, timeouts_.call_timeout,
              lifetime_.Guard([this, member](const Result<wire::Message>& reply) {
                if (reply) HandleHint(member, reply->log().leader_hint());
              }));
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  }
<<<<<<< HEAD
  if (calls_.size() > failures.size()) {
    if (!leader_ || GetTime() - last_contact_time_ >= kQueryInterval) QueryMembers();
    ScheduleTick();
  }
  for (auto& [call_id, error] : failures) {
    // A failed majority check completes its writes.
    if (calls_.contains(call_id)) CompleteCall(call_id, std::move(error));
  }
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  if (calls_.size() > failures.size()) {
    if (!leader_ || GetTime() - last_contact_time_ >= kQueryInterval) QueryMembers();
    ScheduleTick();
  }
  for (auto& [call_id, error] : failures) CompleteCall(call_id, std::move(error));
=======
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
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

<<<<<<< HEAD
std::optional<Error> LeaderCaller::CheckDeadlines(const OpenCall& call) const {
  const TimePoint now = GetTime();
  if (call.refusal && now >= call.refusal_deadline) return call.refusal;
  if (now - std::max(call.start_time, last_contact_time_) >= kNoLeaderTimeout &&
      !IsLeaderTransferring()) {
    return Error{wire::UNAVAILABLE, DescribeMissingLeader(call.start_time)};
  }
  if (now - call.start_time >= kLeaderCallTimeout) {
    return Error{wire::UNAVAILABLE,
                 fmt::format("the log leader did not complete the request within {} ms",
                             kLeaderCallTimeout.count() / 1000)};
  }
  // The redirect of the former leader can arrive after the news of its successor.
  if (call.kind == CallKind::kAtMostOnceWrite && call.unrefused_sends > 0 &&
      call.sent_term != term_ && now - leader_change_time_ >= kResendInterval) {
    return Error{wire::UNAVAILABLE, "the log leader has changed"};
  }
  return std::nullopt;
}

||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
std::optional<Error> LeaderCaller::CheckDeadlines(const OpenCall& call) const {
  const TimePoint now = GetTime();
  if (now - std::max(call.start_time, last_contact_time_) >= kNoLeaderTimeout) {
    return Error{wire::UNAVAILABLE, DescribeMissingLeader(call.start_time)};
  }
  if (now - call.start_time >= kLeaderCallTimeout) {
    return Error{wire::UNAVAILABLE,
                 fmt::format("the log leader did not complete the request within {} ms",
                             kLeaderCallTimeout.count() / 1000)};
  }
  if (call.kind == CallKind::kAtMostOnceWrite && call.unrefused_sends > 0 &&
      call.sent_term != term_) {
    return Error{wire::UNAVAILABLE, "the log leader has changed"};
  }
  return std::nullopt;
}

=======
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
}  // namespace spantree
