#include "cluster/history/witness_table.h"

#include <algorithm>

namespace spantree {

wire::StoredEvidence WitnessTable::ComputeMajorityEvidence(const wire::Placement& placement) {
  std::erase_if(evidence_, [&](const auto& entry) { return !FindNode(placement, entry.first); });
  std::vector<const wire::StoredEvidence*> reports;
  for (const wire::NodeInfo& node : placement.nodes()) {
    // If all established nodes have been removed, the oldest other node replaces them.
    if (node.id() >= GetEstablishedIdLimit(placement) && !reports.empty()) break;
    reports.push_back(&evidence_[node.id()]);
  }
  const auto get_majority_value = [&](auto field) {
    std::ranges::sort(reports, std::greater(), field);
    return std::invoke(field, reports[reports.size() / 2]);
  };
  wire::StoredEvidence result;
  result.set_commit_index(get_majority_value(&wire::StoredEvidence::commit_index));
  result.set_next_node_id(get_majority_value(&wire::StoredEvidence::next_node_id));
  return result;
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
