#include "shard/run_classifier.h"

#include <algorithm>

namespace spantree {
namespace {

// From the top down: the links up to one level, divided by the links below it.
constexpr std::array<size_t, RunClassifier::kLevelCount - 1> kLevelRatios = {2, 2, 2, 8, 8, 8};
// Fewer than 8 * sqrt(link_count) links are not divided further: each run costs lookups.
constexpr size_t kSamplesPerSquareRoot = 4;
constexpr size_t kMinDividedSampleCount = 8 * kSamplesPerSquareRoot;
constexpr uint64_t kLinksPerFirstClassSpan = 32;

}  // namespace

size_t RunClassifier::GetSampleStride(size_t link_count) {
  const size_t approximate_square_root = size_t{1} << (std::bit_width(link_count) / 2);
  return std::max<size_t>(1, approximate_square_root / kSamplesPerSquareRoot);
}

RunClassifier::RunClassifier(std::span<const Sample> samples, size_t link_count) {
  uint64_t max_position = 0;
  for (const Sample& sample : samples) {
    max_position = std::max<uint64_t>(max_position, sample.label.GetHigh());
  }
  // At least 2 bits, so that kClassCount classes cover all 32-bit spans.
  first_class_bits_ = std::bit_width((kLinksPerFirstClassSpan * max_position / link_count) | 2);

  std::array<std::vector<uint32_t>, kClassCount> link_indexes;
  for (const Sample& sample : samples) {
    link_indexes[GetSpanClass(sample.label)].push_back(sample.link_index);
  }
  for (size_t span_class = 0; span_class < kClassCount; ++span_class) {
    size_t rank = link_indexes[span_class].size();
    for (size_t depth = 0; depth < kLevelRatios.size() && rank >= kMinDividedSampleCount; ++depth) {
      rank /= kLevelRatios[depth];
      boundaries_[span_class][depth] = link_indexes[span_class][rank];
    }
  }
}

}  // namespace spantree
