#include "forest/list_ranking.h"

#include <array>
#include <utility>

#include "graph/parallel_algorithms.h"

namespace spantree {
namespace {

// Sublist s starts at node s * kHeadSpacing, and ends before the next such node.
constexpr uint32_t kHeadSpacing = 64;

// Ranks the nodes of the sublists [begin, end) from their heads, and sets the sum and the successor
// of each sublist. Several sublists advance in turns, so that their cache misses overlap.
void RankSublists(std::span<ListNode> nodes, uint32_t begin, uint32_t end,
                  std::span<ListNode> sublists) {
  std::array<ListNode, 32> cursors;
  for (size_t cursor_count = 0; cursor_count > 0 || begin < end;) {
    for (; cursor_count < cursors.size() && begin < end; ++begin) {
      cursors[cursor_count++] = {0, begin * kHeadSpacing, begin};
    }
    for (auto [sum, index, sublist] : std::span(cursors).first(std::exchange(cursor_count, 0))) {
      ListNode& node = nodes[index];
      node.sublist = sublist;
      sum += std::exchange(node.value, sum);
      if (node.next % kHeadSpacing == 0) {
        sublists[sublist] = {sum, node.next / kHeadSpacing};
      } else {
        __builtin_prefetch(&nodes[node.next], 1);
        cursors[cursor_count++] = {sum, node.next, sublist};
      }
    }
  }
}

}  // namespace

uint64_t RankList(std::span<ListNode> nodes) {
  UninitializedVector<ListNode> sublists((nodes.size() + kHeadSpacing - 1) / kHeadSpacing);
  IndexRanges(sublists.size(), kScanGrainSize / kHeadSpacing)
      .VisitRanges(
          [&](size_t, size_t begin, size_t end) { RankSublists(nodes, begin, end, sublists); });
  uint64_t total = 0;
  for (uint32_t index = 0; !sublists[index].IsReached(); index = sublists[index].next) {
    sublists[index].sublist = index;
    total += std::exchange(sublists[index].value, total);
  }
  ForEachIndex(nodes.size(), [&](size_t index) {
    ListNode& node = nodes[index];
    if (!node.IsReached()) return;
    node.value += sublists[node.sublist].value;
    node.sublist = sublists[node.sublist].sublist;
  });
  return total;
}

}  // namespace spantree
