#include "workload/raise_rounds.h"

#include <algorithm>

#include "workload/initial_tree.h"

namespace spantree::workload {
namespace {

constexpr uint64_t kRaiseSeedOffset = 0x5000'0000'0000;
// Above this cost, raises stop growing. So a cost has at most 17 digits for 50,000 rounds.
constexpr int64_t kMaxProportionalCostUnits = 1'000'000'000'000;

}  // namespace

IndexedLink RaiseRounds::ChangedGraph::DrawLink(uint64_t link_index, Random& random) const {
  IndexedLink link = initial_graph_.DrawLink(link_index, random);
  const int64_t cost_units = cost_units_.empty() ? 0 : cost_units_[link_index];
  if (cost_units == kDeletedCostUnits) link.site_b = link.site_a;
  if (cost_units > 0) link.cost_units = cost_units;
  return link;
}

void RaiseRounds::ChangedGraph::ApplyChanges(std::span<const LinkChange> changes) {
  cost_units_.resize(link_count());
  for (const auto [link_index, cost_units] : changes) cost_units_[link_index] = cost_units;
}

RaiseRounds::RaiseRounds(const SyntheticGraph& graph, std::span<const uint32_t> initial_tree,
                         size_t thread_count)
    : thread_count_(thread_count), graph_(graph) {
  AppendRound(initial_tree);
}

std::span<const RaiseRounds::LinkChange> RaiseRounds::GetRound(size_t round_index) {
  const std::scoped_lock lock(mutex_);
  while (rounds_.size() <= round_index) {
    graph_.ApplyChanges(rounds_.back());
    AppendRound(ComputeInitialTree(graph_, thread_count_));
  }
  return rounds_[round_index];
}

// A fixed half of the links is only ever raised, so the graph never runs out of links.
void RaiseRounds::AppendRound(std::span<const uint32_t> tree) {
  std::vector<LinkChange>& changes = rounds_.emplace_back();
  changes.reserve(tree.size());
  const uint64_t seed = graph_.seed() + kRaiseSeedOffset;
  Random random(seed + 1, rounds_.size());
  for (std::vector pending_links(tree.begin(), tree.end()); !pending_links.empty();) {
    const uint32_t link_index = random.TakeElement(pending_links);
    if (Random(seed, link_index).DrawBool(0.5)) {
      changes.push_back({link_index, kDeletedCostUnits});
      continue;
    }
    const int64_t cost_units = graph_.GetIndexedLink(link_index).cost_units;
    const double increase =
        std::min(cost_units, kMaxProportionalCostUnits) * random.DrawReal(0.1, 2);
    changes.push_back({link_index, cost_units + 1 + static_cast<int64_t>(increase)});
  }
}

}  // namespace spantree::workload
