#include "cluster/epoch/merge_plan.h"

#include <algorithm>

namespace spantree {

MergePlan::MergePlan(const std::map<Slot, NodeId>& primaries, size_t max_member_count) {
  if (max_member_count < kMinMemberCount) return;
  merges_.resize((primaries.size() + max_member_count - 1) / max_member_count);
  size_t index = 0;
  for (const auto& [slot, node] : primaries) {
    wire::MergeMembers& members = merges_[index++ * merges_.size() / primaries.size()];
    members.add_slots(slot.value);
    members.add_nodes(node);
  }
  std::erase_if(merges_, [](const wire::MergeMembers& members) {
    return std::cmp_less(members.slots_size(), kMinMemberCount);
  });
}

const wire::MergeMembers* MergePlan::FindMembers(Slot slot, NodeId node) const {
  for (const wire::MergeMembers& members : merges_) {
    for (int rank = 0; rank < members.slots_size(); ++rank) {
      if (members.slots(rank) == slot.value && members.nodes(rank) == node) return &members;
    }
  }
  return nullptr;
}

// A slot has up to one link per cut, and a merge leaves up to 1.5. Its steps take as long as the
// cell needs for 2.5 links per cut (journal/tree-burst-path.md).
uint64_t MergePlan::EstimateSavedLinks(uint64_t cut_count) const {
  constexpr int kBreakEvenMemberCount = 4;
  uint64_t link_count = 0;
  for (const wire::MergeMembers& members : merges_) {
    link_count += cut_count * std::max(members.slots_size() - kBreakEvenMemberCount, 0);
  }
  return link_count;
}

}  // namespace spantree
