// How many updates may await their epoch: as many as the recent epochs would cover in half of a
// write's timeout. The other half is for the write's own commit and updates, and for variation. So
// an overload refuses writes before accepted ones time out. See journal/backlog-limit.md.
//
// The rate of small epochs understates that of large ones, so a burst is admitted up to
// LogOptions::burst_backlog_updates unless a long epoch has shown that to be too much.
//
// All times are log times.
#pragma once

#include <deque>

#include "log/log_options.h"

namespace spantree {

class BacklogLimit {
 public:
  explicit BacklogLimit(const LogOptions& options) : options_(options) {}

  // The oldest of the epoch's updates was appended at `append_time`, and its delta at `end_time`.
  void RecordEpoch(uint64_t update_count, Duration append_time, Duration end_time);
  // A write is admitted only behind fewer updates than this, which is at least 1.
  uint64_t GetUpdateLimit(Duration now);

 private:
  struct RecentEpoch {
    uint64_t update_count = 0;
    Duration duration{};
    Duration end_time{};
  };

  Duration GetMaxDrainDuration() const { return options_.call_timeout / 2; }
  // A shorter measurement is dominated by fixed costs and noise.
  Duration GetMinMeasuredDuration() const { return GetMaxDrainDuration() / 4; }
  // The updates that take GetMaxDrainDuration at the rate of `update_count` per `duration`.
  uint64_t CountTimelyUpdates(uint64_t update_count, Duration duration) const;
  void DropOldEpochs(Duration now);

  const LogOptions& options_;
  std::deque<RecentEpoch> epochs_;  // They have ended within GetMaxDrainDuration.
  uint64_t total_update_count_ = 0;
  Duration total_duration_{};
  Duration last_end_time_{};
  uint64_t timely_burst_count_ = UINT64_MAX;  // By the last long epoch, or a faster one since.
};

}  // namespace spantree
