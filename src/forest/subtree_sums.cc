#include "forest/subtree_sums.h"

namespace spantree {
namespace {

using Step = StepFunction::Step;

// Besides those of the last tree, for the readers of snapshots.
constexpr size_t kMaxUnusedIndexCount = 8;

// Returns the labels of the lower positions. Most pieces land in the same step as the previous
// one, and then cost only two comparisons.
std::vector<Step> PullBackLabels(const Splice& splice, std::span<const Step> labels) {
  std::vector<Step> lower_labels = {labels[0]};
  const std::span<const Step> pieces = splice.offsets().steps();
  uint32_t first_target = 0;
  uint32_t last_target = GetLastArgument(labels, 0);
  for (size_t index = 0; index < pieces.size(); ++index) {
    const auto [source, offset] = pieces[index];
    const uint32_t piece_end = GetLastArgument(pieces, index) + offset;
    if (source + offset >= first_target && piece_end <= last_target) [[likely]] {
      continue;
    }
    size_t step =
        std::ranges::upper_bound(labels, source + offset, {}, &Step::start) - labels.begin() - 1;
    for (; step < labels.size() && labels[step].start <= piece_end; ++step) {
      first_target = labels[step].start;
      last_target = GetLastArgument(labels, step);
      if (labels[step].value == lower_labels.back().value) continue;
      lower_labels.push_back(
          {std::max(first_target, source + offset) - offset, labels[step].value});
    }
  }
  return lower_labels;
}

// The tour positions [begin, end).
struct Interval {
  uint32_t begin = 0;
  uint32_t end = 0;

  bool Contains(TourPosition position) const { return position.value - begin < end - begin; }
};

// The tokens of `link` and of everything below it.
Interval GetInterval(const TreeLink& link) {
  const int child_side = link.GetChildSide();
  return {link.tokens[child_side].value, link.tokens[child_side ^ 1].value + 1};
}

// The path from a site to the root ends with the virtual link of its component, its maximum.
Interval FindComponent(const LayeredTree& tree, TourPosition site) {
  std::array maxima = {kEmptyPathKey};
  tree.RaiseMaxima(std::array{PathSegment{site, TourPosition(), 0}}, maxima);
  return GetInterval(tree.GetTreeLinks(tree.LocateLinks(std::array{GetTreeLinkId(maxima[0])}))[0]);
}

// Divides the tour at the ends of `intervals`. Step i has the label i + 1, or 0 if it is in none.
std::vector<Step> LabelIntervals(std::span<const Interval> intervals) {
  std::vector<std::pair<uint32_t, int>> depth_changes;
  for (const auto [begin, end] : intervals) {
    depth_changes.insert(depth_changes.end(), {{begin, 1}, {end, -1}});
  }
  std::ranges::sort(depth_changes);
  std::vector<Step> steps = {{0, 0}};
  int depth = 0;
  for (const auto& [position, change] : depth_changes) {
    if (position != steps.back().start) steps.push_back({position, 0});
    depth += change;
    steps.back().value = depth > 0 ? steps.size() : 0;
  }
  return steps;
}

}  // namespace

size_t SubtreeCalculator::CountBytes() const {
  size_t byte_count = 0;
  for (const LayerCosts& index : indexes_) byte_count += index.CountBytes();
  return byte_count;
}

size_t SubtreeCalculator::EstimatePeakBytes(const ForestView& forest) const {
  const LayeredTree& tree = forest.GetIndexedTree();
  size_t byte_count = CountBytes();
  for (uint32_t level = 1; level <= tree.layers.size(); ++level) {
    const auto is_index = [&](const LayerCosts& index) { return index.IsIndexOf(tree, level); };
    if (std::ranges::any_of(indexes_, is_index)) continue;
    byte_count +=
        tree.layers[level - 1]->change().links.entries().size() * LayerCosts::kMaxBytesPerEntry;
  }
  return byte_count;
}

void SubtreeCalculator::UpdateIndexes(const ForestView& forest) {
  const LayeredTree& tree = forest.GetIndexedTree();
  std::erase_if(indexes_, [](const LayerCosts& index) { return index.HasExpiredBase(); });
  for (uint32_t level = 1; level <= tree.layers.size(); ++level) {
    // The best is the layer's own index, and then that of its largest predecessor.
    const auto rate_index = [&](const LayerCosts& index) -> size_t {
      if (index.IsIndexOf(tree, level)) return SIZE_MAX;
      return index.MayPrecede(tree, level) ? index.entry_count() : 0;
    };
    const auto first_unused = indexes_.begin() + level - 1;
    const auto best = std::ranges::max_element(first_unused, indexes_.end(), {}, rate_index);
    if (best != indexes_.end() && rate_index(*best) > 0) {
      std::rotate(first_unused, best, best + 1);
    } else {
      indexes_.emplace(first_unused);
    }
    indexes_[level - 1].IndexLayer(tree, level);
  }
  indexes_.resize(std::min(indexes_.size(), tree.layers.size() + kMaxUnusedIndexCount));
}

std::optional<std::vector<Subtree>> SubtreeCalculator::FindSubtrees(const ForestView& forest,
                                                                    const SubtreesQuery& query) {
  const LayeredTree& tree = forest.GetIndexedTree();
  const TourPosition root = tree.FindPositions(std::array{query.root_site})[0];
  if (root.value == 0) return std::nullopt;
  const Interval component = FindComponent(tree, root);

  std::vector<TreeLinkId> ids(query.link_ids.size());
  std::ranges::transform(query.link_ids, ids.begin(), [](LinkId id) { return TreeLinkId{id}; });
  std::vector<LinkLocation> locations = tree.LocateLinks(ids);
  std::vector<Subtree> subtrees(ids.size(), {.status = Subtree::Status::kNotInTree});
  std::vector<size_t> tree_link_indexes;
  for (size_t index = 0; index < ids.size(); ++index) {
    if (locations[index].IsPresent()) tree_link_indexes.push_back(index);
  }
  std::erase_if(locations, [](LinkLocation location) { return !location.IsPresent(); });
  const UninitializedVector<TreeLink> links = tree.GetTreeLinks(locations);

  // The part of a link above the root site is the rest of the component.
  const auto list_intervals = [&](const TreeLink& link) -> std::vector<Interval> {
    const Interval below = GetInterval(link);
    if (!component.Contains(link.tokens[0])) return {};
    if (!below.Contains(root)) return {below};
    return {{component.begin, below.begin}, {below.end, component.end}};
  };
  std::vector<Interval> intervals;
  for (const TreeLink& link : links) {
    std::ranges::copy(list_intervals(link), std::back_inserter(intervals));
  }
  const std::vector<Step> labels = LabelIntervals(intervals);
  // Element i becomes the sum of the steps before step i.
  std::vector<TotalCost> sums = SumCosts(forest, labels);
  for (size_t step = 1; step < sums.size(); ++step) sums[step].Add(sums[step - 1]);
  const auto get_prefix_sum = [&](uint32_t position) {
    return sums[std::ranges::lower_bound(labels, position, {}, &Step::start) - labels.begin()];
  };

  for (size_t index = 0; index < links.size(); ++index) {
    Subtree& subtree = subtrees[tree_link_indexes[index]];
    subtree.status = Subtree::Status::kOtherComponent;
    const auto [cost, owner] = GetOwnedCost(tree, locations[index]);
    uint32_t token_count = 0;
    for (const Interval interval : list_intervals(links[index])) {
      subtree.status = Subtree::Status::kFound;
      token_count += interval.end - interval.begin;
      subtree.total_cost.Add(get_prefix_sum(interval.end));
      subtree.total_cost.Subtract(get_prefix_sum(interval.begin));
      if (interval.Contains(owner)) subtree.total_cost.Subtract(cost);
    }
    subtree.site_count = token_count / 3;  // A site has its own token and two of a link.
  }
  return subtrees;
}

std::vector<TotalCost> SubtreeCalculator::SumCosts(const ForestView& forest,
                                                   std::vector<Step> labels) {
  const LayeredTree& tree = forest.GetIndexedTree();
  std::vector<TotalCost> sums(labels.size() + 1);
  if (labels.size() == 1) return sums;
  UpdateIndexes(forest);
  for (size_t level = tree.layers.size(); level > 0; --level) {
    labels = PullBackLabels(tree.layers[level - 1]->change().splice, labels);
    indexes_[level - 1].AddCosts(labels, sums);
  }
  // The first node of each step, and then the node count.
  const BaseNodes& nodes = tree.base->nodes();
  const std::vector<uint32_t> first_nodes = nodes.ListNodesAt(labels.size() + 1, [&](size_t step) {
    const uint32_t position = step < labels.size() ? labels[step].start : UINT32_MAX;
    return TourPosition(std::min(position, nodes.tokens().tour_length()));
  });
  const CostBlocks& blocks = tree.base->cost_blocks();
  for (size_t step = 0; step < labels.size(); ++step) {
    const size_t later_step = std::min<size_t>(step + kPrefetchDistance, labels.size());
    __builtin_prefetch(nodes.keys()->link_keys.data() + first_nodes[later_step]);
    if (labels[step].value == 0) continue;
    blocks.AddCosts(first_nodes[step], first_nodes[step + 1], sums[labels[step].value]);
  }
  return sums;
}

}  // namespace spantree
