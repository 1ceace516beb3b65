// Elections. A pre-vote decides which kind follows: an ordinary election needs a majority of active
// members, and a recovery election needs all its electors, in the boots that answered the pre-vote.
#include <ranges>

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
  const bool prefers_others = IsStorageDegraded() || is_storage_stalled_;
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
  failed_pre_vote_ = {.is_unanimous = role_ == RaftRole::kPreCandidate};
  if (role_ != RaftRole::kPreCandidate) return;
  failed_pre_vote_.has_recovery_quorum = HasRecoveryQuorum();
  for (const NodeId voter : ListRecoveryElectors()) {
    const auto vote = votes_.find(voter);
    if (vote == votes_.end()) failed_pre_vote_.silent_voters.push_back(voter);
    failed_pre_vote_.is_unanimous &= vote != votes_.end() && vote->second.response.is_granted();
  }
}

bool Raft::HasLiveLeader() const {
  return IsLeader() || (leader_ && elapsed_ticks_ < kLiveLeaderTicks);
}

bool Raft::HasBusyLeader() const {
  return leader_ && elapsed_ticks_ < kMaxBusyTicks && config_.is_process_alive(*leader_);
}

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

void Raft::RequestVotes() {
  const bool is_pre_vote = role_ == RaftRole::kPreCandidate;
  const LogPosition position = log_.GetLastHeader().GetPosition();
  votes_[config_.self] = {
      config_.boot_nonce, is_rejoining_,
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
    ApplyLeaderSilence();
    const bool is_granted =
        message.term() > term() && is_up_to_date && !HasLiveLeader() && !HasBusyLeader();
    wire::RaftMessage& response = AddMessage(candidate);
    if (is_granted) response.set_term(message.term());
    response.set_is_rejoining(!CanCastOrdinaryVote(candidate));
    *response.mutable_vote_response() =
        MakeVoteResponse(true, is_granted, position, message.boot_nonce());
    if (is_granted) YieldToRival(candidate, position);
    return;
  }
  const bool is_eligible = request.voter_nonce() == 0 ? CanCastOrdinaryVote(candidate)
                                                      : request.voter_nonce() == config_.boot_nonce;
  if (message.term() == term() && is_eligible && is_up_to_date &&
      voted_for_.value_or(candidate) == candidate) {
    if (!voted_for_) ResetElectionTimer();
    voted_for_ = candidate;
    hard_state_.has_joined |= position.index == 0;
    if (request.voter_nonce() != 0) RecordRecoveryVote(message);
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

// A recovery election ends the earlier candidacies of its voters only. A candidate of another list
// may still hold a vote that one of them has forgotten. Once the winner's first entry is here, the
// comparison of logs refuses that candidate.
bool Raft::CanCastOrdinaryVote(NodeId candidate) const {
  return !is_rejoining_ && (log_.GetLastHeader().term >= recovery_vote_term_ ||
                            std::ranges::binary_search(recovery_voters_, candidate));
}

void Raft::RecordRecoveryVote(const wire::RaftMessage& message) {
  const auto& voters = message.vote_request().recovery_voters();
  if (log_.GetLastHeader().term >= recovery_vote_term_) {
    recovery_voters_.assign(voters.begin(), voters.end());
  }
  std::erase_if(recovery_voters_,
                [&](NodeId node) { return !std::ranges::binary_search(voters, node); });
  recovery_vote_term_ = term();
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
      (is_rejoining_ && config_.is_restored_copy && config_.is_restored_copy()));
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
  votes_[voter] = {message.boot_nonce(), message.is_rejoining(), response};
  CountVotes();
}

void Raft::CountVotes() {
  if (role_ == RaftRole::kPreCandidate) {
    if (HasActiveMajority() || CanRecover()) StartElection(!HasActiveMajority());
  } else if (role_ == RaftRole::kCandidate && durable_hard_state_.term == term()) {
    const bool has_won = recovery_nonces_.empty()
                             ? HasActiveMajority()
                             : votes_.size() == recovery_nonces_.size() && CanRecover();
    if (has_won) BecomeLeader();
  }
}

bool Raft::HasActiveMajority() const {
  size_t active_count = 0;
  for (const auto& [voter, vote] : votes_) {
    active_count +=
        vote.response.is_granted() && !vote.is_rejoining && IsVoter(GetMembers(), voter);
  }
  return !is_rejoining_ && active_count >= GetQuorumSize();
}

bool Raft::HasRecoveryQuorum() const {
  size_t intact_count = 0;
  size_t founder_count = 0;
  size_t undamaged_count = 0;
  for (const auto& [voter, vote] : votes_) {
    if (!vote.response.is_granted()) return false;
    if (!IsVoter(GetMembers(), voter)) continue;
    intact_count += vote.response.has_joined() && !vote.response.has_lost_entries();
    founder_count += vote.response.is_founder();
    undamaged_count += !vote.response.has_lost_entries();
  }
  // Entries that the candidate lacks were not committed if every majority has an intact voter.
  // During a change that includes the majorities of the lists with one voter more or fewer.
  const size_t voter_count = GetMembers().voters_size();
  const size_t min_intact_count =
      GetMembers().target().empty() ? voter_count - GetQuorumSize() + 1 : GetQuorumSize();
  // Before the first election no disk has joined.
  return std::ranges::includes(std::views::keys(votes_), ListRecoveryElectors()) &&
         (founder_count == voter_count ? undamaged_count : intact_count) >= min_intact_count;
}

bool Raft::CanRecover() const {
  if (!HasRecoveryQuorum()) return false;
  uint64_t boots_hash = 0;
  for (const auto& [voter, vote] : votes_) boots_hash = MixBits(boots_hash + vote.boot_nonce);
  return config_.permits_recovery(log_, boots_hash, term());
}

}  // namespace spantree
