#include "forest/tour_table.h"

namespace spantree {
namespace {

std::vector<int32_t> AllocateMinDepths(size_t count) {
  constexpr size_t kFanout = TourTable::kFanout;
  std::vector<int32_t> min_depths((count + kFanout - 1) / kFanout * kFanout, INT32_MAX);
  return min_depths;
}

}  // namespace

TourTable::TourTable(std::span<const GroupList> parts, Garbage garbage, TourStore& store)
    : sequence_(garbage.death),
      site_directory_(store.site_directory),
      link_directory_(store.link_directory),
      ranks_by_id_(store.group_containers.index_limit()) {
  size_t group_count = 0;
  for (const auto& part : parts) group_count += part.size();
  entries_.resize(group_count + 1);
  std::vector<int32_t> min_depths = AllocateMinDepths(group_count);
  uint32_t rank = 0;
  uint32_t position = 0;
  int depth = 0;
  for (const auto& part : parts) {
    for (const auto [index, id, token_count, closer_count, opener_count] : part) {
      entries_[rank] = {position, depth, index, id};
      min_depths[rank] = depth - closer_count;
      ranks_by_id_[id] = rank++;
      position += token_count;
      depth += opener_count - closer_count;
    }
  }
  entries_.back() = {.start = position};
  levels_.push_back({std::move(min_depths)});
  BuildUpperLevels();
  SPANTREE_CHECK(depth == 0 && FindMinDepth(0, rank) == 0,
                 "tour is unbalanced: final_depth={} min_depth={}", depth, FindMinDepth(0, rank));

  // A group has fewer tokens than two samples span, so it covers at most two of them.
  static_assert(Group::kCapacity * Chunk::kCapacity <= 2 << kPositionShift);
  ranks_by_position_.resize((position >> kPositionShift) + 3);
  for (rank = 0; rank < group_count; ++rank) {
    const uint32_t sample = (entries_[rank].start + (1U << kPositionShift) - 1) >> kPositionShift;
    ranks_by_position_[sample] = ranks_by_position_[sample + 1] = rank;
  }
  const size_t byte_count = group_count * (sizeof(Entry) + sizeof(int32_t)) +
                            (ranks_by_id_.size() + ranks_by_position_.size()) * sizeof(uint32_t);
  is_released_ = store.AddVersion(sequence_, byte_count, std::move(garbage));
}

void TourTable::BuildUpperLevels() {
  while (levels_.back().min_depths.size() > kFanout) {
    const std::vector<int32_t>& below = levels_.back().min_depths;
    Level level = {AllocateMinDepths(below.size() / kFanout)};
    level.cached_maxima.resize(level.min_depths.size());
    for (size_t index = 0; index < below.size() / kFanout; ++index) {
      level.min_depths[index] = std::ranges::min(std::span(&below[index * kFanout], kFanout));
    }
    levels_.push_back(std::move(level));
  }
}

int TourTable::FindMinDepth(uint32_t begin, uint32_t end) const {
  int32_t minimum = INT32_MAX;
  for (auto level = levels_.begin(); begin < end; ++level, begin /= kFanout, end /= kFanout) {
    const int32_t* depths = level->min_depths.data();
    const bool is_top = level + 1 == levels_.end();
    while (begin < end && (is_top || begin % kFanout != 0)) {
      minimum = std::min(minimum, depths[begin++]);
    }
    while (begin < end && end % kFanout != 0) minimum = std::min(minimum, depths[--end]);
  }
  return minimum;
}

}  // namespace spantree
