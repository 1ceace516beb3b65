// Decides whether the votes of a recovery election suffice. Any voter may have restarted from an
// old disk, so the election must hear an intact voter of every majority even if
// GetMaxLostDiskCount of those that it hears have lost their disks. docs/log.md has the argument.
#pragma once

#include <map>
#include <set>

#include "raft/members.h"

namespace spantree {

struct Vote {
  uint64_t boot_nonce = 0;
  bool is_active = false;  // It counts in an ordinary election.
  wire::VoteResponse response;
};
using VoteMap = std::map<NodeId, Vote>;

// What the rest of the cluster needs to know of a complete quorum.
struct RecoverySummary {
  uint64_t boots_hash = 0;  // Of the boot nonces in the votes.
  // An intact voter would know of any later member list, even if GetMaxLostDiskCount others are
  // undetectable copies.
  bool proves_member_list = false;
};

// Returns how many voters of `members` a recovery election may omit.
size_t GetMaxSilentVoterCount(const wire::LogMembers& members);

// A view of its arguments, which must outlive it.
class RecoveryQuorum {
 public:
  // `members` is the candidate's list. `electors` includes its voters and all keys of `votes`.
  RecoveryQuorum(const wire::LogMembers& members, std::set<NodeId> electors, const VoteMap& votes)
      : members_(members), electors_(std::move(electors)), votes_(votes) {}

  // In ascending order.
  std::vector<NodeId> ListSilentElectors() const;
  // True if all electors have granted their votes.
  bool IsUnanimous() const { return votes_.size() == electors_.size() && !HasRefusal(); }
  bool IsComplete() const;
  RecoverySummary Summarize() const;

 private:
  bool HasRefusal() const;
  size_t GetMaxSilentCount() const;
  // The most voters that a majority can omit.
  size_t GetMinoritySize() const { return (members_.voters_size() - 1) / 2; }
  size_t CountVoters(bool (*predicate)(const wire::VoteResponse&)) const;

  const wire::LogMembers& members_;
  std::set<NodeId> electors_;
  const VoteMap& votes_;
};

}  // namespace spantree
