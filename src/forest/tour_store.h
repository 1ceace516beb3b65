// The memory that all versions of one tree share (docs/forest.md): tokens in chunks, chunks in
// groups, and a record per site and link. One thread at a time writes it; any thread reads it.
//
// Each edit has a sequence number. Nothing that a version contains changes or is freed while that
// version exists, except the fields that are marked as atomic.
#pragma once

#include <deque>
#include <memory>

#include "forest/record_directory.h"
#include "forest/tour_tags.h"
#include "forest/tree_link.h"

namespace spantree {

using Sequence = uint32_t;
inline constexpr Sequence kMaxSequence = (1U << 31) - 1;

// The low half is a reference: 2 * link index + side, or kSiteBit + site index. The high half of a
// link's token is GetCostBits. 0 stands for the maximum of an empty path.
using Token = uint64_t;
inline constexpr uint32_t kSiteBit = 1U << 31;

constexpr uint32_t GetReference(Token token) { return static_cast<uint32_t>(token); }
constexpr Token MakeLinkToken(Cost cost, uint32_t link_index, uint32_t side) {
  return uint64_t{GetCostBits(cost)} << 32 | (2 * link_index + side);
}

// Consecutive tokens of the tour, in 1 KiB.
struct alignas(kCacheLineBytes) Chunk {
  static constexpr int kCapacity = 112;

  void PrefetchTags() const { PrefetchBytes(this, 2 * kCacheLineBytes); }

  Sequence birth;
  int32_t closer_count;  // Of `tags`. Rerooting changes only the depths in the chunk's group.
  alignas(kTagVectorSize) std::array<uint8_t, kCapacity> tags;
  std::array<Token, kCapacity> tokens;
};

// The heaviest prefix maxima of the links that lead out of a group toward the root, counted from
// the link nearest to the root. The first reader that needs them stores them.
struct alignas(kCacheLineBytes) AscentMaxima {
  static constexpr int kCapacity = 6;
  enum State : uint8_t { kEmpty, kClaimed, kReady };

  std::array<Token, kCapacity> tokens;      // From the heaviest.
  std::array<uint16_t, kCapacity> heights;  // The number of the group's links nearer to the root.
  uint8_t count;
  uint8_t state;  // Atomic.
};

// Consecutive chunks. A lane is the index of one of them. Positions and depths are relative to the
// start of the group, so moving it does not change it.
struct alignas(kCacheLineBytes) Group {
  static constexpr int kCapacity = 31;
  template <class Value>
  using Lanes = std::array<Value, kCapacity + 1>;

  int GetChunkSize(int lane) const { return starts[lane + 1] - starts[lane]; }
  int GetCloserCount(int lane) const { return depths[lane] - min_depths[lane]; }
  int GetOpenerCount(int lane) const { return depths[lane + 1] - min_depths[lane]; }
  int FindLaneAt(uint32_t offset) const {
    int16_t count = 0;
    for (const int16_t start : starts) count += start <= static_cast<int16_t>(offset) ? 1 : 0;
    return count - 1;
  }
  // Returns 0 if the group lacks that chunk.
  int FindLaneOf(uint32_t chunk_id) const {
    int result = 0;
    for (int lane = 0; lane <= kCapacity; ++lane) result |= chunk_ids[lane] == chunk_id ? lane : 0;
    return result < kCapacity ? result : 0;
  }

  Lanes<int16_t> starts;      // Unused lanes are empty chunks at the end.
  Lanes<int16_t> depths;      // Before the chunk.
  Lanes<int16_t> min_depths;  // Within it, including both ends.
  Lanes<uint32_t> chunk_indexes;
  Lanes<uint32_t> chunk_ids;
  mutable std::array<AscentMaxima, 2> maxima;  // By Direction.
  Sequence birth;
  int32_t chunk_count;
};

// 2 * the sequence that added a record, or 2 * the one that removed it + 1.
using Stamp = uint32_t;

struct [[gnu::packed, gnu::aligned(4)]] PackedLinkKey {
  int64_t cost_key;
  uint64_t id;
};

// A reprice allocates a new record.
struct StoredLink {
  LinkKey GetKey() const { return {Cost::FromKey(key.cost_key), LinkId(key.id)}; }
  void SetKey(LinkKey link_key) { key = {link_key.cost.key(), link_key.id.value}; }
  uint64_t GetId() const { return key.id; }

  PackedLinkKey key;
  Stamp stamp;  // Atomic.
  std::array<uint32_t, 2> site_indexes;
  std::array<uint32_t, 2> chunk_ids;  // Atomic. In the newest version.
};

struct StoredSite {
  uint64_t GetId() const { return id.value; }

  SiteId id;
  Stamp stamp;        // Atomic.
  uint32_t chunk_id;  // Atomic. In the newest version.
};

// Names a Move: its sequence in the high half and its index in the low half. A reader follows it
// only if that sequence is later than its own, because earlier moves may have been freed.
using MoveHandle = uint64_t;

// Tokens that entered a chunk, or chunks that entered a group, from the one with `source_id`.
struct alignas(kCacheLineBytes) Move {
  MoveHandle previous;  // Into the same container.
  uint32_t source_id;
  uint32_t member_count;
  std::array<uint32_t, 12> members;  // References or chunk ids.
};

// What the id of a chunk or group names. The copy that gets most of its members inherits the id.
struct Container {
  MoveHandle last_move;  // Atomic.
  uint32_t group_id;     // Atomic. Of a chunk, in the newest version that has it.
  Sequence last_write;
};

// What the versions from `death` on no longer need.
struct Garbage {
  struct Element {
    uint32_t index;
    Sequence birth;
  };
  using Elements = std::vector<Element>;

  size_t GetByteCount() const;

  Sequence death = 0;
  Elements chunks;
  Elements groups;
  Elements links;
  Elements sites;
  Elements moves;  // With birth 0, because every earlier version needs them.
};

class TourStore {
 public:
  // Set by the last owner of a version.
  using ReleaseFlag = std::shared_ptr<std::atomic<bool>>;

  TourStore();

  uint32_t& GetChunkId(uint32_t reference) const {
    return reference >= kSiteBit ? sites[reference - kSiteBit].chunk_id
                                 : links[reference / 2].chunk_ids[reference % 2];
  }
  // Returns the id of the container that had `member` at `sequence`, if any did. `current_id` is
  // the one that has it now. O(moves into those containers since).
  uint32_t FindPastContainer(const IndexPool<Container>& containers, uint32_t current_id,
                             uint32_t member, Sequence sequence) const;

  void IndexRecords(std::span<const uint32_t> site_indexes, std::span<const uint32_t> link_indexes);
  // `garbage` is what the new version has replaced. Its own arrays take `table_byte_count`.
  ReleaseFlag AddVersion(Sequence sequence, size_t table_byte_count, Garbage garbage);
  // Frees what no version needs, but stops after about `max_byte_count` bytes.
  void CollectGarbage(size_t max_byte_count);
  // Thread-safe. The bytes kept only for versions other than the newest, as of the last edit.
  size_t GetRetainedBytes() const { return retained_bytes_; }

  IndexPool<Chunk> chunks;
  IndexPool<Group> groups;
  IndexPool<StoredLink> links;
  IndexPool<StoredSite> sites;
  IndexPool<Container> chunk_containers;  // By chunk id.
  IndexPool<Container> group_containers;  // By group id.
  IndexPool<Move> moves;
  // For the writer. A version has its own copies.
  RecordDirectory site_directory;
  RecordDirectory link_directory;

 private:
  struct LiveVersion {
    Sequence sequence;
    size_t table_byte_count;
    ReleaseFlag is_released;
    std::vector<Garbage> garbage;  // Of which this is the latest version that needs it.
  };

  std::vector<LiveVersion> versions_;  // By sequence.
  std::deque<Garbage> unchecked_garbage_;
  std::atomic<size_t> retained_bytes_ = 0;
};

}  // namespace spantree
