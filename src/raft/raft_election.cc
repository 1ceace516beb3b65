// Elections. A pre-vote decides which kind follows: an ordinary election needs a majority of active
// members, and a recovery election needs a RecoveryQuorum, in the boots that answered the pre-vote.
#include "raft/raft.h"

namespace spantree {
namespace {

// The first tick comes after up to one interval, so this is 250 to 300 ms.
constexpr int kMinTimeoutTicks = 6;
constexpr int kTimeoutSpreadTicks = 4;
// A leader that resumes after this much silence shows an overloaded machine or network. For the
// next kOverloadTicks, a leader may be silent for 350 to 400 ms.
constexpr uint64_t kLateLeaderTicks = 4;
constexpr uint64_t kOverloadTicks = 200;
constexpr int kOverloadTimeoutTicks = 8;
constexpr int kYieldTicks = 2;
constexpr int kLiveLeaderTicks = 4;
constexpr int kSplitVoteRetryTicks = 2;
constexpr int kDegradedStorageDelayTicks = 10;
// The longest timeouts must exceed a vote's two syncs, each of up to DiskActivity::kStallTimeout.
constexpr int kMaxBackoffExponent = 5;

}  // namespace

void Raft::ResetElectionTimer() {
  elapsed_ticks_ = 0;
  // Votes wait for an fsync. The backoff lets an election finish on slow disks.
  const int exponent = std::clamp(failed_election_count_ - 1, 0, kMaxBackoffExponent);
  timeout_ticks_ = (kMinTimeoutTicks + static_cast<int>(random_() % kTimeoutSpreadTicks))
                   << exponent;
}

// This timeout needs no random part, because YieldToRival keeps the followers from splitting votes.
void Raft::RecordLeaderContact() {
  if (follower_.contact_tick && uptime_ticks_ - *follower_.contact_tick >= kLateLeaderTicks) {
    overload_end_tick_ = uptime_ticks_ + kOverloadTicks;
  }
  follower_.contact_tick = uptime_ticks_;
  elapsed_ticks_ = failed_election_count_ = 0;
  timeout_ticks_ = uptime_ticks_ < overload_end_tick_ ? kOverloadTimeoutTicks : kMinTimeoutTicks;
  can_yield_ = true;
  failed_pre_vote_ = {};
}

void Raft::ApplyLeaderSilence() {
  if (!leader_) return;
  elapsed_ticks_ = std::max(elapsed_ticks_, config_.count_silent_ticks(*leader_));
}

void Raft::AdvanceElectionTimer() {
  if (durable_hard_state_.term != term() && !leader_) return;
  const bool prefers_others = IsStorageDegraded() || is_storage_stalled_ || is_read_stalled_;
  ++elapsed_ticks_;
  ApplyLeaderSilence();
  if (elapsed_ticks_ < timeout_ticks_ + (prefers_others ? kDegradedStorageDelayTicks : 0) ||
      HasBusyLeader()) {
    if (role_ != RaftRole::kFollower) RequestVotes();
    CountVotes();  // The review of a recovery may have changed.
  } else {
    if (role_ == RaftRole::kCandidate) ++failed_election_count_;
    RecordFailedPreVote();
    StartPreVote();
  }
}

void Raft::RecordFailedPreVote() {
  failed_pre_vote_ = {};
  if (role_ != RaftRole::kPreCandidate) return;
  const RecoveryQuorum quorum = GetRecoveryQuorum();
  const size_t active_count = std::ranges::count_if(votes_, [this](const auto& item) {
    return item.second.is_active && IsVoter(GetMembers(), item.first);
  });
  failed_pre_vote_ = {.silent_voters = quorum.ListSilentElectors(),
                      .is_unanimous = quorum.IsUnanimous(),
                      .has_recovery_quorum = quorum.IsComplete(),
                      .lacks_active_majority = active_count < GetQuorumSize()};
}

bool Raft::HasLiveLeader() const {
  return IsLeader() || (leader_ && elapsed_ticks_ < kLiveLeaderTicks);
}

bool Raft::HasBusyLeader() const {
  return leader_ && elapsed_ticks_ < kMaxBusyTicks && config_.is_process_alive(*leader_);
}

// A vote is written after all earlier batches. Without one, only the vote can show that a full disk
// has space again.
bool Raft::CanStoreVote() const { return !is_storage_stalled_ || GetWriteBatch().IsEmpty(); }

void Raft::StartPreVote() {
  BecomeFollower();
  ResetElectionTimer();
  if (!IsVoter(GetMembers(), config_.self)) return;
  role_ = RaftRole::kPreCandidate;
  RequestVotes();
  CountVotes();
}

void Raft::StartElection(bool is_recovery) {
  std::map<NodeId, uint64_t> nonces;
  if (is_recovery) {
    for (const auto& [voter, vote] : votes_) nonces[voter] = vote.boot_nonce;
  }
  EnterTerm(term() + 1);
  if (is_recovery) RecordRecoveryVote();
  role_ = RaftRole::kCandidate;
  voted_for_ = config_.self;
  hard_state_.has_joined = true;  // The pre-vote has shown that this log is complete.
  recovery_nonces_ = std::move(nonces);
  ResetElectionTimer();
  RequestVotes();
}

// The voters, and the other nodes that can hold the only remaining copy of a committed entry.
std::set<NodeId> Raft::ListRecoveryElectors() const {
  const wire::LogMembers& members = GetMembers();
  std::set<NodeId> electors(members.voters().begin(), members.voters().end());
  // With one more voter, the next list can commit on only half of these, and can lose that half.
  if (members.voters_size() % 2 == 0) {
    electors.insert(members.target().begin(), members.target().end());
  }
  // Another leader may have replaced the last list, and committed under the previous one.
  if (members.SerializeAsString() != config_.known_members.SerializeAsString()) {
    const auto& previous_voters = log_.GetMembers(commit_index_).voters();
    electors.insert(previous_voters.begin(), previous_voters.end());
  }
  return electors;
}

// A recovery election ends the earlier candidacies of its own voters only. Any other candidate may
// hold a forgotten vote, and only the winner's first entry makes this member refuse it.
void Raft::RecordRecoveryVote() {
  activation_.Deactivate();
  hard_state_.recovery_vote_term = term();
}

void Raft::RequestVotes() {
  const bool is_pre_vote = role_ == RaftRole::kPreCandidate;
  const LogPosition position = log_.GetLastHeader().GetPosition();
  votes_[config_.self] = {
      config_.boot_nonce, !is_rejoining(),
      MakeVoteResponse(is_pre_vote, /*is_granted=*/true, position, config_.boot_nonce)};
  for (const NodeId member : ListRecoveryElectors()) {
    if (votes_.contains(member) && votes_[member].response.is_granted()) continue;
    if (!recovery_nonces_.empty() && !recovery_nonces_.contains(member)) continue;
    wire::RaftMessage& message = AddMessage(member);
    if (is_pre_vote) message.set_term(term() + 1);
    wire::VoteRequest& request = *message.mutable_vote_request();
    request.set_is_pre_vote(is_pre_vote);
    request.set_members_revision(GetMembers().revision());
    *request.mutable_last_position() = EncodePosition(position);
    *request.mutable_recovery_voters() = GetMembers().voters();
    if (!recovery_nonces_.empty()) request.set_voter_nonce(recovery_nonces_[member]);
  }
}

void Raft::HandleVoteRequest(NodeId candidate, const wire::RaftMessage& message) {
  const wire::VoteRequest& request = message.vote_request();
  // This takes over from the comparison of logs once a removed member has erased its own.
  if (IsRemovedSince(request.members_revision())) return;
  const LogPosition position = DecodePosition(request.last_position());
  const bool is_up_to_date = IsCandidateUpToDate(request);
  if (request.is_pre_vote()) {
    if (leader_ == candidate && message.term() > term()) BecomeFollower();  // It has stepped down.
    // The election would wait for this vote. A silent member is left out, like a dead one.
    if (!CanStoreVote()) return;
    ApplyLeaderSilence();
    // A member with a faster disk would otherwise end every election that awaits this sync.
    const bool is_storing_vote = voted_for_ && !leader_ && durable_hard_state_.term != term();
    const bool is_granted = message.term() > term() && is_up_to_date && !HasLiveLeader() &&
                            !HasBusyLeader() && !is_storing_vote;
    wire::RaftMessage& response = AddMessage(candidate);
    if (is_granted) response.set_term(message.term());
    *response.mutable_vote_response() =
        MakeVoteResponse(true, is_granted, position, message.boot_nonce());
    if (is_granted) YieldToRival(candidate, position);
    return;
  }
  const bool is_recovery = request.voter_nonce() != 0;
  // The leader of this term may count this boot as active, and would then never admit it again.
  const bool is_eligible =
      is_recovery ? request.voter_nonce() == config_.boot_nonce && !leader_ : !is_rejoining();
  if (message.term() == term() && is_eligible && is_up_to_date &&
      voted_for_.value_or(candidate) == candidate) {
    if (!voted_for_) ResetElectionTimer();
    voted_for_ = candidate;
    hard_state_.has_joined |= position.index == 0;
    if (is_recovery) RecordRecoveryVote();
    unsent_vote_ = MakeVoteResponse(false, true, position, message.boot_nonce());
    SendDurableVote();
  } else {
    *AddMessage(candidate).mutable_vote_response() =
        MakeVoteResponse(false, false, position, message.boot_nonce());
    if (role_ == RaftRole::kCandidate && message.term() == term())
      ResolveSplitVote(candidate, position);
  }
}

// A node that is a voter in neither list cannot be a candidate, and has counted toward no commit
// that the candidate's voters lack.
bool Raft::IsCandidateUpToDate(const wire::VoteRequest& request) const {
  return DecodePosition(request.last_position()) >= log_.GetLastHeader().GetPosition() ||
         !(IsVoter(GetMembers(), config_.self) ||
           std::ranges::binary_search(request.recovery_voters(), config_.self));
}

bool Raft::OutranksRival(NodeId rival, LogPosition rival_position) const {
  return std::pair(log_.GetLastHeader().GetPosition(), config_.self) >
         std::pair(rival_position, rival);
}

// Postpones this member's candidacy for an earlier rival, or for the higher of two simultaneous
// ones. It does so once per lost leader, since a rival that sends but does not receive never wins.
void Raft::YieldToRival(NodeId rival, LogPosition rival_position) {
  if (role_ == RaftRole::kCandidate ||
      (role_ == RaftRole::kPreCandidate && OutranksRival(rival, rival_position)) ||
      !std::exchange(can_yield_, false)) {
    return;
  }
  if (role_ == RaftRole::kPreCandidate) {
    BecomeFollower();
    timeout_ticks_ = 0;
  }
  timeout_ticks_ = std::max(timeout_ticks_, elapsed_ticks_ + kYieldTicks);
}

// Of two candidates in one term, the higher retries early, in case neither wins. It does so only
// once, since on slow disks it would keep interrupting a rival that is about to win.
void Raft::ResolveSplitVote(NodeId rival, LogPosition rival_position) {
  if (failed_election_count_ == 0 && OutranksRival(rival, rival_position)) {
    timeout_ticks_ = std::min(timeout_ticks_, elapsed_ticks_ + kSplitVoteRetryTicks);
  }
}

wire::VoteResponse Raft::MakeVoteResponse(bool is_pre_vote, bool is_granted,
                                          LogPosition candidate_position,
                                          uint64_t candidate_nonce) const {
  wire::VoteResponse response;
  response.set_is_pre_vote(is_pre_vote);
  response.set_is_granted(is_granted);
  response.set_candidate_nonce(candidate_nonce);
  response.set_has_joined(hard_state_.has_joined);
  response.set_has_lost_entries(
      hard_state_.lost_position > candidate_position ||
      (is_rejoining() && config_.is_restored_copy && config_.is_restored_copy()));
  const LogIndex lost_index = hard_state_.lost_position.index;
  const bool has_had_entries = log_.GetLastIndex() > 0 || had_damaged_entry_files_ ||
                               (lost_index > 0 && lost_index != kUnknownLostIndex);
  response.set_is_founder(!has_had_entries && config_.known_members.revision() == 0);
  return response;
}

void Raft::SendDurableVote() {
  if (!unsent_vote_ || durable_hard_state_ != hard_state_) return;
  *AddMessage(*voted_for_).mutable_vote_response() = *std::exchange(unsent_vote_, std::nullopt);
}

void Raft::HandleVoteResponse(NodeId voter, const wire::RaftMessage& message) {
  const wire::VoteResponse& response = message.vote_response();
  if (response.candidate_nonce() != config_.boot_nonce || !ListRecoveryElectors().contains(voter))
    return;
  if (role_ != (response.is_pre_vote() ? RaftRole::kPreCandidate : RaftRole::kCandidate)) return;
  if (response.is_granted() && message.term() != term() + (response.is_pre_vote() ? 1 : 0)) return;
  if (!response.is_granted() && !response.is_pre_vote()) return;
  votes_[voter] = {message.boot_nonce(), IsActiveSender(voter, message), response};
  CountVotes();
}

void Raft::CountVotes() {
  if (role_ == RaftRole::kPreCandidate) {
    if (!CanStoreVote()) return;
    if (HasActiveMajority() || ShouldStartRecovery()) StartElection(!HasActiveMajority());
  } else if (role_ == RaftRole::kCandidate && durable_hard_state_.term == term()) {
    const bool has_won = recovery_nonces_.empty()
                             ? HasActiveMajority()
                             : votes_.size() == recovery_nonces_.size() && CanRecover();
    if (has_won) BecomeLeader();
  }
}

bool Raft::HasActiveMajority() const {
  return !is_rejoining() && CountActiveVotes() >= GetQuorumSize();
}

size_t Raft::CountActiveVotes() const {
  return std::ranges::count_if(votes_, [this](const auto& item) {
    const auto& [voter, vote] = item;
    return vote.response.is_granted() && vote.is_active && IsVoter(GetMembers(), voter);
  });
}

bool Raft::ShouldStartRecovery() const {
  const RecoveryQuorum quorum = GetRecoveryQuorum();
  // An elector that is merely slow may have the highest log, so it gets a whole pre-vote to answer.
  if (!std::ranges::includes(failed_pre_vote_.silent_voters, quorum.ListSilentElectors())) {
    return false;
  }
  // The election would deactivate a majority that can elect one of its own members. During a member
  // change it may be unable to, since its members can use another list.
  if (CountActiveVotes() >= GetQuorumSize() && GetMembers().target().empty()) return false;
  return CanRecover();
}

bool Raft::CanRecover() const {
  const RecoveryQuorum quorum = GetRecoveryQuorum();
  return quorum.IsComplete() && config_.permits_recovery(log_, quorum.Summarize(), term());
}

}  // namespace spantree
