// FindCuts: step 1 of an epoch (epoch.cc).
#include <algorithm>

#include "forest/epoch.h"
#include "forest/key_sort.h"
#include "forest/parallel_tasks.h"
#include "forest/tour_partition.h"

namespace spantree {
namespace {

// An update of a tree link.
struct Hit {
  uint32_t entry_token;  // Identifies the link.
  uint32_t update_index : 31;
  uint32_t has_virtual_link : 1;  // Whether the link's upper site has one.
  const TreeLink* link;
};

// The links are in tour order.
struct ChangedTreeLinks {
  UninitializedVector<TreeLink> cut_links;     // In their state at the base epoch.
  UninitializedVector<TreeLink> dearer_links;  // The cut links that kept their sites, at new costs.
  UninitializedVector<TreeLink> cheaper_links;       // At their new costs.
  UninitializedVector<TreeLinkId> virtual_link_ids;  // At the sites of cut links. May repeat.
};

TreeLinkId GetUpperVirtualLinkId(const TreeLink& link) {
  return GetTreeLinkId(MakeVirtualLink(GetSite(link.link, 1 - link.GetChildSide())));
}

// Returns the hits by link and then by update. They point into `link_batches`.
UninitializedVector<Hit> FindHits(const LayeredTree& tree, std::span<const Update> updates,
                                  std::vector<UninitializedVector<TreeLink>>& link_batches) {
  std::optional<StageThreadLimit> limit(std::in_place, updates.size(), kMinLookupsPerThread);
  const size_t batch_size = ChooseBatchSize(updates.size());
  link_batches.resize((updates.size() + batch_size - 1) / batch_size);
  std::vector<std::vector<Hit>> hit_batches(link_batches.size());
  ForEachBatch(updates.size(), [&](size_t begin, size_t end) {
    std::vector<TreeLinkId> ids(end - begin);
    for (size_t index = begin; index < end; ++index) ids[index - begin] = {updates[index].link.id};
    std::vector<LinkLocation> locations = tree.LocateLinks(ids);
    std::vector<Hit> hits(ids.size());
    size_t hit_count = 0;
    for (uint32_t index = 0; index < ids.size(); ++index) {
      locations[hit_count] = locations[index];
      hits[hit_count].update_index = begin + index;
      hit_count += locations[index].IsPresent();
    }
    hits.resize(hit_count);
    const auto& links = link_batches[begin / batch_size] =
        tree.GetTreeLinks(std::span(locations).first(hit_count));
    ids.resize(hit_count);
    std::ranges::transform(links, ids.begin(), GetUpperVirtualLinkId);
    locations = tree.LocateLinks(ids);
    for (size_t index = 0; index < hit_count; ++index) {
      hits[index].has_virtual_link = locations[index].IsPresent() ? 1 : 0;
      hits[index].entry_token = std::ranges::min(links[index].tokens).value;
      hits[index].link = &links[index];
    }
    hit_batches[begin / batch_size] = std::move(hits);
  });
  limit.reset();
  UninitializedVector<Hit> hits;
  AppendParts(hit_batches, hits);
  RadixSort(hits, [](const Hit& hit) { return hit.entry_token; });
  return hits;
}

ChangedTreeLinks FindChangedTreeLinks(const LayeredTree& tree, std::span<const Update> updates) {
  std::vector<UninitializedVector<TreeLink>> link_batches;
  const UninitializedVector<Hit> hits = FindHits(tree, updates, link_batches);

  // The first hit of a link gets the net effect of all its hits.
  struct NetEffect {
    Change change;
    Cost cost;
  };
  const auto effects = GenerateValues(hits.size(), [&](size_t index) -> NetEffect {
    const Hit& later_hit = hits[std::min(index + kPrefetchDistance, hits.size() - 1)];
    __builtin_prefetch(later_hit.link);
    __builtin_prefetch(&updates[later_hit.update_index]);
    const Hit& hit = hits[index];
    if (index > 0 && hits[index - 1].entry_token == hit.entry_token) return {Change::kNone};
    std::optional<Link> link = hit.link->link;
    for (; index < hits.size() && hits[index].entry_token == hit.entry_token; ++index) {
      ApplyUpdate(updates[hits[index].update_index], link);
    }
    return {ClassifyChange(hit.link->link, link), link ? link->cost : Cost()};
  });

  const auto list_repriced_links = [&](Change change) {
    UninitializedVector<TreeLink> links;
    AppendSelected(
        hits.size(), links, [&](size_t index) { return effects[index].change == change; },
        [&](size_t index) {
          TreeLink link = *hits[index].link;
          link.link.cost = effects[index].cost;
          return link;
        });
    return links;
  };
  ChangedTreeLinks changed = {.dearer_links = list_repriced_links(Change::kDearer),
                              .cheaper_links = list_repriced_links(Change::kCheaper)};
  const auto is_cut = [&](size_t index) {
    return effects[index].change != Change::kNone && effects[index].change != Change::kCheaper;
  };
  AppendSelected(hits.size(), changed.cut_links, is_cut,
                 [&](size_t index) { return *hits[index].link; });
  AppendSelected(
      hits.size(), changed.virtual_link_ids,
      [&](size_t index) { return hits[index].has_virtual_link != 0 && is_cut(index); },
      [&](size_t index) { return GetUpperVirtualLinkId(*hits[index].link); });
  return changed;
}

// Also cuts the virtual links at the sites of `cut_links`, so that a site that loses all its links
// is always a fragment by itself. Preserves the tour order.
void CutVirtualLinks(const LayeredTree& tree, std::span<const TreeLinkId> virtual_link_ids,
                     UninitializedVector<TreeLink>& cut_links) {
  if (virtual_link_ids.empty()) return;
  const auto get_entry_token = [](const TreeLink& link) {
    return std::ranges::min(link.tokens).value;
  };
  UninitializedVector<TreeLink> links = tree.GetTreeLinks(tree.LocateLinks(virtual_link_ids));
  RadixSort(links, get_entry_token);
  links.erase(std::ranges::unique(links, {}, &TreeLink::tokens).begin(), links.end());
  UninitializedVector<TreeLink> merged(cut_links.size() + links.size());
  const auto count_links_before = [&](size_t cut_index) -> size_t {
    if (cut_index == 0) return 0;
    if (cut_index == cut_links.size()) return links.size();
    const uint32_t token = get_entry_token(cut_links[cut_index]);
    return std::ranges::lower_bound(links, token, {}, get_entry_token) - links.begin();
  };
  ForEachRange(cut_links.size(), [&](size_t begin, size_t end) {
    const size_t first = count_links_before(begin);
    std::ranges::merge(std::span(cut_links).subspan(begin, end - begin),
                       std::span(links).subspan(first, count_links_before(end) - first),
                       &merged[begin + first], {}, get_entry_token, get_entry_token);
  });
  cut_links = std::move(merged);
}

// The fragments of the result are tour positions.
std::vector<CrossingLink> SortDearerLinks(std::span<const TreeLink> dearer_links) {
  std::vector<CrossingLink> links;
  AppendGenerated(dearer_links.size(), links, [&](size_t index) {
    const auto& [link, positions, tokens] = dearer_links[index];
    return CrossingLink{link, positions[0].value, positions[1].value};
  });
  SortByKey(links, [](const CrossingLink& crossing) { return GetKey(crossing.link); });
  return links;
}

}  // namespace

EpochCuts FindCuts(const ForestView& forest, std::span<const Update> updates) {
  const StageThreadLimit limit(updates.size());
  ChangedTreeLinks changed = FindChangedTreeLinks(forest.lookup_tree(), updates);
  CutVirtualLinks(forest.lookup_tree(), changed.virtual_link_ids, changed.cut_links);
  EpochCuts cuts = {.links = std::move(changed.cut_links),
                    .cheaper_links = ChangeTable<TreeLink>(std::move(changed.cheaper_links))};
  Fragments& fragments = cuts.fragments;
  fragments.count = cuts.links.size() + 1;
  fragments.tour_length = forest.GetTourLength();
  RunConcurrently(
      changed.dearer_links.size(), [&] { fragments.by_position = PartitionTour(cuts.links); },
      [&] { fragments.dearer_links = SortDearerLinks(changed.dearer_links); });
  ForEachIndex(fragments.dearer_links.size(), [&](size_t index) {
    CrossingLink& link = fragments.dearer_links[index];
    link.fragment_a = fragments.by_position.GetValue(link.fragment_a);
    link.fragment_b = fragments.by_position.GetValue(link.fragment_b);
  });
  return cuts;
}

}  // namespace spantree
