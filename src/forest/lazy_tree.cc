#include "forest/lazy_tree.h"

#include "forest/parallel_tasks.h"

namespace spantree {
namespace {

SiteId GetId(SiteId site) { return site; }
TreeLinkId GetId(const Link& link) { return GetTreeLinkId(link); }
TreeLinkId GetId(const TreeLink& link) { return link.GetId(); }

IdDirectory IndexElements(const auto& elements) {
  return {0, static_cast<uint32_t>(elements.size()),
          [&](uint32_t index) { return GetId(elements[index]); }};
}

// Calls on_found(index in `ids`, index in `elements`).
template <class Id>
void FindElements(const IdDirectory& directory, const auto& elements, std::span<const Id> ids,
                  const auto& on_found) {
  directory.FindIndexes(
      ids, elements.data(), [&](uint32_t index) { return GetId(elements[index]); }, on_found);
}

// The locations in the base tree of the links that the change neither removes nor moves.
std::vector<LinkLocation> LocateRemainingLinks(const LazyTree::Change& change,
                                               std::span<const TreeLinkId> ids) {
  std::vector<LinkLocation> locations = change.base.LocateLinks(ids);
  FindElements(change.removed_links, change.resolved.removed_links, ids,
               [&](size_t index, uint32_t) { locations[index] = {}; });
  return locations;
}

LazyTree::FoundLinks ReadPresentLinks(const ChunkedTree& tree,
                                      std::vector<LinkLocation> locations) {
  std::vector<uint32_t> indexes(locations.size());
  size_t count = 0;
  for (uint32_t index = 0; index < locations.size(); ++index) {
    locations[count] = locations[index];
    indexes[count] = index;
    count += locations[index].IsPresent() ? 1 : 0;
  }
  indexes.resize(count);
  return {std::move(indexes), tree.GetTreeLinks(std::span(locations).first(count))};
}

TreeLink GetAddedLink(const LazyTree::Change& change, uint32_t index) {
  TreeLink link = {change.resolved.added_links[index]};
  for (const uint32_t side : {0, 1}) {
    const TourPosition position = change.resolved.added_ends.positions[2 * index + side];
    const uint32_t tour_length = change.base.GetTourLength();
    link.site_positions[side] = position.value < tour_length
                                    ? change.tour.splice.Translate(position)
                                    : change.tour.new_site_positions[position.value - tour_length];
    link.tokens[side] = change.tour.added_tokens[2 * index + side];
  }
  return link;
}

}  // namespace

LazyTree::Change::Change(ChunkedTree base_tree, ResolvedDelta resolved_delta,
                         SplicedTour spliced_tour)
    : base(std::move(base_tree)),
      resolved(std::move(resolved_delta)),
      tour(std::move(spliced_tour)),
      reclaimed_sites(IndexElements(resolved.delta.reclaimed_sites)),
      new_sites(IndexElements(resolved.delta.new_sites)) {
  RunConcurrently(
      resolved.added_links.size() / 4 + resolved.repriced_links.size() / 4,
      [&] { removed_links = IndexElements(resolved.removed_links); },
      [&] { added_links = IndexElements(resolved.added_links); },
      [&] { repriced_links = IndexElements(resolved.repriced_links); });
}

std::shared_ptr<const LazyTree::Change> LazyTree::GetChange() const {
  if (is_written_) return nullptr;
  const std::scoped_lock lock(change_mutex_);
  return change_;
}

const ChunkedTree& LazyTree::GetTree() const {
  if (is_written_) return *tree_;
  const std::scoped_lock write_lock(write_mutex_);
  if (const std::shared_ptr<const Change> change = GetChange()) {
    tree_ = write_tree_(*change);
    is_written_ = true;
    const std::scoped_lock lock(change_mutex_);
    change_.reset();  // It would retain the base tree.
  }
  return *tree_;
}

size_t LazyTree::GetRetainedBytes() const {
  const std::shared_ptr<const Change> change = GetChange();
  return (change ? change->base : *tree_).GetRetainedBytes();
}

std::vector<TourPosition> LazyTree::FindPositions(std::span<const SiteId> sites) const {
  const std::shared_ptr<const Change> change = GetChange();
  if (!change) return tree_->FindPositions(sites);
  std::vector<TourPosition> result = change->base.FindPositions(sites);
  ForEachBatch(sites.size(), [&](size_t begin, size_t end) {
    const auto ids = sites.subspan(begin, end - begin);
    TourPosition* const positions = &result[begin];
    const Delta& delta = change->resolved.delta;
    FindElements(change->reclaimed_sites, delta.reclaimed_sites, ids,
                 [&](size_t index, uint32_t) { positions[index] = {}; });
    change->tour.splice.TranslateAll(ids.size(),
                                     [&](size_t index) -> auto& { return positions[index]; });
    FindElements(change->new_sites, delta.new_sites, ids, [&](size_t index, uint32_t site) {
      positions[index] = change->tour.new_site_positions[site];
    });
  });
  return result;
}

std::vector<bool> LazyTree::MarkTreeLinks(std::span<const TreeLinkId> ids) const {
  const std::shared_ptr<const Change> change = GetChange();
  const std::vector<LinkLocation> locations =
      change ? LocateRemainingLinks(*change, ids) : tree_->LocateLinks(ids);
  std::vector<bool> is_present(ids.size());
  for (size_t i = 0; i < ids.size(); ++i) is_present[i] = locations[i].IsPresent();
  if (change) {
    FindElements(change->added_links, change->resolved.added_links, ids,
                 [&](size_t index, uint32_t) { is_present[index] = true; });
  }
  return is_present;
}

LazyTree::FoundLinks LazyTree::FindLinks(std::span<const TreeLinkId> ids) const {
  const std::shared_ptr<const Change> change = GetChange();
  if (!change) return ReadPresentLinks(*tree_, tree_->LocateLinks(ids));
  FoundLinks remaining = ReadPresentLinks(change->base, LocateRemainingLinks(*change, ids));
  change->tour.splice.TranslateAll(4 * remaining.links.size(), [&](size_t index) -> auto& {
    TreeLink& link = remaining.links[index / 4];
    return (index % 4 < 2 ? link.site_positions : link.tokens)[index % 2];
  });
  const auto get_rank = [&](size_t index) {
    return std::ranges::lower_bound(remaining.id_indexes, index) - remaining.id_indexes.begin();
  };
  FindElements(change->repriced_links, change->resolved.repriced_links, ids,
               [&](size_t index, uint32_t link) {
                 remaining.links[get_rank(index)].link.cost =
                     change->resolved.delta.repriced_links[link].cost;
               });
  FindElements(change->added_links, change->resolved.added_links, ids,
               [&](size_t index, uint32_t link) {
                 remaining.id_indexes.push_back(index);
                 remaining.links.push_back(GetAddedLink(*change, link));
               });
  return remaining;
}

}  // namespace spantree
