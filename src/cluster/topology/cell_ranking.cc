#include "cluster/topology/cell_ranking.h"

#include <algorithm>
#include <limits>
#include <span>
#include <utility>

namespace spantree {
namespace {

constexpr Duration kMinPeriod = std::chrono::seconds(2);
constexpr double kMinSpeedup = 1.25;
// A period in which a replica applied deltas for less than this share of the time is too noisy.
constexpr double kMinApplyShare = 0.01;

}  // namespace

void CellRanking::RecordPeriod(const wire::ReplicaSet& forest, const ConditionSource& get_condition,
                               Duration period) {
  std::map<NodeId, Measurements> previous = std::exchange(measurements_, {});
  std::map<NodeId, int> previous_counts = std::exchange(unreachable_period_counts_, {});
  for (const NodeId node : forest.home_nodes()) {
    const ReplicaCondition condition = get_condition({node, ServiceKind::kForest}, 0);
    const std::optional<ApplyTotals>& totals = condition.apply_totals;
    const bool is_assigned = FindReplica(forest, node).has_value();
    if (!is_assigned || (!totals && !condition.is_healthy)) {
      unreachable_period_counts_[node] = previous_counts[node] + 1;
    }
    if (!is_assigned || !totals) continue;
    Measurements& current = measurements_[node] = {*totals};
    if (!previous.contains(node)) continue;
    const Measurements& last = previous.at(node);
    const Duration duration = totals->duration - last.totals.duration;
    if (duration < kMinApplyShare * period || totals->change_count <= last.totals.change_count) {
      continue;
    }
    current.durations = {static_cast<double>(duration.count()) /
                             static_cast<double>(totals->change_count - last.totals.change_count),
                         last.durations[0]};
  }
}

void CellRanking::ExchangeSlowNode(wire::ReplicaSet& forest, size_t job_count,
                                   const ConditionSource& get_condition, TimePoint now) {
  if (now - period_start_time_ < kMinPeriod) return;
  RecordPeriod(forest, get_condition, now - std::exchange(period_start_time_, now));
  const std::span<NodeId> nodes(forest.mutable_home_nodes()->mutable_data(),
                                forest.home_nodes_size());
  if (job_count >= nodes.size()) return;

  const auto get_lower_bound = [&](NodeId node) {
    const auto entry = measurements_.find(node);
    return entry == measurements_.end() ? 0 : std::ranges::min(entry->second.durations);
  };
  const auto get_upper_bound = [&](NodeId node) {
    return get_lower_bound(node) == 0 ? std::numeric_limits<double>::infinity()
                                      : std::ranges::max(measurements_.at(node).durations);
  };
  // The last read replica has all the reads, and would be a slower cell than the remaining ones.
  const bool has_spare = std::ranges::count_if(nodes.subspan(job_count), [&](NodeId node) {
                           return measurements_.contains(node);
                         }) > 1;
  const auto is_lost = [&](NodeId node) {
    const auto entry = unreachable_period_counts_.find(node);
    return has_spare && entry != unreachable_period_counts_.end() && entry->second >= 2;
  };
  const NodeId slowest = std::ranges::max(nodes.first(job_count), {}, [&](NodeId node) {
    return std::pair(is_lost(node), get_lower_bound(node));
  });
  const NodeId fastest = std::ranges::min(nodes.subspan(job_count), {}, [&](NodeId node) {
    return std::pair(!measurements_.contains(node), get_upper_bound(node));
  });
  if (!is_lost(slowest) && get_lower_bound(slowest) < kMinSpeedup * get_upper_bound(fastest))
    return;
  // Their load is about to change.
  measurements_.erase(slowest);
  measurements_.erase(fastest);
  for (auto* list : {forest.mutable_home_nodes(), forest.mutable_nodes()}) {
    const auto position = std::ranges::find(*list, slowest);
    if (position != list->end()) std::iter_swap(position, std::ranges::find(*list, fastest));
  }
}

double CellRanking::GetApplyDuration(NodeId node) const {
  if (!measurements_.contains(node)) return 0;
  const auto [last, previous] = measurements_.at(node).durations;
  return last > 0 && previous > 0 ? (last + previous) / 2 : 0;
}

}  // namespace spantree
