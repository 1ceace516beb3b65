#include "forest/chunk_packer.h"

namespace spantree {
namespace {

constexpr int kMinChunkSize = Chunk::kCapacity / 2;
constexpr size_t kMinGroupSize = Group::kCapacity / 2;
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

GroupSummary WriteGroup(std::span<const ChunkSummary> chunks, uint32_t index, uint32_t id,
                        Sequence sequence, TourStore& store) {
  Group& group = store.groups[index];
  group = {.birth = sequence, .chunk_count = static_cast<int32_t>(chunks.size())};
  int position = 0;
  int depth = 0;
  int min_depth = 0;
  for (size_t lane = 0; lane <= Group::kCapacity; ++lane) {
    group.starts[lane] = static_cast<int16_t>(position);
    group.depths[lane] = static_cast<int16_t>(depth);
    group.min_depths[lane] = INT16_MAX;
    if (lane >= chunks.size()) continue;
    const auto& [chunk_index, chunk_id, token_count, unmatched] = chunks[lane];
    group.min_depths[lane] = static_cast<int16_t>(depth - unmatched.closer_count);
    group.chunk_indexes[lane] = chunk_index;
    group.chunk_ids[lane] = chunk_id;
    min_depth = std::min(min_depth, depth - unmatched.closer_count);
    position += token_count;
    depth += unmatched.GetDepthChange();
  }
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

void IdAssigner::AddMembers(MemberSource source, uint32_t count) {
  if (!runs_.empty() && runs_.back().source == source) {
    runs_.back().count += count;
  } else {
    PrefetchLine(&containers_[source.id]);
    runs_.push_back({source, count});
  }
}

// At most one container gets more than half of a source's members, so tasks need not coordinate.
uint32_t IdAssigner::ChooseId(std::span<const Run> runs) {
  uint32_t id = 0;
  uint32_t max_count = 0;
  for (size_t index = 0; index < runs.size(); ++index) {
    const MemberSource source = runs[index].source;
    if (source.member_count == 0) continue;
    uint32_t count = 0;
    for (const Run& run : runs.subspan(index)) count += run.source == source ? run.count : 0;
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
  const uint32_t id = ChooseId(runs);
  containers_[id].last_write = sequence_;
  for (const Run& run : runs) {
    const std::span run_members = members.first(run.count);
    members = members.subspan(run.count);
    if (run.source.id == id) continue;
    if (run.source.id != 0) PublishMove(run.source.id, id, run_members);
    const size_t first = placements_.size();
    placements_.resize(first + run.count);
    for (size_t i = 0; i < run.count; ++i) placements_[first + i] = {run_members[i], id};
  }
  runs.back().count = excess_count;
  runs_.erase(runs_.begin(), runs_.begin() + std::ssize(runs) - (excess_count > 0 ? 1 : 0));
  return id;
}

void IdAssigner::PublishMove(uint32_t source_id, uint32_t id, std::span<const uint32_t> members) {
  MoveHandle& last_move = containers_[id].last_move;
  while (!members.empty()) {
    const uint32_t index = move_allocator_.AllocateIndex();
    Move& move = moves_[index];
    move.previous = last_move;
    move.source_id = source_id;
    move.member_count = std::min(members.size(), move.members.size());
    std::copy_n(members.begin(), move.member_count, move.members.begin());
    members = members.subspan(move.member_count);
    StoreRelease(last_move, MoveHandle{sequence_} << 32 | index);
    written_moves_.push_back({index, 0});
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
  if (token_count_ > (kMaxPendingContainerCount - 1) * Chunk::kCapacity) WriteChunks();
}

void ChunkPacker::AppendToken(Token token, TokenKind kind) {
  tags_[token_count_] = MakeTag(GetReference(token), kind);
  tokens_[token_count_++] = token;
  chunk_ids_.AddMembers({}, 1);
  if (token_count_ > (kMaxPendingContainerCount - 1) * Chunk::kCapacity) WriteChunks();
}

bool ChunkPacker::TryEndChunk() {
  if (token_count_ >= kMinChunkSize) WriteChunks();
  return token_count_ == 0;
}

bool ChunkPacker::TryEndGroup() {
  if (!TryEndChunk()) return false;
  if (chunks_.size() >= kMinGroupSize) WriteGroups();
  return chunks_.empty();
}

void ChunkPacker::AppendChunk(const ChunkSummary& chunk, MemberSource source) {
  chunks_.push_back(chunk);
  group_ids_.AddMembers(source, 1);
  if (chunks_.size() > size_t{kMaxPendingContainerCount - 1} * Group::kCapacity) WriteGroups();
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
    AppendChunk({index, id, size, unmatched}, {store_.chunk_containers[id].group_id});
  });
  if (chunk_ids_.placements().size() >= kPlacementBatchSize) StoreChunkIds();
}

void ChunkPacker::WriteGroups() {
  DivideEvenly(static_cast<int>(chunks_.size()), Group::kCapacity, [&](int first, int size) {
    const std::span chunks(&chunks_[first], size);
    std::array<uint32_t, Group::kCapacity> chunk_ids;
    std::ranges::transform(chunks, chunk_ids.begin(), &ChunkSummary::id);
    const uint32_t id = group_ids_.AssignId(std::span(chunk_ids).first(size));
    groups_.push_back(WriteGroup(chunks, group_allocator_.AllocateIndex(), id, sequence_, store_));
  });
  chunks_.clear();
}

void ChunkPacker::StoreChunkIds() {
  std::vector<IdAssigner::Placement>& placements = chunk_ids_.placements();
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

std::vector<GroupSummary> ChunkPacker::Finish() {
  WriteChunks();
  WriteGroups();
  StoreChunkIds();
  for (const auto [chunk_id, group_id] : group_ids_.placements()) {
    PrefetchLine(&store_.chunk_containers[chunk_id]);
    StoreRelease(store_.chunk_containers[chunk_id].group_id, group_id);
  }
  return std::move(groups_);
}

}  // namespace spantree
