// Loops and filters on the compute threads. Their results do not depend on how the indexes are
// divided into ranges. With one thread, or few indexes, each is a plain loop on the calling thread.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>
#include <span>
#include <vector>

#include "graph/large_vector.h"
#include "graph/parallel_for.h"

namespace spantree {

// Grain sizes: the fewest indexes, about 10 us of work, that pay for a task on another core.
inline constexpr size_t kScanGrainSize = 2048;   // For a few instructions per index.
inline constexpr size_t kLookupGrainSize = 256;  // For several cache misses per index.

// Consecutive, non-empty ranges that cover [0, index_count).
class IndexRanges {
 public:
  explicit IndexRanges(size_t index_count, size_t grain_size = kScanGrainSize)
      : index_count_(index_count), range_size_(ChooseRangeSize(index_count, grain_size)) {}

  size_t size() const { return (index_count_ + range_size_ - 1) / range_size_; }

  // Calls visit(range index, begin, end) for each range.
  template <class Visit>
  void VisitRanges(const Visit& visit) const {
    const auto run_task = [&](size_t range) {
      visit(range, range * range_size_, std::min(index_count_, (range + 1) * range_size_));
    };
    RunInParallel(size(), std::cref(run_task));
  }

  // Returns the exclusive prefix sums of get_size(begin, end) by range index, and then the total.
  template <class GetSize>
  std::vector<size_t> ComputeOffsets(const GetSize& get_size) const {
    std::vector<size_t> offsets(size() + 1);
    VisitRanges(
        [&](size_t range, size_t begin, size_t end) { offsets[range + 1] = get_size(begin, end); });
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
    return offsets;
  }

 private:
  size_t index_count_;
  size_t range_size_;
};

// Calls visit(begin, end) for ranges that cover [0, count).
template <class Visit>
void ForEachRange(size_t count, const Visit& visit) {
  IndexRanges(count).VisitRanges([&](size_t, size_t begin, size_t end) { visit(begin, end); });
}

// The intermediate results of this many lookups stay in cache.
inline constexpr size_t kMaxLookupBatchSize = 1024;

inline size_t ChooseBatchSize(size_t count) {
  return std::min(ChooseRangeSize(count, kLookupGrainSize), kMaxLookupBatchSize);
}

// As ForEachRange, with ranges of ChooseBatchSize(count). The loops of `visit` stay on its thread.
template <class Visit>
void ForEachBatch(size_t count, const Visit& visit) {
  RunRangesInParallel(count, ChooseBatchSize(count), [&](size_t begin, size_t end) {
    const ComputeThreadLimit limit(1);
    visit(begin, end);
  });
}

template <class Visit>
void ForEachIndex(size_t count, const Visit& visit) {
  ForEachRange(count, [&](size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) visit(index);
  });
}

// Appends get_value(index) to `output` for each index below `count`.
template <class Vector, class GetValue>
void AppendGenerated(size_t count, Vector& output, const GetValue& get_value) {
  output.resize(output.size() + count);
  auto* const first = output.data() + output.size() - count;
  ForEachIndex(count, [&](size_t index) { first[index] = get_value(index); });
}

template <class GetValue>
auto GenerateValues(size_t count, const GetValue& get_value) {
  UninitializedVector<decltype(get_value(size_t{0}))> values;
  AppendGenerated(count, values, get_value);
  return values;
}

template <class Vector>
void AppendCopies(std::span<const typename Vector::value_type> values, Vector& output) {
  output.resize(output.size() + values.size());
  auto* const first = output.data() + output.size() - values.size();
  ForEachRange(values.size(), [&](size_t begin, size_t end) {
    std::copy_n(&values[begin], end - begin, first + begin);
  });
}

// Appends get_value(index) to `output` for each index below `count` with is_selected(index), which
// is called twice.
template <class Vector, class IsSelected, class GetValue>
void AppendSelected(size_t count, Vector& output, const IsSelected& is_selected,
                    const GetValue& get_value) {
  const IndexRanges ranges(count);
  const std::vector<size_t> offsets = ranges.ComputeOffsets([&](size_t begin, size_t end) {
    size_t selected_count = 0;
    for (size_t index = begin; index < end; ++index) selected_count += is_selected(index) ? 1 : 0;
    return selected_count;
  });
  if (offsets.back() == 0) return;
  output.resize(output.size() + offsets.back());
  ranges.VisitRanges([&](size_t range, size_t begin, size_t end) {
    auto* next = output.data() + output.size() - offsets.back() + offsets[range];
    // Listing the indexes first avoids a mispredicted branch per element.
    std::array<uint32_t, 256> indexes;
    for (size_t index = begin; index < end;) {
      size_t size = 0;
      for (; index < end && size < indexes.size(); ++index) {
        indexes[size] = index;
        size += is_selected(index) ? 1 : 0;
      }
      next = std::transform(indexes.begin(), indexes.begin() + size, next, get_value);
    }
  });
}

// Appends the vectors std::invoke(get_values, part) of all `parts` to `output`.
template <class Part, class Vector, class GetValues = std::identity>
void AppendParts(const std::vector<Part>& parts, Vector& output, GetValues get_values = {}) {
  std::vector<size_t> offsets = {output.size()};
  for (const Part& part : parts) {
    offsets.push_back(offsets.back() + std::invoke(get_values, part).size());
  }
  output.resize(offsets.back());
  const size_t thread_count =
      std::min(IndexRanges(offsets.back() - offsets[0]).size(), GetComputeThreadCount());
  RunInParallel(parts.size(), thread_count, [&](size_t index) {
    const auto& values = std::invoke(get_values, parts[index]);
    std::copy_n(values.data(), values.size(), output.data() + offsets[index]);
  });
}

// Returns the concatenation of the vectors produce(begin, end) of ranges that cover [0, count).
template <class Produce>
auto ConcatenateRanges(size_t count, size_t grain_size, const Produce& produce) {
  using Vector = decltype(produce(count, count));
  const IndexRanges ranges(count, grain_size);
  std::vector<Vector> parts(ranges.size());
  ranges.VisitRanges(
      [&](size_t range, size_t begin, size_t end) { parts[range] = produce(begin, end); });
  if (parts.size() == 1) return std::move(parts[0]);
  Vector values;
  AppendParts(parts, values);
  return values;
}

}  // namespace spantree
