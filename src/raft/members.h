// Queries on a member list of the log.
#pragma once

#include <algorithm>
#include <vector>

#include "io/runtime.h"

namespace spantree {

// A recovery may lose revisions of the list and of the cluster map, so the next ones skip ahead.
inline constexpr int kRevisionBitsPerRecovery = 32;

// `founders` is in ascending order.
inline wire::LogMembers MakeFoundingMembers(const std::vector<NodeId>& founders) {
  wire::LogMembers members;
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

}  // namespace spantree
