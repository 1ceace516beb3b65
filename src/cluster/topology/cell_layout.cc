#include "cluster/topology/cell_layout.h"

#include <algorithm>
#include <span>

#include "cluster/topology/placement.h"

namespace spantree {
namespace {

// The replicas of a slot are then in different cells.
constexpr size_t kMinCellCount = 3;
// After these a node sends to the log: without its reports, no forest replica could be replaced.
constexpr size_t kMaxParentCount = 8;

using Positions = std::vector<std::optional<NodeId>>;

size_t GetShardRank(const wire::Placement& placement, NodeId node) {
  const std::vector<NodeId> shards = FindNodes(placement, &NodeRoles::shard);
  const auto found = std::ranges::find(shards, node);
  return found == shards.end() ? node : found - shards.begin();
}

size_t CountRequiredCells(const wire::Placement& placement, const ClusterOptions& options) {
  if (const size_t count = placement.settings().cell_count()) return count;
  const size_t shard_count = FindNodes(placement, &NodeRoles::shard).size();
  return std::max<size_t>((shard_count + options.shards_per_cell - 1) / options.shards_per_cell,
                          kMinCellCount);
}

// The candidates without shards. They follow the cells in the order of the home nodes. Such a
// coordinator compacts while the cells work, and they compact while it plans.
size_t CountDedicatedCandidates(const wire::Placement& placement, const ClusterOptions& options) {
  // A parent in the routing tree has too many peers to coordinate, even after a failure.
  if (GetTreeDepth(placement, options) > 1) return 4;
  // Half of the replicas remain for reads.
  const size_t forest_count = placement.forest().home_nodes_size();
  return 2 * (CountRequiredCells(placement, options) + 1) <= forest_count ? 1 : 0;
}

// The forest replicas that may have a job.
std::vector<NodeId> ListEligibleNodes(const wire::ReplicaSet& forest,
                                      const std::set<NodeId>& slow_nodes) {
  const std::vector<NodeId> nodes(forest.nodes().begin(), forest.nodes().end());
  std::vector<NodeId> fast_nodes = nodes;
  std::erase_if(fast_nodes, [&](NodeId node) { return slow_nodes.contains(node); });
  return fast_nodes.empty() ? nodes : fast_nodes;
}

// The holders of the first `count` home positions. One is absent if there is no spare for it.
Positions FillPositions(const wire::ReplicaSet& forest, const std::vector<NodeId>& eligible_nodes,
                        size_t count) {
  const auto homes = std::span(forest.home_nodes().data(), count);
  std::vector<NodeId> spares;
  std::ranges::copy_if(eligible_nodes, std::back_inserter(spares),
                       [&](NodeId node) { return std::ranges::count(homes, node) == 0; });
  Positions positions(count);
  auto spare = spares.begin();
  for (size_t index = 0; index < count; ++index) {
    if (std::ranges::count(eligible_nodes, homes[index]) > 0) {
      positions[index] = homes[index];
    } else if (spare != spares.end()) {
      positions[index] = *spare++;
    }
  }
  return positions;
}

template <class Nodes>
void AppendMissingNodes(const Nodes& nodes, std::vector<NodeId>& output) {
  for (const std::optional<NodeId> node : nodes) {
    if (node && std::ranges::count(output, *node) == 0) output.push_back(*node);
  }
}

// The loss of a zone then costs one failover.
void PreferAnotherZoneSecond(const wire::Placement& placement, std::span<NodeId> nodes) {
  const auto get_zone = [&](NodeId node) -> std::string_view {
    const wire::NodeInfo* info = FindNode(placement, node);
    return info != nullptr ? info->zone() : std::string_view();
  };
  const auto second = std::ranges::find_if(
      nodes, [&](NodeId node) { return get_zone(node) != get_zone(nodes[0]); });
  if (second != nodes.end()) std::rotate(nodes.begin() + 1, second, second + 1);
}

}  // namespace

int GetTreeDepth(const wire::Placement& placement, const ClusterOptions& options) {
  return std::cmp_greater(placement.nodes_size(), options.max_direct_node_count) ? 2 : 1;
}

bool IsChildOfLog(const wire::Placement& placement, const ClusterOptions& options, NodeId node) {
  return GetTreeDepth(placement, options) == 1 || IsHub(placement, node);
}

bool IsHub(const wire::Placement& placement, NodeId node) {
  return FindReplica(placement.forest(), node) ||
         IsServiceActive(placement, {node, ServiceKind::kLog});
}

size_t CountCells(const wire::Placement& placement, const ClusterOptions& options) {
  const size_t forest_count = placement.forest().home_nodes_size();
  if (const size_t count = placement.settings().cell_count()) return std::min(count, forest_count);
  const size_t count =
      std::min(CountRequiredCells(placement, options),
               forest_count - std::min(forest_count, CountDedicatedCandidates(placement, options)));
  return std::min(std::max(count, kMinCellCount), forest_count);
}

size_t CountEpochJobs(const wire::Placement& placement, const ClusterOptions& options) {
  return std::min<size_t>(
      CountCells(placement, options) + CountDedicatedCandidates(placement, options),
      placement.forest().home_nodes_size());
}

size_t CountRequiredForests(const wire::Placement& placement, const ClusterOptions& options) {
  return std::min<size_t>(std::max(CountEpochJobs(placement, options) + 1, kReplicaCount),
                          placement.forest().home_nodes_size());
}

CellLayout::CellLayout(const wire::Placement& placement, const ClusterOptions& options, NodeId self,
                       const std::set<NodeId>& slow_nodes)
    : shard_rank_(GetShardRank(placement, self)) {
  const wire::ReplicaSet& forest = placement.forest();
  const size_t cell_count = CountCells(placement, options);
  const std::vector<NodeId> eligible_nodes = ListEligibleNodes(forest, slow_nodes);
  Positions positions = FillPositions(forest, eligible_nodes, CountEpochJobs(placement, options));
  const auto cells = std::span(positions).first(cell_count);
  AppendMissingNodes(cells, cells_);

  AppendMissingNodes(std::span(positions).subspan(cell_count), takeover_order_);
  candidate_count_ = takeover_order_.empty() ? cells_.size() : takeover_order_.size();
  AppendMissingNodes(cells_, takeover_order_);
  AppendMissingNodes(eligible_nodes, takeover_order_);
  AppendMissingNodes(forest.nodes(), takeover_order_);

  if (cell_count > 1) {
    std::ranges::rotate(cells, cells.subspan(shard_rank_ % cell_count).begin());
    // The shards of a failed cell spread over all others.
    const auto others = cells.subspan(1);
    std::ranges::rotate(others, others.subspan(shard_rank_ / cell_count % others.size()).begin());
  }
  AppendMissingNodes(cells, preferred_forests_);
  AppendMissingNodes(eligible_nodes, preferred_forests_);
  AppendMissingNodes(forest.nodes(), preferred_forests_);
  PreferAnotherZoneSecond(placement, std::span(preferred_forests_).first(cells_.size()));
  if (GetTreeDepth(placement, options) > 1 && preferred_forests_.size() > cells_.size()) {
    // If three cells fail, the cause probably affects all. Their shards spread over the others.
    const auto others = std::span(preferred_forests_).subspan(cells_.size());
    std::ranges::rotate(others, others.subspan(shard_rank_ % others.size()).begin());
    const auto further =
        std::span(preferred_forests_).subspan(std::min(kMinCellCount, cells_.size()));
    std::ranges::rotate(further, further.last(others.size()).begin());
  }

  auto& [parents, standby_peers] = tree_position_;
  if (!IsChildOfLog(placement, options, self)) parents = preferred_forests_;
  parents.resize(std::min(parents.size(), kMaxParentCount));
  if (IsHub(placement, self)) standby_peers = GetLogMembers(placement);
  if (IsCandidate(self)) AppendMissingNodes(forest.nodes(), standby_peers);
}

bool CellLayout::IsCell(NodeId node) const { return std::ranges::count(cells_, node) > 0; }

bool CellLayout::IsCandidate(NodeId node) const {
  return std::ranges::count(std::span(takeover_order_).first(candidate_count_), node) > 0;
}

}  // namespace spantree
