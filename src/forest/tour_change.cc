#include "forest/tour_change.h"

#include "forest/parallel_tasks.h"

namespace spantree {
namespace {

// `translate_lower` and `translate_upper` adjust the positions in a span of either table's entries.
template <class Entry, class TranslateLower, class TranslateUpper>
ChangeTable<Entry> MergeTables(const ChangeTable<Entry>& lower, const ChangeTable<Entry>& upper,
                               TranslateLower translate_lower, TranslateUpper translate_upper) {
  LargeVector<Entry> entries;
  entries.reserve(lower.entries().size() + upper.entries().size());
  entries.assign(lower.entries().begin(), lower.entries().end());
  translate_lower(std::span(entries));

  std::vector<Entry> batch;
  std::vector<typename Entry::Id> ids;
  for (size_t first = 0; first < upper.entries().size(); first += kTaskSize) {
    const auto source = upper.entries().subspan(first);
    batch.assign(source.begin(), source.begin() + std::min(kTaskSize, source.size()));
    translate_upper(std::span(batch));
    ids.resize(batch.size());
    std::ranges::transform(batch, ids.begin(), &Entry::GetId);
    auto next = batch.begin();
    lower.FindIndexes(ids, [&](size_t index, uint32_t lower_index) {
      entries.insert(entries.end(), next, batch.begin() + index);
      entries[lower_index] = batch[index];
      next = batch.begin() + index + 1;
    });
    entries.insert(entries.end(), next, batch.end());
  }
  return {std::move(entries), lower};
}

// Up to half of the entries are tombstones.
void TranslatePresentLinks(const Splice& splice, std::span<TreeLink> links) {
  std::vector<TourPosition*> positions(4 * links.size());
  size_t count = 0;
  for (TreeLink& link : links) {
    for (int side = 0; side < 2; ++side) {
      positions[count + side] = &link.site_positions[side];
      positions[count + 2 + side] = &link.tokens[side];
    }
    count += link.IsPresent() ? 4 : 0;
  }
  splice.TranslateAll(count, [&](size_t index) -> auto& { return *positions[index]; });
}

}  // namespace

TourChange MergeChanges(const TourChange& lower, const TourChange& upper) {
  TourChange merged = {.has_cuts = lower.has_cuts || upper.has_cuts};
  const auto keep_positions = [](auto) {};
  RunConcurrently(
      lower.GetSize() + upper.GetSize(),
      [&] {
        merged.links = MergeTables(lower.links, upper.links, keep_positions, [&](auto links) {
          TranslatePresentLinks(lower.inverse_splice, links);
        });
      },
      [&] { merged.splice = ComposeSplices(lower.splice, upper.splice); },
      [&] { merged.inverse_splice = ComposeSplices(upper.inverse_splice, lower.inverse_splice); },
      [&] {
        merged.sites = MergeTables(
            lower.sites, upper.sites, [&](auto sites) { ApplySplice(upper.splice, sites); },
            keep_positions);
      });
  return merged;
}

}  // namespace spantree
