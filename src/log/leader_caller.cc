#include "log/leader_caller.h"

#include <fmt/format.h>

namespace spantree {

LeaderCaller::LeaderCaller(Rpc& rpc, FailureMonitor& monitor, wire::LogMembers members)
    : rpc_(rpc), monitor_(monitor), members_(std::move(members)) {}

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
}

void LeaderCaller::UpdateMembers(const wire::LogMembers& members) {
  if (members.revision() > members_.revision()) members_ = members;
}

void LeaderCaller::HandleHint(NodeId sender, const wire::LeaderHint& hint) {
  UpdateMembers(hint.members());
  hint_time_ = GetTime();
  if (!hint.wait_reason().empty()) {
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
    term_ = hint.term();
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

// A write that goes to an unreachable leader has an unknown outcome, and one that is not sent can
// be refused. So after an idle period, a write waits for the answer to a query.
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
  proposal.set_term(term_);
  proposal.set_client_id(client_id_);
  proposal.set_send_number(++last_send_number_);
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
