// Selects which further peer a node of a large cluster tries while its usual peers fail.
//
// It advances at the first failure, and then ever more slowly. So a partial partition costs
// seconds, and an outage of all peers does not connect every node to each of them at once.
#pragma once

#include <algorithm>

#include "io/runtime.h"

namespace spantree {

class FallbackCursor {
 public:
  // Which of `peer_count` > 0 peers to try.
  size_t GetIndex(size_t peer_count) const { return advance_count_ % peer_count; }

  // The peer at the current index has failed.
  void RecordFailure(TimePoint now) {
    if (advance_count_ > 0 && now < next_advance_time_) return;
    ++advance_count_;
    next_advance_time_ = now + delay_;
    delay_ = std::min(2 * delay_, kMaxDelay);
  }

 private:
  static constexpr Duration kMaxDelay = std::chrono::seconds(16);

  size_t advance_count_ = 0;
  Duration delay_ = std::chrono::seconds(2);
  TimePoint next_advance_time_;
};

}  // namespace spantree
