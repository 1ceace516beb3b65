#pragma once

#include <memory>

#include "graph/large_vector.h"
#include "shard/label.h"
#include "shard/step_bucket.h"

namespace spantree {

// The fragments of a link's two sites.
struct FragmentPair {
  uint32_t fragment_a;
  uint32_t fragment_b;
};

const std::shared_ptr<const Splice>& GetIdentitySplice();

// Translates labels by a splice and finds the fragments of the results, with one lookup per
// position in a table of the composition. Immutable.
//
// Labels in key order have random positions, so cache misses limit the speed. The table therefore
// has one cache line for each bucket, an aligned range of positions, with the bucket's longest
// steps. The few positions in other steps are looked up in the two functions' own indexes.
class LabelMapper {
 public:
  // So large that the cache misses of the positions that the table lacks overlap too.
  static constexpr size_t kBatchSize = 2048;

  // `fragments` is in the target coordinates of `splice`, and must outlive the mapper. There is no
  // table if `label_count` labels would not repay it.
  LabelMapper(std::shared_ptr<const Splice> splice, const StepFunction& fragments,
              size_t label_count);
  LabelMapper(const LabelMapper&) = delete;
  LabelMapper& operator=(const LabelMapper&) = delete;

  const Splice& splice() const { return *splice_; }
  const StepFunction& fragments() const { return fragments_; }

  // Writes one element to both outputs for each of at most kBatchSize `labels`. `translated` may be
  // labels.data().
  void MapBatch(std::span<const Label> labels, Label* translated, FragmentPair* fragments) const;
  // Takes any number of `labels`.
  void TranslateLabels(std::span<const Label> labels, Label* translated) const;

 private:
  void FillBuckets(uint32_t first_position, uint32_t last_position);
  // Leaves the positions that the table lacks untranslated, writes their indexes to `missed`, and
  // returns their number.
  size_t MapByTable(std::span<const uint32_t> positions, uint32_t* translated, uint32_t* fragments,
                    uint32_t* missed) const;

  std::shared_ptr<const Splice> splice_;
  const StepFunction& fragments_;
  UninitializedVector<std::byte> bucket_storage_;
  // Aligned to cache lines, and empty if there is no table. The last also has all later positions.
  std::span<StepBucket> buckets_;
  int bucket_shift_ = 0;
};

}  // namespace spantree
