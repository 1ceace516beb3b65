#include "forest/streaming_kruskal.h"

#include <algorithm>

#include "forest/batch_union_find.h"
#include "forest/id_filter.h"
#include "forest/indexed_link_sort.h"
#include "graph/parallel_for.h"

namespace spantree {
namespace {

constexpr size_t kLinksPerTask = 2048;
// The site table is reserved for this many links at a time.
constexpr size_t kLinksPerInsertion = 1 << 16;

// Removes the first link of one list: the lighter, or else that of `second`. Which list that is
// cannot be predicted, so the usual case has no branch.
IndexedLink& PopLighterLink(std::span<IndexedLink>& first, std::span<IndexedLink>& second) {
  size_t takes_first = 0;
  if (first.empty() || second.empty()) {
    takes_first = second.empty();
  } else if (first[0].key.cost == second[0].key.cost) {
    takes_first = first[0].key.id < second[0].key.id;
  } else {
    takes_first = first[0].key.cost.key() < second[0].key.cost.key();
  }
  const std::array<IndexedLink*, 2> links = {second.data(), first.data()};
  first = first.subspan(takes_first);
  second = second.subspan(1 - takes_first);
  return *links[takes_first];
}

// Returns, in order, the links for which `is_match(link)`, which accesses `filter`, is true.
template <class IsMatch>
std::vector<IndexedLink*> FindLinks(std::span<IndexedLink> links, const IdFilter& filter,
                                    IsMatch is_match) {
  std::vector<std::vector<IndexedLink*>> task_matches(links.size() / kLinksPerTask + 1);
  RunRangesInParallel(links.size(), kLinksPerTask, [&](size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) {
      filter.Prefetch(links[std::min(index + kPrefetchDistance, end - 1)].key.id.value);
      if (is_match(links[index])) task_matches[begin / kLinksPerTask].push_back(&links[index]);
    }
  });
  std::vector<IndexedLink*> matches;
  for (const auto& found : task_matches) matches.insert(matches.end(), found.begin(), found.end());
  return matches;
}

}  // namespace

// Most sites are known. They are found in parallel, and only the others are inserted in order.
void StreamingKruskal::AddLinks(std::span<const Link> links) {
  for (; links.size() > kLinksPerInsertion; links = links.subspan(kLinksPerInsertion)) {
    AddLinks(links.first(kLinksPerInsertion));
  }
  const auto get_id = [&](size_t end) {
    return (end % 2 == 0 ? links[end / 2].site_a : links[end / 2].site_b).value;
  };
  std::vector<uint32_t> sites(2 * links.size());
  RunRangesInParallel(sites.size(), 2 * kLinksPerTask, [&](size_t begin, size_t limit) {
    for (size_t end = begin; end < limit; ++end) {
      site_indexes_.Prefetch(get_id(std::min(end + 2 * kPrefetchDistance, limit - 1)));
      sites[end] = site_indexes_.FindIndex(get_id(end));
    }
  });

  std::vector<uint32_t> new_ends;
  for (uint32_t end = 0; end < sites.size(); ++end) {
    if (sites[end] == IdMap::kNotFound) new_ends.push_back(end);
  }
  site_indexes_.Reserve(site_count() + new_ends.size());
  for (size_t index = 0; index < new_ends.size(); ++index) {
    site_indexes_.Prefetch(
        get_id(new_ends[std::min(index + kPrefetchDistance, new_ends.size() - 1)]));
    sites[new_ends[index]] = site_indexes_.Insert(get_id(new_ends[index]), site_count());
  }
  for (size_t index = 0; index < links.size(); ++index) {
    batch_.push_back(
        {.key = GetKey(links[index]), .site_a = sites[2 * index], .site_b = sites[2 * index + 1]});
  }
}

// Few ids repeat, so filters select the links that are compared exactly. Their false positives
// depend on the order of the threads, but the marks do not.
void StreamingKruskal::MarkReplacedLinks() {
  IdFilter batch_ids(batch_.size());
  const auto repeated_puts = FindLinks(batch_, batch_ids, [&](const IndexedLink& put) {
    return batch_ids.Insert(put.key.id.value);
  });
  const auto tree_candidates = FindLinks(forest_, batch_ids, [&](IndexedLink& link) {
    link.is_replaced = false;
    return batch_ids.MayContain(link.key.id.value);
  });

  IdFilter candidate_ids(repeated_puts.size() + tree_candidates.size());
  for (const auto* candidates : {&repeated_puts, &tree_candidates}) {
    for (const IndexedLink* link : *candidates) candidate_ids.Insert(link->key.id.value);
  }
  const auto puts = FindLinks(batch_, candidate_ids, [&](const IndexedLink& put) {
    return candidate_ids.MayContain(put.key.id.value);
  });
  IdMap last_puts;
  last_puts.Reserve(puts.size());
  for (uint32_t index = puts.size(); index-- > 0;) {
    puts[index]->is_replaced = last_puts.Insert(puts[index]->key.id.value, index) != index;
  }
  for (IndexedLink* link : tree_candidates) {
    link->is_replaced = last_puts.FindIndex(link->key.id.value) != IdMap::kNotFound;
  }
}

// Among links with one key the latest comes first.
bool StreamingKruskal::MarkSelectedLinks() {
  std::span<IndexedLink> old_links = forest_;
  std::span<IndexedLink> new_links = batch_;
  BatchUnionFind components(site_count());
  std::array<IndexedLink*, BatchUnionFind::kMaxBatchSize / 2> chunk;
  std::array<int32_t, BatchUnionFind::kMaxBatchSize> roots;
  size_t replaced_count = 0;
  while (const size_t size = std::min(chunk.size(), old_links.size() + new_links.size())) {
    for (size_t index = 0; index < size; ++index) {
      chunk[index] = &PopLighterLink(old_links, new_links);
      roots[2 * index] = chunk[index]->site_a;
      roots[2 * index + 1] = chunk[index]->site_b;
    }
    components.FindRoots(std::span(roots).first(2 * size));
    for (size_t index = 0; index < size; ++index) {
      chunk[index]->is_selected = components.Unite(roots[2 * index], roots[2 * index + 1]);
      replaced_count += chunk[index]->is_selected & chunk[index]->is_replaced;
    }
  }
  return replaced_count == 0;
}

// In place: the old links move to the end of the array, from where they are merged.
void StreamingKruskal::KeepSelectedLinks() {
  RunInParallel(2, [this](size_t task_index) {
    LargeVector<IndexedLink>& links = task_index == 0 ? forest_ : batch_;
    size_t selected_count = 0;
    for (const IndexedLink link : links) {
      links[selected_count] = link;
      selected_count += link.is_selected;
    }
    links.resize(selected_count);
  });
  const size_t old_count = forest_.size();
  if (old_count == 0) return forest_.swap(batch_);
  if (old_count + batch_.size() > forest_.capacity()) forest_.reserve(site_count() * 33 / 32);
  forest_.insert(forest_.begin(), batch_.size(), {});
  std::span<IndexedLink> old_links = std::span(forest_).last(old_count);
  std::span<IndexedLink> new_links = batch_;
  for (size_t index = 0; !new_links.empty(); ++index) {
    forest_[index] = PopLighterLink(old_links, new_links);
  }
}

bool StreamingKruskal::MergeBatch(ReplacedLinks replaced_links) {
  MarkReplacedLinks();
  SortIndexedLinks(batch_);
  const bool is_accepted = MarkSelectedLinks() || replaced_links == ReplacedLinks::kSelect;
  if (is_accepted) KeepSelectedLinks();
  batch_ = LargeVector<IndexedLink>();
  return is_accepted;
}

IndexedForest StreamingKruskal::TakeForest() {
  return {std::move(forest_), std::exchange(site_indexes_, {}).ListIds()};
}

}  // namespace spantree
