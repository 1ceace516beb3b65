#include "shard/segment_labeller.h"

#include "graph/check.h"
#include "graph/parallel_algorithms.h"
#include "shard/site_numbering.h"

namespace spantree {
namespace {

Splice ComposeAllSplices(std::span<Splice> splices) {
  if (splices.size() <= 1) return splices.empty() ? Splice() : std::move(splices[0]);
  return ComposeSplices(ComposeAllSplices(splices.first(splices.size() / 2)),
                        ComposeAllSplices(splices.subspan(splices.size() / 2)));
}

// Replaces the site indexes in the labels of `segment` by their `positions`.
void ResolveLabels(const Segment& segment, std::span<const TourPosition> positions) {
  const std::span<const Link> links = segment.links();
  Label* const labels = segment.labels->data();
  ForEachRange(links.size(), [=](size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) {
      const Label later = labels[std::min(index + kPrefetchDistance, end - 1)];
      __builtin_prefetch(&positions[later.position_a.value]);
      __builtin_prefetch(&positions[later.position_b.value]);
      const auto [site_a, site_b] = labels[index];
      labels[index] = IsSelfLoop(links[index])
                          ? Label()
                          : Label{positions[site_a.value], positions[site_b.value]};
    }
  });
}

}  // namespace

SegmentLabeller::SegmentLabeller(std::vector<Segment> segments, size_t links_per_block)
    : segments_(std::move(segments)),
      links_per_block_(links_per_block),
      sites_(NumberSites(segments_)),
      positions_(sites_.size()),
      is_labelled_(
          std::max<size_t>((sites_.size() + 2 * links_per_block - 1) / (2 * links_per_block), 1)) {}

std::span<const SiteId> SegmentLabeller::ListSites(size_t block_index) const {
  const auto remaining_sites = std::span(sites_).subspan(block_index * 2 * links_per_block_);
  return remaining_sites.first(std::min(2 * links_per_block_, remaining_sites.size()));
}

std::span<TourPosition> SegmentLabeller::GetPositions(size_t block_index) {
  const std::span<const SiteId> sites = ListSites(block_index);
  return std::span(positions_).subspan(sites.data() - sites_.data(), sites.size());
}

void SegmentLabeller::ApplySplice(Splice splice) {
  groups_.back().splices.push_back(std::move(splice));
}

void SegmentLabeller::SetLabels(size_t block_index, std::span<const TourPosition> positions) {
  const std::span<TourPosition> block = GetPositions(block_index);
  SPANTREE_CHECK(positions.size() == block.size() && !IsLabelled(block_index),
                 "block_index={} position_count={} site_count={}", block_index, positions.size(),
                 block.size());
  std::ranges::copy(positions, block.begin());
  is_labelled_[block_index] = true;
  if (!groups_.back().splices.empty()) groups_.emplace_back();
  groups_.back().block_indexes.push_back(block_index);
  while (groups_.size() > 1 &&
         groups_.end()[-2].block_indexes.size() < 2 * groups_.back().block_indexes.size()) {
    MergeLastGroups();
  }
}

void SegmentLabeller::MergeLastGroups() {
  Group older = std::move(groups_.end()[-2]);
  groups_.erase(groups_.end() - 2);
  Splice splice = ComposeAllSplices(older.splices);
  RunInParallel(older.block_indexes.size(), [&](size_t index) {
    const std::span<TourPosition> block = GetPositions(older.block_indexes[index]);
    splice.TranslateAll(block.size(), [=](size_t site) -> auto& { return block[site]; });
  });
  std::ranges::copy(older.block_indexes, std::back_inserter(groups_.back().block_indexes));
  if (groups_.size() > 1) groups_.end()[-2].splices.push_back(std::move(splice));
}

std::vector<Segment> SegmentLabeller::FinishSegments() && {
  if (!groups_.back().splices.empty()) groups_.emplace_back();
  while (groups_.size() > 1) MergeLastGroups();
  for (const Segment& segment : segments_) ResolveLabels(segment, positions_);
  // The caller may keep this object while it indexes the segments.
  sites_ = UninitializedVector<SiteId>();
  positions_ = UninitializedVector<TourPosition>();
  return std::move(segments_);
}

}  // namespace spantree
