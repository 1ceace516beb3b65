// Leading: replication, commitment, confirmation rounds and the admission of rejoining followers.
#include <boost/container/small_vector.hpp>

#include "graph/check.h"
#include "raft/raft.h"

namespace spantree {
namespace {

constexpr size_t kMaxRequestBytes = 1 << 20;
// One more than the followers' election timeout, so that a pause of the leader's network which they
// tolerate does not make it step down.
constexpr int kQuorumTimeoutTicks = 7;

// A stalled read does not keep a member from storing the entries of a successor.
bool CanCommitWithoutLeader(const Progress& progress) {
  return progress.is_active && progress.CanStoreEntries() && !progress.is_storage_degraded;
}

}  // namespace

void Raft::BecomeLeader() {
  role_ = RaftRole::kLeader;
  leader_ = config_.self;
  failed_election_count_ = 0;
  failed_pre_vote_ = {};
  if (is_rejoining()) FinishRejoining({term(), log_.GetLastIndex() + 1});
  wire::LogCommand command;
  if (!recovery_nonces_.empty()) *command.mutable_timeline() = MakeTimeline();
  if (log_.GetLastIndex() == 0) {
    *command.mutable_members() = GetMembers();
    command.mutable_members()->set_commit_index(commit_index_);
    command.mutable_members()->set_revision(GetMembers().revision() + 1);
  }
  ProposeCommand(command);
  for (const NodeId voter : GetMembers().voters()) TrackFollower(voter);
  for (auto& [follower, progress] : followers_) {
    if (!recovery_nonces_.contains(follower)) continue;
    progress.boot_nonce = recovery_nonces_[follower];
    progress.rejoin_index = log_.GetLastIndex();
    progress.is_recovery_voter = true;
  }
  member_change_index_ = catch_up_index_ = log_.GetLastIndex();
  needs_heartbeat_ = true;
}

wire::Timeline Raft::MakeTimeline() const {
  const EntryHeader& base = log_.GetLastHeader();
  wire::Timeline timeline;
  timeline.set_number(log_.GetTimeline(base.index).number() + 1);
  timeline.set_id(MixBits(config_.boot_nonce + term()));
  *timeline.mutable_base_position() = EncodePosition(base.GetPosition());
  if (config_.complete_timeline) config_.complete_timeline(log_, timeline);
  return timeline;
}

void Raft::TrackFollower(NodeId node) {
  if (node != config_.self) {
    followers_.try_emplace(node, Progress{.next_index = log_.GetLastIndex()});
  }
}

void Raft::ProposeCommand(const wire::LogCommand& command) {
  Propose(MakeEntry(log_.GetLastHeader(), EntryKind::kCommand, command.SerializeAsString()));
}

LogIndex Raft::ProposeEmptyEntry() {
  ProposeCommand({});
  return log_.GetLastIndex();
}

void Raft::Propose(Entry entry, bool is_urgent) {
  SPANTREE_CHECK(IsLeader() && entry.header.index == log_.GetLastIndex() + 1,
                 "index={} last_index={}", entry.header.index, log_.GetLastIndex());
  entry.header.term = term();
  pacer_.RecordEntry(entry, is_urgent);
  log_.Append(std::move(entry));
}

bool Raft::MustYieldToFollowers() const {
  if (!IsStorageDegraded()) return false;
  size_t successor_count = 0;
  for (const auto& [follower, progress] : followers_) {
    successor_count += IsVoter(GetMembers(), follower) && progress.IsResponsive() &&
                       (progress.boot_nonce == 0 || CanCommitWithoutLeader(progress));
  }
  return successor_count >= GetQuorumSize();
}

// Counts this member and the eligible followers, if they are voters that have stored `min_index`
// and can store a further entry. A decision that relies on a future commit must use this count.
size_t Raft::CountStoringVoters(const FollowerPredicate& is_eligible, LogIndex min_index) const {
  size_t count = !is_storage_stalled_ && log_.durable_index() >= min_index;
  for (const auto& [follower, progress] : followers_) {
    count += IsVoter(GetMembers(), follower) && progress.CanStoreEntries() &&
             progress.match_index >= min_index && is_eligible(follower, progress);
  }
  return count;
}

bool Raft::HasStoringMajority() const {
  const auto is_active = [](NodeId, const Progress& progress) { return progress.is_active; };
  return CountStoringVoters(is_active) >= GetQuorumSize();
}

// True if a stalled voter prevents the admission of the rejoining ones, and an election can omit
// it. In any other stall the leader stays, since it still serves reads and can name the cause.
bool Raft::NeedsRecoveryElection() const {
  const size_t storing_count = CountStoringVoters([](NodeId, const Progress&) { return true; });
  const auto blocks_election = [this](const auto& item) {
    const auto& [follower, progress] = item;
    return progress.is_storage_stalled && progress.IsResponsive() &&
           IsVoter(GetMembers(), follower) && !config_.abstains_while_stalled(follower);
  };
  return IsQuorumStalled() && std::ranges::none_of(followers_, blocks_election) &&
         std::cmp_greater_equal(storing_count + GetMaxSilentVoterCount(GetMembers()),
                                GetMembers().voters_size());
}

void Raft::CheckQuorum() {
  size_t live_count = 1;
  size_t blocked_count = 0;  // Of the live voters: those that need a record which is corrupt here.
  size_t successor_count = 0;
  // Disks that are all slow have calls in progress at the same time, and a new leader would not
  // help.
  size_t idle_successor_count = 0;
  std::optional<std::tuple<bool, bool, LogIndex, NodeId>> best_successor;
  bool has_reading_successor = false;
  for (auto& [follower, progress] : followers_) {
    progress.silent_ticks = std::min(progress.silent_ticks + 1, kMaxBusyTicks);
    progress.read_stall_ticks = std::max(progress.read_stall_ticks - 1, 0);
    if (!IsVoter(GetMembers(), follower)) continue;
    const bool is_live = progress.silent_ticks <
                         (config_.is_process_alive(follower) ? kMaxBusyTicks : kQuorumTimeoutTicks);
    live_count += is_live && MayBecomeActive(progress);
    blocked_count += is_live && MayBecomeActive(progress) && progress.AwaitsCorruptRecord();
    if (!CanCommitWithoutLeader(progress) || progress.AwaitsCorruptRecord()) continue;
    ++successor_count;
    idle_successor_count += progress.match_index == progress.received_index;
    if (progress.is_stopping) continue;
    has_reading_successor |= !progress.IsReadStalled();
    best_successor =
        std::max(best_successor, std::optional(std::tuple(is_live, !progress.IsReadStalled(),
                                                          progress.received_index, follower)));
  }
  // Without a commit, no truncation can drop that record. A successor may have it intact.
  const bool is_blocked = live_count - blocked_count < GetQuorumSize() && has_reading_successor;
  const bool is_stalled = is_storage_stalled_ || (is_read_stalled_ && has_reading_successor);
  const bool must_step_down = live_count < GetQuorumSize() || NeedsRecoveryElection() ||
                              is_blocked ||
                              (IsStorageDegraded() && successor_count >= GetQuorumSize()) ||
                              (is_stalled && idle_successor_count >= GetQuorumSize());
  if (!must_step_down) return;
  // The followers would take this member for a busy leader.
  if (best_successor) {
    const NodeId successor = std::get<NodeId>(*best_successor);
    AddAppendRequest(successor, followers_.at(successor)).set_starts_election(true);
  }
  BecomeFollower();
}

void Raft::HandleAppendResponse(NodeId follower, const wire::RaftMessage& message) {
  if (!followers_.contains(follower)) return;
  TrackBoot(follower, message);
  Progress& progress = followers_.at(follower);
  const wire::AppendResponse& response = message.append_response();
  progress.RecordResponse(response);
  if (progress.is_stopping && progress.exit_probe_index == 0 && IsVoter(GetMembers(), follower) &&
      !is_stopping_ && !IsTransferringLeadership()) {
    progress.exit_probe_index = ProposeEmptyEntry();
  }
  if (response.rejected_sequence() > progress.rewind_sequence) {
    const LogPosition hint = DecodePosition(response.conflict_hint());
    // If even the snapshot's last entry does not match, the follower needs the snapshot.
    const LogIndex index = log_.FindLastPossibleMatch(hint);
    const bool needs_snapshot =
        index == log_.GetSnapshotIndex() && log_.GetHeader(index).term > hint.term;
    progress.Rewind(needs_snapshot ? index : index + 1, last_sequence_);
  } else if (const Progress::InflightRequest* request = progress.FindLostRequest()) {
    progress.Rewind(request->first_index, last_sequence_);
  }
  AdvanceCommitIndex();
}

void Raft::RecordReadStallNotice(NodeId sender, const wire::RaftMessage& message) {
  const wire::AppendResponse& notice = message.append_response();
  if (message.term() == 0 && notice.is_storage_stalled() && !notice.is_stopping() &&
      followers_.contains(sender)) {
    followers_.at(sender).read_stall_ticks = Progress::kMaxSilentTicks;
  }
}

void Raft::TrackBoot(NodeId follower, const wire::RaftMessage& message) {
  Progress& progress = followers_.at(follower);
  if (progress.boot_nonce != message.boot_nonce() && progress.boot_nonce != 0) {
    // Nonces have no order, so a delayed response of a previous boot also comes here. That is safe:
    // the current boot rejoins only with an entry after all that the previous one acknowledged.
    progress = {.next_index = log_.GetLastIndex(), .rewind_sequence = last_sequence_};
  }
  progress.boot_nonce = message.boot_nonce();
  progress.is_active |= IsActiveSender(follower, message);
  // A new entry would make this leader refuse its successor.
  if (progress.is_active || progress.rejoin_index != 0 || IsTransferringLeadership()) return;
  // An entry that cannot be committed would still retire a token that the follower has deposited.
  if (GetActiveMembers().size() < GetQuorumSize()) return;
  // A stall is reported late, and release 0.2.0 also reports a stalled read as one.
  if (!HasStoringMajority() || token_holder_.HasGrantedToken(follower, progress.boot_nonce)) {
    if (progress.admission_probe_index == 0) progress.admission_probe_index = ProposeEmptyEntry();
    if (commit_index_ < progress.admission_probe_index) return;
  }

  wire::LogCommand command;
  command.mutable_rejoin()->set_node(follower);
  command.mutable_rejoin()->set_boot_nonce(progress.boot_nonce);
  ProposeCommand(command);
  progress.rejoin_index = log_.GetLastIndex();
}

bool Raft::IsAdmitted(const Progress& progress) const {
  return progress.is_recovery_voter ||
         (progress.rejoin_index != 0 && progress.rejoin_index <= commit_index_);
}

// True for a follower that is active, has not responded yet, or needs only time to catch up.
bool Raft::MayBecomeActive(const Progress& progress) const {
  return progress.is_active || progress.boot_nonce == 0 || IsAdmitted(progress);
}

// Returns the highest value that a majority of the voters has reached, counting only active ones.
uint64_t Raft::GetQuorumValue(uint64_t own_value, uint64_t Progress::* field) const {
  boost::container::small_vector<uint64_t, 8> values = {own_value};
  const wire::LogMembers& members = GetMembers();
  for (const auto& [follower, progress] : followers_) {
    if (IsVoter(members, follower)) values.push_back(progress.is_active ? progress.*field : 0);
  }
  std::ranges::sort(values, std::greater());
  return values[GetQuorumSize() - 1];
}

void Raft::AdvanceCommitIndex() {
  const LogIndex index = GetQuorumValue(log_.durable_index(), &Progress::match_index);
  // A new voter that lacks its list would not defend the entry in a recovery election.
  if (log_.GetMembers(index).voters_size() < GetMembers().voters_size()) return;
  // An entry of an earlier term can be replaced although a majority stores it (Figure 8).
  if (index > commit_index_ && log_.GetHeader(index).term == term()) commit_index_ = index;
}

uint64_t Raft::StartConfirmationRound() {
  needs_confirmation_ = true;
  return confirmation_round_ + 1;
}

uint64_t Raft::GetConfirmedRound() const {
  return GetQuorumValue(confirmation_round_, &Progress::confirmation_round);
}

std::vector<NodeId> Raft::GetActiveMembers() const {
  std::vector<NodeId> members = {config_.self};
  for (const auto& [follower, progress] : followers_) {
    if (progress.is_active && progress.IsResponsive() && IsVoter(GetMembers(), follower)) {
      members.push_back(follower);
    }
  }
  std::ranges::sort(members);
  return members;
}

bool Raft::IsKeepingUp(NodeId node) const {
  const auto entry = followers_.find(node);
  return entry != followers_.end() && entry->second.IsResponsive() &&
         entry->second.match_index >= std::ranges::min(recent_commit_indexes_);
}

std::map<NodeId, LogIndex> Raft::GetMatchIndexes() const {
  std::map<NodeId, LogIndex> indexes;
  for (const auto& [follower, progress] : followers_) indexes[follower] = progress.match_index;
  return indexes;
}

std::vector<NodeId> Raft::ListStalledMembers() const {
  std::vector<NodeId> members;
  if (is_storage_stalled_ || is_read_stalled_) members.push_back(config_.self);
  for (const auto& [follower, progress] : followers_) {
    if (progress.is_storage_stalled || progress.IsReadStalled()) members.push_back(follower);
  }
  return members;
}

// False if every majority of responsive, active voters includes one with the fault.
bool Raft::HasQuorumWithoutFault(bool has_own_fault, bool Progress::* has_fault) const {
  size_t healthy_count = !has_own_fault;
  size_t faulty_count = has_own_fault;
  for (const auto& [follower, progress] : followers_) {
    if (!progress.IsResponsive() || !IsVoter(GetMembers(), follower) ||
        !MayBecomeActive(progress)) {
      continue;
    }
    ++(progress.*has_fault ? faulty_count : healthy_count);
  }
  return faulty_count == 0 || healthy_count >= GetQuorumSize();
}

bool Raft::HasStorageQuorum() const {
  return HasQuorumWithoutFault(/*has_own_fault=*/false, &Progress::is_storage_degraded);
}

bool Raft::IsQuorumStalled() const {
  return !HasQuorumWithoutFault(is_storage_stalled_, &Progress::is_storage_stalled);
}

// One confirmation round is in flight at a time, so any rate of reads costs one per round trip.
// It releases no entry: each write is preceded by one, and rounds would be too small to be relayed.
void Raft::StartRounds() {
  pacer_.StartRoundIfDue(commit_index_, needs_heartbeat_);
  if (needs_confirmation_ && (needs_heartbeat_ || GetConfirmedRound() == confirmation_round_)) {
    ++confirmation_round_;
    needs_confirmation_ = false;
    needs_heartbeat_ = true;
  }
}

void Raft::Replicate(NodeId follower, Progress& progress) {
  // A follower whose disk is full has a full window, and only a snapshot frees its segments.
  const bool is_receiving = progress.received_index + 1 == progress.next_index;
  if (progress.next_index <= log_.GetSnapshotIndex() &&
      (is_receiving || !progress.IsWindowFull())) {
    SendSnapshot(follower, progress);
  }
  while (progress.next_index <= pacer_.released_index() && !progress.IsWindowFull() &&
         !progress.is_loading) {
    std::vector<Entry> entries = log_.CopyEntries(progress.next_index, kMaxRequestBytes);
    if (HasAllPayloads(entries)) {
      SendEntries(follower, progress, entries);
    } else {
      progress.is_loading = true;
      output_.loads.push_back({term(), follower, std::move(entries)});
    }
  }
  // Readers wait at followers, so a commit does not wait for the next heartbeat.
  if (needs_heartbeat_ ||
      progress.sent_commit_index < std::min(commit_index_, progress.next_index - 1)) {
    AddAppendRequest(follower, progress).set_needs_response(needs_heartbeat_);
  }
}

void Raft::HandleLoadedEntries(const RaftOutput::Load& load) {
  if (!IsLeader() || load.term != term() || !followers_.contains(load.follower)) return;
  Progress& progress = followers_.at(load.follower);
  progress.is_loading = false;
  progress.corrupt_load_index = load.is_corrupt ? progress.next_index : 0;
  if (!load.entries.empty() && load.entries.front().header.index == progress.next_index &&
      progress.next_index > log_.GetSnapshotIndex()) {
    SendEntries(load.follower, progress, load.entries);
  }
}

wire::AppendRequest& Raft::AddAppendRequest(NodeId follower, Progress& progress) {
  wire::AppendRequest& request = *AddMessage(follower).mutable_append_request();
  request.set_sequence(++last_sequence_);
  request.set_commit_index(commit_index_);
  request.set_confirmation_round(confirmation_round_);
  progress.sent_commit_index = commit_index_;
  if (!progress.is_active && IsAdmitted(progress)) {
    request.set_admitted_nonce(progress.boot_nonce);
    request.set_rejoin_index(progress.rejoin_index);
  }
  if (progress.is_stopping) AddExitVerdict(follower, progress, request);
  return request;
}

void Raft::SendSnapshot(NodeId follower, Progress& progress) {
  const Snapshot& snapshot = log_.snapshot();
  wire::AppendRequest& request = AddAppendRequest(follower, progress);
  *request.mutable_previous() = EncodePosition(snapshot.last_header.GetPosition());
  request.set_snapshot(snapshot.encoded);
  const LogIndex index = snapshot.last_header.index;
  progress.inflight.clear();
  progress.inflight_bytes = 0;
  progress.RecordRequest({request.sequence(), index, index, snapshot.encoded.size()});
}

void Raft::SendEntries(NodeId follower, Progress& progress, const std::vector<Entry>& entries) {
  wire::AppendRequest& request = AddAppendRequest(follower, progress);
  const LogIndex first_index = entries.front().header.index;
  *request.mutable_previous() = EncodePosition(log_.GetHeader(first_index - 1).GetPosition());
  size_t byte_count = 0;
  for (const Entry& entry : entries) {
    wire::LogEntry& encoded = *request.add_entries();
    encoded.mutable_header()->assign(GetStructBytes(entry.header));
    encoded.set_payload(*entry.payload);
    byte_count += entry.GetByteCount();
  }
  progress.RecordRequest(
      {request.sequence(), first_index, entries.back().header.index, byte_count});
}

}  // namespace spantree
