// Raft as a state machine without I/O: ticks, messages and completed writes go in; messages and
// write batches come out. It has pre-vote, check-quorum, pipelining, read index, snapshots,
// single-server membership changes and leadership transfer. No decision that affects safety depends
// on time.
//
// A member starts as *rejoining*, because its disk may be old, empty or damaged, unless a resume
// token proves otherwise. It stores entries, but counts toward no majority until either
//  - it stores an entry that a leader appended for this boot and committed without it, or
//  - it stores the first entry of a leader that a RecoveryQuorum elected (a recovery election).
//    That entry starts a timeline, and needs the consent of the rest of the cluster.
// docs/log.md has the safety argument. Single-threaded.
#pragma once

#include <map>
#include <random>
#include <set>

#include "graph/ids.h"
#include "raft/activation.h"
#include "raft/members.h"
#include "raft/progress.h"
#include "raft/raft_log.h"
#include "raft/recovery_quorum.h"
#include "raft/round_pacer.h"
#include "raft/token_holder.h"

namespace spantree {

// Why the last pre-vote led to no election.
struct FailedPreVote {
  std::vector<NodeId> silent_voters;  // Of a recovery election.
  bool is_unanimous = false;
  bool has_recovery_quorum = false;
  bool lacks_active_majority = false;  // Even with the voters that refused.
};

struct RaftConfig {
  NodeId self = 0;
  // A committed list, or the founders. Elections use it only while the log is empty.
  wire::LogMembers known_members;
  uint64_t boot_nonce = 0;  // Random and nonzero. It also seeds the election timeouts.
  // Called before a recovery election starts, and again before it is won.
  std::function<bool(const RaftLog&, const RecoverySummary&, Term)> permits_recovery;
  // Adds the application's fields to the timeline that is to follow the log. May be empty.
  std::function<void(const RaftLog&, wire::Timeline&)> complete_timeline;
  // True while the disk is known to be a copy, which may be old. May be empty.
  std::function<bool()> is_restored_copy;
  // True if the process whose messages this member last got from a node is known to be reachable.
  // Its silence then means that it is busy, which causes no election for kMaxBusyTicks.
  std::function<bool(NodeId)> is_process_alive = [](NodeId) { return false; };
  // For how many ticks a node has had no round trip with this one. A leader's heartbeats do not
  // cancel that time, since it may send without receiving.
  std::function<int(NodeId)> count_silent_ticks = [](NodeId) { return 0; };
  // False if the application has evidence against a token that the disk covers.
  std::function<bool(const ResumeToken&)> permits_resumption = [](auto&) { return true; };
  // False if a node runs a release that answers pre-votes although it cannot store a vote.
  std::function<bool(NodeId)> abstains_while_stalled = [](NodeId) { return true; };
};

enum class RaftRole : uint8_t { kFollower, kPreCandidate, kCandidate, kLeader };

struct RaftOutput {
  struct Message {
    NodeId destination = 0;
    wire::RaftMessage body;
  };
  // Entries with evicted payloads, to be read and passed to Raft::HandleLoadedEntries.
  struct Load {
    Term term = 0;
    NodeId follower = 0;
    std::vector<Entry> entries;
    bool is_corrupt = false;  // Of a result: a record is unreadable, and `entries` is empty.
  };

  std::vector<Message> messages;
  std::vector<Load> loads;
};

class Raft {
 public:
  // `tokens` is the last result of GetHostTokens() in the previous boot on this host.
  Raft(RaftConfig config, StoredLog stored, HostTokens tokens = {});

  void HandleTick();
  void HandleMessage(NodeId sender, wire::RaftMessage message);
  // load.entries is empty if they have been compacted meanwhile.
  void HandleLoadedEntries(const RaftOutput::Load& load);
  // Everything proposed since the last round of replication goes out together.
  RaftOutput TakeOutput();

  // At most one batch may be outstanding. Messages never wait for it, except votes.
  WriteBatch GetWriteBatch() const;
  void HandleDurableBatch(const WriteBatch& batch);
  // If tokens are used, store the result before any output or commit is acted on.
  HostTokens GetHostTokens() const;
  // A member whose disk is nearly full leaves leadership to the others if they can commit alone.
  void SetDiskNearlyFull(bool is_nearly_full) { is_disk_nearly_full_ = is_nearly_full; }
  // So does one whose disk is full or does not complete a write, once the others have nothing to
  // store. It counts toward no majority that must store an entry or a vote.
  void SetStorageStalled(bool is_stalled) { is_storage_stalled_ = is_stalled; }
  // A member whose disk does not complete a read avoids leadership likewise, but still counts.
  void SetReadStalled(bool is_stalled) { is_read_stalled_ = is_stalled; }
  // The process is about to exit. No leader transfers its leadership to this member.
  void SetStopping();
  // Takes a committed list from another source. An older one than known_members is ignored.
  void UpdateKnownMembers(const wire::LogMembers& members);
  // A majority of the cluster's nodes has stored that the entries through `index` are committed.
  // `majority_index` is the same for a majority that disregards the removed nodes.
  void SetWitnessedIndex(LogIndex index, LogIndex majority_index = 0) {
    witnessed_index_ = index;
    majority_index_ = std::max(index, majority_index);
  }
  // On a rejoining member: the entries after `index` can never be committed.
  void DiscardEntriesAfter(LogIndex index);
  // `snapshot` covers committed, durable entries.
  void CompactLog(std::shared_ptr<const Snapshot> snapshot) { log_.Compact(std::move(snapshot)); }
  // Entries that await their round stay, so that no commit waits behind catch-up reads.
  void EvictPayloads(uint64_t max_bytes) {
    log_.EvictPayloads(max_bytes, IsLeader() ? pacer_.released_index() : log_.GetLastIndex());
  }

  const RaftLog& log() const { return log_; }
  RaftRole role() const { return role_; }
  Term term() const { return hard_state_.term; }
  std::optional<NodeId> leader() const { return leader_; }
  LogIndex commit_index() const { return commit_index_; }
  bool is_rejoining() const { return !activation_.IsActive(); }
  bool IsResumed() const { return activation_.GetResumedIncarnation().has_value(); }
  bool is_disk_nearly_full() const { return is_disk_nearly_full_; }
  const FailedPreVote& failed_pre_vote() const { return failed_pre_vote_; }
  bool IsLeader() const { return role_ == RaftRole::kLeader; }
  bool HasCommittedInTerm() const { return log_.GetHeader(commit_index_).term == term(); }
  // True if this member has a live leader and is at most a few ticks behind it.
  bool IsCurrent() const;
  // True if the disk is nearly full, or far behind the log.
  bool IsStorageDegraded() const;
  // The list that elections and commits use. It may be uncommitted.
  const wire::LogMembers& GetMembers() const;
  const wire::LogMembers& GetCommittedMembers() const;
  // True if a committed list of at least `revision` is known to lack this node.
  bool IsRemovedSince(uint64_t revision) const;
  // While true, entries that are proposed delay the transfer.
  bool IsTransferringLeadership() const;
  // True while an exit could leave requests with an unknown outcome, and waiting avoids that: this
  // member is about to lead, leads and has a possible successor, or must still redirect requests.
  bool IsHandOverPending() const;
  // The last step before the exit, after SetStopping. The member may then fall silent.
  void StartTokenHandOver() { may_deposit_token_ = true; }
  // True until a leader has permitted the exit or holds this member's token, or none can be
  // elected.
  bool IsTokenHandOverPending() const;
  std::optional<NodeId> FindTokenHolder() const {
    return deposit_ ? std::optional(deposit_->holder) : std::nullopt;
  }

  // On the leader only.

  // `entry` follows the last entry; its term is set here. If it `is_urgent`, it does not wait for
  // the commit of the previous round.
  void Propose(Entry entry, bool is_urgent = false);
  // Asks for a round of heartbeats, which waits for no entry. Once GetConfirmedRound() reaches the
  // result, no other leader had been elected before this call.
  uint64_t StartConfirmationRound();
  uint64_t GetConfirmedRound() const;
  std::vector<NodeId> GetActiveMembers() const;
  std::vector<NodeId> ListStalledMembers() const;  // Also those with only a stalled read.
  // Only the leader's storage is known to be degraded. It steps down once the others confirm that.
  bool MustYieldToFollowers() const;
  // True if `node` is a follower that stores what was committed 250 to 300 ms ago.
  bool IsKeepingUp(NodeId node) const;
  bool IsWindowFull(NodeId follower) const { return followers_.at(follower).IsWindowFull(); }
  // The last index that each follower and learner has stored.
  std::map<NodeId, LogIndex> GetMatchIndexes() const;
  // False if every majority includes a follower with degraded storage.
  bool HasStorageQuorum() const;
  // True if every majority of responsive, active voters includes one that cannot store an entry.
  bool IsQuorumStalled() const;
  // Starts or redirects a change to the voters `target`, which later leaders continue. It has no
  // effect until the last list and an entry of this term are committed and witnessed, and a
  // majority can store the next list. `max_lost_disk_count` is as in wire::LogMembers.
  void ChangeMembers(const std::set<NodeId>& target, uint32_t max_lost_disk_count = 0);
  // It has no effect unless `successor` is a voter that keeps up, and is neither stalled nor
  // stopping, nor for 1.7 s after a failure. Only a leader that is stopping or has degraded storage
  // itself accepts a successor with degraded storage, and only the former one with a stalled read.
  void TransferLeadership(NodeId successor);
  // The same for the voter that is best suited, if there is one.
  void TransferToBestSuccessor();

 private:
  static constexpr int kMaxBusyTicks = 40;

  struct Transfer {
    NodeId successor = 0;
    uint64_t elapsed_ticks = 0;
    uint64_t timeout_ticks = 0;
    bool is_sent = false;
  };

  // After it, this member sends nothing else: its token covers no further vote or acknowledgement.
  struct Deposit {
    NodeId holder = 0;
    uint64_t end_tick = 0;  // Until then `message` is repeated.
    wire::TokenDeposit message;
  };

  // The last announcement of a voter's exit.
  struct ExitNotice {
    uint64_t boot_nonce = 0;
    uint64_t tick = 0;  // uptime_ticks_ at its arrival.
  };

  using FollowerPredicate = std::function<bool(NodeId, const Progress&)>;

  // raft.cc
  size_t GetQuorumSize() const { return GetMembers().voters_size() / 2 + 1; }
  wire::RaftMessage& AddMessage(NodeId destination);
  void EnterTerm(Term term);
  void BecomeFollower();
  void FinishRejoining(LogPosition incarnation);
  bool IsActiveSender(NodeId sender, const wire::RaftMessage& message) const;

  // raft_election.cc
  void ResetElectionTimer();
  void RecordLeaderContact();
  void ApplyLeaderSilence();
  void AdvanceElectionTimer();
  bool HasLiveLeader() const;
  bool HasBusyLeader() const;
  bool CanStoreVote() const;
  void StartPreVote();
  void StartElection(bool is_recovery);
  std::set<NodeId> ListRecoveryElectors() const;
  void RecordRecoveryVote();
  void RequestVotes();
  void HandleVoteRequest(NodeId candidate, const wire::RaftMessage& message);
  bool IsCandidateUpToDate(const wire::VoteRequest& request) const;
  bool OutranksRival(NodeId rival, LogPosition rival_position) const;
  void YieldToRival(NodeId rival, LogPosition rival_position);
  void ResolveSplitVote(NodeId rival, LogPosition rival_position);
  wire::VoteResponse MakeVoteResponse(bool is_pre_vote, bool is_granted,
                                      LogPosition candidate_position,
                                      uint64_t candidate_nonce) const;
  void SendDurableVote();
  void HandleVoteResponse(NodeId voter, const wire::RaftMessage& message);
  void CountVotes();
  bool HasActiveMajority() const;
  size_t CountActiveVotes() const;
  RecoveryQuorum GetRecoveryQuorum() const {
    return {GetMembers(), ListRecoveryElectors(), votes_};
  }
  bool ShouldStartRecovery() const;
  bool CanRecover() const;
  void RecordFailedPreVote();

  // raft_follower.cc
  void HandleAppendRequest(NodeId leader, wire::AppendRequest& request);
  void AcceptSnapshot(wire::AppendRequest& request);
  void AcceptEntries(wire::AppendRequest& request);
  void RespondToLeader();
  void SendReadStallNotice();
  void MeasureLag();

  // raft_handover.cc
  void SendExitNotices();
  void SendBootNotices();
  void RecordExitNotice(NodeId sender, const wire::RaftMessage& message);
  bool IsInOrderlyStop(NodeId node) const;
  void AddExitVerdict(NodeId follower, const Progress& progress, wire::AppendRequest& request);
  void HandleExitVerdict(NodeId leader, const wire::AppendRequest& request);
  void SendDeposit();
  // Sees every message. Returns true if nothing else is to handle it.
  bool HandleTokenMessage(NodeId sender, const wire::RaftMessage& message);
  void RedeemToken(const ResumeToken& token);

  // raft_leader.cc
  void BecomeLeader();
  wire::Timeline MakeTimeline() const;
  void TrackFollower(NodeId node);
  void ProposeCommand(const wire::LogCommand& command);
  LogIndex ProposeEmptyEntry();
  size_t CountStoringVoters(const FollowerPredicate& is_eligible, LogIndex min_index = 0) const;
  bool HasStoringMajority() const;
  bool NeedsRecoveryElection() const;
  void CheckQuorum();
  void HandleAppendResponse(NodeId follower, const wire::RaftMessage& message);
  void RecordReadStallNotice(NodeId sender, const wire::RaftMessage& message);
  void TrackBoot(NodeId follower, const wire::RaftMessage& message);
  bool IsAdmitted(const Progress& progress) const;
  bool MayBecomeActive(const Progress& progress) const;
  uint64_t GetQuorumValue(uint64_t own_value, uint64_t Progress::* field) const;
  void AdvanceCommitIndex();
  bool HasQuorumWithoutFault(bool has_own_fault, bool Progress::* has_fault) const;
  void StartRounds();
  void Replicate(NodeId follower, Progress& progress);
  wire::AppendRequest& AddAppendRequest(NodeId follower, Progress& progress);
  void SendSnapshot(NodeId follower, Progress& progress);
  void SendEntries(NodeId follower, Progress& progress, const std::vector<Entry>& entries);

  // raft_membership.cc
  bool CanChangeMembers() const;
  bool IsLastStepWitnessed() const { return witnessed_index_ >= member_change_index_; }
  bool IsStepSafe(const wire::LogMembers& next) const;
  void ProposeMembers(wire::LogMembers members);
  void AdvanceMemberChange();
  bool IsCaughtUp(NodeId node) const;
  bool CanSucceed(NodeId node) const;
  std::optional<NodeId> FindCaughtUpTarget(bool is_voter) const;
  std::optional<NodeId> FindRemovableVoter() const;
  void AdvanceTransferTimer();
  void ContinueTransfer(NodeId follower, Progress& progress);

  RaftConfig config_;
  std::minstd_rand random_;
  RaftLog log_;
  HardState hard_state_;
  HardState durable_hard_state_;
  const bool had_damaged_entry_files_;  // At the start.
  RaftRole role_ = RaftRole::kFollower;
  std::optional<NodeId> leader_;
  LogIndex commit_index_;
  Activation activation_{config_.self};
  TokenHolder token_holder_;
  std::optional<Deposit> deposit_;
  std::map<NodeId, ExitNotice> exit_notices_;
  bool may_have_earlier_boot_ = log_.GetLastIndex() > 0;
  uint64_t next_boot_notice_tick_ = 0;
  bool may_deposit_token_ = false;
  bool is_disk_nearly_full_ = false;
  bool is_storage_stalled_ = false;
  bool is_read_stalled_ = false;
  bool is_stopping_ = false;
  uint64_t redirect_end_tick_ = 0;  // Until then, requests for the last led term can arrive.
  uint64_t uptime_ticks_ = 0;
  RaftOutput output_;

  // Elections.
  int elapsed_ticks_ = 0;
  int timeout_ticks_ = 0;
  int failed_election_count_ = 0;
  uint64_t overload_end_tick_ = 0;
  bool can_yield_ = false;
  std::optional<NodeId> voted_for_;
  std::optional<wire::VoteResponse> unsent_vote_;  // It waits for the term to be durable.
  VoteMap votes_;
  FailedPreVote failed_pre_vote_;
  std::map<NodeId, uint64_t> recovery_nonces_;  // The voters of a recovery election, or empty.

  // What a follower has received from the leader of the current term.
  struct FollowerState {
    std::optional<uint64_t> contact_tick;  // uptime_ticks_ at the last request.
    uint64_t sequence = 0;
    uint64_t confirmation_round = 0;
    LogIndex received_index = 0;
    LogIndex reported_index = 0;
    LogIndex leader_commit_index = 0;
    LogIndex target_commit_index = 0;  // leader_commit_index, as of lagging_ticks ago.
    int lagging_ticks = 0;
    LogPosition rejoin_position;
    bool needs_response = false;
    bool is_exit_permitted = false;
    uint64_t rejected_sequence = 0;
    LogPosition conflict_hint;
  } follower_;

  // Leader.
  std::map<NodeId, Progress> followers_;
  uint64_t last_sequence_ = 0;
  bool needs_heartbeat_ = false;
  uint64_t confirmation_round_ = 0;  // The last one that has started.
  bool needs_confirmation_ = false;
  RoundPacer pacer_;
  std::array<LogIndex, 6> recent_commit_indexes_{};  // A ring buffer by uptime_ticks_.
  LogIndex catch_up_index_ = 0;
  LogIndex member_change_index_ = 0;  // Of this term's first entry, or of a later member list.
  LogIndex witnessed_index_ = 0;
  LogIndex majority_index_ = 0;
  std::optional<Transfer> transfer_;
};

}  // namespace spantree
