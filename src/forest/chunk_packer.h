// Packs a stream of tokens, old chunks and old groups into the groups of a new version. Old chunks
// and groups are shared unless they must absorb a remainder that is too small. Each task of an edit
// has its own packer.
#pragma once

#include "forest/tour_table.h"

namespace spantree {

// A chunk, apart from its position and depth.
struct ChunkSummary {
  uint32_t index;
  uint32_t id;
  int token_count;
  UnmatchedCounts unmatched;
};

// Fills the group at `index`, which no version has.
GroupSummary WriteGroup(std::span<const ChunkSummary> chunks, uint32_t index, uint32_t id,
                        Sequence sequence, TourStore& store);

// The container from which members come. Id 0 stands for none.
struct MemberSource {
  uint32_t id = 0;
  uint32_t member_count = 0;  // 0 if these members do not count toward inheriting the id.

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

  void AddMembers(MemberSource source, uint32_t count);
  // Returns the id of the container of the oldest added members, which are `members`.
  uint32_t AssignId(std::span<const uint32_t> members);
  // The caller stores these ids, and clears the list. Their moves are already published.
  std::vector<Placement>& placements() { return placements_; }

 private:
  struct Run {
    MemberSource source;
    uint32_t count;
  };

  uint32_t ChooseId(std::span<const Run> runs);
  void PublishMove(uint32_t source_id, uint32_t id, std::span<const uint32_t> members);

  IndexPool<Container>& containers_;
  IndexPool<Move>& moves_;
  const Sequence sequence_;
  Garbage::Elements& written_moves_;
  IndexAllocator<Container> id_allocator_;
  IndexAllocator<Move> move_allocator_;
  std::vector<Run> runs_;
  std::vector<Placement> placements_;
};

class ChunkPacker {
 public:
  ChunkPacker(TourStore& store, Sequence sequence, Garbage::Elements& written_moves);

  // At most Chunk::kCapacity tokens. `tags` is readable for that many bytes.
  void AppendTokens(const uint8_t* tags, std::span<const Token> tokens, MemberSource source);
  void AppendToken(Token token, TokenKind kind);

  // Both write what is pending unless it is too little, and return whether nothing is pending.
  bool TryEndChunk();
  bool TryEndGroup();
  // These require that result.
  void AppendChunk(const ChunkSummary& chunk, MemberSource source);
  void AppendGroup(const GroupSummary& group) { groups_.push_back(group); }

  std::vector<GroupSummary> Finish();

 private:
  // With more pending tokens or chunks than this many containers hold, they are written.
  static constexpr int kMaxPendingContainerCount = 4;
  static constexpr int kBufferSize = (kMaxPendingContainerCount + 2) * Chunk::kCapacity;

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
  std::vector<ChunkSummary> chunks_;
  std::vector<GroupSummary> groups_;
};

}  // namespace spantree
