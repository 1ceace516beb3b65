// Divides several arrays in LinkKey order into tasks, and merges what a task takes from each.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "graph/link.h"
#include "graph/parallel_algorithms.h"

namespace spantree {

// Consecutive ranges that cover all keys.
class KeyRanges {
 public:
  // `link_count` is the size of all arrays together.
  explicit KeyRanges(size_t link_count, size_t max_stride = kLinksPerThread)
      : link_count_(link_count),
        stride_(std::clamp(link_count / kMinRangeCount, kMinStride, max_stride)) {}

  // Adds boundaries, so that no range has more than `max_stride` distinct keys of `values`.
  template <class Values, class GetValueKey>
  void DivideArray(const Values& values, GetValueKey get_key) {
    const auto previous_count = std::ssize(boundaries_);
    for (size_t index = stride_; index < values.size(); index += stride_) {
      boundaries_.push_back(get_key(values[index]));
    }
    std::ranges::inplace_merge(boundaries_, boundaries_.begin() + previous_count);
  }

  size_t GetRangeCount() const { return boundaries_.size() + 1; }
  // The compute threads that repay waking them.
  size_t GetThreadCount() const {
    return std::clamp<size_t>(IndexRanges(link_count_, kLinksPerThread).size(), 1,
                              GetComputeThreadCount());
  }

  // Returns the indexes [begin, end) of the `values` in the range `range_index`.
  template <class Values, class GetValueKey>
  std::pair<size_t, size_t> FindIndexes(size_t range_index, const Values& values,
                                        GetValueKey get_key) const {
    const auto find_end = [&](size_t index) -> size_t {
      if (index == boundaries_.size()) return values.size();
      return std::ranges::lower_bound(values, boundaries_[index], {}, get_key) - values.begin();
    };
    return {range_index == 0 ? 0 : find_end(range_index - 1), find_end(range_index)};
  }

 private:
  static constexpr size_t kMinRangeCount = 64;
  static constexpr size_t kMinStride = 64;
  static constexpr size_t kLinksPerThread = 1 << 14;

  size_t link_count_;
  size_t stride_;
  std::vector<LinkKey> boundaries_;
};

// Sorts `entries` by the key of `*entry.link`. They consist of sorted parts, of which part i has
// the indexes [offsets[i], offsets[i + 1]). The largest parts are moved the fewest times.
template <class Entry>
void MergeSortedParts(std::vector<Entry>& entries, std::vector<size_t> offsets) {
  offsets.erase(std::ranges::unique(offsets).begin(), offsets.end());
  while (offsets.size() > 2) {
    auto middle = offsets.begin() + 1;
    for (auto offset = middle; offset + 1 != offsets.end(); ++offset) {
      if (offset[1] - offset[-1] < middle[1] - middle[-1]) middle = offset;
    }
    std::inplace_merge(
        entries.data() + middle[-1], entries.data() + middle[0], entries.data() + middle[1],
        [](const Entry& left, const Entry& right) { return IsLighter(*left.link, *right.link); });
    offsets.erase(middle);
  }
}

}  // namespace spantree
