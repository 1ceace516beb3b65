#include "raft/recovery_quorum.h"

#include "graph/ids.h"

namespace spantree {
namespace {

bool IsFounder(const wire::VoteResponse& response) { return response.is_founder(); }
bool IsUndamaged(const wire::VoteResponse& response) { return !response.has_lost_entries(); }
bool IsIntact(const wire::VoteResponse& response) {
  return response.has_joined() && IsUndamaged(response);
}

}  // namespace

// The silent voters and the lost disks together must be fewer than a majority. The first election
// and one during a member change need all electors.
size_t GetMaxSilentVoterCount(const wire::LogMembers& members) {
  if (members.max_lost_disk_count() == 0 || members.revision() == 0 || !members.target().empty()) {
    return 0;
  }
  const size_t half_count = members.voters_size() / 2;
  return half_count - std::min(half_count, GetMaxLostDiskCount(members));
}

std::vector<NodeId> RecoveryQuorum::ListSilentElectors() const {
  std::vector<NodeId> silent_electors;
  std::ranges::copy_if(electors_, std::back_inserter(silent_electors),
                       [this](NodeId node) { return !votes_.contains(node); });
  return silent_electors;
}

bool RecoveryQuorum::IsComplete() const {
  if (HasRefusal() || electors_.size() - votes_.size() > GetMaxSilentCount()) return false;
  // Entries that the candidate lacks were not committed if every majority has an intact voter.
  // During a change that includes the majorities of the lists with one voter more or fewer.
  const size_t voter_count = members_.voters_size();
  const size_t min_intact_count =
      members_.target().empty() ? GetMinoritySize() + 1 : voter_count / 2 + 1;
  // Before the first election no disk has joined.
  const bool is_first_election = CountVoters(IsFounder) == voter_count;
  return CountVoters(is_first_election ? IsUndamaged : IsIntact) >= min_intact_count;
}

RecoverySummary RecoveryQuorum::Summarize() const {
  RecoverySummary summary;
  for (const auto& [node, vote] : votes_) {
    summary.boots_hash = MixBits(summary.boots_hash + vote.boot_nonce);
  }
  // Any later change began with a commit by a majority of these same voters.
  summary.proves_member_list =
      members_.target().empty() &&
      CountVoters(IsIntact) > GetMinoritySize() + GetMaxLostDiskCount(members_);
  return summary;
}

bool RecoveryQuorum::HasRefusal() const {
  return std::ranges::any_of(votes_,
                             [](const auto& item) { return !item.second.response.is_granted(); });
}

size_t RecoveryQuorum::GetMaxSilentCount() const {
  return std::ranges::equal(electors_, members_.voters()) ? GetMaxSilentVoterCount(members_) : 0;
}

size_t RecoveryQuorum::CountVoters(bool (*predicate)(const wire::VoteResponse&)) const {
  return std::ranges::count_if(votes_, [&](const auto& item) {
    return IsVoter(members_, item.first) && predicate(item.second.response);
  });
}

}  // namespace spantree
