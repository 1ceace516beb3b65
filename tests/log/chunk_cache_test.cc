#include "log/chunk_cache.h"

#include <gtest/gtest.h>

#include "sim_runtime/random.h"

namespace spantree {
namespace {

wire::StreamRange MakeStreamRange(uint64_t stream, uint64_t offset, uint64_t byte_count) {
  wire::StreamRange range;
  range.set_stream(stream);
  range.set_offset(offset);
  range.set_byte_count(byte_count);
  return range;
}

wire::PayloadChunk MakeChunk(uint64_t stream, uint64_t offset, std::string content) {
  wire::PayloadChunk chunk;
  chunk.set_stream(stream);
  chunk.set_offset(offset);
  chunk.set_content(std::move(content));
  return chunk;
}

TEST(ChunkCacheTest, GapsAndBytesOfRandomRangesMatchAByteMap) {
  sim::Random random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    ChunkCache cache(1 << 20);
    for (const uint64_t other_stream : {1, 3}) {
      cache.AddChunk(MakeChunk(other_stream, 0, std::string(100, '#')));
    }
    std::string stream;
    std::string cached;  // With '?' for a missing byte.
    while (stream.size() < 40) {
      std::string content(1 + random.DrawBelow(8), ' ');
      for (char& byte : content) byte = static_cast<char>('a' + random.DrawBelow(26));
      const bool is_cached = random.DrawBool(0.8);
      if (is_cached) cache.AddChunk(MakeChunk(2, stream.size(), content));
      stream += content;
      cached += is_cached ? content : std::string(content.size(), '?');
    }
    const uint64_t offset = random.DrawBelow(20);
    const wire::StreamRange range = MakeStreamRange(2, offset, 1 + random.DrawBelow(20));
    std::string expected = stream.substr(offset, range.byte_count());
    cached = cached.substr(offset, range.byte_count());

    wire::ChunkRequest request;
    ASSERT_EQ(cache.FindGaps(range, request), std::ranges::count(cached, '?'));
    for (const wire::StreamRange& gap : request.ranges()) {
      stream.replace(gap.offset(), gap.byte_count(), gap.byte_count(), '?');
    }
    ASSERT_EQ(stream.substr(offset, range.byte_count()), cached);
    ASSERT_EQ(cache.ContainsBytes(range, expected), cached == expected);
    if (cached != expected) continue;
    std::string payload = "prefix";
    cache.AppendRange(range, payload);
    ASSERT_EQ(payload, "prefix" + expected);
    expected[random.DrawBelow(expected.size())] = '!';
    ASSERT_FALSE(cache.ContainsBytes(range, expected));
  }
}

TEST(ChunkCacheTest, OldestChunkIsEvictedAndAPartlyReadOneStays) {
  const std::string content(1000, 'x');
  ChunkCache cache(/*max_bytes=*/3500);
  const auto count_chunks = [&](uint64_t stream) {
    return std::ranges::distance(cache.FindChunks(MakeStreamRange(stream, 0, 9000)));
  };
  cache.AddChunk(MakeChunk(9, 0, content));
  for (const uint64_t offset : {0, 1000, 1000, 2000}) cache.AddChunk(MakeChunk(1, offset, content));
  EXPECT_EQ(count_chunks(9), 0);
  EXPECT_EQ(count_chunks(1), 3);
  cache.RemoveChunksThrough(MakeStreamRange(1, 1200, 300));
  EXPECT_EQ(count_chunks(1), 2);
}

// The order of arrival has an element for each chunk since the oldest cached one.
TEST(ChunkCacheTest, RemovedChunksCountTowardTheLimitWhileAnOlderOneIsCached) {
  ChunkCache cache(/*max_bytes=*/10'000);
  cache.AddChunk(MakeChunk(1, 0, "x"));
  for (uint64_t stream = 2; stream < 1000; ++stream) {
    cache.AddChunk(MakeChunk(stream, 0, "x"));
    ASSERT_TRUE(cache.ContainsBytes(MakeStreamRange(stream, 0, 1), "x"));
    cache.RemoveChunksThrough(MakeStreamRange(stream, 0, 1));
  }
  EXPECT_TRUE(cache.FindChunks(MakeStreamRange(1, 0, 1)).empty());
}

}  // namespace
}  // namespace spantree
