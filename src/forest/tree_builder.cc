#include "forest/tree_builder.h"

#include "forest/chunk_packer.h"
#include "graph/parallel_algorithms.h"

namespace spantree {
namespace {

// Both leave room for insertions.
constexpr uint32_t kChunkSize = 96;
constexpr uint32_t kGroupSize = 26;

// Stores the tokens of a site and of the link to its parent. A chunk's id equals its index.
void PlaceTokens(uint32_t index, TourStore& store) {
  const auto place_token = [&](Token token, TokenKind kind) {
    uint32_t& chunk_id = store.GetChunkId(GetReference(token));
    const uint32_t position = std::exchange(chunk_id, chunk_id / kChunkSize + 1);
    store.chunks[chunk_id].tags[position % kChunkSize] = MakeTag(GetReference(token), kind);
    store.chunks[chunk_id].tokens[position % kChunkSize] = token;
  };
  place_token(kSiteBit + index, kSiteToken);
  if (index == 0) return;
  const StoredLink& link = store.links[index];
  const uint32_t child_side = link.chunk_ids[0] < link.chunk_ids[1] ? 0 : 1;
  place_token(MakeLinkToken(link.GetKey().cost, index, child_side), kOpener);
  place_token(MakeLinkToken(link.GetKey().cost, index, child_side ^ 1), kCloser);
}

GroupSummary BuildGroup(uint32_t rank, uint32_t tour_length, TourStore& store) {
  ChunkList chunks;
  for (uint32_t start = rank * kGroupSize * kChunkSize;
       std::cmp_less(chunks.count, kGroupSize) && start < tour_length; start += kChunkSize) {
    const uint32_t index = start / kChunkSize + 1;
    const auto size = static_cast<int>(std::min(kChunkSize, tour_length - start));
    const UnmatchedCounts unmatched = CountUnmatched(store.chunks[index].tags.data(), size);
    store.chunks[index].closer_count = unmatched.closer_count;
    store.chunk_containers[index].group_id = rank + 1;
    chunks.AddChunk(index, index, size, unmatched);
  }
  return WriteGroup(chunks, 0, chunks.count, rank + 1, rank + 1, 0, store);
}

void BuildDirectories(uint32_t site_count, TourStore& store) {
  constexpr uint32_t kRoundSize = 1 << 19;
  store.site_directory = RecordDirectory(site_count);
  store.link_directory = RecordDirectory(site_count);
  for (uint32_t first = 1; first <= site_count; first += kRoundSize) {
    std::vector<uint32_t> indexes(std::min(kRoundSize, site_count + 1 - first));
    std::iota(indexes.begin(), indexes.end(), first);
    store.IndexRecords(indexes, indexes);
  }
}

}  // namespace

TreeBuilder::TreeBuilder(SiteTokens tokens)
    : tokens_(std::move(tokens)), store_(std::make_shared<TourStore>()) {
  const uint32_t site_count = tokens_.ComputeRanks() - 1;
  SPANTREE_CHECK(GetTourLength(site_count) == tokens_.tour_length(), "site_count={} tour_length={}",
                 site_count, tokens_.tour_length());
  store_->sites.AppendIndexes(site_count);
  store_->links.AppendIndexes(site_count);
}

TreeBuilder TreeBuilder::CreateWithSites(LargeVector<TreeSite> sites) {
  SiteTokens tokens(GetTourLength(sites.size()));
  for (const TreeSite& site : sites) tokens.SetToken(site.position);
  TreeBuilder builder(std::move(tokens));
  ForEachRange(sites.size(), [&](size_t begin, size_t end) {
    builder.SetSites(std::span(sites).subspan(begin, end - begin));
  });
  sites = LargeVector<TreeSite>();
  return builder;
}

void TreeBuilder::SetSites(std::span<const TreeSite> sites) {
  for (size_t i = 0; i < sites.size(); ++i) {
    if (i + 2 * kPrefetchDistance < sites.size()) {
      tokens_.PrefetchRank(sites[i + 2 * kPrefetchDistance].position);
      PrefetchLine(&store_->sites[tokens_.GetRank(sites[i + kPrefetchDistance].position)]);
    }
    store_->sites[tokens_.GetRank(sites[i].position)] = {sites[i].id, 0, sites[i].position.value};
  }
}

void TreeBuilder::SetLinks(std::span<const LinkRecord> links) {
  for (size_t i = 0; i < links.size(); ++i) {
    if (i + 2 * kPrefetchDistance < links.size()) {
      tokens_.PrefetchRank(links[i + 2 * kPrefetchDistance].child_position);
      PrefetchValue(store_->links[tokens_.GetRank(links[i + kPrefetchDistance].child_position)]);
    }
    const LinkRecord& record = links[i];
    const TourPosition parent_position(record.parent_position);
    SPANTREE_CHECK(record.entry_token < record.child_position &&
                       record.child_position < record.exit_token &&
                       std::max(record.exit_token, parent_position).value < tokens_.tour_length(),
                   "link is outside the tour: link_id={} tour_length={}", record.key.id,
                   tokens_.tour_length());
    const uint32_t index = tokens_.GetRank(record.child_position);
    StoredLink& link = store_->links[index];
    link.SetKey(record.key);
    link.site_indexes[record.child_side] = index;
    link.site_indexes[record.child_side ^ 1] = tokens_.GetRank(parent_position);
    link.chunk_ids[record.child_side] = record.entry_token.value;
    link.chunk_ids[record.child_side ^ 1] = record.exit_token.value;
  }
}

ChunkedTree TreeBuilder::Finish() && {
  TourStore& store = *store_;
  const uint32_t tour_length = tokens_.tour_length();
  tokens_ = SiteTokens(1);
  const uint32_t chunk_count = (tour_length + kChunkSize - 1) / kChunkSize;
  const uint32_t group_count = (chunk_count + kGroupSize - 1) / kGroupSize;
  store.chunks.AppendIndexes(chunk_count);
  store.chunk_containers.AppendIndexes(chunk_count);
  store.groups.AppendIndexes(group_count);
  store.group_containers.AppendIndexes(group_count);
  ForEachIndex(store.sites.index_limit(), [&](size_t index) { PlaceTokens(index, store); });
  GroupList groups;
  AppendGenerated(group_count, groups,
                  [&](size_t rank) { return BuildGroup(rank, tour_length, store); });
  BuildDirectories(store.sites.index_limit() - 1, store);
  auto table = std::make_shared<const TourTable>(std::span(&groups, 1), Garbage(), store);
  return {std::move(store_), std::move(table)};
}

}  // namespace spantree
