#include "forest/subtree_sums.h"

#include "graph/radix_sort.h"

namespace spantree {
namespace {

using Step = StepFunction::Step;

struct OwnedCost {
  Cost cost;
  TourPosition owner;
};

// The owner's position in the tour of the level that stores the link; for a layer, its lower tour.
OwnedCost GetOwnedCost(const LayeredTree& tree, LinkLocation location) {
  if (location.level == 0) {
    const BaseNode node = tree.base->nodes()[location.index];
    return {GetSummand(node.link_key.cost), node.position};
  }
  const TreeLink& entry = tree.layers[location.level - 1]->change().links.entries()[location.index];
  return {GetSummand(entry.link.cost), entry.site_positions[0]};
}

// The same, in the tour of the whole `tree`.
OwnedCost GetCurrentOwnedCost(const LayeredTree& tree, LinkLocation location) {
  OwnedCost link = GetOwnedCost(tree, location);
  for (const auto& layer : std::span(tree.layers).subspan(std::max(location.level, 1U) - 1)) {
    link.owner = layer->change().splice.Translate(link.owner);
  }
  return link;
}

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

// The costs that a layer adds, and the negatives of those that it removes, by lower position.
class SubtreeCalculator::LayerCosts {
 public:
  static constexpr size_t kMaxBytesPerEntry = 4 * sizeof(OwnedCost);  // With the sort's copy.

  LayerCosts(const LayeredTree& tree, uint32_t level)
      : base_(tree.base), change_(tree.layers[level - 1]->shared_change()) {
    const LayeredTree lower_tree = {tree.base,
                                    {tree.layers.begin(), tree.layers.begin() + level - 1}};
    const ChangeTable<TreeLink>& links = tree.layers[level - 1]->change().links;
    terms_.reserve(2 * links.entries().size());
    for (size_t begin = 0; begin < links.entries().size(); begin += kMaxLookupBatchSize) {
      const size_t end = std::min(begin + kMaxLookupBatchSize, links.entries().size());
      for (const LinkLocation location : lower_tree.LocateLinks(links.ListIds(begin, end))) {
        if (!location.IsPresent()) continue;
        const auto [cost, owner] = GetCurrentOwnedCost(lower_tree, location);
        terms_.push_back({Cost::FromKey(-cost.key()), owner});
      }
      for (uint32_t index = begin; index < end; ++index) {
        if (links.entries()[index].IsPresent())
          terms_.push_back(GetOwnedCost(tree, {level, index}));
      }
    }
    RadixSort(terms_, [](const OwnedCost& term) { return term.owner.value; });
    sums_.Build(terms_.size(), [this](size_t index) { return terms_[index].cost; });
  }

  // Merging lower layers changes no owner, but rebuilding the base does.
  bool IsValidFor(const LayeredTree& tree, uint32_t level) const {
    return base_.lock() == tree.base && change_.lock() == tree.layers[level - 1]->shared_change();
  }

  void AddCosts(std::span<const Step> labels, std::span<TotalCost> sums) const {
    const auto get_owner = [](const OwnedCost& term) { return term.owner.value; };
    for (size_t step = 0; step < labels.size(); ++step) {
      if (labels[step].value == 0) continue;
      const auto begin = std::ranges::lower_bound(terms_, labels[step].start, {}, get_owner);
      const auto end =
          std::ranges::upper_bound(terms_, GetLastArgument(labels, step), {}, get_owner);
      sums_.AddRange(
          begin - terms_.begin(), end - terms_.begin(),
          [this](size_t index) { return terms_[index].cost; }, sums[labels[step].value]);
    }
  }

 private:
  std::weak_ptr<const BaseTree> base_;
  std::weak_ptr<const TourChange> change_;
  UninitializedVector<OwnedCost> terms_;
  SampledSums sums_;
};

uint64_t SubtreeCalculator::EstimateBytes(const ForestView& forest) {
  uint64_t entry_count = 0;
  for (const auto& layer : forest.lookup_tree().layers) {
    entry_count += layer->change().links.entries().size();
  }
  return entry_count * LayerCosts::kMaxBytesPerEntry;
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
  std::vector<TotalCost> sums = SumCosts(tree, labels, labels.size() + 1);
  for (size_t step = 1; step < sums.size(); ++step) sums[step].Add(sums[step - 1]);
  const auto get_prefix_sum = [&](uint32_t position) {
    return sums[std::ranges::lower_bound(labels, position, {}, &Step::start) - labels.begin()];
  };

  for (size_t index = 0; index < links.size(); ++index) {
    Subtree& subtree = subtrees[tree_link_indexes[index]];
    subtree.status = Subtree::Status::kOtherComponent;
    const auto [cost, owner] = GetCurrentOwnedCost(tree, locations[index]);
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

std::vector<TotalCost> SubtreeCalculator::SumCosts(const LayeredTree& tree,
                                                   std::vector<Step> labels, size_t label_count) {
  std::vector<TotalCost> sums(label_count);
  if (labels.size() == 1) return sums;
  UpdateCache(tree);
  for (size_t level = tree.layers.size(); level > 0; --level) {
    labels = PullBackLabels(tree.layers[level - 1]->change().splice, labels);
    cached_layers_[level - 1]->AddCosts(labels, sums);
  }
  const SiteTokens& tokens = tree.base->nodes().tokens();
  const auto count_nodes_before = [&](size_t step) {
    const uint32_t position = step < labels.size() ? labels[step].start : UINT32_MAX;
    return tokens.GetRank(TourPosition(std::min(position, tokens.tour_length())));
  };
  for (size_t step = 0; step < labels.size(); ++step) {
    if (labels[step].value == 0) continue;
    tree.base->cost_blocks().AddCosts(count_nodes_before(step), count_nodes_before(step + 1),
                                      sums[labels[step].value]);
  }
  return sums;
}

void SubtreeCalculator::UpdateCache(const LayeredTree& tree) {
  std::vector<std::shared_ptr<const LayerCosts>> layers(tree.layers.size());
  for (uint32_t level = 1; level <= layers.size(); ++level) {
    for (const auto& cached : cached_layers_) {
      if (cached->IsValidFor(tree, level)) layers[level - 1] = cached;
    }
  }
  cached_layers_ = std::move(layers);
  for (uint32_t level = 1; level <= cached_layers_.size(); ++level) {
    auto& layer = cached_layers_[level - 1];
    if (!layer) layer = std::make_shared<const LayerCosts>(tree, level);
  }
}

}  // namespace spantree
