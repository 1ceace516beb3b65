// The number of updates at which an epoch takes no further request.
//
// A part of an epoch's cost grows with the graph and not with the updates, so a large graph drains
// a backlog faster in larger epochs. They also take more memory, and block a forest replica's
// thread for longer, so the limit rises only with the graph, and falls while epochs are slow.
//
// A session has a limited number of requests pending, so the acknowledgements of a large epoch
// release the rest of a backlog. A small epoch that started at once would make those updates wait
// for its fixed cost (journal/tree-burst-path.md).
#pragma once

#include <algorithm>

#include "io/runtime.h"

namespace spantree {

class EpochLimit {
 public:
  static constexpr uint64_t kSitesPerBaseLimit = 4'000'000;
  static constexpr uint64_t kMaxFactor = 4;
  static constexpr Duration kMaxRaisedEpochDuration = std::chrono::milliseconds(1500);

  explicit EpochLimit(uint64_t base_limit) : base_limit_(base_limit) {}

  void RecordEpoch(uint64_t update_count, Duration duration) {
    last_update_count_ = update_count;
    last_duration_ = duration;
    const uint64_t timely_count =
        update_count * kMaxRaisedEpochDuration / std::max(duration, Duration(1));
    // The time of a small epoch is mostly fixed, so its rate understates that of a large one.
    const bool is_representative =
        update_count >= base_limit_ || duration > kMaxRaisedEpochDuration;
    if (is_representative || timely_count > timely_update_count_) {
      timely_update_count_ = timely_count;
    }
  }

  uint64_t GetUpdateLimit(uint64_t site_count) const {
    const uint64_t factor = std::min(1 + site_count / kSitesPerBaseLimit, kMaxFactor);
    return std::max(base_limit_, std::min(timely_update_count_, factor * base_limit_));
  }

  // The time from the end of the last epoch to the start of one with `update_count` updates. It is
  // zero unless the last epoch was large, and falls to zero at that epoch's size.
  Duration GetStartDelay(uint64_t update_count) const {
    if (last_update_count_ < kMinDelayingUpdateCount || update_count >= last_update_count_)
      return Duration(0);
    const Duration max_delay = std::min(last_duration_, kMaxRaisedEpochDuration) / kDelayDivisor;
    return Duration(max_delay.count() * (last_update_count_ - update_count) / last_update_count_);
  }

 private:
  static constexpr uint64_t kMinDelayingUpdateCount = 100'000;
  // Storing updates takes about this fraction of the time of their epoch.
  static constexpr int kDelayDivisor = 6;

  const uint64_t base_limit_;
  // The updates that take kMaxRaisedEpochDuration at the rate of the last large or slow epoch.
  uint64_t timely_update_count_ = UINT64_MAX;
  uint64_t last_update_count_ = 0;
  Duration last_duration_{};
};

}  // namespace spantree
