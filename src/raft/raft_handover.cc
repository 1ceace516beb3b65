// The exit of a member, and the handover of its resume token.
//
// A process cannot tell whether its machine will reboot, which destroys the token. While the other
// voters are a majority that is harmless, since they admit the member again. Otherwise the member
// deposits its token with the leader, which it needs for a majority in any case. The next boot that
// is rejoining gets the token back.
#include "raft/raft.h"

namespace spantree {
namespace {

constexpr uint64_t kDepositTimeoutTicks = 20;

}  // namespace

void Raft::SetStopping() { follower_.needs_response |= !std::exchange(is_stopping_, true); }

HostTokens Raft::GetHostTokens() const {
  return {activation_.MakeToken(durable_hard_state_.term, log_), token_holder_.deposits()};
}

bool Raft::IsTokenHandOverPending() const {
  if (deposit_) return uptime_ticks_ < deposit_->end_tick;
  return leader_ && !IsLeader() && !follower_.is_exit_permitted && !is_rejoining() &&
         IsVoter(GetMembers(), config_.self);
}

// A voter that has just failed still looks responsive, so only a new round shows a majority.
void Raft::AddExitVerdict(NodeId follower, Progress& progress, wire::AppendRequest& request) {
  if (progress.exit_round == 0) progress.exit_round = StartConfirmationRound();
  size_t confirmed_count = 1;
  size_t responsive_count = 1;
  for (const auto& [node, other] : followers_) {
    if (other.is_stopping || !IsVoter(GetMembers(), node)) continue;
    confirmed_count += other.is_active && other.confirmation_round >= progress.exit_round;
    responsive_count += other.IsResponsive() && (other.is_active || other.boot_nonce == 0);
  }
  if (is_stopping_ || confirmed_count >= GetQuorumSize()) return request.set_permits_exit(true);
  if (responsive_count >= GetQuorumSize()) return;
  token_holder_.DiscardNonVoters(GetMembers());
  request.set_deposit_ticket(token_holder_.IssueTicket(follower));
  request.set_permits_exit(request.deposit_ticket() == 0);
}

void Raft::HandleExitVerdict(NodeId leader, const wire::AppendRequest& request) {
  follower_.is_exit_permitted |= request.permits_exit();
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
