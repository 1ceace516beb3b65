#include "shard/segment_labeller.h"

#include "graph/check.h"
#include "graph/parallel_for.h"
#include "shard/label_mapper.h"

namespace spantree {
namespace {

Splice ComposeAllSplices(std::span<Splice> splices) {
  if (splices.size() <= 1) return splices.empty() ? Splice() : std::move(splices[0]);
  return ComposeSplices(ComposeAllSplices(splices.first(splices.size() / 2)),
                        ComposeAllSplices(splices.subspan(splices.size() / 2)));
}

}  // namespace

SegmentLabeller::SegmentLabeller(Segment segment, size_t links_per_block)
    : segment_(std::move(segment)),
      links_per_block_(links_per_block),
      is_labelled_((std::max<size_t>(segment_.links().size(), 1) - 1) / links_per_block + 1) {}

std::span<const Link> SegmentLabeller::GetLinks(size_t block_index) const {
  const std::span<const Link> rest = segment_.links().subspan(block_index * links_per_block_);
  return rest.first(std::min(rest.size(), links_per_block_));
}

Label* SegmentLabeller::GetLabels(size_t block_index) const {
  return segment_.labels->data() + block_index * links_per_block_;
}

std::vector<SiteId> SegmentLabeller::ListSites(size_t block_index) const {
  std::vector<SiteId> sites;
  sites.reserve(2 * GetLinks(block_index).size());
  for (const Link& link : GetLinks(block_index)) {
    sites.push_back(link.site_a);
    sites.push_back(link.site_b);
  }
  return sites;
}

void SegmentLabeller::ApplySplice(Splice splice) {
  groups_.back().splices.push_back(std::move(splice));
}

void SegmentLabeller::SetLabels(size_t block_index, std::span<const TourPosition> positions) {
  const std::span<const Link> links = GetLinks(block_index);
  SPANTREE_CHECK(positions.size() == 2 * links.size() && !IsLabelled(block_index),
                 "block_index={} position_count={} link_count={}", block_index, positions.size(),
                 links.size());
  Label* const labels = GetLabels(block_index);
  for (size_t index = 0; index < links.size(); ++index) {
    labels[index] =
        IsSelfLoop(links[index]) ? Label() : Label{positions[2 * index], positions[2 * index + 1]};
  }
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
  const LabelMapper mapper(std::make_shared<const Splice>(ComposeAllSplices(older.splices)),
                           GetIdentitySplice()->offsets(),
                           older.block_indexes.size() * links_per_block_);
  RunInParallel(older.block_indexes.size(), [&](size_t index) {
    const size_t block_index = older.block_indexes[index];
    mapper.TranslateLabels({GetLabels(block_index), GetLinks(block_index).size()},
                           GetLabels(block_index));
  });
  std::ranges::copy(older.block_indexes, std::back_inserter(groups_.back().block_indexes));
  if (groups_.size() > 1) groups_.end()[-2].splices.push_back(mapper.splice());
}

Segment SegmentLabeller::FinishSegment() && {
  if (!groups_.back().splices.empty()) groups_.emplace_back();
  while (groups_.size() > 1) MergeLastGroups();
  return std::move(segment_);
}

}  // namespace spantree
