// Following a leader. A follower reports only entries that it has compared with the current
// leader's log, and commits only those: whatever else it stores may be a deposed leader's.
#include "graph/check.h"
#include "raft/raft.h"

namespace spantree {

void Raft::HandleAppendRequest(NodeId leader, wire::AppendRequest& request) {
  SPANTREE_CHECK(!IsLeader() && leader_.value_or(leader) == leader,
                 "term={} has two leaders: sender={} known_leader={}", term(), leader, *leader_);
  if (role_ != RaftRole::kFollower) BecomeFollower();
  leader_ = leader;
  // An empty log that has missed commits can be that of an emptied disk.
  may_have_earlier_boot_ |= log_.GetLastIndex() == 0 && request.commit_index() > 0;
  SendBootNotices();
  RecordLeaderContact();

  if (request.has_snapshot()) {
    AcceptSnapshot(request);
  } else if (request.has_previous()) {
    AcceptEntries(request);
  }
  activation_.DeactivateIfRetired(log_);
  follower_.sequence = std::max(follower_.sequence, request.sequence());
  follower_.confirmation_round =
      std::max(follower_.confirmation_round, request.confirmation_round());
  follower_.needs_response |= request.needs_response();
  follower_.leader_commit_index = std::max(follower_.leader_commit_index, request.commit_index());
  if (request.admitted_nonce() == config_.boot_nonce) {
    follower_.rejoin_position = {term(), request.rejoin_index()};
  }
  commit_index_ =
      std::max(commit_index_, std::min(follower_.leader_commit_index, follower_.received_index));
  if (request.starts_election() && !is_rejoining() && !is_stopping_ &&
      IsVoter(GetMembers(), config_.self)) {
    StartElection(/*is_recovery=*/false);
  }
  HandleExitVerdict(leader, request);
}

void Raft::AcceptSnapshot(wire::AppendRequest& request) {
  const LogPosition position = DecodePosition(request.previous());
  if (position.index > commit_index_ && !log_.Contains(position)) {
    log_.InstallSnapshot(DecodeSnapshot(std::move(*request.mutable_snapshot())));
    commit_index_ = position.index;
  }
  follower_.received_index = std::max(follower_.received_index, position.index);
}

void Raft::AcceptEntries(wire::AppendRequest& request) {
  const LogPosition previous = DecodePosition(request.previous());
  // Entries that the snapshot covers are committed, and so equal the leader's.
  if (previous.index >= log_.GetSnapshotIndex() && !log_.Contains(previous)) {
    follower_.rejected_sequence = request.sequence();
    follower_.conflict_hint = log_.GetHeader(log_.FindLastPossibleMatch(previous)).GetPosition();
    follower_.needs_response = true;
    return;
  }
  for (wire::LogEntry& entry : *request.mutable_entries()) {
    const auto header = DecodeStruct<EntryHeader>(entry.header());
    if (header.index < log_.GetSnapshotIndex() || log_.Contains(header.GetPosition())) continue;
    SPANTREE_CHECK(header.index > commit_index_,
                   "the leader of term={} replaces the committed index={}; commit_index={}", term(),
                   header.index, commit_index_);
    log_.Append({header, std::make_shared<const std::string>(std::move(*entry.mutable_payload()))});
  }
  follower_.received_index =
      std::max<LogIndex>(follower_.received_index, previous.index + request.entries_size());
}

void Raft::DiscardEntriesAfter(LogIndex index) {
  index = std::max({index, commit_index_, follower_.received_index});
  if (index >= log_.GetLastIndex()) return;
  log_.RemoveEntriesAfter(index);
  BecomeFollower();
}

void Raft::RespondToLeader() {
  const LogIndex durable_index = std::min(follower_.received_index, log_.durable_index());
  const LogIndex rejoin_index = follower_.rejoin_position.index;
  if (is_rejoining() && rejoin_index != 0 && durable_index >= rejoin_index) {
    hard_state_.has_joined = true;
    if (durable_hard_state_.has_joined) {
      FinishRejoining(follower_.rejoin_position);
      follower_.needs_response = true;
    }
  }
  if (!follower_.needs_response && durable_index <= follower_.reported_index) return;

  if (is_read_stalled_) SendReadStallNotice();
  wire::AppendResponse& response = *AddMessage(*leader_).mutable_append_response();
  response.set_sequence(follower_.sequence);
  response.set_confirmation_round(follower_.confirmation_round);
  response.set_received_index(follower_.received_index);
  response.set_durable_index(durable_index);
  response.set_is_storage_degraded(IsStorageDegraded());
  response.set_is_storage_stalled(is_storage_stalled_);
  response.set_is_stopping(is_stopping_);
  if (follower_.rejected_sequence != 0) {
    response.set_rejected_sequence(std::exchange(follower_.rejected_sequence, 0));
    *response.mutable_conflict_hint() = EncodePosition(follower_.conflict_hint);
  }
  follower_.reported_index = durable_index;
  follower_.needs_response = false;
}

// In a response, the flag would exclude this member from majorities. Term 0 keeps the notice from
// counting as one.
void Raft::SendReadStallNotice() {
  wire::RaftMessage& notice = AddMessage(*leader_);
  notice.set_term(0);
  notice.mutable_append_response()->set_is_storage_stalled(true);
}

void Raft::MeasureLag() {
  if (commit_index_ < follower_.target_commit_index) {
    ++follower_.lagging_ticks;
  } else {
    follower_.target_commit_index = follower_.leader_commit_index;
    follower_.lagging_ticks = 0;
  }
}

}  // namespace spantree
