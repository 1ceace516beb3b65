// The number of updates at which an epoch takes no further request.
//
// A part of an epoch's cost grows with the graph and not with the updates, so a large graph drains
// a backlog faster in larger epochs. They also take more memory, and block a forest replica's
// thread for longer, so the limit rises only with the graph, and falls while epochs are slow.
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

 private:
  const uint64_t base_limit_;
  // The updates that take kMaxRaisedEpochDuration at the rate of the last large or slow epoch.
  uint64_t timely_update_count_ = UINT64_MAX;
};

}  // namespace spantree
