#include "cluster/control/generation_table.h"

#include "cluster/topology/node_table.h"

namespace spantree {

void GenerationTable::AddReport(const wire::ServiceReport& report, TimePoint expiry_time) {
  for (const wire::RecoveredNode& each : report.recovered_nodes()) {
    successor_contacts_[each.node()] = {each.node(), each.generation_id(), expiry_time};
  }
  if (report.has_competing_generation_id()) {
    competing_contact_ = {report.node(), report.competing_generation_id(), expiry_time};
  }
}

void GenerationTable::UpdateMap(wire::Placement& placement,
                                const std::function<bool(NodeId)>& is_reachable,
                                TimePoint now) const {
  std::map<NodeId, uint64_t> generation_ids;
  for (const wire::RecoveredNode& each : placement.recovered_nodes()) {
    generation_ids[each.node()] = each.generation_id();
  }
  for (const auto& [node, contact] : successor_contacts_) {
    if (now < contact.expiry_time) generation_ids.try_emplace(node, contact.generation_id);
  }
  placement.clear_recovered_nodes();
  for (const auto& [node, generation_id] : generation_ids) {
    if (!FindNode(placement, node) || is_reachable(node)) continue;
    wire::RecoveredNode& entry = *placement.add_recovered_nodes();
    entry.set_node(node);
    entry.set_generation_id(generation_id);
  }
}

std::optional<std::string> GenerationTable::DescribeCompetingGeneration(TimePoint now) const {
  if (now >= competing_contact_.expiry_time) return std::nullopt;
  return fmt::format(
      "generation {} of this cluster still has a leader, and lists the address of node {}. It may "
      "have acknowledged writes that this generation lacks; export them, and then stop its nodes",
      competing_contact_.generation_id, competing_contact_.node);
}

}  // namespace spantree
