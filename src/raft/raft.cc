// What all roles share: terms, message dispatch and durability.
#include "raft/raft.h"

#include "graph/check.h"

namespace spantree {
namespace {

constexpr uint64_t kMaxUndurableBytes = 128 << 20;
constexpr int kMaxLaggingTicks = 1;

// A pre-vote carries the term that its candidate would enter, which must not move anyone's term.
bool HasProspectiveTerm(const wire::RaftMessage& message) {
  return message.vote_request().is_pre_vote() ||
         (message.vote_response().is_pre_vote() && message.vote_response().is_granted());
}

}  // namespace

Raft::Raft(RaftConfig config, StoredLog stored, HostTokens tokens)
    : config_(std::move(config)),
      random_(config_.boot_nonce),
      log_(std::move(stored.snapshot), std::move(stored.entries)),
      hard_state_(stored.hard_state),
      durable_hard_state_(stored.hard_state),
      had_damaged_entry_files_(stored.has_damaged_entry_files),
      // The election needs the addresses of the voters, which are in the state committed by then.
      commit_index_(
          std::max(log_.GetSnapshotIndex(), log_.GetMembers(log_.GetLastIndex()).commit_index())),
      token_holder_(config_.boot_nonce, std::move(tokens.deposits)),
      voted_for_(config_.self) {
  SPANTREE_CHECK(config_.boot_nonce != 0, "self={}", config_.self);
  if (tokens.own_token) RedeemToken(*tokens.own_token);
  // Entries without a term mean that the term file is corrupt, not that the disk is new.
  hard_state_.has_joined |= term() == 0 && log_.GetLastIndex() > 0;
  hard_state_.term = std::max({term(), log_.GetLastHeader().term, hard_state_.lost_position.term});
  ResetElectionTimer();
  if (GetMembers().voters_size() == 1) StartPreVote();
}

void Raft::HandleTick() {
  recent_commit_indexes_[++uptime_ticks_ % recent_commit_indexes_.size()] = commit_index_;
  if (is_stopping_ && !deposit_) SendExitNotices();
  if (deposit_) {
    SendDeposit();
  } else if (IsLeader()) {
    needs_heartbeat_ = true;
    AdvanceMemberChange();
    CheckQuorum();
  } else {
    MeasureLag();
    AdvanceElectionTimer();
  }
}

void Raft::HandleMessage(NodeId sender, wire::RaftMessage message) {
  RecordExitNotice(sender, message);
  RecordReadStallNotice(sender, message);
  if (HandleTokenMessage(sender, message)) return;
  if (message.term() > term() && !HasProspectiveTerm(message)) EnterTerm(message.term());
  if (message.has_vote_request()) {
    HandleVoteRequest(sender, message);
  } else if (message.has_vote_response()) {
    HandleVoteResponse(sender, message);
  } else if (message.term() < term()) {
    // The response tells a deposed leader the current term.
    if (message.has_append_request()) AddMessage(sender);
  } else if (message.has_append_request()) {
    HandleAppendRequest(sender, *message.mutable_append_request());
  } else if (message.has_append_response() && IsLeader()) {
    HandleAppendResponse(sender, message);
  }
}

RaftOutput Raft::TakeOutput() {
  if (IsLeader()) {
    StartRounds();
    for (auto& [follower, progress] : followers_) {
      Replicate(follower, progress);
      ContinueTransfer(follower, progress);
    }
    needs_heartbeat_ = false;
  } else if (leader_) {
    RespondToLeader();
  }
  return std::exchange(output_, {});
}

WriteBatch Raft::GetWriteBatch() const {
  WriteBatch batch = log_.GetWriteBatch();
  if (hard_state_ != durable_hard_state_) batch.hard_state = hard_state_;
  // The target counts, because the last other voter can be removed while the batch is written.
  batch.is_only_copy = GetMembers().voters_size() == 1 || GetMembers().target_size() == 1;
  return batch;
}

void Raft::HandleDurableBatch(const WriteBatch& batch) {
  log_.MarkDurable(batch);
  if (batch.hard_state) {
    durable_hard_state_ = *batch.hard_state;
    SendDurableVote();
    CountVotes();
  }
  if (IsLeader()) AdvanceCommitIndex();
}

bool Raft::IsCurrent() const {
  return !is_rejoining() && HasLiveLeader() && HasCommittedInTerm() &&
         follower_.lagging_ticks <= kMaxLaggingTicks;
}

bool Raft::IsStorageDegraded() const {
  return is_disk_nearly_full_ || log_.undurable_bytes() > kMaxUndurableBytes;
}

wire::RaftMessage& Raft::AddMessage(NodeId destination) {
  wire::RaftMessage& message = output_.messages.emplace_back(destination).body;
  message.set_term(term());
  message.set_boot_nonce(config_.boot_nonce);
  message.set_is_rejoining(is_rejoining());
  if (const std::optional<LogPosition> incarnation = activation_.GetResumedIncarnation()) {
    *message.mutable_resumed_incarnation() = EncodePosition(*incarnation);
  }
  return message;
}

void Raft::EnterTerm(Term term) {
  hard_state_.term = term;
  voted_for_.reset();
  unsent_vote_.reset();
  follower_ = {};
  failed_pre_vote_.lacks_active_majority = false;
  BecomeFollower();
}

void Raft::BecomeFollower() {
  if (IsLeader()) {
    ResetElectionTimer();
    // This is the longest round trip at which a leader keeps its majority.
    redirect_end_tick_ = uptime_ticks_ + Progress::kMaxSilentTicks + 1;
  }
  role_ = RaftRole::kFollower;
  leader_.reset();
  votes_.clear();
  recovery_nonces_.clear();
  followers_.clear();
  transfer_.reset();
}

void Raft::FinishRejoining(LogPosition incarnation) {
  activation_.Activate(incarnation);
  hard_state_.lost_position = {};
  voted_for_ = leader_;  // A previous boot may have voted in this term.
}

bool Raft::IsActiveSender(NodeId sender, const wire::RaftMessage& message) const {
  return !message.is_rejoining() &&
         !(message.has_resumed_incarnation() &&
           log_.GetIncarnations().IsRetired(sender, DecodePosition(message.resumed_incarnation())));
}

}  // namespace spantree
