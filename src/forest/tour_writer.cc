#include "forest/tour_writer.h"

#include "forest/chunk_packer.h"

namespace spantree {
namespace {

// An interval of the old tour, with the number of its links that the edit reverses.
struct Piece {
  Cursor first;
  Cursor last;     // After its last token.
  int flip_count;  // As in FlipTags.
  uint32_t target;
  uint32_t size;

  bool HasWholeGroup() const { return last.rank - first.rank >= 2; }
};

// The unmatched tokens of consecutive pieces. The links between two pieces are consecutive in both,
// so a stack matches them in O(pieces).
class BundleMatcher {
 public:
  explicit BundleMatcher(std::span<Piece> pieces) : pieces_(pieces) {}

  // A link reverses exactly if the edit exchanges the order of its tokens.
  void AddClosers(uint32_t piece, int count) {
    while (count > 0 && !openers_.empty()) {
      Bundle& openers = openers_.back();
      const int matched_count = std::min(openers.link_count, count);
      if (openers.piece > piece) {
        pieces_[openers.piece].flip_count += matched_count;
        pieces_[piece].flip_count -= matched_count;
      }
      count -= matched_count;
      openers.link_count -= matched_count;
      if (openers.link_count == 0) openers_.pop_back();
    }
    if (count > 0) closers_.push_back({piece, count});
  }
  void AddOpeners(uint32_t piece, int count) {
    if (count > 0) openers_.push_back({piece, count});
  }
  void AddUnmatched(const BundleMatcher& later) {
    for (const auto [piece, count] : later.closers_) AddClosers(piece, count);
    openers_.insert(openers_.end(), later.openers_.begin(), later.openers_.end());
  }

 private:
  struct Bundle {
    uint32_t piece;
    int link_count;
  };

  std::span<Piece> pieces_;
  std::vector<Bundle> closers_;
  std::vector<Bundle> openers_;
};

// Returns the pieces in the order of the new tour.
UninitializedVector<Piece> OrientPieces(const TourReader& reader,
                                        std::span<const TourInterval> intervals) {
  UninitializedVector<Piece> pieces(intervals.size());
  const IndexRanges ranges(intervals.size(), kLookupGrainSize);
  std::vector matchers(ranges.size(), BundleMatcher(pieces));
  ranges.VisitRanges([&](size_t range, size_t begin, size_t end) {
    BundleMatcher matcher(pieces);  // Local, against false sharing.
    for (; begin < end; begin += kStageSize / 2) {
      const auto batch = intervals.subspan(begin, std::min(kStageSize / 2, end - begin));
      std::array<uint32_t, kStageSize> positions;
      std::array<Cursor, kStageSize> cursors;
      for (size_t i = 0; i < batch.size(); ++i) {
        positions[2 * i] = batch[i].source.begin;
        positions[2 * i + 1] = batch[i].source.end - 1;
        PrefetchValue(pieces[batch[i].rank]);
      }
      reader.LocatePositions(std::span(positions).first(2 * batch.size()), cursors.data());
      for (size_t i = 0; i < batch.size(); ++i) ++cursors[2 * i + 1].offset;
      reader.ComputeDepths(std::span(cursors).first(2 * batch.size()));
      for (size_t i = 0; i < batch.size(); ++i) {
        const auto [source, target, rank] = batch[i];
        const Piece& piece =
            pieces[rank] = {cursors[2 * i], cursors[2 * i + 1], 0, target, source.size()};
        const int min_depth = reader.FindMinDepth(piece.first, piece.last);
        matcher.AddClosers(rank, piece.first.depth - min_depth);
        matcher.AddOpeners(rank, piece.last.depth - min_depth);
      }
    }
    matchers[range] = std::move(matcher);
  });
  BundleMatcher total(pieces);
  for (const BundleMatcher& matcher : matchers) total.AddUnmatched(matcher);
  return pieces;
}

// Replaces the minimum depth of each of a range's consecutive parts by that part's share of the
// range's `flip_count`. The reversed links are the unmatched ones nearest to the root, on one side.
template <class Value>
void DistributeFlips(int flip_count, std::span<Value> values) {
  int depth = std::ranges::min(values) + std::abs(flip_count);
  for (size_t index = 0; index < values.size(); ++index) {
    Value& value = values[flip_count > 0 ? values.size() - 1 - index : index];
    const int count = std::max(depth - value, 0);
    depth -= count;
    value = static_cast<Value>(flip_count > 0 ? count : -count);
  }
}

// A bit of the mask of each old group. The others mark the lanes whose chunks are shared.
constexpr uint32_t kGroupIsShared = 1U << Group::kCapacity;

// Passes consecutive pieces to a ChunkPacker.
class PieceWriter {
 public:
  // A piece that has a whole group may be divided between two tasks, before its last group.
  enum class Part : uint8_t { kWhole, kHead, kTail };

  PieceWriter(const TourReader& reader, const TourEdit& edit, std::span<uint32_t> shared_masks,
              ChunkPacker& packer)
      : reader_(reader), edit_(edit), shared_masks_(shared_masks), packer_(packer) {}

  // Also writes the inserted tokens that follow `piece`.
  void WritePiece(const Piece& piece, Part part) {
    if (piece.first.rank == piece.last.rank) {
      SeekReplacedToken(piece.first);
      WriteGroupPart(piece.first, piece.last, piece.flip_count);
    } else {
      WriteGroups(piece, part);
    }
    if (part == Part::kHead) return;
    uint32_t position = piece.target + piece.size;
    if (next_inserted_ == nullptr) next_inserted_ = FindToken(edit_.inserted_tokens, position);
    for (; next_inserted_->position == position; ++next_inserted_, ++position) {
      packer_.AppendToken(next_inserted_->token, next_inserted_->kind);
    }
  }

  // Both stages precede WritePiece by a few pieces.
  void PrefetchGroup(const Piece& piece) const {
    PrefetchBytes(&reader_.GetGroup(piece.last.rank), offsetof(Group, maxima));
    PrefetchLine(&reader_.GetGroup(piece.last.rank).chunk_count);
    if (piece.first.rank == piece.last.rank) return;
    PrefetchBytes(&reader_.GetGroup(piece.first.rank), offsetof(Group, maxima));
    PrefetchLine(&reader_.GetGroup(piece.first.rank).chunk_count);
  }
  void PrefetchTokens(const Piece& piece) const {
    const Chunk& first_chunk = reader_.GetChunk(piece.first);
    const Chunk& last_chunk = reader_.GetChunk(piece.last);
    first_chunk.PrefetchTags();
    const uint32_t count = std::min<uint32_t>(piece.size, Chunk::kCapacity - piece.first.offset);
    PrefetchBytes(&first_chunk.tokens[piece.first.offset], count * sizeof(Token));
    if (&last_chunk == &first_chunk) return;
    // A small remainder before the piece absorbs the next chunk or group.
    const Group& group = reader_.GetGroup(piece.first.rank);
    if (2 * piece.first.offset > group.GetChunkSize(piece.first.lane)) {
      reader_.GetChunk(group, piece.first.lane + 1).PrefetchTags();
    }
    if (piece.HasWholeGroup() && 2 * piece.first.lane > group.chunk_count) {
      PrefetchValue(reader_.GetGroup(piece.first.rank + 1));
    }
    PrefetchBytes(&last_chunk, offsetof(Chunk, tokens) + piece.last.offset * sizeof(Token));
  }

 private:
  static const PlacedToken* FindToken(std::span<const PlacedToken> tokens, uint32_t position) {
    return &*std::ranges::lower_bound(tokens, position, {}, &PlacedToken::position);
  }

  void SeekReplacedToken(const Cursor& cursor) {
    next_replaced_ =
        FindToken(edit_.replaced_tokens, reader_.table.GetEntry(cursor.rank).start +
                                             reader_.GetGroup(cursor.rank).starts[cursor.lane] +
                                             cursor.offset);
  }

  void WriteGroups(const Piece& piece, Part part) {
    const TourTable& table = reader_.table;
    const uint32_t first_rank = piece.first.rank;
    const Cursor head_end = reader_.GetGroupBorder(first_rank, kRight);
    const Cursor tail_begin = reader_.GetGroupBorder(piece.last.rank, kLeft);
    flip_counts_.assign(piece.last.rank - first_rank + 1, 0);
    if (piece.flip_count != 0) {
      std::copy_n(&table.GetLevel(0).min_depths[first_rank], flip_counts_.size(),
                  flip_counts_.begin());
      flip_counts_.front() = reader_.FindMinDepth(piece.first, head_end);
      flip_counts_.back() = reader_.FindMinDepth(tail_begin, piece.last);
      DistributeFlips(piece.flip_count, std::span(flip_counts_));
    }
    SeekReplacedToken(part == Part::kTail ? tail_begin : piece.first);
    if (part != Part::kTail) {
      WriteGroupPart(piece.first, head_end, flip_counts_.front());
      WriteWholeGroups(first_rank + 1, std::span(flip_counts_).subspan(1, flip_counts_.size() - 2));
    }
    if (part != Part::kHead) WriteGroupPart(tail_begin, piece.last, flip_counts_.back());
  }

  // Writes one group per element of `flip_counts`.
  void WriteWholeGroups(uint32_t first_rank, std::span<const int> flip_counts) {
    const TourTable& table = reader_.table;
    const uint32_t end_rank = first_rank + flip_counts.size();
    const auto find_flipped_rank = [&](uint32_t rank) {
      while (rank < end_rank && flip_counts[rank - first_rank] == 0) ++rank;
      if (rank < end_rank) PrefetchValue(reader_.GetGroup(rank));
      return rank;
    };
    for (uint32_t rank = first_rank, flipped_rank = find_flipped_rank(rank); rank < end_rank;) {
      const uint32_t shared_end = next_replaced_->position < table.GetEntry(flipped_rank).start
                                      ? table.FindRankAt(next_replaced_->position)
                                      : flipped_rank;
      if (rank < shared_end && packer_.TryEndGroup()) {
        if (shared_end < flipped_rank) PrefetchValue(reader_.GetGroup(shared_end));
        std::ranges::fill(shared_masks_.subspan(rank, shared_end - rank), kGroupIsShared);
        packer_.AppendGroups(table, rank, shared_end);
        rank = shared_end;
        continue;
      }
      if (rank == flipped_rank) flipped_rank = find_flipped_rank(rank + 1);
      WriteGroupPart(reader_.GetGroupBorder(rank, kLeft), reader_.GetGroupBorder(rank, kRight),
                     flip_counts[rank - first_rank]);
      ++rank;
    }
  }

  // Both cursors are in one group.
  void WriteGroupPart(const Cursor& first, const Cursor& last, int flip_count) {
    const TourTable::Entry& entry = reader_.table.GetEntry(first.rank);
    const Group& group = reader_.GetGroup(first.rank);
    if (first.lane == 0 && first.offset == 0) packer_.TryEndGroup();
    Group::Lanes<int16_t> flip_counts{};
    flip_counts[first.lane] = static_cast<int16_t>(flip_count);
    if (flip_count != 0 && first.lane != last.lane) {
      flip_counts = group.min_depths;
      flip_counts[first.lane] = static_cast<int16_t>(first.GetMinDepth(kRight) - entry.depth);
      flip_counts[last.lane] = static_cast<int16_t>(last.GetMinDepth(kLeft) - entry.depth);
      DistributeFlips(flip_count, std::span(&flip_counts[first.lane], last.lane - first.lane + 1));
    }
    const int whole_end = last.lane + (last.offset == group.GetChunkSize(last.lane) ? 1 : 0);
    uint32_t shared_lanes = 0;
    for (int lane = first.lane; lane <= last.lane;) {
      const int begin = lane == first.lane ? first.offset : 0;
      const uint32_t replaced_offset = next_replaced_->position - entry.start;
      const int shared_end = std::cmp_less(replaced_offset, group.starts[whole_end])
                                 ? group.FindLaneAt(replaced_offset)
                                 : whole_end;
      if (begin == 0 && packer_.TryEndChunk() && lane < shared_end) {
        shared_lanes |= (1U << shared_end) - (1U << lane);
        packer_.AppendChunks(group, entry.group_id, lane, shared_end, flip_counts);
        lane = shared_end;
      } else {
        CopyTokens(group, lane, entry.start + group.starts[lane], begin,
                   lane == last.lane ? last.offset : group.GetChunkSize(lane), flip_counts[lane]);
        ++lane;
      }
    }
    if (shared_lanes != 0) std::atomic_ref(shared_masks_[first.rank]) |= shared_lanes;
  }

  // Copies the tokens [begin, end) of the chunk at position `start`.
  void CopyTokens(const Group& group, int lane, uint32_t start, int begin, int end,
                  int flip_count) {
    const Chunk& chunk = reader_.GetChunk(group, lane);
    const uint8_t* tags = reader_.GetTags(group, lane, scratch_);
    if (flip_count != 0) {
      std::memmove(scratch_.tags.data(), tags, Chunk::kCapacity);
      FlipTags(&scratch_.tags[begin], end - begin, flip_count);
      tags = scratch_.tags.data();
    }
    const MemberSource source = {group.chunk_ids[lane],
                                 static_cast<uint32_t>(group.GetChunkSize(lane))};
    const auto append_tokens = [&](int limit) {
      packer_.AppendTokens(tags + begin, std::span(chunk.tokens).subspan(begin, limit - begin),
                           source);
    };
    for (; next_replaced_->position < start + end; ++next_replaced_) {
      const auto offset = static_cast<int>(next_replaced_->position - start);
      append_tokens(offset);
      packer_.AppendToken(next_replaced_->token, GetTokenKind(tags[offset]),
                          {source.id, source.member_count, /*is_replacement=*/true});
      begin = offset + 1;
    }
    append_tokens(end);
  }

  Chunk scratch_{};
  const TourReader reader_;
  const TourEdit& edit_;
  const std::span<uint32_t> shared_masks_;
  ChunkPacker& packer_;
  const PlacedToken* next_inserted_ = nullptr;
  const PlacedToken* next_replaced_ = nullptr;
  std::vector<int> flip_counts_;  // By group of the current piece.
};

// Returns the first piece of each task. A task ends with a small chunk and group unless its border
// is inside a piece, so a nearby piece with a whole group is preferred.
std::vector<size_t> DividePieces(std::span<const Piece> pieces) {
  const size_t task_size = ChooseRangeSize(pieces.size(), kLookupGrainSize);
  std::vector<size_t> borders = {0};
  for (size_t index = task_size; index < pieces.size(); index += task_size) {
    const auto nearby = pieces.subspan(index, std::min(task_size / 2, pieces.size() - index));
    const auto found = std::ranges::find_if(nearby, &Piece::HasWholeGroup);
    borders.push_back(found == nearby.end() ? index : &*found - pieces.data());
  }
  return borders;
}

// Lists the old groups and chunks that are not shared, and frees the ids that no copy inherited.
void ListReplaced(const TourReader& reader, std::span<const uint32_t> shared_masks,
                  TourStore& store, Garbage& garbage) {
  UninitializedVector<uint32_t> ranks;
  for (uint32_t rank = 0; rank < shared_masks.size(); ++rank) {
    if (shared_masks[rank] != kGroupIsShared) ranks.push_back(rank);
  }
  const auto free_ids = [&](IndexPool<Container>& containers, std::vector<uint32_t>& ids) {
    std::erase_if(ids, [&](uint32_t id) { return containers[id].last_write == garbage.death; });
    containers.FreeIndexes(ids);
  };
  garbage.groups.resize(ranks.size());
  garbage.chunks = ConcatenateRanges(ranks.size(), kScanGrainSize, [&](size_t begin, size_t end) {
    Garbage::Elements chunks;
    std::vector<uint32_t> chunk_ids;
    std::vector<uint32_t> group_ids;
    for (size_t i = begin; i < end; ++i) {
      const Group& later_group = reader.GetGroup(ranks[std::min(i + 8, end - 1)]);
      PrefetchBytes(&later_group.chunk_indexes, 2 * sizeof(later_group.chunk_indexes));
      PrefetchLine(&later_group.chunk_count);
      const Group& group = reader.GetGroup(ranks[i]);
      garbage.groups[i] = {reader.table.GetEntry(ranks[i]).group_index, group.birth};
      group_ids.push_back(reader.table.GetEntry(ranks[i]).group_id);
      for (uint32_t lanes = ~shared_masks[ranks[i]] & ((1U << group.chunk_count) - 1); lanes != 0;
           lanes &= lanes - 1) {
        chunks.push_back({group.chunk_indexes[std::countr_zero(lanes)]});
        chunk_ids.push_back(group.chunk_ids[std::countr_zero(lanes)]);
      }
    }
    for (auto& [index, birth] : chunks) birth = store.chunks[index].birth;
    free_ids(store.chunk_containers, chunk_ids);
    free_ids(store.group_containers, group_ids);
    return chunks;
  });
}

}  // namespace

std::vector<GroupList> WriteTour(const TourTable& table, const TourEdit& edit, TourStore& store,
                                 Garbage& garbage) {
  using Part = PieceWriter::Part;
  const TourReader reader = {store, table};
  const UninitializedVector<Piece> pieces = OrientPieces(reader, edit.intervals);
  const std::vector<size_t> borders = DividePieces(pieces);
  std::vector<uint32_t> shared_masks(table.GetGroupCount());
  std::vector<GroupList> parts(borders.size());
  std::vector<Garbage::Elements> moves(borders.size());
  RunInParallel(borders.size(), [&](size_t task) {
    Garbage::Elements written_moves;
    ChunkPacker packer(store, garbage.death, written_moves);
    PieceWriter writer(reader, edit, shared_masks, packer);
    const size_t end = task + 1 < borders.size() ? borders[task + 1] : pieces.size();
    for (size_t index = borders[task]; index < end; ++index) {
      if (index + 6 < end) writer.PrefetchGroup(pieces[index + 6]);
      if (index + 3 < end) writer.PrefetchTokens(pieces[index + 3]);
      const bool is_divided = task > 0 && index == borders[task] && pieces[index].HasWholeGroup();
      writer.WritePiece(pieces[index], is_divided ? Part::kTail : Part::kWhole);
    }
    if (end < pieces.size() && pieces[end].HasWholeGroup()) {
      writer.WritePiece(pieces[end], Part::kHead);
    }
    parts[task] = packer.Finish();
    moves[task] = std::move(written_moves);
  });
  AppendParts(moves, garbage.moves);
  ListReplaced(reader, shared_masks, store, garbage);
  return parts;
}

}  // namespace spantree
