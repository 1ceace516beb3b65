#include "forest/chunk_packer.h"

namespace spantree {
namespace {

constexpr int kMinChunkSize = Chunk::kCapacity / 2;
constexpr int kMinGroupSize = Group::kCapacity / 2;
constexpr size_t kPlacementBatchSize = 2048;

// Calls visit(first, size) for the fewest parts of at most `capacity`, of nearly equal sizes.
template <class Visit>
void DivideEvenly(int total_count, int capacity, Visit visit) {
  for (int first = 0, count = (total_count + capacity - 1) / capacity; count > 0; --count) {
    const int size = (total_count - first) / count;
    visit(first, size);
    first += size;
  }
}

}  // namespace

void ChunkList::AddChunk(uint32_t index, uint32_t id, int token_count, UnmatchedCounts unmatched) {
  indexes[count] = index;
  ids[count] = id;
  token_counts[count] = static_cast<int16_t>(token_count);
  closer_counts[count] = static_cast<int16_t>(unmatched.closer_count);
  depth_changes[count++] = static_cast<int16_t>(unmatched.GetDepthChange());
}

void ChunkList::AddLanes(const Group& group, int begin, int end,
                         const Group::Lanes<int16_t>& flip_counts) {
  for (int lane = begin, next = count; lane < end; ++lane, ++next) {
    indexes[next] = group.chunk_indexes[lane];
    ids[next] = group.chunk_ids[lane];
    token_counts[next] = static_cast<int16_t>(group.GetChunkSize(lane));
    closer_counts[next] = static_cast<int16_t>(group.GetCloserCount(lane) + flip_counts[lane]);
    depth_changes[next] =
        static_cast<int16_t>(group.depths[lane + 1] - group.depths[lane] - 2 * flip_counts[lane]);
  }
  count += end - begin;
}

GroupSummary WriteGroup(const ChunkList& chunks, int first, int count, uint32_t index, uint32_t id,
                        Sequence sequence, TourStore& store) {
  Group& group = store.groups[index];
  group.birth = sequence;
  group.chunk_count = count;
  for (AscentMaxima& maxima : group.maxima) maxima.state = AscentMaxima::kEmpty;
  std::memcpy(&group.chunk_indexes, &chunks.indexes[first], sizeof(group.chunk_indexes));
  std::memcpy(&group.chunk_ids, &chunks.ids[first], sizeof(group.chunk_ids));
  int16_t position = 0;
  int16_t depth = 0;
  int16_t min_depth = 0;
  for (int lane = 0; lane < count; ++lane) {
    group.starts[lane] = position;
    group.depths[lane] = depth;
    group.min_depths[lane] = static_cast<int16_t>(depth - chunks.closer_counts[first + lane]);
    min_depth = std::min(min_depth, group.min_depths[lane]);
    position = static_cast<int16_t>(position + chunks.token_counts[first + lane]);
    depth = static_cast<int16_t>(depth + chunks.depth_changes[first + lane]);
  }
  for (int16_t lane = 0; lane <= Group::kCapacity; ++lane) {
    const bool is_used = lane < static_cast<int16_t>(count);
    group.starts[lane] = is_used ? group.starts[lane] : position;
    group.depths[lane] = is_used ? group.depths[lane] : depth;
    group.min_depths[lane] = is_used ? group.min_depths[lane] : INT16_MAX;
  }
  std::fill(group.chunk_indexes.begin() + count, group.chunk_indexes.end(), 0);
  std::fill(group.chunk_ids.begin() + count, group.chunk_ids.end(), 0);
  return {index, id, static_cast<uint16_t>(position), static_cast<uint16_t>(-min_depth),
          static_cast<uint16_t>(depth - min_depth)};
}

IdAssigner::IdAssigner(IndexPool<Container>& containers, IndexPool<Move>& moves, Sequence sequence,
                       Garbage::Elements& written_moves)
    : containers_(containers),
      moves_(moves),
      sequence_(sequence),
      written_moves_(written_moves),
      id_allocator_(containers),
      move_allocator_(moves) {}

// At most one container gets more than half of a source's members, so tasks need not coordinate.
uint32_t IdAssigner::ChooseId(std::span<const Run> runs, uint32_t member_count) {
  uint32_t id = 0;
  uint32_t max_count = 0;
  for (size_t index = 0; index < runs.size() && 2 * max_count < member_count; ++index) {
    const MemberSource source = runs[index].source;
    if (source.member_count == 0) continue;
    uint32_t count = 0;
    for (const Run& run : runs.subspan(index))
      count += run.source.id == source.id && run.source.member_count > 0 ? run.count : 0;
    if (2 * count > source.member_count && count > max_count) {
      id = source.id;
      max_count = count;
    }
  }
  return id != 0 ? id : id_allocator_.AllocateIndex();
}

uint32_t IdAssigner::AssignId(std::span<const uint32_t> members) {
  size_t run_count = 0;
  uint32_t count = 0;
  while (count < members.size()) count += runs_[run_count++].count;
  const uint32_t excess_count = count - members.size();
  runs_[run_count - 1].count -= excess_count;
  const std::span runs(runs_.data(), run_count);
  const uint32_t id = ChooseId(runs, members.size());
  Container& container = containers_[id];
  container.last_write = sequence_;
  MoveHandle last_move = container.last_move;
  for (const Run& run : runs) {
    const std::span run_members = members.first(run.count);
    members = members.subspan(run.count);
    if (!run.source.is_replacement && run.source.id != 0) {
      if (run.source.id == id) continue;
      AppendMove(run.source.id, run_members, last_move);
    }
    const size_t first = placements_.size();
    placements_.resize(first + run.count);
    for (size_t i = 0; i < run.count; ++i) placements_[first + i] = {run_members[i], id};
  }
  StoreRelease(container.last_move, last_move);
  runs.back().count = excess_count;
  runs_.erase(runs_.begin(), runs_.begin() + std::ssize(runs) - (excess_count > 0 ? 1 : 0));
  return id;
}

void IdAssigner::AppendMove(uint32_t source_id, std::span<const uint32_t> members,
                            MoveHandle& last_move) {
  while (!members.empty()) {
    Move* move = &moves_[static_cast<uint32_t>(last_move)];
    if (last_move >> 32 != sequence_ || move->source_id != source_id ||
        move->member_count == move->members.size()) {
      const uint32_t index = move_allocator_.AllocateIndex();
      move = &moves_[index];
      *move = {std::exchange(last_move, MoveHandle{sequence_} << 32 | index), source_id};
      written_moves_.push_back({index, 0});
    }
    const size_t count = std::min(members.size(), move->members.size() - move->member_count);
    std::copy_n(members.begin(), count, &move->members[move->member_count]);
    move->member_count += count;
    members = members.subspan(count);
  }
}

ChunkPacker::ChunkPacker(TourStore& store, Sequence sequence, Garbage::Elements& written_moves)
    : store_(store),
      sequence_(sequence),
      chunk_allocator_(store.chunks),
      group_allocator_(store.groups),
      chunk_ids_(store.chunk_containers, store.moves, sequence, written_moves),
      group_ids_(store.group_containers, store.moves, sequence, written_moves) {}

void ChunkPacker::AppendTokens(const uint8_t* tags, std::span<const Token> tokens,
                               MemberSource source) {
  if (tokens.empty()) return;
  std::memcpy(&tags_[token_count_], tags, Chunk::kCapacity);
  std::ranges::copy(tokens, &tokens_[token_count_]);
  token_count_ += static_cast<int>(tokens.size());
  chunk_ids_.AddMembers(source, tokens.size());
  if (token_count_ > kMaxTokenCount) WriteChunks();
}

void ChunkPacker::AppendToken(Token token, TokenKind kind, MemberSource source) {
  tags_[token_count_] = MakeTag(GetReference(token), kind);
  tokens_[token_count_++] = token;
  chunk_ids_.AddMembers(source, 1);
  if (token_count_ > kMaxTokenCount) WriteChunks();
}

bool ChunkPacker::TryEndChunk() {
  if (token_count_ >= kMinChunkSize) WriteChunks();
  return token_count_ == 0;
}

bool ChunkPacker::TryEndGroup() {
  if (!TryEndChunk()) return false;
  if (chunks_.count >= kMinGroupSize) WriteGroups();
  return chunks_.count == 0;
}

void ChunkPacker::AppendChunks(const Group& group, uint32_t group_id, int begin, int end,
                               const Group::Lanes<int16_t>& flip_counts) {
  chunks_.AddLanes(group, begin, end, flip_counts);
  group_ids_.AddMembers({group_id, static_cast<uint32_t>(group.chunk_count)}, end - begin);
  if (chunks_.count > kMaxChunkCount) WriteGroups();
}

void ChunkPacker::AppendGroups(const TourTable& table, uint32_t begin, uint32_t end) {
  groups_.resize(groups_.size() + end - begin);
  GroupSummary* next = &groups_[groups_.size() - (end - begin)];
  for (uint32_t rank = begin; rank < end; ++rank) *next++ = table.GetSummary(rank);
}

void ChunkPacker::WriteChunks() {
  DivideEvenly(std::exchange(token_count_, 0), Chunk::kCapacity, [&](int first, int size) {
    const uint32_t index = chunk_allocator_.AllocateIndex();
    const UnmatchedCounts unmatched = CountUnmatched(&tags_[first], size);
    Chunk& chunk = store_.chunks[index];
    chunk.birth = sequence_;
    chunk.closer_count = unmatched.closer_count;
    std::memcpy(chunk.tags.data(), &tags_[first], Chunk::kCapacity);
    std::copy_n(&tokens_[first], size, chunk.tokens.begin());
    std::array<uint32_t, Chunk::kCapacity> references;
    for (int i = 0; i < Chunk::kCapacity; ++i) references[i] = GetReference(tokens_[first + i]);
    const uint32_t id = chunk_ids_.AssignId(std::span(references).first(size));
    // A reused id also moves from its last group, because older versions have it there.
    group_ids_.AddMembers({store_.chunk_containers[id].group_id}, 1);
    chunks_.AddChunk(index, id, size, unmatched);
  });
  if (chunks_.count > kMaxChunkCount) WriteGroups();
  if (chunk_ids_.placements().size() >= kPlacementBatchSize) StoreChunkIds();
}

void ChunkPacker::WriteGroups() {
  DivideEvenly(std::exchange(chunks_.count, 0), Group::kCapacity, [&](int first, int size) {
    const uint32_t id = group_ids_.AssignId(std::span(chunks_.ids).subspan(first, size));
    groups_.push_back(
        WriteGroup(chunks_, first, size, group_allocator_.AllocateIndex(), id, sequence_, store_));
  });
}

void ChunkPacker::StoreChunkIds() {
  UninitializedVector<IdAssigner::Placement>& placements = chunk_ids_.placements();
  std::array<uint32_t*, 64> fields;
  for (size_t first = 0; first < placements.size(); first += fields.size()) {
    const size_t count = std::min(fields.size(), placements.size() - first);
    for (size_t i = 0; i < count; ++i) {
      PrefetchLine(fields[i] = &store_.GetChunkId(placements[first + i].member));
    }
    for (size_t i = 0; i < count; ++i) StoreRelease(*fields[i], placements[first + i].container_id);
  }
  placements.clear();
}

GroupList ChunkPacker::Finish() {
  WriteChunks();
  WriteGroups();
  StoreChunkIds();
  for (const auto [chunk_id, group_id] : group_ids_.placements()) {
    StoreRelease(store_.chunk_containers[chunk_id].group_id, group_id);
  }
  return std::move(groups_);
}

}  // namespace spantree
