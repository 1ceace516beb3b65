// The common setup of scripted Raft schedules.
#pragma once

#include <gmock/gmock.h>

#include "log/raft_group.h"

namespace spantree {

inline constexpr NodeId kA = 0;
inline constexpr NodeId kB = 1;
inline constexpr NodeId kC = 2;
inline constexpr NodeId kD = 3;
inline constexpr NodeId kE = 4;
inline constexpr NodeId kF = 5;

// A group that A leads, with all founders active.
inline RaftGroup StartGroup(size_t founder_count, size_t spare_count = 0,
                            uint32_t max_lost_disk_count = 0) {
  RaftGroup group(founder_count, /*seed=*/0, spare_count, max_lost_disk_count);
  const std::set<NodeId> founders(group.members().begin(), group.members().begin() + founder_count);
  EXPECT_TRUE(group.Elect(kA, founders));
  group.RunTicks(founders, 2);
  EXPECT_THAT(group.GetRaft(kA).GetActiveMembers(), testing::ElementsAreArray(founders));
  return group;
}

inline bool HasLeader(RaftGroup& group, const std::set<NodeId>& nodes) {
  return std::ranges::any_of(nodes, [&](NodeId node) { return group.GetRaft(node).IsLeader(); });
}

}  // namespace spantree
