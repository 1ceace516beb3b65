#include "cluster/history/witness_table.h"

#include <algorithm>

namespace spantree {

bool IsListedOrSilentlyRemoved(const wire::Placement& placement, NodeId node) {
  return FindNode(placement, node) || std::ranges::count(placement.silent_removal_ids(), node) > 0;
}

void WitnessTable::StartInterval(const wire::Placement& placement,
                                 TimePoint confirmation_deadline) {
  const auto is_removed = [&](const auto& entry) { return !FindNode(placement, entry.first); };
  std::erase_if(evidence_, is_removed);
  const auto is_absent = [&](NodeId node) { return !IsListedOrSilentlyRemoved(placement, node); };
  std::erase_if(stored_removals_, is_absent);
  std::erase_if(confirmation_deadlines_, [&](const auto& entry) { return is_absent(entry.first); });
  for (const NodeId node : placement.silent_removal_ids()) {
    confirmation_deadlines_.try_emplace(node, confirmation_deadline);
  }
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

void WitnessTable::UpdateSilentRemovals(const wire::Placement& placement, wire::Placement& next,
                                        TimePoint confirmation_deadline) {
  if (are_counted_removals_stored_) next.clear_silent_removal_count();
  next.clear_silent_removal_ids();
  for (const NodeId node : placement.silent_removal_ids()) {
    if (!stored_removals_.contains(node)) next.add_silent_removal_ids(node);
  }
  for (const wire::NodeInfo& node : placement.nodes()) {
    if (node.id() >= GetEstablishedIdLimit(placement) || FindNode(next, node.id())) continue;
    next.add_silent_removal_ids(node.id());
    confirmation_deadlines_[node.id()] = confirmation_deadline;
  }
}

void WitnessTable::RecordStoredRemovals(const wire::Placement& placement) {
  are_counted_removals_stored_ = true;
  for (const NodeId node : placement.silent_removal_ids()) stored_removals_.insert(node);
}

uint32_t WitnessTable::CountSilentRemovals(const wire::Placement& placement) const {
  const auto is_unstored = [this](NodeId node) { return !stored_removals_.contains(node); };
  return (are_counted_removals_stored_ ? 0 : placement.silent_removal_count()) +
         std::ranges::count_if(placement.silent_removal_ids(), is_unstored);
}

bool WitnessTable::IsConfirmationPending(const wire::Placement& placement, TimePoint now) const {
  return std::ranges::any_of(placement.silent_removal_ids(), [&](NodeId node) {
    const auto entry = confirmation_deadlines_.find(node);
    return entry != confirmation_deadlines_.end() && now < entry->second;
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
