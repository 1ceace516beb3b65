// The lookups of ChunkedTree by id and by position.
#include "forest/chunked_tree.h"

#include "forest/tour_reader.h"

namespace spantree {
namespace {

// Sets indexes[i] to the record with get_id(i) and is_match(i, index), or to 0.
template <class Record, class GetId, class IsMatch>
void FindRecords(const RecordDirectory& directory, const IndexPool<Record>& records,
                 std::span<uint32_t> indexes, GetId get_id, IsMatch is_match) {
  for (size_t i = 0; i < indexes.size(); ++i) directory.PrefetchBucket(get_id(i));
  for (size_t i = 0; i < indexes.size(); ++i) {
    indexes[i] = directory.FindIndex(get_id(i), [](uint32_t index) { return index != 0; });
    PrefetchValue(records[indexes[i]]);
  }
  for (size_t i = 0; i < indexes.size(); ++i) {
    if (indexes[i] == 0 || is_match(i, indexes[i])) continue;
    indexes[i] = directory.FindIndex(get_id(i), [&](uint32_t index) { return is_match(i, index); });
  }
}

void PrefetchLinksAndSites(const TourStore& store, std::span<const LinkLocation> locations) {
  for (const auto [index] : locations) PrefetchValue(store.links[index]);
  for (const auto [index] : locations) {
    for (const uint32_t site : store.links[index].site_indexes) PrefetchLine(&store.sites[site]);
  }
}

Link ReadLink(const TourStore& store, LinkLocation location) {
  const StoredLink& link = store.links[location.index];
  const auto [cost, id] = link.GetKey();
  return {id, store.sites[link.site_indexes[0]].id, store.sites[link.site_indexes[1]].id, cost};
}

}  // namespace

TourReader ChunkedTree::GetReader() const { return {*store_, *table_}; }

uint32_t ChunkedTree::GetTourLength() const { return table_->GetTourLength(); }

size_t ChunkedTree::GetRetainedBytes() const { return store_->GetRetainedBytes(); }

std::vector<TourPosition> ChunkedTree::FindPositions(std::span<const SiteId> sites) const {
  const TourReader reader = GetReader();
  std::vector<TourPosition> result(sites.size());
  ForEachStage(sites.size(), kStageSize, [&](size_t first, size_t count) {
    std::array<uint32_t, kStageSize> storage;
    const std::span references(storage.data(), count);
    FindRecords(
        table_->site_directory(), store_->sites, references,
        [&](size_t i) { return sites[first + i].value; },
        [&](size_t i, uint32_t index) {
          const StoredSite& site = store_->sites[index];
          return reader.HasRecord(site.stamp, kSiteBit + index) && site.id == sites[first + i];
        });
    for (uint32_t& reference : references) reference += kSiteBit;
    std::array<uint32_t, kStageSize> positions;
    reader.FindTokens(references, positions.data());
    for (size_t i = 0; i < count; ++i) result[first + i].value = positions[i];
  });
  return result;
}

std::vector<uint32_t> ChunkedTree::FindSiteIndexes(std::span<const TourPosition> positions) const {
  const TourReader reader = GetReader();
  std::vector<uint32_t> result(positions.size());
  ForEachStage(positions.size(), kStageSize, [&](size_t first, size_t count) {
    std::array<uint32_t, kStageSize> values;
    for (size_t i = 0; i < count; ++i) {
      values[i] = positions[first + i].value < GetTourLength() ? positions[first + i].value : 0;
    }
    std::array<Cursor, kStageSize> cursors;
    reader.LocatePositions(std::span(values).first(count), cursors.data());
    std::array<const Token*, kStageSize> tokens;
    for (size_t i = 0; i < count; ++i) {
      PrefetchLine(tokens[i] = &reader.GetChunk(cursors[i]).tokens[cursors[i].offset]);
    }
    for (size_t i = 0; i < count; ++i) {
      result[first + i] = std::max(GetReference(*tokens[i]), kSiteBit) - kSiteBit;
    }
  });
  return result;
}

std::vector<SiteId> ChunkedTree::FindSites(std::span<const TourPosition> positions) const {
  const std::vector<uint32_t> indexes = FindSiteIndexes(positions);
  std::vector<SiteId> sites;
  AppendGenerated(indexes.size(), sites, [&](size_t i) {
    PrefetchLine(&store_->sites[indexes[std::min(i + kPrefetchDistance, indexes.size() - 1)]]);
    return store_->sites[indexes[i]].id;
  });
  return sites;
}

std::vector<LinkLocation> ChunkedTree::LocateLinks(std::span<const TreeLinkId> ids) const {
  const TourReader reader = GetReader();
  std::vector<LinkLocation> result(ids.size());
  ForEachStage(ids.size(), kStageSize, [&](size_t first, size_t count) {
    std::array<uint32_t, kStageSize> indexes;
    FindRecords(
        table_->link_directory(), store_->links, std::span(indexes).first(count),
        [&](size_t i) { return ids[first + i].id.value; },
        [&](size_t i, uint32_t index) {
          const StoredLink& link = store_->links[index];
          return reader.HasRecord(link.stamp, 2 * index) &&
                 GetTreeLinkId(link.GetKey()) == ids[first + i];
        });
    for (size_t i = 0; i < count; ++i) result[first + i].index = indexes[i];
  });
  return result;
}

std::vector<Link> ChunkedTree::GetLinks(std::span<const LinkLocation> locations) const {
  std::vector<Link> links(locations.size());
  ForEachStage(locations.size(), kStageSize, [&](size_t first, size_t count) {
    PrefetchLinksAndSites(*store_, locations.subspan(first, count));
    for (size_t i = first; i < first + count; ++i) links[i] = ReadLink(*store_, locations[i]);
  });
  return links;
}

UninitializedVector<TreeLink> ChunkedTree::GetTreeLinks(
    std::span<const LinkLocation> locations) const {
  UninitializedVector<TreeLink> links(locations.size());
  ForEachStage(locations.size(), kStageSize / 4, [&](size_t first, size_t count) {
    PrefetchLinksAndSites(*store_, locations.subspan(first, count));
    std::array<uint32_t, kStageSize> references;
    for (size_t end = 0; end < 2 * count; ++end) {
      const uint32_t index = locations[first + end / 2].index;
      references[2 * end] = kSiteBit + store_->links[index].site_indexes[end % 2];
      references[2 * end + 1] = 2 * index + end % 2;
    }
    std::array<uint32_t, kStageSize> positions;
    GetReader().FindTokens(std::span(references).first(4 * count), positions.data());
    for (size_t i = 0; i < count; ++i) {
      const auto get_position = [&](size_t field) {
        return TourPosition(positions[4 * i + field]);
      };
      links[first + i] = {ReadLink(*store_, locations[first + i]),
                          {get_position(0), get_position(2)},
                          {get_position(1), get_position(3)}};
    }
  });
  return links;
}

}  // namespace spantree
