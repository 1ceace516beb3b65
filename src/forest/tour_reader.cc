#include "forest/tour_reader.h"

namespace spantree {
namespace {

// Calls visit(token, offset) for the tokens of `chunk` that may have `reference`.
template <class Visit>
void VisitCandidates(const Chunk& chunk, int size, uint32_t reference, Visit visit) {
  const uint8_t tag = MakeTag(reference, reference >= kSiteBit ? kSiteToken : kOpener);
  VisitMatchingTags<Chunk::kCapacity>(chunk.tags.data(), size, tag,
                                      [&](int offset) { visit(chunk.tokens[offset], offset); });
}

}  // namespace

uint32_t TourReader::FindMovedToken(uint32_t reference) const {
  const uint32_t chunk_id =
      store.FindPastContainer(store.chunk_containers, LoadAcquire(store.GetChunkId(reference)),
                              reference, table.sequence());
  const uint32_t rank = table.GetRankOf(store.FindPastContainer(
      store.group_containers, LoadAcquire(store.chunk_containers[chunk_id].group_id), chunk_id,
      table.sequence()));
  const Group& group = GetGroup(rank);
  const int lane = group.FindLaneOf(chunk_id);
  uint32_t position = 0;
  VisitCandidates(GetChunk(group, lane), group.GetChunkSize(lane), reference,
                  [&](Token token, int offset) {
                    if (GetReference(token) != reference) return;
                    position = table.GetEntry(rank).start + group.starts[lane] + offset;
                  });
  return position;
}

// The records name the containers of the newest version. Most tokens are in the same ones here.
void TourReader::FindTokens(std::span<const uint32_t> references, uint32_t* positions) const {
  struct Lookup {
    const Group* group;
    const Chunk* chunk;
    uint32_t chunk_id;
    uint32_t start;
    int lane;
  };
  std::array<Lookup, kStageSize> lookup_storage;
  const std::span lookups(lookup_storage.data(), references.size());
  for (size_t i = 0; i < lookups.size(); ++i) {
    lookups[i].chunk_id = LoadAcquire(store.GetChunkId(references[i]));
    PrefetchLine(&store.chunk_containers[lookups[i].chunk_id]);
  }
  std::array<const uint32_t*, kStageSize> ranks;
  for (size_t i = 0; i < lookups.size(); ++i) {
    ranks[i] = &table.GetRankOf(LoadAcquire(store.chunk_containers[lookups[i].chunk_id].group_id));
    PrefetchLine(ranks[i]);
  }
  for (size_t i = 0; i < lookups.size(); ++i) PrefetchLine(&table.GetEntry(*ranks[i]));
  for (size_t i = 0; i < lookups.size(); ++i) {
    const Group& group = *(lookups[i].group = &GetGroup(*ranks[i]));
    lookups[i].start = table.GetEntry(*ranks[i]).start;
    PrefetchValue(group.chunk_ids);
  }
  for (Lookup& lookup : lookups) {
    lookup.lane = lookup.group->FindLaneOf(lookup.chunk_id);
    PrefetchLine(&lookup.group->starts);
    PrefetchLine(&lookup.group->chunk_indexes[lookup.lane]);
  }
  for (Lookup& lookup : lookups) {
    lookup.chunk = &GetChunk(*lookup.group, lookup.lane);
    lookup.chunk->PrefetchTags();
  }
  struct Candidate {
    const Token* token;
    uint32_t position;
    uint32_t lookup_index;
  };
  std::array<Candidate, 2 * kStageSize + Chunk::kCapacity> candidates;
  size_t candidate_count = 0;
  for (uint32_t i = 0; i < lookups.size(); ++i) {
    const Lookup& lookup = lookups[i];
    const uint32_t start = lookup.start + lookup.group->starts[lookup.lane];
    positions[i] = 0;
    VisitCandidates(*lookup.chunk, lookup.group->GetChunkSize(lookup.lane), references[i],
                    [&](const Token& token, int offset) {
                      PrefetchLine(&token);
                      candidates[candidate_count++] = {&token, start + offset, i};
                    });
    if (candidate_count < 2 * kStageSize && i + 1 < lookups.size()) continue;
    for (const auto [token, position, index] : std::span(candidates).first(candidate_count)) {
      positions[index] |= GetReference(*token) == references[index] ? position : 0;
    }
    candidate_count = 0;
  }
  for (size_t i = 0; i < lookups.size(); ++i) {
    if (positions[i] == 0 && references[i] != kSiteBit) {
      positions[i] = FindMovedToken(references[i]);
    }
  }
}

void TourReader::LocatePositions(std::span<const uint32_t> positions, Cursor* cursors) const {
  for (const uint32_t position : positions) PrefetchLine(&table.GetRankBefore(position));
  for (const uint32_t position : positions) {
    PrefetchLine(&table.GetEntry(table.GetRankBefore(position) + 1));
  }
  for (size_t i = 0; i < positions.size(); ++i) {
    cursors[i].rank = table.FindRankAt(positions[i]);
    PrefetchLine(&GetGroup(cursors[i].rank).starts);
  }
  for (size_t i = 0; i < positions.size(); ++i) {
    const Group& group = GetGroup(cursors[i].rank);
    const uint32_t offset = positions[i] - table.GetEntry(cursors[i].rank).start;
    const int lane = cursors[i].lane = group.FindLaneAt(offset);
    cursors[i].offset = offset - group.starts[lane];
    PrefetchLine(&group.chunk_indexes[lane]);
  }
}

void TourReader::ComputeDepths(std::span<Cursor> cursors) const {
  for (const Cursor& cursor : cursors) {
    const Group& group = GetGroup(cursor.rank);
    PrefetchLine(&group.depths);
    PrefetchLine(&group.min_depths);
    GetChunk(group, cursor.lane).PrefetchTags();
  }
  Chunk scratch;
  for (auto& [rank, depth, lane, offset, ascent_lengths] : cursors) {
    const Group& group = GetGroup(rank);
    const uint8_t* tags = GetTags(group, lane, scratch);
    const UnmatchedCounts before = CountUnmatched(tags, offset);
    depth = table.GetEntry(rank).depth + group.depths[lane] + before.GetDepthChange();
    ascent_lengths[kLeft] = before.opener_count;
    ascent_lengths[kRight] =
        CountUnmatched(tags + offset, group.GetChunkSize(lane) - offset).closer_count;
  }
}

Cursor TourReader::GetGroupBorder(uint32_t rank, Direction direction) const {
  const Group& group = GetGroup(rank);
  Cursor cursor = {rank, table.GetEntry(rank + direction).depth};
  if (direction == kLeft) {
    cursor.ascent_lengths[kRight] = group.GetCloserCount(0);
  } else {
    cursor.lane = group.chunk_count - 1;
    cursor.offset = group.GetChunkSize(cursor.lane);
    cursor.ascent_lengths[kLeft] = group.GetOpenerCount(cursor.lane);
  }
  return cursor;
}

int TourReader::FindMinDepth(const Cursor& left, const Cursor& right) const {
  if (left.rank == right.rank && left.lane == right.lane) {
    Chunk scratch;
    const uint8_t* tags = GetTags(GetGroup(left.rank), left.lane, scratch) + left.offset;
    return left.depth - CountUnmatched(tags, right.offset - left.offset).closer_count;
  }
  // Of the chunks strictly between two lanes. The compiler vectorizes the loop.
  const auto find_group_minimum = [&](uint32_t rank, int16_t lane_before, int16_t lane_after) {
    const Group& group = GetGroup(rank);
    int16_t minimum = INT16_MAX;
    for (int16_t lane = 0; lane <= Group::kCapacity; ++lane) {
      const int16_t depth = group.min_depths[lane];
      minimum = std::min<int16_t>(
          minimum, ((lane > lane_before) & (lane < lane_after)) != 0 ? depth : INT16_MAX);
    }
    return table.GetEntry(rank).depth + minimum;
  };
  const int minimum = std::min(left.GetMinDepth(kRight), right.GetMinDepth(kLeft));
  if (left.rank == right.rank) {
    return std::min(minimum, find_group_minimum(left.rank, left.lane, right.lane));
  }
  return std::min({minimum, find_group_minimum(left.rank, left.lane, Group::kCapacity),
                   table.FindMinDepth(left.rank + 1, right.rank),
                   find_group_minimum(right.rank, -1, right.lane)});
}

}  // namespace spantree
