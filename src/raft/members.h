// Queries on a member list of the log.
#pragma once

#include <algorithm>
#include <vector>

#include "io/runtime.h"

namespace spantree {

// A recovery may lose revisions of the list and of the cluster map, so the next ones skip ahead.
inline constexpr int kRevisionBitsPerRecovery = 32;

// `founders` is in ascending order.
inline wire::LogMembers MakeFoundingMembers(const std::vector<NodeId>& founders,
                                            uint32_t max_lost_disk_count = 0) {
  wire::LogMembers members;
  members.set_max_lost_disk_count(max_lost_disk_count);
  members.mutable_voters()->Assign(founders.begin(), founders.end());
  return members;
}

inline bool IsVoter(const wire::LogMembers& members, NodeId node) {
  return std::ranges::binary_search(members.voters(), node);
}

// True for voters and learners.
inline bool IsLogMember(const wire::LogMembers& members, NodeId node) {
  return IsVoter(members, node) || std::ranges::binary_search(members.target(), node);
}

// Returns the voters and learners, in ascending order.
inline std::vector<NodeId> ListLogMembers(const wire::LogMembers& members) {
  std::vector<NodeId> nodes;
  std::ranges::set_union(members.voters(), members.target(), std::back_inserter(nodes));
  return nodes;
}

// Returns the voters that remain once the change in progress, if any, is complete.
inline const auto& GetFinalVoters(const wire::LogMembers& members) {
  return members.target().empty() ? members.voters() : members.target();
}

// True if `members` has these values once the change in progress, if any, is complete.
template <class Voters>
bool IsFinalList(const wire::LogMembers& members, const Voters& voters,
                 uint32_t max_lost_disk_count) {
  return std::ranges::equal(voters, GetFinalVoters(members)) &&
         max_lost_disk_count == members.max_lost_disk_count();
}

// Returns how many lost disks the recovery election and the census allow for: at least 1.
inline size_t GetMaxLostDiskCount(const wire::LogMembers& members) {
  const size_t minority_size = std::max(1, (members.voters_size() - 1) / 2);
  const size_t stored_count = members.max_lost_disk_count();
  return stored_count == 0 ? minority_size : std::min(stored_count, minority_size);
}

}  // namespace spantree
