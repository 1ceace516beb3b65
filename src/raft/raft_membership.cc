// Changes of the member list, and leadership transfer. A change commits the target, then adds or
// removes one voter per entry, then commits the end of the change. A list applies as soon as it is
// in a member's log. The leader is always a voter: it transfers leadership before it is removed.
#include "graph/check.h"
#include "raft/raft.h"

namespace spantree {
namespace {

constexpr uint64_t kCatchUpIntervalTicks = 5;
// The leader accepts no requests during a transfer, so a failed one is short and is not repeated
// at once.
constexpr uint64_t kMinTransferTimeoutTicks = 6;
constexpr uint64_t kMaxTransferTimeoutTicks = 60;
constexpr uint64_t kTransferBackoffTicks = 34;

}  // namespace

const wire::LogMembers& Raft::GetMembers() const {
  const wire::LogMembers& members = log_.GetMembers(log_.GetLastIndex());
  return members.revision() == 0 ? config_.known_members : members;
}

const wire::LogMembers& Raft::GetCommittedMembers() const {
  const wire::LogMembers& members = log_.GetMembers(commit_index_);
  return members.revision() > config_.known_members.revision() ? members : config_.known_members;
}

void Raft::UpdateKnownMembers(const wire::LogMembers& members) {
  if (members.revision() <= config_.known_members.revision()) return;
  config_.known_members = members;
  if (log_.GetLastIndex() == 0 && role_ != RaftRole::kFollower) BecomeFollower();
}

bool Raft::IsRemovedSince(uint64_t revision) const {
  return revision <= config_.known_members.revision() &&
         !IsLogMember(config_.known_members, config_.self);
}

// Until the leader has committed in its term, another change of the same list, by an earlier
// leader, can still win an election, and the majorities of the two results need not intersect.
// Old disks forget commits, so that commit and the one of the last list must also be witnessed.
bool Raft::CanChangeMembers() const {
  return std::min(commit_index_, majority_index_) >= member_change_index_;
}

// Removed nodes can complete the census of any list since the last witnessed one. Its recovery
// election still needs the voters that all those lists share with `next`. If more of them store the
// last step than `next` may lose disks, one refuses an outdated candidate.
bool Raft::IsStepSafe(const wire::LogMembers& next) const {
  if (IsLastStepWitnessed()) return true;
  const auto continuous_count = std::ranges::count_if(next.voters(), [&](NodeId node) {
    if (std::ranges::count(next.unwitnessed_voters(), node) > 0) return false;
    return (node == config_.self ? log_.durable_index() : followers_.at(node).match_index) >=
           member_change_index_;
  });
  return 2 * continuous_count >= next.voters_size();
}

void Raft::ChangeMembers(const std::set<NodeId>& target, uint32_t max_lost_disk_count) {
  SPANTREE_CHECK(!target.empty(), "the target of revision={} is empty", GetMembers().revision());
  if (IsFinalList(GetMembers(), target, max_lost_disk_count)) return;
  wire::LogMembers members = GetMembers();
  const auto is_dropped_learner = [&](NodeId node) {
    return !IsVoter(members, node) && !target.contains(node);
  };
  if (IsLastStepWitnessed()) members.clear_unwitnessed_voters();
  // A recovery election needs all voters while the last list has a target, committed or not.
  if (CanChangeMembers() && HasStoringMajority() && IsStepSafe(members)) {
    members.mutable_target()->Assign(target.begin(), target.end());
    // No recovery election omits a voter until the target is cleared, which needs witnesses.
    members.set_max_lost_disk_count(max_lost_disk_count);
  } else if (std::ranges::any_of(members.target(), is_dropped_learner) && HasCommittedInTerm() &&
             log_.GetMembers(commit_index_).revision() == members.revision()) {
    // The missing witness may be that learner, which cannot leave the map while it is one. Ending
    // the change keeps the voters, so it needs no witnesses.
    members.clear_target();
  } else {
    return;
  }
  ProposeMembers(std::move(members));
}

void Raft::ProposeMembers(wire::LogMembers members) {
  members.set_revision(members.revision() + 1);
  members.set_commit_index(commit_index_);
  std::erase_if(followers_, [&](const auto& item) { return !IsLogMember(members, item.first); });
  wire::LogCommand command;
  *command.mutable_members() = std::move(members);
  ProposeCommand(command);
  member_change_index_ = catch_up_index_ = log_.GetLastIndex();
}

void Raft::AdvanceMemberChange() {
  if (uptime_ticks_ % kCatchUpIntervalTicks == 0) {
    catch_up_index_ = std::max(catch_up_index_, commit_index_);
  }
  if (transfer_) AdvanceTransferTimer();
  if (!CanChangeMembers() || IsTransferringLeadership()) return;

  wire::LogMembers members = GetMembers();
  if (IsLastStepWitnessed()) members.clear_unwitnessed_voters();
  if (members.target().empty()) {
    // Only a new list tells later leaders that the last one has been witnessed.
    if (members.unwitnessed_voters_size() < GetMembers().unwitnessed_voters_size()) {
      ProposeMembers(std::move(members));
    }
    return;
  }
  for (const NodeId node : members.target()) TrackFollower(node);
  auto& voters = *members.mutable_voters();
  if (std::ranges::equal(voters, members.target())) {
    members.clear_target();
  } else if (const std::optional<NodeId> voter = FindRemovableVoter()) {
    voters.erase(std::ranges::find(voters, *voter));
  } else if (const std::optional<NodeId> learner = FindCaughtUpTarget(/*is_voter=*/false)) {
    voters.Add(*learner);
    if (std::ranges::count(members.unwitnessed_voters(), *learner) == 0) {
      members.add_unwitnessed_voters(*learner);
    }
    std::ranges::sort(voters);
  } else {
    const std::optional<NodeId> successor = FindCaughtUpTarget(/*is_voter=*/true);
    if (successor && !std::ranges::binary_search(members.target(), config_.self)) {
      TransferLeadership(*successor);
    }
    return;
  }
  if (IsStepSafe(members)) ProposeMembers(std::move(members));
}

// True if `node` can vote, and stores the last list and what was committed at most
// kCatchUpIntervalTicks ago.
bool Raft::IsCaughtUp(NodeId node) const {
  const auto position = followers_.find(node);
  if (position == followers_.end()) return false;
  const Progress& progress = position->second;
  return progress.is_active && progress.CanStoreEntries() &&
         progress.match_index >= catch_up_index_;
}

// True if `node` could take over the leadership once it has caught up.
bool Raft::CanSucceed(NodeId node) const {
  const auto position = followers_.find(node);
  if (position == followers_.end() || !IsVoter(GetMembers(), node)) return false;
  const Progress& progress = position->second;
  // It would step down at once, and may choose this member again.
  if (progress.is_storage_degraded && !is_stopping_ && !IsStorageDegraded()) return false;
  if (progress.IsReadStalled() && !is_stopping_) return false;
  // A new leader has not heard from every follower yet.
  return progress.CanStoreEntries() && (progress.is_active || progress.boot_nonce == 0) &&
         !progress.is_stopping;
}

std::optional<NodeId> Raft::FindCaughtUpTarget(bool is_voter) const {
  for (const NodeId node : GetMembers().target()) {
    if ((is_voter ? CanSucceed(node) : !IsVoter(GetMembers(), node)) && IsCaughtUp(node) &&
        !followers_.at(node).is_storage_degraded) {
      return node;
    }
  }
  return std::nullopt;
}

// A voter leaves only after its replacement has joined, and only if the others can commit without
// it. A failed one leaves first.
std::optional<NodeId> Raft::FindRemovableVoter() const {
  const wire::LogMembers& members = GetMembers();
  if (members.voters_size() <= members.target_size()) return std::nullopt;
  const auto caught_up_count =
      1 + std::ranges::count_if(members.voters(), [this](NodeId node) { return IsCaughtUp(node); });
  std::optional<NodeId> result;
  for (const NodeId node : members.voters()) {
    if (node == config_.self || std::ranges::binary_search(members.target(), node)) continue;
    const bool keeps_majority =
        2 * (caught_up_count - IsCaughtUp(node)) > members.voters_size() - 1;
    if (keeps_majority && (!result || !IsCaughtUp(node))) result = node;
  }
  return result;
}

void Raft::TransferLeadership(NodeId successor) {
  if (!transfer_ && CanSucceed(successor) && IsCaughtUp(successor)) {
    transfer_ = Transfer{.successor = successor, .timeout_ticks = kMinTransferTimeoutTicks};
  }
}

// A disk that hangs is reported only after seconds, but its member stores no further entry.
void Raft::TransferToBestSuccessor() {
  std::vector<NodeId> voters = GetActiveMembers();
  std::erase(voters, config_.self);
  std::ranges::stable_sort(voters, std::greater(), [this](NodeId voter) {
    const Progress& progress = followers_.at(voter);
    return std::tuple(!progress.is_storage_degraded, !progress.IsReadStalled(),
                      progress.match_index);
  });
  for (const NodeId voter : voters) TransferLeadership(voter);
}

bool Raft::IsHandOverPending() const {
  if (!IsLeader()) return role_ == RaftRole::kCandidate || uptime_ticks_ < redirect_end_tick_;
  return !IsQuorumStalled() &&
         std::ranges::any_of(GetMembers().voters(), std::bind_front(&Raft::CanSucceed, this));
}

// The timeout follows the duration of the commit, or no transfer would complete on slow disks. The
// successor gets that duration again, since its syncs are not in phase with the majority's.
void Raft::AdvanceTransferTimer() {
  if (IsTransferringLeadership() && !transfer_->is_sent && commit_index_ < log_.GetLastIndex()) {
    transfer_->timeout_ticks =
        std::min(kMinTransferTimeoutTicks + 2 * transfer_->elapsed_ticks, kMaxTransferTimeoutTicks);
  }
  // A successor that is stopping has refused, so another one can be asked at once.
  const auto successor = followers_.find(transfer_->successor);
  if (++transfer_->elapsed_ticks >= transfer_->timeout_ticks + kTransferBackoffTicks ||
      (successor != followers_.end() && successor->second.is_stopping)) {
    transfer_.reset();
  }
}

bool Raft::IsTransferringLeadership() const {
  return transfer_ && transfer_->elapsed_ticks < transfer_->timeout_ticks;
}

// It waits for the commit of the whole log, so that no request is left with an unknown outcome.
void Raft::ContinueTransfer(NodeId follower, Progress& progress) {
  if (!IsTransferringLeadership() || transfer_->successor != follower || transfer_->is_sent ||
      std::min(commit_index_, progress.match_index) < log_.GetLastIndex()) {
    return;
  }
  AddAppendRequest(follower, progress).set_starts_election(true);
  transfer_->is_sent = true;
  transfer_->timeout_ticks =
      std::max(transfer_->timeout_ticks, transfer_->elapsed_ticks + kMinTransferTimeoutTicks);
}

}  // namespace spantree
