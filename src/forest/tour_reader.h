// Lookups in one version of the tour. Each runs in stages over a batch, so that its cache misses
// overlap.
#pragma once

#include "forest/tour_table.h"
#include "graph/parallel_algorithms.h"

namespace spantree {

// The most elements of one batch.
inline constexpr size_t kStageSize = 128;

// Calls visit(first, count) for consecutive parts of [0, total_count), on the compute threads.
template <class Visit>
void ForEachStage(size_t total_count, size_t stage_size, const Visit& visit) {
  ForEachBatch(total_count, [&](size_t begin, size_t end) {
    for (; begin < end; begin += stage_size) visit(begin, std::min(stage_size, end - begin));
  });
}

// A point of the tour: before the token at `offset` of a chunk, or at the chunk's end.
struct Cursor {
  // Between this point and the chunk's border in `direction`.
  int GetMinDepth(Direction direction) const { return depth - ascent_lengths[direction]; }

  uint32_t rank;
  int32_t depth;
  uint8_t lane;
  uint8_t offset;
  std::array<uint8_t, 2> ascent_lengths;
};

struct TourReader {
  const Group& GetGroup(uint32_t rank) const {
    return store.groups[table.GetEntry(rank).group_index];
  }
  const Chunk& GetChunk(const Group& group, int lane) const {
    return store.chunks[group.chunk_indexes[lane]];
  }
  const Chunk& GetChunk(const Cursor& cursor) const {
    return GetChunk(GetGroup(cursor.rank), cursor.lane);
  }
  const StoredLink& GetLink(Token token) const { return store.links[GetReference(token) / 2]; }

  // Returns the chunk's tags with `closer_count` unmatched closers, which may be a copy in
  // `scratch`.
  static const uint8_t* GetTags(const Chunk& chunk, int size, int closer_count, Chunk& scratch) {
    if (closer_count == chunk.closer_count) return chunk.tags.data();
    scratch.tags = chunk.tags;
    FlipTags(scratch.tags.data(), size, closer_count - chunk.closer_count);
    return scratch.tags.data();
  }
  const uint8_t* GetTags(const Group& group, int lane, Chunk& scratch) const {
    return GetTags(GetChunk(group, lane), group.GetChunkSize(lane), group.GetCloserCount(lane),
                   scratch);
  }

  Token GetHeavier(Token left, Token right) const {
    if ((left ^ right) - 1 < UINT32_MAX) [[unlikely]] {  // Different tokens with equal cost bits.
      return GetLink(left).GetKey() < GetLink(right).GetKey() ? right : left;
    }
    return std::max(left, right);
  }

  // Whether this version has the record with `stamp` and the token `reference`. The record's other
  // fields may be read only if it does, because the writer may reuse it otherwise.
  bool HasRecord(const Stamp& stamp, uint32_t reference) const {
    const Stamp value = LoadAcquire(stamp);
    if (value % 2 == 0) return value / 2 <= table.sequence();
    return value / 2 > table.sequence() && FindMovedToken(reference) != 0;
  }

  // The position of an absent token is 0.
  void FindTokens(std::span<const uint32_t> references, uint32_t* positions) const;
  // Sets only the rank, lane and offset of each cursor. `positions` must be within the tour.
  void LocatePositions(std::span<const uint32_t> positions, Cursor* cursors) const;
  // Sets the other fields.
  void ComputeDepths(std::span<Cursor> cursors) const;
  // The cursor at the start (kLeft) or the end of a group.
  Cursor GetGroupBorder(uint32_t rank, Direction direction) const;
  // The minimum between two cursors in tour order: the depth of their lowest common ancestor.
  int FindMinDepth(const Cursor& left, const Cursor& right) const;
  // As FindTokens, for a token that later versions may have moved or removed.
  uint32_t FindMovedToken(uint32_t reference) const;

  const TourStore& store;
  const TourTable& table;
};

}  // namespace spantree
