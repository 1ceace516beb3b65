#include "cluster/history/witness_table.h"

#include <algorithm>

namespace spantree {

void WitnessTable::StartInterval(const wire::Placement& placement) {
  const auto is_removed = [&](const auto& entry) { return !FindNode(placement, entry.first); };
  std::erase_if(evidence_, is_removed);
}

wire::StoredEvidence WitnessTable::ComputeMajorityEvidence(const wire::Placement& placement,
                                                           uint32_t removed_count) {
  std::vector<const wire::StoredEvidence*> reports;
  size_t remaining_count = 0;
  for (const wire::NodeInfo& node : placement.nodes()) {
    // If all established nodes have been removed, the oldest other node replaces them.
    if (node.id() >= GetEstablishedIdLimit(placement) && !reports.empty()) break;
    reports.push_back(&evidence_[node.id()]);
    remaining_count += node.state() != wire::NodeInfo::REMOVING;
  }
  const size_t majority_size = std::max(
      reports.size() / 2 + 1, std::min((reports.size() + removed_count) / 2 + 1, remaining_count));
  const auto get_majority_value = [&](auto field) {
    std::ranges::sort(reports, std::greater(), field);
    return std::invoke(field, reports[majority_size - 1]);
  };
  wire::StoredEvidence result;
  result.set_commit_index(get_majority_value(&wire::StoredEvidence::commit_index));
  result.set_next_node_id(get_majority_value(&wire::StoredEvidence::next_node_id));
  result.set_placement_revision(get_majority_value(&wire::StoredEvidence::placement_revision));
  return result;
}

void WitnessTable::RecordRemovals(const wire::Placement& placement, const wire::Placement& next,
                                  TimePoint confirmation_deadline) {
  if (!inherited_removal_count_) inherited_removal_count_ = CountSilentRemovals(placement);
  for (const wire::NodeInfo& node : placement.nodes()) {
    if (node.id() >= GetEstablishedIdLimit(placement) || FindNode(next, node.id())) continue;
    confirmation_deadlines_[node.id()] = confirmation_deadline;
  }
}

void WitnessTable::RecordStoredRemovals(const wire::Placement& placement) {
  stored_removal_revision_ = placement.last_removal_revision();
  if (inherited_removal_count_) inherited_removal_count_ = 0;
  std::erase_if(confirmation_deadlines_,
                [&](const auto& entry) { return !FindNode(placement, entry.first); });
}

// Recounts instead of subtracting from the map's count, which may already reflect a confirmation.
uint32_t WitnessTable::CountSilentRemovals(const wire::Placement& placement) const {
  if (placement.last_removal_revision() <= stored_removal_revision_) return 0;
  if (!inherited_removal_count_) return placement.silent_removal_count();
  const auto is_removed = [&](const auto& entry) { return !FindNode(placement, entry.first); };
  return *inherited_removal_count_ + std::ranges::count_if(confirmation_deadlines_, is_removed);
}

bool WitnessTable::IsConfirmationPending(const wire::Placement& placement, TimePoint now) const {
  return std::ranges::any_of(confirmation_deadlines_, [&](const auto& entry) {
    return now < entry.second && !FindNode(placement, entry.first);
  });
}

bool WitnessTable::IsRemovalUnstored(const wire::Placement& placement) const {
  uint64_t revision = 0;
  for (const NodeId voter : placement.log_members().voters()) {
    const auto entry = evidence_.find(voter);
    if (entry != evidence_.end()) revision = std::max(revision, entry->second.placement_revision());
  }
  return revision != 0 && revision < placement.last_removal_revision();
}

std::vector<NodeId> WitnessTable::ListLaggingNodes(const wire::Placement& placement,
                                                   uint64_t commit_index) const {
  std::vector<NodeId> nodes;
  for (const auto& [node, evidence] : evidence_) {
    if (node < GetEstablishedIdLimit(placement) && evidence.commit_index() <= commit_index) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

}  // namespace spantree
