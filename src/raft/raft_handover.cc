// The exit of a member, and the handover of its resume token.
//
// A process cannot tell whether its machine will reboot, which destroys the token. While the other
// voters are a majority that is harmless, since they admit the member again. Otherwise the member
// deposits its token with the leader, which it needs for a majority in any case. The next boot that
// is rejoining gets the token back.
//
// After a deposit, no majority without the holder can use the token. That is the wrong choice if
// the whole cluster is being stopped, so the member keeps its token if the majority is missing only
// because other voters have just announced their exits. Either choice can be wrong (docs/log.md).
#include "raft/raft.h"

namespace spantree {
namespace {

constexpr uint64_t kDepositTimeoutTicks = 20;
// 60 s. A voter that has not returned this long after its exit counts as failed.
constexpr uint64_t kOrderlyStopTicks = 1200;
constexpr uint64_t kBootNoticeIntervalTicks = 10;

}  // namespace

void Raft::SetStopping() {
  if (std::exchange(is_stopping_, true)) return;
  follower_.needs_response = true;
  SendExitNotices();
}

// Any voter may lead when the next one stops, so each gets the flags that the leader gets in every
// response. Term 0 keeps a notice from counting as a response to a request.
void Raft::SendExitNotices() {
  for (const NodeId voter : GetMembers().voters()) {
    if (voter == config_.self || voter == leader_) continue;
    wire::RaftMessage& notice = AddMessage(voter);
    notice.set_term(0);
    notice.mutable_append_response()->set_is_stopping(true);
    notice.mutable_append_response()->set_is_storage_stalled(is_storage_stalled_);
  }
}

// Any message cancels the exit notice of an earlier boot, but followers exchange none otherwise.
// A message can be lost, so they are repeated until that exit notice has expired.
void Raft::SendBootNotices() {
  if (!may_have_earlier_boot_ || uptime_ticks_ < next_boot_notice_tick_ ||
      uptime_ticks_ >= kOrderlyStopTicks) {
    return;
  }
  next_boot_notice_tick_ = uptime_ticks_ + kBootNoticeIntervalTicks;
  for (const NodeId voter : GetMembers().voters()) {
    if (voter != config_.self && voter != leader_) AddMessage(voter).set_term(0);
  }
}

void Raft::RecordExitNotice(NodeId sender, const wire::RaftMessage& message) {
  const auto notice = exit_notices_.find(sender);
  const wire::AppendResponse& response = message.append_response();
  // The exit of a member that could not resume is like a failure.
  if (response.is_stopping() && !response.is_storage_stalled() && IsActiveSender(sender, message)) {
    exit_notices_[sender] = {message.boot_nonce(), uptime_ticks_};
  } else if (notice != exit_notices_.end() && message.boot_nonce() != 0 &&
             message.boot_nonce() != notice->second.boot_nonce) {
    exit_notices_.erase(notice);
  }
}

bool Raft::IsInOrderlyStop(NodeId node) const {
  const auto notice = exit_notices_.find(node);
  return notice != exit_notices_.end() && uptime_ticks_ - notice->second.tick < kOrderlyStopTicks;
}

HostTokens Raft::GetHostTokens() const {
  return {activation_.MakeToken(durable_hard_state_.term, log_), token_holder_.deposits()};
}

bool Raft::IsTokenHandOverPending() const {
  if (deposit_) return uptime_ticks_ < deposit_->end_tick;
  const bool may_get_verdict =
      leader_ || (CanStoreVote() && !failed_pre_vote_.lacks_active_majority);
  return may_get_verdict && !IsLeader() && !follower_.is_exit_permitted && !is_rejoining() &&
         IsVoter(GetMembers(), config_.self);
}

// A voter whose process or disk has just failed still looks healthy, so only a new entry shows a
// majority. Until the others store it or are known to have failed, there is no verdict.
void Raft::AddExitVerdict(NodeId follower, const Progress& progress, wire::AppendRequest& request) {
  if (is_stopping_) return request.set_permits_exit(true);
  if (progress.exit_probe_index == 0) return;
  const size_t stopped_count = std::ranges::count_if(GetMembers().voters(), [&](NodeId node) {
    return node != follower && IsInOrderlyStop(node);
  });
  const auto is_remaining = [this](NodeId node, const Progress& other) {
    return (other.is_active || other.boot_nonce == 0) && !other.is_stopping &&
           !IsInOrderlyStop(node);
  };
  const auto has_majority = [&](LogIndex min_index) {
    return CountStoringVoters(is_remaining, min_index) + stopped_count >= GetQuorumSize();
  };
  if (has_majority(progress.exit_probe_index)) return request.set_permits_exit(true);
  if (has_majority(/*min_index=*/0)) return;
  token_holder_.DiscardNonVoters(GetMembers());
  request.set_deposit_ticket(token_holder_.IssueTicket(follower));
  request.set_permits_exit(request.deposit_ticket() == 0);
}

void Raft::HandleExitVerdict(NodeId leader, const wire::AppendRequest& request) {
  // Until this boot has responded, the leader repeats its verdict for the previous one.
  follower_.is_exit_permitted |= is_stopping_ && request.permits_exit();
  if (!may_deposit_token_ || request.deposit_ticket() == 0 || follower_.is_exit_permitted) return;
  const std::optional<ResumeToken> token = GetHostTokens().own_token;
  if (!token) return;
  activation_.Deactivate();
  BecomeFollower();
  unsent_vote_.reset();
  deposit_ = {.holder = leader, .end_tick = uptime_ticks_ + kDepositTimeoutTicks};
  deposit_->message.set_ticket(request.deposit_ticket());
  *deposit_->message.mutable_token() = EncodeResumeToken(*token);
  SendDeposit();
}

void Raft::SendDeposit() {
  if (!IsTokenHandOverPending()) return;
  *AddMessage(deposit_->holder).mutable_token_deposit() = deposit_->message;
}

bool Raft::HandleTokenMessage(NodeId sender, const wire::RaftMessage& message) {
  if (deposit_) {
    if (message.used_ticket() == deposit_->message.ticket()) deposit_->end_tick = 0;
    return true;
  }
  if (message.has_token_deposit()) {
    token_holder_.AcceptDeposit(sender, message.token_deposit());
    AddMessage(sender).set_used_ticket(message.token_deposit().ticket());
    return true;
  }
  if (message.has_token_grant()) {
    if (message.token_grant().owner_nonce() == config_.boot_nonce && !is_stopping_) {
      RedeemToken(DecodeResumeToken(message.token_grant().token()));
    }
    return true;
  }
  if (message.has_used_ticket()) return true;
  if (message.is_rejoining()) {
    if (auto grant = token_holder_.GrantToken(sender, message.boot_nonce())) {
      *AddMessage(sender).mutable_token_grant() = std::move(*grant);
    }
  }
  return false;
}

void Raft::RedeemToken(const ResumeToken& token) {
  // The token must be covered by what is durable, and be voided by a vote that is not yet.
  HardState hard_state = durable_hard_state_;
  hard_state.recovery_vote_term = hard_state_.recovery_vote_term;
  if (!is_rejoining() || !config_.permits_resumption(token)) return;
  activation_.Resume(token, hard_state, log_);
  if (is_rejoining()) return;
  voted_for_ = voted_for_.value_or(config_.self);  // A previous boot may have voted in this term.
  follower_.needs_response = true;
}

}  // namespace spantree
