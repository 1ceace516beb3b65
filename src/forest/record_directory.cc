#include "forest/record_directory.h"

#include "graph/parallel_algorithms.h"
#include "graph/radix_sort.h"

namespace spantree {
namespace {

// Mean entries per bucket.
constexpr double kMinLoad = 8;
constexpr double kMaxInitialLoad = 9.8;
constexpr size_t kMaxLoad = 10;
// Bounds the temporary memory of a large insertion.
constexpr size_t kMaxRoundSize = size_t{1} << 19;

size_t CountBuckets(size_t entry_count, double load) {
  return static_cast<size_t>(static_cast<double>(entry_count) / load) + 1;
}

}  // namespace

RecordDirectory::Partition::Partition(size_t count)
    : allocation((count + 1) * sizeof(Bucket)), bucket_count(count) {
  void* bytes = allocation.data();
  size_t byte_count = allocation.size();
  buckets =
      static_cast<Bucket*>(std::align(alignof(Bucket), count * sizeof(Bucket), bytes, byte_count));
}

void RecordDirectory::Partition::InsertEntries(std::span<const Entry> entries) {
  for (size_t next = 0; const auto [hash, index] : entries) {
    for (const size_t end = std::min(next == 0 ? kPrefetchDistance : next + 1, entries.size());
         next < end; ++next) {
      PrefetchLine(&buckets[GetHomeBucket(entries[next].hash)]);
    }
    size_t bucket = GetHomeBucket(hash);
    for (; buckets[bucket].MatchSlots(0) == 0; bucket = GetNextBucket(bucket)) {
      StoreRelease(buckets[bucket].tag_words[1], buckets[bucket].tag_words[1] + kOverflowUnit);
    }
    const int slot = std::countr_zero(buckets[bucket].MatchSlots(0));
    StoreRelease(buckets[bucket].indexes[slot], index);
    buckets[bucket].ToggleTag(slot, GetTag(hash));
  }
  entry_count += entries.size();
}

void RecordDirectory::Partition::EraseEntries(std::span<const Entry> entries) {
  const auto erase_from_bucket = [](Bucket& bucket, Entry entry) {
    for (uint32_t slots = bucket.MatchSlots(GetTag(entry.hash)); slots != 0; slots &= slots - 1) {
      if (bucket.indexes[std::countr_zero(slots)] != entry.index) continue;
      bucket.ToggleTag(std::countr_zero(slots), GetTag(entry.hash));
      return true;
    }
    SPANTREE_CHECK(bucket.tag_words[1] >= kOverflowUnit, "directory lacks index={}", entry.index);
    StoreRelease(bucket.tag_words[1], bucket.tag_words[1] - kOverflowUnit);
    return false;
  };
  for (size_t first = 0; first < entries.size(); first += kPrefetchDistance) {
    const auto batch =
        entries.subspan(first, std::min<size_t>(kPrefetchDistance, entries.size() - first));
    for (const Entry entry : batch) PrefetchLine(&buckets[GetHomeBucket(entry.hash)]);
    for (const Entry entry : batch) {
      size_t bucket = GetHomeBucket(entry.hash);
      while (!erase_from_bucket(buckets[bucket], entry)) bucket = GetNextBucket(bucket);
    }
  }
  entry_count -= entries.size();
}

std::vector<uint32_t> RecordDirectory::Partition::ListIndexes() const {
  std::vector<uint32_t> indexes;
  indexes.reserve(entry_count);
  for (const Bucket& bucket : std::span(buckets, bucket_count)) {
    const uint32_t empty_slots = bucket.MatchSlots(0);
    for (int slot = 0; slot < kSlotCount; ++slot) {
      if ((empty_slots >> slot & 1) == 0) indexes.push_back(bucket.indexes[slot]);
    }
  }
  return indexes;
}

// The partitions start with different loads, so that they grow in different epochs.
RecordDirectory::RecordDirectory(size_t expected_count) {
  Partitions partitions;
  for (size_t index = 0; index < kPartitionCount; ++index) {
    const double load =
        kMinLoad + (kMaxInitialLoad - kMinLoad) * static_cast<double>(index) / kPartitionCount;
    partitions[index] =
        std::make_shared<Partition>(CountBuckets(expected_count / kPartitionCount, load));
  }
  partitions_ = std::make_shared<const Partitions>(std::move(partitions));
}

UninitializedVector<RecordDirectory::Entry> RecordDirectory::ReadEntries(
    std::span<const uint32_t> indexes, const IdReader& read_ids) {
  UninitializedVector<Entry> entries(indexes.size());
  ForEachBatch(indexes.size(), [&](size_t begin, size_t end) {
    std::array<uint64_t, kMaxLookupBatchSize> ids;
    read_ids(indexes.subspan(begin, end - begin), ids.data());
    for (size_t i = begin; i < end; ++i) entries[i] = {HashId(ids[i - begin]), indexes[i]};
  });
  return entries;
}

void RecordDirectory::VisitByPartition(
    std::span<const uint32_t> indexes, const IdReader& read_ids,
    const std::function<void(size_t, std::span<const Entry>)>& visit) {
  for (size_t first = 0; first < indexes.size(); first += kMaxRoundSize) {
    UninitializedVector<Entry> entries = ReadEntries(
        indexes.subspan(first, std::min(kMaxRoundSize, indexes.size() - first)), read_ids);
    UninitializedVector<Entry> sorted(entries.size());
    const std::vector<uint32_t> starts =
        PartitionByDigit(std::span(entries), IndexRanges(entries.size()), sorted.data(),
                         kPartitionCount, [](Entry entry) { return entry.hash % kPartitionCount; });
    const size_t thread_count =
        std::min(IndexRanges(entries.size(), kScanGrainSize).size(), GetComputeThreadCount());
    RunInParallel(kPartitionCount, thread_count, [&](size_t index) {
      visit(index, std::span(sorted).subspan(starts[index], starts[index + 1] - starts[index]));
    });
  }
}

void RecordDirectory::InsertIndexes(std::span<const uint32_t> indexes, const IdReader& read_ids) {
  Partitions grown;  // Null where a partition has room.
  VisitByPartition(indexes, read_ids, [&](size_t index, std::span<const Entry> entries) {
    Partition* partition = (grown[index] ? grown[index] : (*partitions_)[index]).get();
    if (const size_t count = partition->entry_count + entries.size();
        count > kMaxLoad * partition->bucket_count) {
      const auto old_entries = ReadEntries(partition->ListIndexes(), read_ids);
      grown[index] = std::make_shared<Partition>(CountBuckets(count, kMinLoad));
      partition = grown[index].get();
      partition->InsertEntries(old_entries);
    }
    partition->InsertEntries(entries);
  });
  if (grown == Partitions()) return;
  for (size_t index = 0; index < kPartitionCount; ++index) {
    if (!grown[index]) grown[index] = (*partitions_)[index];
  }
  partitions_ = std::make_shared<const Partitions>(std::move(grown));
}

void RecordDirectory::EraseIndexes(std::span<const uint32_t> indexes, const IdReader& read_ids) {
  VisitByPartition(indexes, read_ids, [&](size_t index, std::span<const Entry> entries) {
    (*partitions_)[index]->EraseEntries(entries);
  });
}

}  // namespace spantree
