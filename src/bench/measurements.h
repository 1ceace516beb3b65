// What the threads of a run record, and the lag that follows from it. Times are relative to the
// start of the run. Lag is computed afterwards, because a read can return a version before the
// writer learns that this version is its own.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bench/histogram.h"
#include "bench/schedule.h"
#include "graph/query.h"

namespace spantree::bench {

// Failed attempts by error code, including those that a retry made good.
using ErrorCounts = std::map<std::string, uint64_t>;

struct RequestRecord {
  uint32_t update_count = 0;
  std::optional<Version> first_version;  // Absent if the request was never acknowledged.
  Duration acknowledgement_time{};

  Version GetLastVersion() const { return *first_version + (update_count - 1); }
};

struct WriterLog {
  bool is_burst = false;
  uint32_t partition_index = 0;
  Schedule schedule;
  uint64_t scheduled_count = 0;         // Updates, including those never sent.
  std::vector<RequestRecord> requests;  // Consecutive ranges of the schedule.
  ErrorCounts error_counts;
  bool is_repricing = false;  // The single burst of `region-reprice`, which is measured separately.
};

// A read returned `version` at `time`.
struct VersionRecord {
  Version version;
  Duration time{};
};

struct AnswerRecord {
  std::vector<Query> queries;
  QueryResults results;
};

// One row of the time series. An operation belongs to the interval of its scheduled time.
struct Interval {
  static constexpr Duration kLength = std::chrono::milliseconds(100);

  Duration max_lag{};
  Duration lag_sum{};
  Duration max_acknowledgement_delay{};
  Duration max_query_latency{};
  uint64_t update_count = 0;
  uint64_t query_count = 0;
};

// Returns the interval that contains `time`, extending `intervals` if necessary.
Interval& GetInterval(std::vector<Interval>& intervals, Duration time);

struct ReaderLog {
  bool is_linearizable = false;
  std::vector<VersionRecord> versions;  // Only responses that raised this reader's version.
  std::vector<AnswerRecord> answers;
  Histogram latency;  // One sample per request.
  Duration last_answer_time{};
  std::vector<Interval> intervals;
  uint64_t unanswered_count = 0;
  uint64_t stale_answer_count = 0;  // Answers below a version that was seen before they were sent.
  ErrorCounts error_counts;
};

struct Measurements {
  static constexpr size_t kInitialLagCount = 1024;

  // One sample per update of the repricing. These count in `scheduled_count`, `invisible_count`
  // and the errors, but in no other duration and no interval.
  Histogram repricing_lag;
  // One sample per other update, measured from its scheduled time.
  Histogram lag;
  Histogram burst_lag;   // The samples of `lag` that belong to bursts.
  Histogram steady_lag;  // The other samples of `lag`.
  Histogram acknowledgement_delay;
  std::vector<Duration> initial_lags;  // Of the first steady updates, at most kInitialLagCount.
  // The longest time for which a session had an update due and received no acknowledgement.
  Duration longest_write_stall{};
  Duration last_acknowledgement_time{};
  uint64_t scheduled_count = 0;
  uint64_t invisible_count = 0;  // Scheduled, but never acknowledged or never returned by a read.

  Histogram query_latency;
  Histogram linearizable_query_latency;
  Duration last_answer_time{};
  uint64_t answered_query_count = 0;
  uint64_t unanswered_query_count = 0;
  uint64_t stale_answer_count = 0;

  ErrorCounts write_error_counts;
  ErrorCounts read_error_counts;
  std::vector<Interval> intervals;
};

// An update that never became visible gets the lag that it had at `stop_time`.
Measurements ComputeMeasurements(const std::vector<WriterLog>& writers,
                                 const std::vector<ReaderLog>& readers, Duration stop_time);

}  // namespace spantree::bench
