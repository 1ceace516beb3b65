#include "forest/id_map.h"

namespace spantree {
namespace {

// In ids per bucket: 21 to 28 bytes per id.
constexpr double kMaxMeanLoad = 3;
constexpr double kMeanLoadAfterGrowth = 2.3;

}  // namespace

// Home buckets keep their order, so a range of the old buckets fills a range of the new ones. The
// few entries that leave their range are inserted afterwards.
void IdMap::Reserve(size_t id_count) {
  if (id_count <= buckets_.size() * kMaxMeanLoad) return;
  const auto bucket_count = static_cast<size_t>(id_count / kMeanLoadAfterGrowth) + 1;
  const UninitializedVector<Bucket> old_buckets =
      std::exchange(buckets_, GenerateValues(bucket_count, [](size_t) { return Bucket(); }));
  const auto move_entries = [&](size_t old_begin, size_t old_end) {
    const size_t begin = old_begin * buckets_.size() / old_buckets.size();
    const size_t end = old_end * buckets_.size() / old_buckets.size();
    std::vector<std::pair<uint64_t, uint32_t>> other_entries;
    for (const Bucket& old : std::span(old_buckets).subspan(old_begin, old_end - old_begin)) {
      for (uint32_t slot = 0; slot < old.size; ++slot) {
        size_t bucket = GetHomeBucket(old.ids[slot]);
        while (bucket >= begin && bucket < end && buckets_[bucket].size == kBucketSize) ++bucket;
        if (bucket >= begin && bucket < end) {
          buckets_[bucket].AddEntry(old.ids[slot], old.indexes[slot]);
        } else {
          other_entries.emplace_back(old.ids[slot], old.indexes[slot]);
        }
      }
    }
    return other_entries;
  };
  for (const auto& [id, index] :
       ConcatenateRanges(old_buckets.size(), kScanGrainSize, move_entries)) {
    buckets_[FindBucket(id)].AddEntry(id, index);
  }
}

}  // namespace spantree
