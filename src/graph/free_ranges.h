#pragma once

#include <algorithm>
#include <cstddef>
#include <map>
#include <set>
#include <span>

namespace spantree {

// The free memory of an allocator, as maximal ranges of addresses.
class FreeRanges {
 public:
  using Range = std::span<std::byte>;

  size_t byte_count() const { return byte_count_; }

  void AddRange(Range range) {
    if (range.empty()) return;
    range = TakeAdjacentRanges(range);
    sizes_.emplace(range.data(), range.size());
    ranges_by_size_.emplace(range.size(), range.data());
    byte_count_ += range.size();
  }

  // Removes the free ranges directly before and after `range`, and returns the union of the three.
  Range TakeAdjacentRanges(Range range) {
    if (const auto next = sizes_.find(range.data() + range.size()); next != sizes_.end()) {
      range = {range.data(), range.size() + RemoveRange(next->first).size()};
    }
    if (auto previous = sizes_.lower_bound(range.data()); previous != sizes_.begin()) {
      --previous;
      if (previous->first + previous->second == range.data()) {
        const Range merged = RemoveRange(previous->first);
        range = {merged.data(), merged.size() + range.size()};
      }
    }
    return range;
  }

  // Takes `byte_count` bytes from the smallest range that has them, or returns null.
  std::byte* TakeContiguousBytes(size_t byte_count) {
    const auto range = ranges_by_size_.lower_bound({byte_count, nullptr});
    return range == ranges_by_size_.end() ? nullptr : TakePrefix(range->second, byte_count).data();
  }

  // Takes up to `max_bytes`. There must be a range.
  Range TakeFromLargestRange(size_t max_bytes) {
    const auto [size, start] = *ranges_by_size_.rbegin();
    return TakePrefix(start, std::min(size, max_bytes));
  }

 private:
  Range RemoveRange(std::byte* start) {
    const size_t size = sizes_.extract(start).mapped();
    ranges_by_size_.erase({size, start});
    byte_count_ -= size;
    return {start, size};
  }

  Range TakePrefix(std::byte* start, size_t byte_count) {
    const Range range = RemoveRange(start);
    AddRange(range.subspan(byte_count));
    return range.first(byte_count);
  }

  std::map<std::byte*, size_t> sizes_;  // By the start of each range.
  std::set<std::pair<size_t, std::byte*>> ranges_by_size_;
  size_t byte_count_ = 0;
};

}  // namespace spantree
