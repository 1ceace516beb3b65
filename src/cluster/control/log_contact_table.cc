#include "cluster/control/log_contact_table.h"

namespace spantree {

void LogContactTable::ProbeNodes(const wire::Placement& placement) {
  // A node whose log disk hangs or is full would otherwise get the role back.
  std::vector<NodeId> nodes;
  for (const wire::NodeInfo& node : placement.nodes()) {
    if (GetRoles(node).log || outages_.GetDuration({node.id(), ServiceKind::kLog}) > Duration()) {
      nodes.push_back(node.id());
    }
  }
  std::erase_if(contacts_,
                [&](const auto& entry) { return !std::ranges::binary_search(nodes, entry.first); });
  // A stall that leaves no majority is not the fault of one member, so it starts no timeout.
  const auto& voters = context_.members.voters();
  const auto stalled_count = std::ranges::count_if(voters, [this](NodeId node) {
    return context_.IsStalledMember(node) && context_.IsActiveMember(node);
  });
  const bool is_stall_shared = 2 * stalled_count >= voters.size();
  for (const NodeId node : nodes) {
    contacts_.try_emplace(node,
                          Contact{context_.now - outages_.GetDuration({node, ServiceKind::kLog})});
    if (is_stall_shared && context_.IsActiveMember(node)) contacts_.at(node).time = context_.now;
    if (context_.IsStalledMember(node) || context_.IsActiveMember(node)) {
      RecordContact(node, !context_.IsStalledMember(node));
    } else {
      context_.AddAction(ProbeLogNodeAction{node});
    }
  }
}

void LogContactTable::RecordContact(NodeId node, bool is_responding) {
  const auto entry = contacts_.find(node);
  if (entry == contacts_.end()) return;
  entry->second.is_responding = is_responding;
  if (is_responding) entry->second.time = context_.now;
}

void LogContactTable::ShortenOutages(Duration duration) {
  for (auto& [node, contact] : contacts_) {
    contact.time = std::min(contact.time + duration, context_.now);
  }
}

std::optional<NodeHealth> LogContactTable::FindHealth(NodeId node) const {
  const auto entry = contacts_.find(node);
  if (entry == contacts_.end()) return std::nullopt;
  const auto& [time, is_responding] = entry->second;
  if (is_responding == true) return NodeHealth::kHealthy;
  const bool has_timed_out =
      is_responding.has_value() && context_.now - time > context_.options.replacement_timeout;
  return has_timed_out ? NodeHealth::kFailed : NodeHealth::kUnknown;
}

std::vector<NodeId> LogContactTable::ListRespondingNodes() const {
  std::vector<NodeId> nodes = context_.status.active_members;
  for (const auto& [node, contact] : contacts_) {
    if (contact.is_responding == true) nodes.push_back(node);
  }
  return nodes;
}

OutageTable::Outages LogContactTable::ListOutages() const {
  OutageTable::Outages outages;
  for (const auto& [node, contact] : contacts_) {
    if (contact.is_responding == true) continue;
    outages[{node, ServiceKind::kLog}] = context_.now - contact.time;
  }
  return outages;
}

}  // namespace spantree
