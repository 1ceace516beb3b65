#include "shard/label_mapper.h"

#include "graph/parallel_algorithms.h"
#include "shard/simd_vector.h"

namespace spantree {
namespace {

using simd::GetSignBits;
using simd::kLaneCount;
using simd::LoadVector;
using simd::StoreVector;
using simd::Vector;

// A table that fits in the L2 cache has a bucket per step. A larger one trades misses for size.
constexpr size_t kMaxCachedBucketCount = 4096;
constexpr size_t kMinStepsPerBucket = 4;
// Steps of at most a bucket's width divided by this are omitted: most contain only link tokens.
constexpr uint32_t kOmittedStepDivisor = 64;
// In positions. It covers the latency of main memory.
constexpr size_t kBucketPrefetchDistance = 192;

using WideVector = uint64_t __attribute__((vector_size(16)));

}  // namespace

const std::shared_ptr<const Splice>& GetIdentitySplice() {
  // Never destroyed, because a background job may run during static destruction.
  static const auto* const splice = new std::shared_ptr(std::make_shared<const Splice>());
  return *splice;
}

LabelMapper::LabelMapper(std::shared_ptr<const Splice> splice, const StepFunction& fragments,
                         size_t label_count)
    : splice_(std::move(splice)), fragments_(fragments) {
  const size_t step_count = splice_->piece_count() + fragments.steps().size();
  // The composition is constant from here on.
  const uint32_t last_start =
      std::max(splice_->offsets().steps().back().start, fragments.steps().back().start);
  const size_t max_bucket_count =
      std::max(step_count / kMinStepsPerBucket, std::min(step_count, kMaxCachedBucketCount));
  while (bucket_shift_ < StepBucket::kMaxWidthBits &&
         (last_start >> bucket_shift_) > max_bucket_count) {
    ++bucket_shift_;
  }
  const size_t bucket_count = (last_start >> bucket_shift_) + 2;
  if (2 * label_count < step_count + bucket_count) return;

  // The extra bytes allow the alignment, and StepBucket::FindValue's read past the last bucket.
  bucket_storage_.resize((bucket_count + 2) * sizeof(StepBucket));
  void* address = bucket_storage_.data();
  size_t byte_count = bucket_storage_.size();
  buckets_ = {static_cast<StepBucket*>(std::align(sizeof(StepBucket), 1, address, byte_count)),
              bucket_count};
  ForEachRange(bucket_count - 1, [&](size_t begin, size_t end) {
    std::ranges::fill(buckets_.subspan(begin, end - begin), StepBucket());
    FillBuckets(begin << bucket_shift_, (end << bucket_shift_) - 1);
  });
  buckets_.back() = {};
  // A bucket compares positions modulo 2^16, so two steps contain all of them.
  constexpr uint32_t kLength = 1 << 15;
  for (const uint32_t start : {0U, kLength}) {
    buckets_.back().AddStep(start, kLength, {fragments.steps().back().value, 0});
  }
}

[[gnu::flatten]] void LabelMapper::FillBuckets(uint32_t first_position, uint32_t last_position) {
  const size_t first_piece = splice_->offsets().FindStep(first_position);
  const auto pieces = splice_->offsets().steps().subspan(first_piece);
  const size_t piece_count = splice_->offsets().FindStep(last_position) - first_piece + 1;
  const auto steps = fragments_.steps();
  const auto get_first_target = [&](size_t index) {
    return std::max(pieces[index].start, first_position) + pieces[index].value;
  };
  const uint32_t max_omitted_length = (1U << bucket_shift_) / kOmittedStepDivisor;
  const auto add_step = [buckets = buckets_, shift = bucket_shift_](uint64_t start, uint64_t length,
                                                                    StepBucket::Value value) {
    for (const uint64_t step_end = start + length; start < step_end;) {
      const uint64_t end = std::min(step_end, ((start >> shift) + 1) << shift);
      buckets[start >> shift].AddStep(start, end - start, value);
      start = end;
    }
  };
  fragments_.FindSteps(piece_count, get_first_target, [&](size_t index, size_t step) {
    const uint32_t offset = pieces[index].value;
    const uint32_t last_source = splice_->GetLastSource(first_piece + index);
    if (last_source < first_position) return;
    const uint32_t last_target = std::min(last_source, last_position) + offset;
    for (uint64_t target = get_first_target(index); target <= last_target; ++step) {
      const uint64_t length =
          uint64_t{std::min(GetLastArgument(steps, step), last_target)} + 1 - target;
      if (length > max_omitted_length)
        add_step(static_cast<uint32_t>(target - offset), length, {steps[step].value, offset});
      target += length;
    }
  });
}

[[gnu::flatten]] size_t LabelMapper::MapByTable(std::span<const uint32_t> positions,
                                                uint32_t* translated, uint32_t* fragments,
                                                uint32_t* missed) const {
  const size_t count = positions.size() - positions.size() % kLaneCount;
  std::array<uint32_t, 2 * kBatchSize + kBucketPrefetchDistance>
      word_offsets;  // Of each position's bucket.
  const Vector last_bucket = Vector{} + static_cast<uint32_t>(buckets_.size() - 1);
  for (size_t index = 0; index < count; index += kLaneCount) {
    const Vector bucket = LoadVector(&positions[index]) >> bucket_shift_;
    StoreVector(
        (bucket < last_bucket ? bucket : last_bucket) * (sizeof(StepBucket) / sizeof(uint64_t)),
        &word_offsets[index]);
  }
  std::fill_n(&word_offsets[count], kBucketPrefetchDistance, 0);
  const auto get_bucket =
      [&, words = reinterpret_cast<const uint64_t*>(buckets_.data())](size_t index) {
        return std::assume_aligned<sizeof(StepBucket)>(
            reinterpret_cast<const StepBucket*>(words + word_offsets[index]));
      };
  const auto find_value = [&](size_t index) {
    __builtin_prefetch(get_bucket(index + kBucketPrefetchDistance));
    return get_bucket(index)->FindValue(positions[index]);
  };
  for (size_t index = 0; index < std::min(count, kBucketPrefetchDistance); ++index)
    __builtin_prefetch(get_bucket(index));

  size_t missed_count = 0;
  for (size_t first = 0; first < count; first += 64) {
    const size_t end = std::min(first + 64, count);
    uint64_t is_missed = 0;
    for (size_t index = first; index < end; index += kLaneCount) {
      __builtin_prefetch(positions.data() + count + index);  // The next batch.
      const auto low =
          reinterpret_cast<Vector>(WideVector{find_value(index), find_value(index + 1)});
      const auto high =
          reinterpret_cast<Vector>(WideVector{find_value(index + 2), find_value(index + 3)});
      const Vector found_fragments = __builtin_shufflevector(low, high, 0, 2, 4, 6);
      const Vector offsets = __builtin_shufflevector(low, high, 1, 3, 5, 7);
      StoreVector(found_fragments, &fragments[index]);
      StoreVector(
          LoadVector(&positions[index]) + (found_fragments < StepBucket::kMissFlag ? offsets : 0),
          &translated[index]);
      is_missed = is_missed >> kLaneCount | GetSignBits(found_fragments) << (64 - kLaneCount);
    }
    for (; is_missed != 0; is_missed &= is_missed - 1) {
      missed[missed_count++] = end + std::countr_zero(is_missed) - 64;
    }
  }
  for (size_t index = count; index < positions.size(); ++index) missed[missed_count++] = index;
  return missed_count;
}

void LabelMapper::MapBatch(std::span<const Label> labels, Label* translated,
                           FragmentPair* fragments) const {
  // Each array is read as two integers per element.
  const std::span positions(reinterpret_cast<const uint32_t*>(labels.data()), 2 * labels.size());
  auto* const targets = reinterpret_cast<uint32_t*>(translated);
  auto* const values = reinterpret_cast<uint32_t*>(fragments);
  std::array<uint32_t, 2 * kBatchSize> missed;
  size_t missed_count = positions.size();
  if (buckets_.empty()) {
    std::iota(missed.begin(), missed.begin() + missed_count, 0);
  } else {
    missed_count = MapByTable(positions, targets, values, missed.data());
  }
  splice_->offsets().GetValues(
      missed_count, [&](size_t index) { return positions[missed[index]]; },
      [&](size_t index, uint32_t offset) {
        targets[missed[index]] = positions[missed[index]] + offset;
      });
  fragments_.GetValues(
      missed_count, [&](size_t index) { return targets[missed[index]]; },
      [&](size_t index, uint32_t fragment) { values[missed[index]] = fragment; });
}

void LabelMapper::TranslateLabels(std::span<const Label> labels, Label* translated) const {
  std::array<FragmentPair, kBatchSize> unused_pairs;
  for (size_t begin = 0; begin < labels.size(); begin += kBatchSize) {
    MapBatch(labels.subspan(begin, std::min(kBatchSize, labels.size() - begin)), translated + begin,
             unused_pairs.data());
  }
}

}  // namespace spantree
