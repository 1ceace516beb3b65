#include "graph/step_function.h"

#include <utility>

#include "graph/check.h"

namespace spantree {

StepFunction::StepFunction(std::vector<Step> steps) {
  SPANTREE_CHECK(!steps.empty() && steps[0].start == 0, "step_count={}", steps.size());
  const size_t input_count = steps.size();
  size_t kept_count = 0;
  uint64_t kept_value = UINT64_MAX;
  for (size_t index = 0; index < input_count; ++index) {
    const Step step = steps[index];
    const bool is_empty = index + 1 < input_count && steps[index + 1].start == step.start;
    steps[kept_count] = step;
    kept_count += static_cast<size_t>(!is_empty) & static_cast<size_t>(step.value != kept_value);
    kept_value = is_empty ? kept_value : step.value;
  }
  steps_.assign(steps.begin(), steps.begin() + static_cast<ptrdiff_t>(kept_count));
  BuildIndex();
}

void StepFunction::BuildIndex() {
  const size_t step_count = steps_.size();
  last_start_ = steps_.back().start;
  constexpr size_t kMaxSparseGroupCount = 1 << 16;
  if (last_start_ / 4096 > kMaxSparseGroupCount + step_count) return;
  groups_.resize(last_start_ / 4096 + 1);
  // The bits stay in a register, since a load would wait for the previous step's store.
  uint64_t bits = 0;
  uint32_t previous_start = 0;
  for (const Step step : steps_) {
    const uint64_t is_new_group = (step.start ^ std::exchange(previous_start, step.start)) >= 4096;
    bits = (bits & (is_new_group - 1)) | uint64_t{1} << (step.start / 64 % 64);
    groups_[step.start / 4096].bits = bits;
  }
  uint32_t block_count = 0;
  for (RankWord& group : groups_) {
    group.previous_rank = block_count - 1;
    block_count += std::popcount(group.bits);
  }
  blocks_.resize(block_count);
  // Backward, so that the first step of a block writes last.
  bits = 0;
  uint32_t next_start = last_start_;
  RankWord* block = &blocks_.back();
  for (uint32_t index = step_count; index-- > 0;) {
    const uint32_t start = steps_[index].start;
    const uint64_t is_new_block = (start ^ std::exchange(next_start, start)) >= 64;
    block -= is_new_block;
    bits = (bits & (is_new_block - 1)) | uint64_t{1} << (start % 64);
    *block = {bits, index - 1};
  }
}

size_t StepFunction::FindStepByBinarySearch(uint32_t argument) const {
  return std::ranges::upper_bound(steps_, argument, {}, &Step::start) - steps_.begin() - 1;
}

}  // namespace spantree
