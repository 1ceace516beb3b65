#include "forest/streaming_kruskal.h"

#include <algorithm>

#include "forest/id_filter.h"
#include "forest/merging_kruskal.h"
#include "graph/link_sort.h"

namespace spantree {
namespace {

constexpr size_t kLinksPerTask = 2048;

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

// The vector itself would copy, and so take all page faults, on one thread.
void StreamingKruskal::ReserveBatch(size_t put_count) {
  if (put_count <= batch_.capacity()) return;
  IndexedLinks larger_batch;
  larger_batch.reserve(put_count);
  AppendCopies(batch_, larger_batch);
  batch_.swap(larger_batch);
}

// Most sites are known. They are found in parallel, and only the others are inserted in order.
void StreamingKruskal::AddLinks(std::span<const Link> links) {
  // The site table is reserved for one step at a time.
  for (const size_t size = GetStepSize(); links.size() > size; links = links.subspan(size)) {
    AddLinks(links.first(size));
  }
  const auto get_id = [&](size_t end) {
    return (end % 2 == 0 ? links[end / 2].site_a : links[end / 2].site_b).value;
  };
  const size_t first_index = batch_.size();
  if (first_index + links.size() > batch_.capacity())
    ReserveBatch(first_index * 5 / 4 + links.size());
  batch_.resize(first_index + links.size());
  IndexedLink* const puts = batch_.data() + first_index;
  const std::vector<uint32_t> new_ends =
      ConcatenateRanges(links.size(), kLinksPerTask, [&](size_t begin, size_t end) {
        std::vector<uint32_t> ends;
        for (size_t index = begin; index < end; ++index) {
          const Link& later = links[std::min(index + kPrefetchDistance, end - 1)];
          site_indexes_.Prefetch(later.site_a.value);
          site_indexes_.Prefetch(later.site_b.value);
          const uint32_t site_a = site_indexes_.FindIndex(links[index].site_a.value);
          const uint32_t site_b = site_indexes_.FindIndex(links[index].site_b.value);
          puts[index] = {GetKey(links[index]), site_a, site_b};
          if (site_a == IdMap::kNotFound) ends.push_back(2 * index);
          if (site_b == IdMap::kNotFound) ends.push_back(2 * index + 1);
        }
        return ends;
      });

  site_indexes_.Reserve(site_count() + new_ends.size());
  for (size_t index = 0; index < new_ends.size(); ++index) {
    site_indexes_.Prefetch(
        get_id(new_ends[std::min(index + kPrefetchDistance, new_ends.size() - 1)]));
    const uint32_t end = new_ends[index];
    const uint32_t site = site_indexes_.Insert(get_id(end), site_count());
    if (end % 2 == 0) {
      puts[end / 2].site_a = site;
    } else {
      puts[end / 2].site_b = site;
    }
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

bool StreamingKruskal::MergeBatch(ReplacedLinks replaced_links) {
  MarkReplacedLinks();
  // Among links with one key the latest comes first.
  SortLinksInPlace(
      std::span(batch_), [](const IndexedLink& link) { return link.key; },
      [](const IndexedLink& left, const IndexedLink& right) {
        return left.key == right.key ? left.is_replaced < right.is_replaced : left.key < right.key;
      });
  IndexedLinks forest = SelectForestLinks(forest_, std::exchange(batch_, {}), site_count());
  const auto count_replaced = [&](size_t begin, size_t end) {
    return std::count_if(forest.data() + begin, forest.data() + end,
                         [](const IndexedLink& link) { return link.is_replaced; });
  };
  const bool is_accepted = replaced_links == ReplacedLinks::kSelect ||
                           IndexRanges(forest.size()).ComputeOffsets(count_replaced).back() == 0;
  if (is_accepted) forest_ = std::move(forest);
  return is_accepted;
}

IndexedForest StreamingKruskal::TakeForest() {
  return {std::move(forest_), std::exchange(site_indexes_, {}).ListIds()};
}

}  // namespace spantree
