#pragma once

#include <array>
#include <bit>
#include <span>
#include <vector>

#include "shard/label.h"

namespace spantree {

// Assigns the links of a segment to runs. Any assignment gives correct search results; this one
// makes the search fast:
// - The first span class is so short that few links start within one span of a position, and each
//   further class is 32 times longer.
// - Each class has its own cost levels, because long links tend to be dearer. Their boundaries are
//   the quantiles 1/2, 1/4, 1/8, 1/64, 1/512 and 1/4096. They are closer at the top, where a level
//   has many links and scanning one too early costs most.
class RunClassifier {
 public:
  static constexpr size_t kClassCount = 7;
  static constexpr size_t kLevelCount = 7;
  static constexpr size_t kRunCount = kClassCount * kLevelCount;

  struct Sample {
    uint32_t link_index;  // Increases with the key.
    Label label;
  };

  // The constructor expects one sample for every GetSampleStride(link_count) links.
  static size_t GetSampleStride(size_t link_count);

  RunClassifier(std::span<const Sample> samples, size_t link_count);

  static bool IsInFirstClass(size_t run_index) { return run_index >= kRunCount - kLevelCount; }

  // Returns a number below kRunCount. Longer classes come first.
  uint32_t GetRunIndex(uint32_t link_index, Label label) const {
    const size_t span_class = GetSpanClass(label);
    size_t depth = 0;
#pragma GCC unroll 8
    for (const uint32_t boundary : boundaries_[span_class]) depth += link_index < boundary;
    return (kClassCount - 1 - span_class) * kLevelCount + depth;
  }

 private:
  static constexpr int kClassRatioBits = 5;

  size_t GetSpanClass(Label label) const {
    const uint64_t span = label.GetHigh() - label.GetLow();
    return (std::bit_width(span >> first_class_bits_) + kClassRatioBits - 1) / kClassRatioBits;
  }

  int first_class_bits_;
  // Link indexes, decreasing in each class. Unused ones are 0.
  std::array<std::array<uint32_t, kLevelCount - 1>, kClassCount> boundaries_{};
};

}  // namespace spantree
