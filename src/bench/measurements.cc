#include "bench/measurements.h"

#include <algorithm>

namespace spantree::bench {
namespace {

void RaiseTo(Duration& maximum, Duration value) { maximum = std::max(maximum, value); }

void AddErrorCounts(const ErrorCounts& counts, ErrorCounts& sums) {
  for (const auto& [code, count] : counts) sums[code] += count;
}

// The first time at which any read returned a given version or a later one.
class VisibilityTimeline {
 public:
  explicit VisibilityTimeline(const std::vector<ReaderLog>& readers) {
    for (const ReaderLog& reader : readers) {
      records_.insert(records_.end(), reader.versions.begin(), reader.versions.end());
    }
    std::ranges::sort(records_, {}, &VersionRecord::version);
    for (size_t index = records_.size(); index-- > 1;) {
      records_[index - 1].time = std::min(records_[index - 1].time, records_[index].time);
    }
  }

  std::optional<Duration> FindTime(Version version) const {
    const auto record = std::ranges::lower_bound(records_, version, {}, &VersionRecord::version);
    return record == records_.end() ? std::nullopt : std::optional(record->time);
  }

 private:
  std::vector<VersionRecord> records_;
};

void AddReader(const ReaderLog& reader, Measurements& result) {
  (reader.is_linearizable ? result.linearizable_query_latency : result.query_latency)
      .Merge(reader.latency);
  RaiseTo(result.last_answer_time, reader.last_answer_time);
  result.unanswered_query_count += reader.unanswered_count;
  result.stale_answer_count += reader.stale_answer_count;
  AddErrorCounts(reader.error_counts, result.read_error_counts);
  for (int64_t index = 0; index < std::ssize(reader.intervals); ++index) {
    Interval& interval = GetInterval(result.intervals, index * Interval::kLength);
    result.answered_query_count += reader.intervals[index].query_count;
    interval.query_count += reader.intervals[index].query_count;
    RaiseTo(interval.max_query_latency, reader.intervals[index].max_query_latency);
  }
}

struct Completion {
  Duration due_time;
  Duration acknowledgement_time;
};

// A stall ends with an acknowledgement. It began with the previous one, or, if the session was idle
// then, when the oldest update now outstanding became due.
Duration FindLongestStall(std::vector<Completion> completions) {
  std::ranges::sort(completions, {}, &Completion::acknowledgement_time);
  Duration longest_stall{};
  Duration oldest_due_time = Duration::max();
  for (size_t index = completions.size(); index-- > 0;) {
    oldest_due_time = std::min(oldest_due_time, completions[index].due_time);
    const Duration previous_time =
        index > 0 ? completions[index - 1].acknowledgement_time : Duration();
    RaiseTo(longest_stall,
            completions[index].acknowledgement_time - std::max(previous_time, oldest_due_time));
  }
  return longest_stall;
}

void AddWriter(const WriterLog& writer, const VisibilityTimeline& timeline, Duration stop_time,
               Measurements& result) {
  Histogram& lag = writer.is_burst ? result.burst_lag : result.steady_lag;
  std::vector<Completion> completions;
  uint64_t next_index = 0;
  const auto add_updates = [&](uint64_t count, std::optional<Duration> acknowledgement_time,
                               std::optional<Duration> visible_time) {
    const Duration completion_time = acknowledgement_time.value_or(stop_time);
    if (!writer.is_repricing) {
      completions.push_back({writer.schedule.GetDueTime(next_index), completion_time});
    }
    if (!visible_time) result.invisible_count += count;
    for (const uint64_t end = next_index + count; next_index < end; ++next_index) {
      const Duration due_time = writer.schedule.GetDueTime(next_index);
      const Duration update_lag = visible_time.value_or(stop_time) - due_time;
      if (writer.is_repricing) {
        result.repricing_lag.AddSample(update_lag);
        continue;
      }
      lag.AddSample(update_lag);
      if (!writer.is_burst && result.initial_lags.size() < Measurements::kInitialLagCount) {
        result.initial_lags.push_back(update_lag);
      }
      if (acknowledgement_time) result.acknowledgement_delay.AddSample(completion_time - due_time);
      Interval& interval = GetInterval(result.intervals, due_time);
      ++interval.update_count;
      interval.lag_sum += update_lag;
      RaiseTo(interval.max_lag, update_lag);
      RaiseTo(interval.max_acknowledgement_delay, completion_time - due_time);
    }
  };

  for (const RequestRecord& request : writer.requests) {
    if (!request.first_version) {
      add_updates(request.update_count, std::nullopt, std::nullopt);
      continue;
    }
    std::optional<Duration> visible_time = timeline.FindTime(request.GetLastVersion());
    // A version that was read before the request existed cannot include it.
    if (visible_time < writer.schedule.GetDueTime(next_index + request.update_count - 1)) {
      visible_time.reset();
    }
    add_updates(request.update_count, request.acknowledgement_time, visible_time);
    RaiseTo(result.last_acknowledgement_time, request.acknowledgement_time);
  }
  if (next_index < writer.scheduled_count) {
    add_updates(writer.scheduled_count - next_index, std::nullopt, std::nullopt);
  }
  result.scheduled_count += next_index;
  RaiseTo(result.longest_write_stall, FindLongestStall(std::move(completions)));
  AddErrorCounts(writer.error_counts, result.write_error_counts);
}

}  // namespace

Interval& GetInterval(std::vector<Interval>& intervals, Duration time) {
  const size_t index = time / Interval::kLength;
  if (index >= intervals.size()) intervals.resize(index + 1);
  return intervals[index];
}

Measurements ComputeMeasurements(const std::vector<WriterLog>& writers,
                                 const std::vector<ReaderLog>& readers, Duration stop_time) {
  Measurements result;
  for (const ReaderLog& reader : readers) AddReader(reader, result);
  const VisibilityTimeline timeline(readers);
  for (const WriterLog& writer : writers) AddWriter(writer, timeline, stop_time, result);
  result.lag.Merge(result.steady_lag);
  result.lag.Merge(result.burst_lag);
  return result;
}

}  // namespace spantree::bench
