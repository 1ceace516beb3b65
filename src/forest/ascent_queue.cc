#include "forest/ascent_queue.h"

namespace spantree {
namespace {

// Returns one bit for each of `min_depths` that is beyond `lane` and below `depth`.
template <size_t kCount, class Depth>
uint32_t SelectLowerLanes(const Depth* min_depths, int lane, Direction direction, int depth) {
  std::array<uint8_t, kCount> is_lower;
  for (size_t i = 0; i < kCount; ++i) {
    is_lower[i] = min_depths[i] < static_cast<Depth>(depth) ? UINT8_MAX : 0;
  }
  uint64_t lanes = 0;
  for (size_t i = 0; i < kCount; i += kTagVectorSize) {
    lanes |= tag_vectors::GetLaneMask(tag_vectors::LoadVector(&is_lower[i])) << i;
  }
  return lanes & (direction == kRight ? ~uint64_t{0} << (lane + 1) : (uint64_t{1} << lane) - 1);
}

int GetNearestLane(uint32_t lanes, Direction direction) {
  return direction == kRight ? std::countr_zero(lanes) : 31 - std::countl_zero(lanes);
}

// Returns the maximum of the links at the heights [min_height, height_limit), or 0 if it is
// unknown.
Token FindCachedMaximum(const AscentMaxima& maxima, int min_height, int height_limit) {
  for (int index = 0; index < maxima.count; ++index) {
    if (maxima.heights[index] >= height_limit) continue;
    return maxima.heights[index] >= min_height ? maxima.tokens[index] : 0;
  }
  return 0;
}

}  // namespace

AscentQueue::AscentQueue(const TourReader& reader) : reader_(reader) {
  frames_.reserve(kStageSize);
  chunk_scans_.reserve(kStageSize);
}

void AscentQueue::AddAscent(const Cursor& cursor, Direction direction, int depth, int target_depth,
                            Token* result) {
  if (depth == target_depth) return;
  const uint32_t frame = frames_.size();
  frames_.push_back({0, result, frame});
  const Group& group = reader_.GetGroup(cursor.rank);
  if (const int next = std::max(cursor.GetMinDepth(direction), target_depth); next < depth) {
    AddChunkScan(group, cursor.lane,
                 {.frame = frame,
                  .offset = cursor.offset,
                  .skip_count = static_cast<uint8_t>(cursor.depth - depth),
                  .link_count = static_cast<uint8_t>(depth - next),
                  .direction = direction});
    depth = next;
  }
  if (depth > reader_.table.GetMinDepth(cursor.rank)) {
    const int origin = reader_.table.GetEntry(cursor.rank).depth;
    depth = origin + AscendGroup(group, cursor.lane, direction, depth - origin,
                                 target_depth - origin, frame);
  }
  constexpr uint32_t kFanout = TourTable::kFanout;
  for (uint32_t level = 0, index = cursor.rank; depth > target_depth; ++level, index /= kFanout) {
    depth = AscendTable(level, index / kFanout, static_cast<int>(index % kFanout), direction, depth,
                        target_depth, frame);
  }
  if (group_scans_.size() + chunk_scans_.size() >= kStageSize) FlushScans();
}

int AscentQueue::AscendTable(uint32_t level, uint32_t parent, int lane, Direction direction,
                             int depth, int target_depth, uint32_t frame) {
  constexpr int kFanout = TourTable::kFanout;
  const TourTable::Level& siblings = reader_.table.GetLevel(level);
  const uint32_t first_child = parent * kFanout;
  const int32_t* min_depths = &siblings.min_depths[first_child];
  while (depth > target_depth) {
    const uint32_t lanes = SelectLowerLanes<kFanout>(min_depths, lane, direction, depth);
    if (lanes == 0) break;
    const int next_lane = GetNearestLane(lanes, direction);
    const int next_depth = std::max(min_depths[next_lane], target_depth);
    const auto descend = [&](uint32_t child_frame) {
      AscendTable(level - 1, first_child + next_lane, direction == kRight ? -1 : kFanout, direction,
                  depth, next_depth, child_frame);
    };
    if (level == 0) {
      const TourTable::Entry& entry = reader_.table.GetEntry(first_child + next_lane);
      const Group& group = reader_.store.groups[entry.group_index];
      PrefetchLine(&group.maxima[direction]);
      group_scans_.push_back({&group, frame, depth - entry.depth, next_depth - entry.depth,
                              min_depths[next_lane] - entry.depth, direction});
    } else if (lane < 0 || lane == kFanout || min_depths[lane] != depth ||
               min_depths[next_lane] != next_depth) {
      descend(frame);
    } else if (Token& cached = siblings.cached_maxima[first_child + lane][direction];
               const Token maximum = LoadAcquire(cached)) {
      RaiseFrame(frame, maximum);
    } else {
      frames_.push_back({0, &cached, frame});
      descend(frames_.size() - 1);
    }
    depth = next_depth;
    lane = next_lane;
  }
  return depth;
}

int AscentQueue::AscendGroup(const Group& group, int lane, Direction direction, int depth,
                             int target_depth, uint32_t frame) {
  while (depth > target_depth) {
    const uint32_t lanes =
        SelectLowerLanes<Group::kCapacity + 1>(group.min_depths.data(), lane, direction, depth);
    if (lanes == 0) break;
    lane = GetNearestLane(lanes, direction);
    const int next_depth = std::max<int>(group.min_depths[lane], target_depth);
    const int border_depth = group.depths[direction == kRight ? lane : lane + 1];
    AddChunkScan(
        group, lane,
        {.frame = frame,
         .offset = static_cast<uint8_t>(direction == kRight ? 0 : group.GetChunkSize(lane)),
         .skip_count = static_cast<uint8_t>(border_depth - depth),
         .link_count = static_cast<uint8_t>(depth - next_depth),
         .direction = direction});
    depth = next_depth;
  }
  return depth;
}

void AscentQueue::AddChunkScan(const Group& group, int lane, ChunkScan scan) {
  scan.chunk = &reader_.GetChunk(group, lane);
  scan.size = group.GetChunkSize(lane);
  scan.closer_count = group.GetCloserCount(lane);
  scan.chunk->PrefetchTags();
  token_count_ += scan.link_count;
  chunk_scans_.push_back(scan);
}

void AscentQueue::ExpandGroupScans() {
  std::erase_if(group_scans_, [&](const GroupScan& scan) {
    const AscentMaxima& maxima = scan.group->maxima[scan.direction];
    const Token maximum = LoadAcquire(maxima.state) == AscentMaxima::kReady
                              ? FindCachedMaximum(maxima, scan.target_depth - scan.min_depth,
                                                  scan.depth - scan.min_depth)
                              : 0;
    if (maximum == 0) PrefetchBytes(scan.group, offsetof(Group, chunk_ids));
    RaiseFrame(scan.frame, maximum);
    return maximum != 0;
  });
  for (const GroupScan& scan : group_scans_) {
    const auto& [group, frame, depth, target_depth, min_depth, direction] = scan;
    const int lane = direction == kRight ? -1 : Group::kCapacity;
    // An ascent that ends in a group is often much shorter than the group's own.
    if (target_depth > min_depth ||
        LoadAcquire(group->maxima[direction].state) != AscentMaxima::kEmpty) {
      AscendGroup(*group, lane, direction, depth, target_depth, frame);
      continue;
    }
    const size_t first_token = token_count_;
    const int border_depth = direction == kRight ? 0 : group->depths.back();
    AscendGroup(*group, lane, direction, border_depth, min_depth, kNoFrame);
    fills_.push_back({scan, first_token, token_count_});
  }
}

void AscentQueue::RunChunkScans() {
  if (tokens_.size() < token_count_) tokens_.resize(token_count_);
  const Token** next = tokens_.data();
  Chunk scratch;
  for (const ChunkScan& scan : chunk_scans_) {
    const uint8_t* tags =
        TourReader::GetTags(*scan.chunk, scan.size, scan.closer_count, scratch) + scan.offset;
    const Token* origin = scan.chunk->tokens.data() + scan.offset;
    const auto add_token = [&](int offset) { PrefetchLine(*next++ = origin + offset); };
    if (scan.direction == kLeft) {
      VisitAscent<kLeft>(tags, scan.offset, scan.skip_count, scan.link_count, add_token);
    } else {
      VisitAscent<kRight>(tags, scan.size - scan.offset, scan.skip_count, scan.link_count,
                          add_token);
    }
  }
  next = tokens_.data();
  for (const ChunkScan& scan : chunk_scans_) {
    const std::span tokens(std::exchange(next, next + scan.link_count), scan.link_count);
    if (scan.frame == kNoFrame) continue;
    Token maximum = frames_[scan.frame].maximum;
    for (const Token* token : tokens) maximum = reader_.GetHeavier(maximum, *token);
    frames_[scan.frame].maximum = maximum;
  }
}

void AscentQueue::FillCache(const CacheFill& fill) {
  const auto& [scan, first_token, end_token] = fill;
  // The last kCapacity prefix maxima, in a ring.
  std::array<Token, AscentMaxima::kCapacity> tokens;
  std::array<uint16_t, AscentMaxima::kCapacity> heights;
  int count = 0;
  Token maximum = 0;
  for (int height = 0; first_token + height < end_token; ++height) {
    const Token token = *tokens_[end_token - 1 - height];
    if (reader_.GetHeavier(maximum, token) == token) {
      tokens[count % tokens.size()] = maximum = token;
      heights[count++ % heights.size()] = height;
    }
    if (height + 1 == scan.depth - scan.min_depth) RaiseFrame(scan.frame, maximum);
  }
  AscentMaxima& maxima = scan.group->maxima[scan.direction];
  uint8_t expected_state = AscentMaxima::kEmpty;
  if (!std::atomic_ref(maxima.state)
           .compare_exchange_strong(expected_state, AscentMaxima::kClaimed)) {
    return;
  }
  maxima.count = std::min(count, AscentMaxima::kCapacity);
  for (int index = 0; index < maxima.count; ++index) {
    maxima.tokens[index] = tokens[(count - 1 - index) % tokens.size()];
    maxima.heights[index] = heights[(count - 1 - index) % heights.size()];
  }
  StoreRelease<uint8_t>(maxima.state, AscentMaxima::kReady);
}

void AscentQueue::FlushScans() {
  ExpandGroupScans();
  RunChunkScans();
  for (const CacheFill& fill : fills_) FillCache(fill);
  for (size_t index = frames_.size(); index-- > 0;) {
    const auto [maximum, output, parent] = frames_[index];
    if (parent == index) {
      *output = reader_.GetHeavier(*output, maximum);
    } else {
      StoreRelease(*output, maximum);
      RaiseFrame(parent, maximum);
    }
  }
  frames_.clear();
  group_scans_.clear();
  chunk_scans_.clear();
  fills_.clear();
  token_count_ = 0;
}

}  // namespace spantree
