// A hash multimap from ids to record indexes. One writer changes it while any thread reads it.
//
// Copies share their partitions. A copy keeps every entry that it had when it was made, until that
// entry is erased, and it may also return later or erased entries. So a reader must validate each
// index. Partitions grow one at a time, so that no epoch rehashes all entries.
#pragma once

#include <functional>
#include <memory>

#include "forest/index_pool.h"
#include "graph/ids.h"

namespace spantree {

class RecordDirectory {
 public:
  // Sets ids[i] to the id of the record indexes[i].
  using IdReader = std::function<void(std::span<const uint32_t> indexes, uint64_t* ids)>;

  explicit RecordDirectory(size_t expected_count = 0);

  void InsertIndexes(std::span<const uint32_t> indexes, const IdReader& read_ids);
  void EraseIndexes(std::span<const uint32_t> indexes, const IdReader& read_ids);

  void PrefetchBucket(uint64_t id) const {
    const uint64_t hash = HashId(id);
    const Partition& partition = GetPartition(hash);
    PrefetchLine(&partition.buckets[partition.GetHomeBucket(hash)]);
  }

  // Returns the first candidate for `id` with is_match(index), or 0.
  template <class IsMatch>
  uint32_t FindIndex(uint64_t id, IsMatch is_match) const {
    const uint64_t hash = HashId(id);
    const Partition& partition = GetPartition(hash);
    const size_t home = partition.GetHomeBucket(hash);
    size_t next = home;
    do {
      const Bucket& bucket = partition.buckets[next];
      for (uint32_t slots = bucket.MatchSlots(GetTag(hash)); slots != 0; slots &= slots - 1) {
        const uint32_t index = LoadAcquire(bucket.indexes[std::countr_zero(slots)]);
        if (is_match(index)) return index;
      }
      if (LoadAcquire(bucket.tag_words[1]) < kOverflowUnit) break;
      next = partition.GetNextBucket(next);
    } while (next != home);
    return 0;
  }

 private:
  static constexpr size_t kPartitionCount = 64;
  static constexpr int kSlotCount = 12;
  static constexpr uint64_t kOverflowUnit = uint64_t{1} << 32;

  struct Entry {
    uint64_t hash;
    uint32_t index;
  };

  struct alignas(kCacheLineBytes) Bucket {
    // One byte per slot, 0 if it is empty. The high half of the second word counts the entries
    // that passed this bucket because it was full.
    std::array<uint64_t, 2> tag_words;
    std::array<uint32_t, kSlotCount> indexes;

    // Returns one bit per slot.
    uint32_t MatchSlots(uint8_t tag) const {
      const auto match_bytes = [=](uint64_t word) -> uint32_t {
        constexpr uint64_t kLowBits = 0x7f7f7f7f7f7f7f7f;
        word ^= tag * 0x0101010101010101U;
        return ~(((word & kLowBits) + kLowBits) | word | kLowBits) * 0x0002040810204081U >> 56;
      };
      return match_bytes(LoadAcquire(tag_words[0])) | (match_bytes(LoadAcquire(tag_words[1])) & 15)
                                                          << 8;
    }
    void ToggleTag(int slot, uint8_t tag) {
      StoreRelease(tag_words[slot / 8], tag_words[slot / 8] ^ uint64_t{tag} << slot % 8 * 8);
    }
  };

  struct Partition {
    explicit Partition(size_t count);

    size_t GetHomeBucket(uint64_t hash) const { return (hash >> 32) * bucket_count >> 32; }
    size_t GetNextBucket(size_t bucket) const {
      return bucket + 1 == bucket_count ? 0 : bucket + 1;
    }
    void InsertEntries(std::span<const Entry> entries);
    void EraseEntries(std::span<const Entry> entries);
    std::vector<uint32_t> ListIndexes() const;

    LargeArray<std::byte> allocation;
    Bucket* buckets;
    size_t bucket_count;
    size_t entry_count = 0;
  };
  using Partitions = std::array<std::shared_ptr<Partition>, kPartitionCount>;

  // Independent of GetSlot: a restore can leave the forest with the links of only a few slots.
  static uint64_t HashId(uint64_t id) { return MixBits(id ^ 0xd6e8feb86659fd93U); }
  static uint8_t GetTag(uint64_t hash) { return std::max<uint8_t>(hash >> 8, 1); }
  const Partition& GetPartition(uint64_t hash) const {
    return *(*partitions_)[hash % kPartitionCount];
  }

  static UninitializedVector<Entry> ReadEntries(std::span<const uint32_t> indexes,
                                                const IdReader& read_ids);
  // Calls visit(partition index, its entries) on the compute threads.
  static void VisitByPartition(std::span<const uint32_t> indexes, const IdReader& read_ids,
                               const std::function<void(size_t, std::span<const Entry>)>& visit);

  std::shared_ptr<const Partitions> partitions_;
};

}  // namespace spantree
