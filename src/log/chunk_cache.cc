#include "log/chunk_cache.h"

namespace spantree {
namespace {

// Also counted for a removed chunk while `arrival_order_` names it, which bounds that queue.
constexpr size_t kChunkOverheadBytes = 128;

uint64_t GetEndOffset(const wire::StreamRange& range) {
  return range.offset() + range.byte_count();
}

ChunkCache::Key GetEndKey(const ChunkCache::Chunks::value_type& chunk) {
  return {chunk.first.first, chunk.first.second + chunk.second.size()};
}

}  // namespace

void ChunkCache::AddChunk(wire::PayloadChunk chunk) {
  const Key key(chunk.stream(), chunk.offset());
  const auto [position, is_new] = chunks_.try_emplace(key, std::move(*chunk.mutable_content()));
  if (!is_new) return;
  byte_count_ += position->second.size();
  for (arrival_order_.push_back(key); !arrival_order_.empty(); arrival_order_.pop_front()) {
    const auto oldest = chunks_.find(arrival_order_.front());
    if (oldest == chunks_.end()) continue;
    if (byte_count_ + arrival_order_.size() * kChunkOverheadBytes <= max_bytes_) break;
    RemoveChunk(oldest);
  }
}

void ChunkCache::RemoveChunk(Chunks::const_iterator chunk) {
  byte_count_ -= chunk->second.size();
  chunks_.erase(chunk);
}

void ChunkCache::RemoveChunksThrough(const wire::StreamRange& range) {
  auto next = chunks_.lower_bound({range.stream(), 0});
  while (next != chunks_.end() && GetEndKey(*next) <= Key(range.stream(), GetEndOffset(range))) {
    RemoveChunk(next++);
  }
}

std::ranges::subrange<ChunkCache::Chunks::const_iterator> ChunkCache::FindChunks(
    const wire::StreamRange& range) const {
  const Key first_key(range.stream(), range.offset());
  auto first = chunks_.lower_bound(first_key);
  if (first != chunks_.begin() && GetEndKey(*std::prev(first)) > first_key) --first;
  return {first, chunks_.lower_bound({range.stream(), GetEndOffset(range)})};
}

uint64_t ChunkCache::FindGaps(const wire::StreamRange& range, wire::ChunkRequest& request) const {
  uint64_t missing_bytes = 0;
  uint64_t offset = range.offset();
  const auto add_gap_until = [&](uint64_t end_offset) {
    if (end_offset <= offset) return;
    missing_bytes += end_offset - offset;
    // Adjacent gaps are merged, so that a chunk with several payloads is sent once.
    auto& gaps = *request.mutable_ranges();
    if (gaps.empty() || gaps.rbegin()->stream() != range.stream() ||
        GetEndOffset(*gaps.rbegin()) != offset) {
      gaps.Add()->set_stream(range.stream());
      gaps.rbegin()->set_offset(offset);
    }
    gaps.rbegin()->set_byte_count(end_offset - gaps.rbegin()->offset());
  };
  for (const auto& [key, content] : FindChunks(range)) {
    add_gap_until(key.second);
    offset = key.second + content.size();
  }
  add_gap_until(GetEndOffset(range));
  return missing_bytes;
}

bool ChunkCache::ContainsBytes(const wire::StreamRange& range, std::string_view bytes) const {
  if (bytes.size() != range.byte_count()) return false;
  for (const auto& [key, content] : FindChunks(range)) {
    const uint64_t offset = GetEndOffset(range) - bytes.size();
    if (key.second > offset) return false;
    const auto part = std::string_view(content).substr(offset - key.second, bytes.size());
    if (!bytes.starts_with(part)) return false;
    bytes.remove_prefix(part.size());
  }
  return bytes.empty();
}

void ChunkCache::AppendRange(const wire::StreamRange& range, std::string& output) const {
  output.reserve(output.size() + range.byte_count());
  for (const auto& [key, content] : FindChunks(range)) {
    const uint64_t offset = std::max(range.offset(), key.second);
    output.append(content, offset - key.second, GetEndOffset(range) - offset);
  }
}

}  // namespace spantree
