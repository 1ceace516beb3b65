// The recent chunks of payload streams. A stream is a sequence of bytes that its source has divided
// into chunks, so the chunks of a stream never overlap. Single-threaded.
#pragma once

#include <deque>
#include <map>
#include <ranges>

#include "wire/log.pb.h"

namespace spantree {

class ChunkCache {
 public:
  using Key = std::pair<uint64_t, uint64_t>;  // The stream and the offset.
  using Chunks = std::map<Key, std::string>;

  // Beyond `max_bytes`, chunks are evicted in the order of their arrival.
  explicit ChunkCache(size_t max_bytes) : max_bytes_(max_bytes) {}

  void AddChunk(wire::PayloadChunk chunk);
  // Removes the chunks of range.stream() that have no byte after `range`.
  void RemoveChunksThrough(const wire::StreamRange& range);

  // Returns the chunks that overlap `range`.
  std::ranges::subrange<Chunks::const_iterator> FindChunks(const wire::StreamRange& range) const;
  // Adds the missing parts of `range` to `request`, and returns their byte count.
  uint64_t FindGaps(const wire::StreamRange& range, wire::ChunkRequest& request) const;
  // True if `range` has no gap and equals `bytes`.
  bool ContainsBytes(const wire::StreamRange& range, std::string_view bytes) const;
  // Appends the bytes of `range`, which must have no gap, to `output`.
  void AppendRange(const wire::StreamRange& range, std::string& output) const;

 private:
  void RemoveChunk(Chunks::const_iterator chunk);

  size_t max_bytes_;
  size_t byte_count_ = 0;
  Chunks chunks_;
  std::deque<Key> arrival_order_;  // It can name removed chunks.
};

}  // namespace spantree
