// ChunkedTree::ApplyEdit: updates the records and directories, and has the tour written.
#include "forest/chunked_tree.h"
#include "forest/tour_writer.h"
#include "graph/radix_sort.h"

namespace spantree {
namespace {

// An edit frees several times the garbage that it can leave. So the garbage of a view that was
// retained for long is freed over many epochs, and delays none.
constexpr size_t kCollectedBytesPerChange = 16 << 10;
constexpr size_t kMinCollectedBytes = 32 << 20;

// Marks a record as removed by `sequence`.
template <class Record>
Garbage::Element RetireRecord(IndexPool<Record>& records, uint32_t index, Sequence sequence) {
  const Stamp stamp = std::atomic_ref(records[index].stamp).exchange(2 * sequence + 1);
  SPANTREE_CHECK(stamp % 2 == 0, "site or link is absent or changed twice: id={}",
                 records[index].GetId());
  return {index, stamp / 2};
}

template <class Record>
UninitializedVector<uint32_t> AllocateRecords(IndexPool<Record>& records, size_t count,
                                              Sequence sequence) {
  UninitializedVector<uint32_t> indexes(count);
  records.AllocateIndexes(indexes);
  ForEachIndex(count, [&](size_t i) {
    PrefetchValue(records[indexes[std::min(i + kPrefetchDistance, count - 1)]]);
    StoreRelease(records[indexes[i]].stamp, 2 * sequence);
  });
  return indexes;
}

void SortTokens(UninitializedVector<PlacedToken>& tokens) {
  RadixSort(tokens, [](const PlacedToken& token) { return token.position; });
  tokens.push_back({.position = UINT32_MAX});
}

UninitializedVector<PlacedToken> AllocateTokens(size_t count) {
  UninitializedVector<PlacedToken> tokens(count + 1);
  tokens.pop_back();  // Leaves the capacity for SortTokens.
  return tokens;
}

}  // namespace

bool ChunkedTree::IsCopyDue() const {
  constexpr uint32_t kMinFreedSiteCount = 1 << 14;
  return table_->sequence() + 2 > kMaxSequence ||
         store_->sites.index_limit() > 4 * uint64_t{GetTourLength() / 3} + kMinFreedSiteCount;
}

ChunkedTree ChunkedTree::ApplyEdit(const TreeEdit& edit) const {
  TourStore& store = *store_;
  const Sequence sequence = table_->sequence() + 1;
  const size_t added_count = edit.added_links.size();
  const size_t repriced_count = edit.repriced_keys.size();
  store.CollectGarbage(kMinCollectedBytes +
                       kCollectedBytesPerChange * (edit.intervals.size() + repriced_count));

  Garbage garbage = {sequence};
  for (const uint32_t index : FindSiteIndexes(FindPositions(edit.reclaimed_sites))) {
    garbage.sites.push_back(RetireRecord(store.sites, index, sequence));
  }
  for (const std::span locations : {edit.removed_links, edit.repriced_locations}) {
    AppendGenerated(locations.size(), garbage.links, [&](size_t i) {
      const size_t later = std::min(i + kPrefetchDistance, locations.size() - 1);
      PrefetchLine(&store.links[locations[later].index].stamp);
      return RetireRecord(store.links, locations[i].index, sequence);
    });
  }

  const auto site_indexes = AllocateRecords(store.sites, edit.new_sites.size(), sequence);
  const auto link_indexes = AllocateRecords(store.links, added_count + repriced_count, sequence);
  auto inserted_tokens = AllocateTokens(2 * added_count + site_indexes.size());
  ForEachIndex(site_indexes.size(), [&](size_t i) {
    store.sites[site_indexes[i]].id = edit.new_sites[i];
    inserted_tokens[2 * added_count + i] = {kSiteBit + site_indexes[i],
                                            edit.new_site_positions[i].value, kSiteToken};
  });
  const std::vector<uint32_t> end_indexes = FindSiteIndexes(edit.added_ends);
  ForEachIndex(added_count, [&, tour_length = GetTourLength()](size_t i) {
    StoredLink& link = store.links[link_indexes[i]];
    link.SetKey(edit.added_links[i]);
    for (const size_t end : {2 * i, 2 * i + 1}) {
      const uint32_t position = edit.added_ends[end].value;
      link.site_indexes[end % 2] =
          position < tour_length ? end_indexes[end] : site_indexes[position - tour_length];
      inserted_tokens[end] = {
          MakeLinkToken(edit.added_links[i].cost, link_indexes[i], end % 2),
          edit.added_tokens[end].value,
          edit.added_tokens[end] < edit.added_tokens[end ^ 1] ? kOpener : kCloser};
    }
  });
  auto replaced_tokens = AllocateTokens(2 * repriced_count);
  ForEachIndex(repriced_count, [&](size_t i) {
    const uint32_t index = link_indexes[added_count + i];
    store.links[index].SetKey(edit.repriced_keys[i]);
    store.links[index].site_indexes = store.links[edit.repriced_locations[i].index].site_indexes;
    for (const uint32_t side : {0, 1}) {
      replaced_tokens[2 * i + side] = {MakeLinkToken(edit.repriced_keys[i].cost, index, side),
                                       edit.repriced_links[i].tokens[side].value};
    }
  });
  SortTokens(inserted_tokens);
  SortTokens(replaced_tokens);

  store.IndexRecords(site_indexes, link_indexes);
  const auto groups =
      WriteTour(*table_, {edit.intervals, inserted_tokens, replaced_tokens}, store, garbage);
  return {store_, std::make_shared<const TourTable>(groups, std::move(garbage), store)};
}

}  // namespace spantree
