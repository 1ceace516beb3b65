#include "log/backlog_limit.h"

#include <algorithm>

namespace spantree {
namespace {

// If an epoch's fixed cost is high, as on a slow disk, a lower limit would only reduce the rate,
// and that would reduce the limit again. By default this leaves one batch.
constexpr uint64_t kMaxBurstReduction = 4;

}  // namespace

uint64_t BacklogLimit::CountTimelyUpdates(uint64_t update_count, Duration duration) const {
  return update_count * GetMaxDrainDuration().count() / std::max(duration, Duration(1)).count();
}

void BacklogLimit::RecordEpoch(uint64_t update_count, Duration append_time, Duration end_time) {
  const Duration duration = end_time - std::max(append_time, last_end_time_);
  last_end_time_ = end_time;
  epochs_.push_back({update_count, duration, end_time});
  total_update_count_ += update_count;
  total_duration_ += duration;
  DropOldEpochs(end_time);
  const uint64_t timely_count = CountTimelyUpdates(update_count, duration);
  if (duration > GetMinMeasuredDuration() || timely_count > timely_burst_count_)
    timely_burst_count_ = timely_count;
}

void BacklogLimit::DropOldEpochs(Duration now) {
  for (; !epochs_.empty() && now - epochs_.front().end_time > GetMaxDrainDuration();
       epochs_.pop_front()) {
    total_update_count_ -= epochs_.front().update_count;
    total_duration_ -= epochs_.front().duration;
  }
}

uint64_t BacklogLimit::GetUpdateLimit(Duration now) {
  DropOldEpochs(now);
  const uint64_t max_burst_count = options_.burst_backlog_updates;
  const uint64_t burst_count =
      std::clamp(timely_burst_count_, max_burst_count / kMaxBurstReduction, max_burst_count);
  const uint64_t timely_count =
      CountTimelyUpdates(total_update_count_, std::max(total_duration_, GetMinMeasuredDuration()));
  return std::max({uint64_t{1}, burst_count, timely_count});
}

}  // namespace spantree
