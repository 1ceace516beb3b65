#include "cluster/history/witness_table.h"

#include <fmt/format.h>

#include <algorithm>

namespace spantree {
namespace {

size_t GetMajoritySize(size_t established_count, size_t removed_count) {
  return established_count == 1 ? 1 : (established_count + removed_count) / 2 + 1;
}

}  // namespace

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
  for (const wire::NodeInfo& node : placement.nodes()) {
    // If all established nodes have been removed, the oldest other node replaces them.
    if (node.id() >= GetEstablishedIdLimit(placement) && !reports.empty()) break;
    reports.push_back(&evidence_[node.id()]);
  }
  const size_t majority_size = GetMajoritySize(reports.size(), removed_count);
  if (majority_size > reports.size()) return {};
  // Such a replacement is no sole established node.
  if (removed_count > 0 && placement.nodes(0).id() >= GetEstablishedIdLimit(placement)) return {};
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

bool WitnessTable::HasRemainingMajority(const wire::Placement& placement) const {
  const auto is_established = [&](const wire::NodeInfo& node) {
    return node.id() < GetEstablishedIdLimit(placement);
  };
  const uint32_t removed_count = CountSilentRemovals(placement);
  const size_t established_count = std::ranges::count_if(placement.nodes(), is_established);
  return removed_count == 0 ||
         established_count >= GetMajoritySize(established_count, removed_count);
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

std::string WitnessTable::DescribeMissingWitnesses(const wire::Placement& placement,
                                                   uint64_t commit_index) const {
  std::vector<NodeId> lagging_nodes;
  for (const auto& [node, evidence] : evidence_) {
    if (node < GetEstablishedIdLimit(placement) && evidence.commit_index() <= commit_index) {
      lagging_nodes.push_back(node);
    }
  }
  std::string text = "a change of the log members needs a majority of all nodes";
  if (!lagging_nodes.empty()) {
    text += fmt::format("; start the nodes {}, with an empty data directory if the disk is lost",
                        fmt::join(lagging_nodes, ", "));
  }
  const std::set<NodeId> removed_nodes(placement.silent_removal_ids().begin(),
                                       placement.silent_removal_ids().end());
  if (!removed_nodes.empty()) {
    text += fmt::format(
        "; start the removed nodes {} on their own data directories, since they count until they "
        "confirm their removal",
        fmt::join(removed_nodes, ", "));
  }
  return text +
         ". Removing nodes that are down lets only a minority of the log members change. If they "
         "cannot be started, stop the cluster and use `spantree recover`";
}

}  // namespace spantree
