// Prefix sums along a linked list, on the compute threads (Helman and JaJa's list ranking).
#pragma once

#include <cstdint>
#include <span>

namespace spantree {

struct ListNode {
  static constexpr uint32_t kUnreached = UINT32_MAX;

  uint64_t value;
  uint32_t next;
  uint32_t sublist = kUnreached;  // Set by RankList.

  bool IsReached() const { return sublist != kUnreached; }
};

// The `next` indexes must be a permutation. The list starts at node 0 and ends before it returns
// there. Replaces each value on it with the sum of the values before it, and returns their total.
// The nodes of other cycles are not reached, and their values become arbitrary.
uint64_t RankList(std::span<ListNode> nodes);

}  // namespace spantree
