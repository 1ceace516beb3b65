#include "forest/layer_costs.h"

#include "graph/radix_sort.h"

namespace spantree {
namespace {

constexpr size_t kMinPartSizeRatio = 4;

// Returns the first index from `begin` on for which is_before is false, in O(log distance).
template <class Element, class IsBefore>
size_t SkipElements(std::span<const Element> elements, size_t begin, IsBefore is_before) {
  size_t stride = 1;
  for (; begin + stride <= elements.size() && is_before(elements[begin + stride - 1]);
       stride *= 2) {
    begin += stride;
  }
  const auto rest = elements.subspan(begin, std::min(stride - 1, elements.size() - begin));
  return begin + (std::ranges::partition_point(rest, is_before) - rest.begin());
}

}  // namespace

OwnedCost GetOwnedCost(const LayeredTree& tree, LinkLocation location) {
  OwnedCost link;
  if (location.level == 0) {
    const BaseNode node = tree.base->nodes()[location.index];
    link = {GetSummand(node.link_key.cost), node.position};
  } else {
    const auto entries = tree.layers[location.level - 1]->change().links.entries();
    link = {GetSummand(entries[location.index].link.cost),
            entries[location.index].site_positions[0]};
  }
  // An entry has the positions of its layer's lower tour.
  for (const auto& layer : std::span(tree.layers).subspan(std::max(location.level, 1U) - 1)) {
    link.owner = layer->change().splice.Translate(link.owner);
  }
  return link;
}

bool LayerCosts::IsIndexOf(const LayeredTree& tree, uint32_t level) const {
  return base_.lock() == tree.base && change_.lock() == tree.layers[level - 1]->shared_change();
}

bool LayerCosts::MayPrecede(const LayeredTree& tree, uint32_t level) const {
  if (base_.lock() != tree.base || lower_change_.has_value() != (level > 1)) return false;
  return (level == 1 || lower_change_->lock() == tree.layers[level - 2]->shared_change()) &&
         entries_.size() <= tree.layers[level - 1]->change().links.entries().size();
}

size_t LayerCosts::CountBytes() const {
  size_t byte_count = entries_.capacity() * sizeof(Entry);
  for (const SortedTerms& part : parts_) {
    byte_count += part.terms.capacity() * sizeof(Term) + part.sums.CountBytes();
  }
  return byte_count;
}

void LayerCosts::IndexLayer(const LayeredTree& tree, uint32_t level) {
  if (!IsIndexOf(tree, level)) {
    const std::span<const TreeLink> links = tree.layers[level - 1]->change().links.entries();
    size_t term_count = 0;
    for (const SortedTerms& part : parts_) term_count += part.terms.size();
    UninitializedVector<Term> terms;
    // Each change of an entry leaves two more terms, of which a new index has at most two.
    if (!MayPrecede(tree, level) || term_count > 3 * links.size() || !UpdateEntries(links, terms)) {
      *this = {};
      terms.clear();
    }
    AppendEntries(tree, level, terms);
    AddTerms(std::move(terms));
  }
  base_ = tree.base;
  change_ = tree.layers[level - 1]->shared_change();
  lower_change_.reset();
  if (level > 1) lower_change_ = tree.layers[level - 2]->shared_change();
}

LayerCosts::Entry LayerCosts::MakeEntry(const TreeLink& link) {
  return {link.link.id.value,
          {link.link.cost.key(), link.IsPresent() ? link.site_positions[0].value : 0}};
}

void LayerCosts::AppendTerm(Term term, int sign, UninitializedVector<Term>& terms) {
  if (term.owner == 0 || term.cost_key == kVirtualCost.key()) return;
  terms.push_back({sign * term.cost_key, term.owner});
}

bool LayerCosts::UpdateEntries(std::span<const TreeLink> links, UninitializedVector<Term>& terms) {
  for (size_t index = 0; index < entries_.size(); ++index) {
    __builtin_prefetch(&links[std::min(index + 4 * size_t{kPrefetchDistance}, links.size() - 1)]);
    const Entry entry = MakeEntry(links[index]);
    const Entry old = entries_[index];
    if (entry.link_id != old.link_id) return false;
    if (entry.term.cost_key == old.term.cost_key && entry.term.owner == old.term.owner) continue;
    if ((entry.term.cost_key == kVirtualCost.key()) != (old.term.cost_key == kVirtualCost.key())) {
      return false;
    }
    AppendTerm(old.term, -1, terms);
    AppendTerm(entry.term, 1, terms);
    entries_[index] = entry;
  }
  return true;
}

// A new entry also removes the link with its id from the lower tree.
void LayerCosts::AppendEntries(const LayeredTree& tree, uint32_t level,
                               UninitializedVector<Term>& terms) {
  LayeredTree lower_tree = tree;
  lower_tree.layers.resize(level - 1);
  const ChangeTable<TreeLink>& links = tree.layers[level - 1]->change().links;
  const size_t count = links.entries().size();
  if (entries_.capacity() < count) entries_.reserve(count + count / 4);
  terms.reserve(terms.size() + 2 * (count - entries_.size()));
  for (size_t begin = entries_.size(); begin < count; begin += kMaxLookupBatchSize) {
    const size_t end = std::min(begin + kMaxLookupBatchSize, count);
    std::vector<LinkLocation> locations = lower_tree.LocateLinks(links.ListIds(begin, end));
    std::erase_if(locations, [](LinkLocation location) { return !location.IsPresent(); });
    for (const LinkLocation location : locations) {
      if (location.level == 0) tree.base->nodes().PrefetchNode(location.index);
    }
    for (const LinkLocation location : locations) {
      const auto [cost, owner] = GetOwnedCost(lower_tree, location);
      terms.push_back({-cost.key(), owner.value});
    }
    for (const TreeLink& link : links.entries().subspan(begin, end - begin)) {
      entries_.push_back(MakeEntry(link));
      AppendTerm(entries_.back().term, 1, terms);
    }
  }
}

void LayerCosts::AddTerms(UninitializedVector<Term> terms) {
  const auto get_owner = [](const Term& term) { return term.owner; };
  RadixSort(terms, get_owner);
  for (; !parts_.empty() && parts_.back().terms.size() <= kMinPartSizeRatio * terms.size();
       parts_.pop_back()) {
    UninitializedVector<Term> merged(parts_.back().terms.size() + terms.size());
    std::ranges::merge(parts_.back().terms, terms, merged.begin(), {}, get_owner, get_owner);
    terms = std::move(merged);
  }
  SortedTerms& part = parts_.emplace_back(SortedTerms{std::move(terms)});
  part.sums.Build(part.terms.size(),
                  [&](size_t index) { return Cost::FromKey(part.terms[index].cost_key); });
}

void LayerCosts::AddCosts(std::span<const StepFunction::Step> labels,
                          std::span<TotalCost> sums) const {
  for (const SortedTerms& part : parts_) {
    const std::span<const Term> terms = part.terms;
    const auto get_cost = [terms](size_t index) { return Cost::FromKey(terms[index].cost_key); };
    for (size_t step = 0, end = 0; step < labels.size(); ++step) {
      const uint32_t last_position = GetLastArgument(labels, step);
      const size_t begin = end;
      end =
          SkipElements(terms, begin, [=](const Term& term) { return term.owner <= last_position; });
      if (labels[step].value != 0)
        part.sums.AddRange(begin, end, get_cost, sums[labels[step].value]);
    }
  }
}

}  // namespace spantree
