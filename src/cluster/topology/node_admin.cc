#include "cluster/topology/node_admin.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/topology/protocol_upgrade.h"
#include "raft/members.h"

namespace spantree {
namespace {

// A recovery can give the forest role to a survivor that has too little memory for it.
bool CannotHoldForest(const wire::Placement& placement, NodeId node, const ClusterHealth& health) {
  const wire::ReplicaSet& forest = placement.forest();
  const ReplicaCondition condition = health.get_condition({node, ServiceKind::kForest}, Slot());
  return FindNode(placement, node)->has_fixed_roles() && !FindReplica(forest, node) &&
         (condition.is_healthy || condition.is_stalled) &&
         GetFreeBytesForForest(placement, node, condition) <
             GetReplicaBytes(forest, ServiceKind::kForest, Slot(), health.get_condition);
}

std::optional<std::string> CheckReplicaCounts(const wire::Placement& current,
                                              const wire::Placement& next,
                                              const ClusterHealth& health) {
  for (const RoleName& role : kRoleNames) {
    for (const bool counts_failed_nodes : {true, false}) {
      const auto count_nodes = [&](const wire::Placement& placement) -> size_t {
        return std::ranges::count_if(FindNodes(placement, role.member), [&](NodeId node) {
          if (role.member == &NodeRoles::forest && !GetRoles(*FindNode(next, node)).forest &&
              CannotHoldForest(current, node, health)) {
            return false;
          }
          return counts_failed_nodes || health.get_health(node) == NodeHealth::kHealthy;
        });
      };
      const size_t required_count = std::min(kReplicaCount, count_nodes(current));
      if (count_nodes(next) >= required_count) continue;
      return fmt::format("{} {}nodes would remain for the role {}, which needs {} replicas",
                         count_nodes(next), counts_failed_nodes ? "" : "running ", role.name,
                         required_count);
    }
  }
  return std::nullopt;
}

// A replica that loads has reported only a part of its memory. So until one replica of a set has
// loaded, the set counts as larger than any node. A set that no node is loading keeps its size,
// since its repair may need the change.
ClusterHealth AssumeLargeLoadingReplicas(const wire::Placement& placement, ClusterHealth health) {
  constexpr uint64_t kLargeReplicaBytes = uint64_t{1} << 48;
  const auto is_loading = [](const ReplicaCondition& condition) {
    return condition.is_healthy && !condition.is_waiting;
  };
  std::set<std::pair<ServiceKind, Slot>> loading_sets;
  VisitReplicaSets(
      placement, [&](const wire::ReplicaSet& replicas, ServiceKind service, Slot slot) {
        const auto get_condition = [&](NodeId node) {
          return health.get_condition({node, service}, slot);
        };
        if (std::ranges::none_of(replicas.nodes(), &ReplicaCondition::is_serving, get_condition) &&
            std::ranges::any_of(replicas.nodes(), is_loading, get_condition)) {
          loading_sets.emplace(service, slot);
        }
      });
  health.get_condition = [loading_sets = std::move(loading_sets),
                          get_condition = health.get_condition](Address address, Slot slot) {
    ReplicaCondition condition = get_condition(address, slot);
    if (loading_sets.contains({address.service, slot})) condition.memory_bytes = kLargeReplicaBytes;
    return condition;
  };
  return health;
}

void ApplyAction(const wire::AdminRequest& request, wire::NodeInfo& node) {
  if (request.action() == wire::AdminRequest::SET_ROLES) {
    node.set_state(wire::NodeInfo::ACTIVE);
    node.set_has_fixed_roles(request.has_role_mask());
    if (request.has_role_mask()) node.set_role_mask(request.role_mask());
  } else if (request.action() == wire::AdminRequest::REMOVE) {
    node.set_state(wire::NodeInfo::REMOVING);
  } else if (request.action() == wire::AdminRequest::DRAIN &&
             node.state() == wire::NodeInfo::ACTIVE) {
    node.set_state(wire::NodeInfo::DRAINING);
  }
}

bool IsClusterSettled(const wire::Placement& placement, const ClusterHealth& health) {
  for (const Slot slot : ListSlots(placement)) {
    if (!IsSettled(FindSlotReplicas(placement, slot), ServiceKind::kShard, slot,
                   health.get_condition)) {
      return false;
    }
  }
  // A node that has not reported yet may still be given replicas.
  for (const NodeId node : FindNodes(placement, &NodeRoles::shard)) {
    if (!health.get_condition({node, ServiceKind::kShard}, Slot()).is_healthy) return false;
  }
  for (const NodeId node : GetLogMembers(placement)) {
    if (health.get_health(node) != NodeHealth::kHealthy) return false;
  }
  wire::Placement next = placement;
  PlanNextMap(next, health, /*starts_moves=*/true);
  return IsSettled(placement.forest(), ServiceKind::kForest, Slot(), health.get_condition) &&
         HasAllHomeNodes(placement) && !IsChangingSlotCount(placement) &&
         placement.resize_backoff().cause().empty() && placement.log_members().target().empty() &&
         GetLogMembers(placement) == FindNodes(placement, &NodeRoles::log) &&
         next.SerializeAsString() == placement.SerializeAsString();
}

}  // namespace

Result<wire::Placement> ApplyAdminRequest(const wire::Placement& placement,
                                          const wire::AdminRequest& request,
                                          const ClusterHealth& health) {
  if (request.action() == wire::AdminRequest::FINALIZE_UPGRADE) {
    return FinalizeUpgrade(placement, request.protocol_version());
  }
  for (const NodeId node : request.nodes()) {
    const bool was_member = node < placement.next_node_id();
    if (FindNode(placement, node) ||
        (was_member && request.action() == wire::AdminRequest::REMOVE)) {
      continue;
    }
    return Error{wire::NOT_FOUND, fmt::format("node {} {}", node,
                                              was_member ? "has been removed" : "does not exist")};
  }
  if (request.base_revision() > placement.revision()) {
    return Error{wire::INVALID_ARGUMENT,
                 fmt::format("revision={} is above the current revision {} of the node list",
                             request.base_revision(), placement.revision())};
  }
  wire::Placement next = placement;
  bool changes_nodes = false;
  for (wire::NodeInfo& node : *next.mutable_nodes()) {
    if (std::ranges::count(request.nodes(), node.id()) == 0) continue;
    const std::string previous = node.SerializeAsString();
    ApplyAction(request, node);
    const bool is_changed = node.SerializeAsString() != previous;
    changes_nodes |= is_changed;
    if (!request.has_base_revision()) continue;
    if (node.admin_revision() > request.base_revision()) {
      if (!is_changed) continue;
      return Error{wire::CONFLICT,
                   fmt::format("another request has changed node {} since revision {} of the node "
                               "list; check the list, and repeat the command if it still applies",
                               node.id(), request.base_revision())};
    }
    // A request that changes nothing still cancels an earlier one that is delayed.
    node.set_admin_revision(placement.revision() + 1);
  }
  if (!changes_nodes) return next;
  PlanRoles(next, health);
  std::optional<std::string> cause = CheckReplicaCounts(placement, next, health);
  if (!cause) cause = CheckMemory(next, health);
  if (cause) return Error{wire::INVALID_ARGUMENT, *cause + "; add a node first"};
  if (CheckMemory(next, AssumeLargeLoadingReplicas(placement, health))) {
    return Error{wire::UNAVAILABLE,
                 "the memory that this change needs is unknown while all replicas of the forest or "
                 "of a slot are loading; repeat it once they serve"};
  }
  return next;
}

wire::NodeList ListNodes(const wire::Placement& placement, const ClusterHealth& health) {
  std::vector<uint32_t> slot_counts(placement.next_node_id());
  std::vector<uint32_t> primary_counts(placement.next_node_id());
  for (const wire::ReplicaSet& replicas : placement.slots()) {
    for (const NodeId node : replicas.nodes()) ++slot_counts[node];
    ++primary_counts[replicas.nodes(0)];
  }
  wire::NodeList list;
  list.set_revision(placement.revision());
  list.set_protocol_version(GetProtocolVersion(placement));
  *list.mutable_removed_nodes() = placement.removed_nodes();
  list.set_is_settled(IsClusterSettled(placement, health));
  for (const wire::NodeInfo& node : placement.nodes()) {
    wire::NodeList::Entry& entry = *list.add_entries();
    *entry.mutable_node() = node;
    entry.set_is_log_member(IsLogMember(placement.log_members(), node.id()));
    entry.set_has_forest(FindReplica(placement.forest(), node.id()).has_value());
    entry.set_slot_count(slot_counts[node.id()]);
    entry.set_primary_count(primary_counts[node.id()]);
    const NodeRoles roles = GetRoles(node);
    if (roles != NodeRoles()) {
      entry.set_is_healthy(
          health.get_health(node.id()) == NodeHealth::kHealthy &&
          !health.get_condition({node.id(), ServiceKind::kForest}, Slot()).is_stalled &&
          !health.get_condition({node.id(), ServiceKind::kShard}, Slot()).is_stalled);
    }
    if (roles.forest != entry.has_forest() || (!roles.shard && entry.slot_count() > 0)) {
      list.set_is_settled(false);
    }
  }
  return list;
}

}  // namespace spantree
