#include "cluster/topology/roles.h"

#include <algorithm>
#include <climits>
#include <cmath>
#include <map>
#include <set>

namespace spantree {
namespace {

// Roles share nodes only while there are too few. The forest is separated first, because it is on
// the critical path of every epoch and serves the reads.
constexpr size_t kMinNodesForSeparateForest = 6;
constexpr size_t kMinNodesForFiveLogMembers = 7;
constexpr size_t kMinNodesForSeparateLog = 16;
constexpr uint32_t kLargeNodeCoreCount = 8;
// Large nodes have cores for two roles, and the search divides among the shard nodes. So forest and
// log nodes also hold slots, until there are this many shard nodes without them.
constexpr size_t kMinShardsWithoutForestNodes = 8;
constexpr size_t kMinShardsWithoutLogNodes = 40;
// A cell's shard nodes, with a margin for coordinators and spare replicas. A cell of 1,000 nodes
// then has at most 48 peers, of which 21 are not its shard nodes.
constexpr size_t kMaxNodesPerForest = 25;

struct Zone {
  int selected_count = 0;  // For the role that is being assigned.
  int unused_count = 0;    // Of nodes without a role so far.
};

struct Candidate {
  wire::NodeInfo* node;
  Zone* zone;
  NodeHealth health;
  // The memory, rounded to a power of two because equal machines differ slightly, then the cores.
  std::pair<int, int> size;
  NodeRoles previous_roles;
  NodeRoles roles;

  bool IsFixed() const { return node->has_fixed_roles(); }
};

using NodeCountByZone = std::map<std::string_view, size_t>;

// Counts the nodes that can be log members and have not failed.
NodeCountByZone CountLogCandidates(const wire::Placement& placement,
                                   const HealthSource& get_health) {
  NodeCountByZone node_counts;
  for (const wire::NodeInfo& node : placement.nodes()) {
    if (node.state() == wire::NodeInfo::ACTIVE && (!node.has_fixed_roles() || GetRoles(node).log) &&
        get_health(node.id()) != NodeHealth::kFailed) {
      ++node_counts[node.zone()];
    }
  }
  return node_counts;
}

// With three or more zones, a majority of the members must survive the loss of any zone.
bool CanPlaceLogMembers(const NodeCountByZone& node_counts, size_t member_count) {
  const size_t max_per_zone =
      node_counts.size() >= kReplicaCount ? (member_count - 1) / 2 : member_count;
  size_t spread_count = 0;
  for (const auto& [zone, count] : node_counts) spread_count += std::min(count, max_per_zone);
  return spread_count >= member_count;
}

// The log tolerates the loss of any minority of this many disks. No failure lowers it.
size_t GetMinLogMemberCount(const wire::Placement& placement) {
  if (placement.settings().log_member_count() > 0) return placement.settings().log_member_count();
  const size_t node_count =
      std::ranges::count(placement.nodes(), wire::NodeInfo::ACTIVE, &wire::NodeInfo::state);
  const NodeCountByZone node_counts =
      CountLogCandidates(placement, [](NodeId) { return NodeHealth::kHealthy; });
  const bool needs_one_per_zone =
      node_counts.size() >= kReplicaCount && !CanPlaceLogMembers(node_counts, 5);
  return node_count >= kMinNodesForFiveLogMembers && !needs_one_per_zone ? 5 : kReplicaCount;
}

// With one or two further members, the log restarts after a power loss although one is absent.
size_t GetLogMemberCount(const wire::Placement& placement, const HealthSource& get_health) {
  const size_t min_count = GetMinLogMemberCount(placement);
  if (placement.settings().log_member_count() > 0) return min_count;
  const NodeCountByZone node_counts = CountLogCandidates(placement, get_health);
  for (const size_t count : {min_count + 2, min_count + 1}) {
    if (CanPlaceLogMembers(node_counts, count)) return count;
  }
  return min_count;
}

size_t GetForestCount(std::vector<Candidate> candidates, size_t cell_count) {
  const size_t node_count = candidates.size();
  if (node_count <= kReplicaCount) return node_count;
  std::ranges::sort(candidates, std::greater(), &Candidate::size);
  const Candidate& reference = candidates[kReplicaCount - 1];
  // The forest may not fit into the smaller nodes of a mixed cluster.
  const size_t large_count = std::ranges::count_if(
      candidates, [&](const Candidate& each) { return each.size.first >= reference.size.first; });
  // A fraction of the nodes while reads are the limit, then enough for the cells.
  const size_t divisor = reference.node->core_count() >= kLargeNodeCoreCount ? 8 : 4;
  return std::max({kReplicaCount, cell_count, node_count / kMaxNodesPerForest,
                   std::min({large_count, node_count / divisor, 16 + node_count / 44})});
}

// Gives `role` to the candidates with the lowest `get_rank` until `count` nodes have it.
template <class GetRank>
void SelectNodes(std::vector<Candidate>& candidates, bool NodeRoles::* role, size_t count,
                 GetRank get_rank) {
  for (const Candidate& candidate : candidates) candidate.zone->selected_count = 0;
  size_t selected_count = 0;
  std::vector<Candidate*> remaining;
  for (Candidate& candidate : candidates) {
    if (candidate.roles.*role) {
      ++candidate.zone->selected_count;
      ++selected_count;
    } else if (!candidate.IsFixed()) {
      remaining.push_back(&candidate);
    }
  }
  for (; selected_count < count && !remaining.empty(); ++selected_count) {
    Candidate* best =
        std::ranges::min(remaining, {}, [&](const Candidate* each) { return get_rank(*each); });
    if (best->roles == NodeRoles()) --best->zone->unused_count;
    ++best->zone->selected_count;
    best->roles.*role = true;
    std::erase(remaining, best);
  }
}

// The forest may outgrow a node with less memory long before it fills the others.
uint64_t GetMinForestNodeBytes(const std::vector<Candidate>& candidates) {
  std::vector<uint64_t> sizes;
  for (const Candidate& each : candidates) {
    if (!each.IsFixed() || each.roles.forest) sizes.push_back(each.node->memory_bytes());
  }
  if (sizes.size() < kReplicaCount) return 0;
  std::ranges::sort(sizes, std::greater());
  return sizes[kReplicaCount - 1] / 4 * 3;
}

// A failed replica keeps the role, since a shard node substitutes for it until it returns.
// A small node gets it only as one of the first three zones, and while it can hold the forest.
void SelectForests(std::vector<Candidate>& candidates, const wire::Placement& placement,
                   const ForestCapacityCheck& can_hold_forest) {
  const size_t count = GetForestCount(candidates, placement.settings().cell_count());
  const uint64_t min_bytes = GetMinForestNodeBytes(candidates);
  const auto get_rank = [&](bool prefers_new_zone, const Candidate& each) {
    const bool is_usable =
        each.health == NodeHealth::kHealthy ||
        (each.previous_roles.forest &&
         (each.health == NodeHealth::kUnknown ||
          std::ranges::count(placement.forest().home_nodes(), each.node->id()) > 0));
    const bool is_large_enough =
        each.node->memory_bytes() >= min_bytes ||
        (prefers_new_zone && each.zone->selected_count == 0 && can_hold_forest(*each.node));
    const int small_node_rank = is_large_enough ? INT_MIN : -each.size.first;
    return std::tuple(!is_usable, small_node_rank, each.zone->selected_count,
                      each.node->memory_bytes() < min_bytes, -each.size.first, -each.size.second,
                      !each.previous_roles.forest, -each.zone->unused_count,
                      each.previous_roles.log, ~each.node->id());
  };
  // Fixed replicas that share a zone count as one.
  size_t spread_count = kReplicaCount;
  std::set<const Zone*> fixed_zones;
  for (const Candidate& each : candidates) {
    if (each.roles.forest && !fixed_zones.insert(each.zone).second) ++spread_count;
  }
  SelectNodes(candidates, &NodeRoles::forest, std::min(count, spread_count),
              [&](const Candidate& each) { return get_rank(/*prefers_new_zone=*/true, each); });
  SelectNodes(candidates, &NodeRoles::forest, count,
              [&](const Candidate& each) { return get_rank(/*prefers_new_zone=*/false, each); });
}

void SelectLogNodes(std::vector<Candidate>& candidates, size_t count) {
  count += std::ranges::count_if(candidates, [](const Candidate& each) {
    return each.roles.log && each.health >= NodeHealth::kInCrashLoop;
  });
  const bool is_shrinking = std::cmp_greater(
      std::ranges::count_if(candidates,
                            [](const Candidate& each) { return each.previous_roles.log; }),
      count);
  SelectNodes(candidates, &NodeRoles::log, count, [is_shrinking](const Candidate& each) {
    const bool is_member = each.previous_roles.log;
    return std::tuple((!is_member || is_shrinking) && each.health != NodeHealth::kHealthy,
                      each.health == NodeHealth::kFailed, each.health == NodeHealth::kInCrashLoop,
                      each.zone->selected_count, each.roles.forest, !is_member,
                      -each.zone->unused_count, each.node->id());
  });
}

// Otherwise a zone whose only nodes have other roles would hold no copy of the links.
void SelectShardsOfFurtherZones(std::vector<Candidate>& candidates) {
  std::set<const Zone*> zones;
  std::vector<Candidate*> remaining;
  for (Candidate& each : candidates) {
    if (each.roles.shard) zones.insert(each.zone);
    if (!each.IsFixed()) remaining.push_back(&each);
  }
  std::ranges::stable_sort(remaining, {}, [](const Candidate* each) {
    return std::pair(each->roles.forest, !each->previous_roles.shard);
  });
  for (Candidate* each : remaining) {
    if (zones.size() < kReplicaCount && zones.insert(each->zone).second) each->roles.shard = true;
  }
}

// `slot_count` is 0 if the slots follow the shard nodes.
size_t GetMinShardCount(const std::vector<Candidate>& candidates, size_t slot_count) {
  const auto is_large = [](const Candidate& each) {
    return each.node->core_count() >= kLargeNodeCoreCount;
  };
  if (!std::ranges::all_of(candidates, is_large)) return kReplicaCount;
  const size_t other_count = std::ranges::count_if(candidates, [](const Candidate& each) {
    return each.IsFixed() ? each.roles.shard : !each.roles.forest;
  });
  const size_t count =
      std::clamp(other_count, kMinShardsWithoutForestNodes, kMinShardsWithoutLogNodes);
  // A shard node beyond `slot_count` would have no primary, so it would not share the search.
  return slot_count == 0 ? count : std::max(kReplicaCount, std::min(count, slot_count));
}

void SelectShards(std::vector<Candidate>& candidates, size_t slot_count, bool is_count_fixed) {
  for (Candidate& each : candidates) {
    if (each.IsFixed()) continue;
    each.roles.shard = (!each.roles.forest || candidates.size() < kMinNodesForSeparateForest) &&
                       (!each.roles.log || candidates.size() < kMinNodesForSeparateLog);
  }
  SelectShardsOfFurtherZones(candidates);
  // Log nodes keep their slots until there is another node per slot. Otherwise the sixteenth node
  // would move the links of twelve nodes to seven.
  const size_t available_count = std::ranges::count_if(candidates, [](const Candidate& each) {
    return each.roles.shard || (each.previous_roles.shard && !each.roles.forest);
  });
  const size_t count = std::max(GetMinShardCount(candidates, is_count_fixed ? slot_count : 0),
                                std::min(slot_count, available_count));
  SelectNodes(candidates, &NodeRoles::shard, count, [](const Candidate& each) {
    return std::tuple(each.roles.forest, !each.previous_roles.shard, each.zone->selected_count);
  });
}

}  // namespace

void AssignRoles(wire::Placement& placement, const HealthSource& get_health,
                 const ForestCapacityCheck& can_hold_forest) {
  std::map<std::string_view, Zone> zones;
  std::vector<Candidate> candidates;
  for (wire::NodeInfo& node : *placement.mutable_nodes()) {
    if (node.state() != wire::NodeInfo::ACTIVE) {
      SetRoles(node, {});
      continue;
    }
    const NodeRoles roles = node.has_fixed_roles() ? GetRoles(node) : NodeRoles();
    Zone& zone = zones[node.zone()];
    if (!node.has_fixed_roles()) ++zone.unused_count;
    const std::pair<int, int> size(std::lround(std::log2(node.memory_bytes() + 1)),
                                   node.core_count());
    candidates.push_back({&node, &zone, get_health(node.id()), size, GetRoles(node), roles});
  }
  SelectForests(candidates, placement, can_hold_forest);
  SelectLogNodes(candidates, GetLogMemberCount(placement, get_health));
  SelectShards(candidates, placement.slots_size(), placement.settings().slot_count() > 0);
  for (const Candidate& candidate : candidates) SetRoles(*candidate.node, candidate.roles);
}

std::vector<NodeId> ChooseLogMembers(const wire::Placement& placement,
                                     const HealthSource& get_health) {
  std::vector<NodeId> members = FindNodes(placement, &NodeRoles::log);
  const size_t member_count = std::max(kReplicaCount, GetLogMemberCount(placement, get_health));
  while (members.size() > member_count) {
    const auto worst = std::ranges::max_element(members, {}, get_health);
    if (get_health(*worst) < NodeHealth::kInCrashLoop) break;
    members.erase(worst);
  }
  return members;
}

uint32_t ChooseMaxLostDiskCount(const wire::Placement& placement, size_t voter_count) {
  // Fixed roles can ask for more members, and so for more lost disks.
  const size_t fixed_count = std::ranges::count_if(
      placement.nodes(),
      [](const wire::NodeInfo& node) { return node.has_fixed_roles() && GetRoles(node).log; });
  const size_t min_count = std::max(GetMinLogMemberCount(placement), fixed_count);
  return voter_count > min_count ? (min_count - 1) / 2 : 0;
}

bool HasAllLogMembers(const wire::Placement& placement, const wire::LogMembers& members) {
  return members.target().empty() &&
         std::cmp_greater_equal(members.voters_size(),
                                std::min(GetMinLogMemberCount(placement),
                                         FindNodes(placement, &NodeRoles::log).size()));
}

std::vector<NodeRoles> ChooseRoles(size_t node_count, uint32_t core_count,
                                   const wire::ClusterSettings& settings) {
  wire::Placement placement;
  *placement.mutable_settings() = settings;
  for (NodeId id = 0; id < node_count; ++id) {
    wire::NodeInfo& node = *placement.add_nodes();
    node.set_id(id);
    node.set_core_count(core_count);
  }
  AssignRoles(placement, [](NodeId) { return NodeHealth::kHealthy; });
  std::vector<NodeRoles> roles;
  std::ranges::transform(placement.nodes(), std::back_inserter(roles), GetRoles);
  return roles;
}

}  // namespace spantree
