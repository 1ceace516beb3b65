// Packs a stream of tokens, old chunks and old groups into the groups of a new version. Old chunks
// and groups are shared unless they must absorb a remainder that is too small. Each task of an edit
// has its own packer.
#pragma once

#include "forest/tour_table.h"

namespace spantree {

// Chunks in the order of the tour, apart from their positions and depths. The columns let loops
// over a group's lanes be vectorized.
struct ChunkList {
  static constexpr int kCapacity = 5 * (Group::kCapacity + 1);

  void AddChunk(uint32_t index, uint32_t id, int token_count, UnmatchedCounts unmatched);
  // Adds the lanes [begin, end), with `flip_counts` as in FlipTags.
  void AddLanes(const Group& group, int begin, int end, const Group::Lanes<int16_t>& flip_counts);

  int count = 0;
  std::array<uint32_t, kCapacity> indexes{};
  std::array<uint32_t, kCapacity> ids{};
  std::array<int16_t, kCapacity> token_counts{};
  std::array<int16_t, kCapacity> closer_counts{};
  std::array<int16_t, kCapacity> depth_changes{};
};

// Fills the group at `index`, which no version has, with `count` of `chunks` from `first` on.
GroupSummary WriteGroup(const ChunkList& chunks, int first, int count, uint32_t index, uint32_t id,
                        Sequence sequence, TourStore& store);

// The container from which members come. Id 0 stands for none.
struct MemberSource {
  uint32_t id = 0;
  uint32_t member_count = 0;    // 0 if these members do not count toward inheriting the id.
  bool is_replacement = false;  // These members are new, and each replaces one of that container.

  friend bool operator==(MemberSource, MemberSource) = default;
};

// Chooses the ids of new chunks or groups, and records which members thereby change container.
class IdAssigner {
 public:
  struct Placement {
    uint32_t member;
    uint32_t container_id;
  };

  IdAssigner(IndexPool<Container>& containers, IndexPool<Move>& moves, Sequence sequence,
             Garbage::Elements& written_moves);

  void AddMembers(MemberSource source, uint32_t count) {
    if (!runs_.empty() && runs_.back().source == source) {
      runs_.back().count += count;
      return;
    }
    PrefetchLine(&containers_[source.id]);
    Run& run = runs_.emplace_back();
    run.source = source;
    run.count = count;
  }
  // Returns the id of the container of the oldest added members, which are `members`.
  uint32_t AssignId(std::span<const uint32_t> members);
  // The caller stores these ids, and clears the list. Their moves are already published.
  UninitializedVector<Placement>& placements() { return placements_; }

 private:
  struct Run {
    MemberSource source;
    uint32_t count;
  };

  uint32_t ChooseId(std::span<const Run> runs, uint32_t member_count);
  // Appends to the list that starts at `last_move`, which no reader has yet if it is of this edit.
  void AppendMove(uint32_t source_id, std::span<const uint32_t> members, MoveHandle& last_move);

  IndexPool<Container>& containers_;
  IndexPool<Move>& moves_;
  const Sequence sequence_;
  Garbage::Elements& written_moves_;
  IndexAllocator<Container> id_allocator_;
  IndexAllocator<Move> move_allocator_;
  std::vector<Run> runs_;
  UninitializedVector<Placement> placements_;
};

class ChunkPacker {
 public:
  ChunkPacker(TourStore& store, Sequence sequence, Garbage::Elements& written_moves);

  // At most Chunk::kCapacity tokens. `tags` is readable for that many bytes.
  void AppendTokens(const uint8_t* tags, std::span<const Token> tokens, MemberSource source);
  void AppendToken(Token token, TokenKind kind, MemberSource source = {});

  // Both write what is pending unless it is too little, and return whether nothing is pending.
  bool TryEndChunk();
  bool TryEndGroup();
  // These require that result.
  void AppendChunks(const Group& group, uint32_t group_id, int begin, int end,
                    const Group::Lanes<int16_t>& flip_counts);
  void AppendGroups(const TourTable& table, uint32_t begin, uint32_t end);

  GroupList Finish();

 private:
  // More pending tokens or chunks than these are written.
  static constexpr int kMaxTokenCount = 3 * Chunk::kCapacity;
  static constexpr int kMaxChunkCount = 3 * Group::kCapacity;
  // A copy always takes a whole chunk's tags.
  static constexpr int kBufferSize = kMaxTokenCount + 3 * Chunk::kCapacity;

  void WriteChunks();
  void WriteGroups();
  void StoreChunkIds();

  TourStore& store_;
  const Sequence sequence_;
  IndexAllocator<Chunk> chunk_allocator_;
  IndexAllocator<Group> group_allocator_;
  IdAssigner chunk_ids_;
  IdAssigner group_ids_;
  std::array<uint8_t, kBufferSize> tags_{};
  std::array<Token, kBufferSize> tokens_{};
  int token_count_ = 0;
  ChunkList chunks_;
  GroupList groups_;
};

}  // namespace spantree
