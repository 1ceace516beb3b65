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

SegmentLabeller::SegmentLabeller(std::vector<Segment> segments, size_t links_per_block)
    : segments_(std::move(segments)), links_per_block_(links_per_block) {
  for (const Segment& segment : segments_) {
    const std::span<const Link> links = segment.links();
    for (size_t begin = 0; begin == 0 || begin < links.size(); begin += links_per_block) {
      blocks_.push_back({links.subspan(begin, std::min(links_per_block, links.size() - begin)),
                         segment.labels->data() + begin});
    }
  }
}

std::vector<SiteId> SegmentLabeller::ListSites(size_t block_index) const {
  std::vector<SiteId> sites;
  sites.reserve(2 * blocks_[block_index].links.size());
  for (const Link& link : blocks_[block_index].links) {
    sites.push_back(link.site_a);
    sites.push_back(link.site_b);
  }
  return sites;
}

void SegmentLabeller::ApplySplice(Splice splice) {
  groups_.back().splices.push_back(std::move(splice));
}

void SegmentLabeller::SetLabels(size_t block_index, std::span<const TourPosition> positions) {
  const std::span<const Link> links = blocks_[block_index].links;
  SPANTREE_CHECK(positions.size() == 2 * links.size() && !IsLabelled(block_index),
                 "block_index={} position_count={} link_count={}", block_index, positions.size(),
                 links.size());
  Label* const labels = blocks_[block_index].labels;
  for (size_t index = 0; index < links.size(); ++index) {
    labels[index] =
        IsSelfLoop(links[index]) ? Label() : Label{positions[2 * index], positions[2 * index + 1]};
  }
  blocks_[block_index].is_labelled = true;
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
    const Block& block = blocks_[older.block_indexes[index]];
    mapper.TranslateLabels({block.labels, block.links.size()}, block.labels);
  });
  std::ranges::copy(older.block_indexes, std::back_inserter(groups_.back().block_indexes));
  if (groups_.size() > 1) groups_.end()[-2].splices.push_back(mapper.splice());
}

std::vector<Segment> SegmentLabeller::FinishSegments() && {
  if (!groups_.back().splices.empty()) groups_.emplace_back();
  while (groups_.size() > 1) MergeLastGroups();
  return std::move(segments_);
}

}  // namespace spantree
