#include "bench/load_generator.h"

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/signal_set.hpp>
#include <future>

#include "bench/reader.h"
#include "graph/check.h"
#include "workload/region_stream.h"

namespace spantree::bench {
namespace {

using namespace std::chrono_literals;

constexpr double kUpdatesPerSecondPerWriter = 250'000;
// There are enough sessions to send the repricing of `region-reprice` in this time.
constexpr double kRepricingTargetSeconds = 60;
constexpr double kRequestsPerSecondPerReader = 12'000;
constexpr double kQueriesPerSecondPerReader = 250'000;
// Reads are what observes visibility, so their rate bounds the resolution of the lag.
constexpr double kMinQueriesPerSecond = 1'000;
// Services report their metrics to the log leader periodically.
constexpr Duration kServiceReportDelay = 300ms;
constexpr int kSamplesPerRun = 200;
// After a long partition, an attempt on a dead connection delays recovery by up to this much.
constexpr Duration kMaxAttemptTimeout = 1500ms;
// One request with an unknown outcome would make this run and all later ones unverifiable.
constexpr Duration kPendingWriteTimeout = 60s;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kProgressInterval = 5s;

Duration ConvertSeconds(double seconds) { return Duration(std::llround(seconds * 1e6)); }

double GetUnixTime() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

class LoadGenerator {
 public:
  LoadGenerator(const LoadOptions& options, std::ostream& progress)
      : options_(options), progress_(progress), workload_(options.workload) {
    workload_.PrecomputeUpdates(std::llround(options.updates_per_s * options.duration_s));
  }

  LoadResult Run() {
    const std::optional<ClusterProbe> probe = ProbeCluster(options_.endpoints);
    if (!probe) throw std::runtime_error("no endpoint answered GET /v1/status");
    const uint64_t link_count = workload_.graph().link_count();
    if (probe->version.value < link_count) {
      throw InputError(fmt::format(
          "the cluster is at version {}, but the workload's graph has {} links: import it first",
          probe->version, link_count));
    }
    // A second run on one cluster must not repeat the first one's updates, which would be no-ops.
    result_.stream_seed = probe->version.value - link_count;
    PlanWriters();
    PlanReaders(probe->preferred_read_endpoint_count);
    CreateWriters(probe->write_endpoints);
    CreateReaders(probe->read_endpoints, probe->preferred_read_endpoint_count);
    RunWorkers();
    workers_.clear();
    std::this_thread::sleep_for(kServiceReportDelay);
    result_.initial_probe = *probe;
    result_.final_probe = ProbeCluster(options_.endpoints);
    result_.link_count = link_count;
    result_.crossing_link_counts = workload_.CountCrossingLinks(options_.workload.thread_count);
    return std::move(result_);
  }

 private:
  // The steady load continues until the repricing is visible, for at most the drain timeout.
  Duration GetMaxEndTime() const {
    return ConvertSeconds(options_.duration_s) +
           (options_.workload.HasRepricing() ? options_.drain_timeout : Duration());
  }

  uint64_t CountRepricedLinks(workload::Partition partition) const {
    if (!options_.workload.HasRepricing()) return 0;
    return workload::RepricingStream(workload_.graph(), partition).CountLinks();
  }

  void PlanWriters() {
    const double peak_rate =
        options_.updates_per_s + CountRepricedLinks({}) / kRepricingTargetSeconds;
    const uint32_t writer_count = options_.writer_count.value_or(std::max(
        1.0, std::ceil(peak_rate / options_.generator_count / kUpdatesPerSecondPerWriter)));
    result_.partition_count = writer_count * options_.generator_count;
    const uint64_t burst_size =
        options_.burst_size.value_or(options_.workload.HasBursts() ? workload_.GetBurstSize() : 0);
    const Duration burst_period = ConvertSeconds(options_.burst_period_s);
    for (uint32_t partition = options_.generator_index; partition < result_.partition_count;
         partition += options_.generator_count) {
      if (options_.updates_per_s > 0) {
        result_.writers.push_back(
            {.partition_index = partition,
             .schedule = Schedule::MakeUniform(options_.updates_per_s / result_.partition_count)});
      }
      const uint64_t share =
          workload::Partition{partition, result_.partition_count}.GetShare(burst_size);
      if (share > 0) {
        result_.writers.push_back(
            {.is_burst = true,
             .partition_index = partition,
             .schedule = {static_cast<double>(burst_period.count()), share, burst_period / 2}});
      }
      if (const uint64_t count = CountRepricedLinks({partition, result_.partition_count});
          count > 0) {
        const Duration due_time = std::min(burst_period, ConvertSeconds(options_.duration_s)) / 2;
        result_.writers.push_back({.is_burst = true,
                                   .partition_index = partition,
                                   .schedule = Schedule::MakeSingleGroup(count, due_time),
                                   .is_repricing = true});
      }
    }
  }

  void PlanReaders(size_t endpoint_count) {
    const double total_rate = options_.queries_per_s / options_.generator_count;
    const double linearizable_rate = total_rate * options_.linearizable_share;
    // Separate readers, so that linearizable reads that wait for a leader delay no others.
    for (const bool is_linearizable : {false, true}) {
      const double rate = is_linearizable
                              ? linearizable_rate
                              : std::max(total_rate - linearizable_rate, kMinQueriesPerSecond);
      if (rate == 0) continue;
      const double request_rate = rate / options_.query_batch_size;
      uint32_t count = options_.reader_count.value_or(std::ceil(
          std::max(request_rate / kRequestsPerSecondPerReader, rate / kQueriesPerSecondPerReader)));
      if (options_.has_sticky_reads)
        count = (count + endpoint_count - 1) / endpoint_count * endpoint_count;
      result_.readers.resize(result_.readers.size() + count, {.is_linearizable = is_linearizable});
      reader_schedules_.resize(result_.readers.size(), Schedule::MakeUniform(request_rate / count));
    }
  }

  ClientOptions MakeClientOptions(std::vector<Endpoint> endpoints, size_t preferred_count,
                                  size_t first_index) const {
    std::rotate(endpoints.begin(), endpoints.begin() + first_index % preferred_count,
                endpoints.begin() + preferred_count);
    // Only the end of the run makes a client give up.
    const Duration retry_timeout = GetMaxEndTime() + options_.drain_timeout + kPendingWriteTimeout;
    return {.endpoints = std::move(endpoints),
            .preferred_endpoint_count = options_.has_sticky_reads ? 1 : preferred_count,
            .max_concurrent_reads = options_.coalesced_request_count.value_or(kMaxPendingReads),
            .coalesces_reads = options_.coalesced_request_count.has_value(),
            .update_encoding = options_.update_encoding,
            .attempt_timeout = std::chrono::milliseconds(options_.attempt_timeout_ms),
            .max_attempt_timeout = kMaxAttemptTimeout,
            .retry_timeout = retry_timeout,
            .connect_timeout = retry_timeout};
  }

  // Sessions start at different nodes, which spreads the cost of HTTP.
  void CreateWriters(const std::vector<Endpoint>& endpoints) {
    for (WriterLog& log : result_.writers) {
      const workload::Partition partition{log.partition_index, result_.partition_count,
                                          result_.stream_seed};
      workers_.push_back(
          std::make_unique<Writer>(state_,
                                   MakeClientOptions(endpoints, endpoints.size(),
                                                     log.partition_index + (log.is_burst ? 1 : 0)),
                                   options_.batch,
                                   log.is_burst ? workload_.CreateBurstStream(partition)
                                                : workload_.CreateUpdateStream(partition),
                                   log));
    }
  }

  void CreateReaders(const std::vector<Endpoint>& endpoints, size_t preferred_count) {
    const Duration sample_period =
        std::max<Duration>(100ms, ConvertSeconds(options_.duration_s) / kSamplesPerRun);
    for (uint32_t index = 0; index < result_.readers.size(); ++index) {
      const uint32_t stream_index = index * options_.generator_count + options_.generator_index;
      workers_.push_back(std::make_unique<Reader>(
          state_, MakeClientOptions(endpoints, preferred_count, index + options_.generator_index),
          ReaderOptions{reader_schedules_[index], sample_period, options_.query_batch_size},
          workload::QueryStream(workload_.graph(), stream_index), result_.readers[index]));
    }
  }

  void RunWorkers() {
    const double now = GetUnixTime();
    result_.start_unix_time = options_.start_unix_time.value_or(now + 0.1);
    if (result_.start_unix_time < now) {
      throw InputError(
          fmt::format("start_time={:.3f} passed {:.3f} s before the generator was ready",
                      result_.start_unix_time, now - result_.start_unix_time));
    }
    state_.start_time =
        std::chrono::steady_clock::now() + ConvertSeconds(result_.start_unix_time - now);
    state_.end_time = GetMaxEndTime();

    std::vector<std::future<void>> threads;
    threads.reserve(workers_.size());
    for (const auto& worker : workers_) {
      threads.push_back(std::async(std::launch::async, &Worker::Run, worker.get()));
    }
    WaitUntilDrained();
    for (const auto& worker : workers_) worker->Stop();
    for (std::future<void>& thread : threads) thread.get();
    for (const auto& worker : workers_) result_.timer_delay.Merge(worker->timer_delay());
    result_.end_time = state_.end_time;
    result_.stop_time = state_.GetElapsedTime();
    for (WriterLog& log : result_.writers) {
      log.scheduled_count = log.schedule.CountDueBefore(result_.end_time);
    }
  }

  void WaitUntilDrained() {
    boost::asio::io_context io_context;
    boost::asio::signal_set signals(io_context, SIGINT, SIGTERM);
    signals.async_wait([&](boost::system::error_code, int) {
      state_.EndSchedule();
      signals.clear();  // A second signal terminates the process.
    });
    const auto work_guard = boost::asio::make_work_guard(io_context);
    Duration next_progress_time = kProgressInterval;
    while (true) {
      if (options_.workload.HasRepricing() && state_.IsRepricingVisible()) {
        state_.EndSchedule(ConvertSeconds(options_.duration_s));
      }
      const Duration now = state_.GetElapsedTime();
      const Duration overtime = now - state_.end_time.load();
      const bool is_drained = overtime > 0s && state_.active_writer_count == 0 &&
                              state_.visible_version.load() >= state_.acknowledged_version.load();
      state_.has_timed_out = overtime > options_.drain_timeout;
      if (state_.has_timed_out && state_.active_writer_count == 0) return;
      if (overtime > options_.drain_timeout + kPendingWriteTimeout) return;
      io_context.run_for(kPollInterval);  // Also lets the last measured queries finish.
      if (is_drained) return;
      if (now < next_progress_time) continue;
      next_progress_time += kProgressInterval;
      progress_ << fmt::format(
          "{:4} s: {} updates acknowledged up to version {}, {} queries answered up to version "
          "{}\n",
          now / 1s, state_.acknowledged_count.load(), state_.acknowledged_version.load(),
          state_.answered_count.load(), state_.visible_version.load());
    }
  }

  const LoadOptions& options_;
  std::ostream& progress_;
  const workload::Workload workload_;
  RunState state_;
  LoadResult result_;
  std::vector<Schedule> reader_schedules_;  // Parallel to result_.readers.
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace

LoadResult GenerateLoad(const LoadOptions& options, std::ostream& progress) {
  if (options.generator_index >= options.generator_count) {
    throw InputError(fmt::format("generator_index={} is not below generator_count={}",
                                 options.generator_index, options.generator_count));
  }
  if (options.workload.HasRepricing() && options.burst_size) {
    throw InputError(fmt::format(
        "burst_size={} is invalid for region-reprice, whose repricing is its only burst",
        *options.burst_size));
  }
  return LoadGenerator(options, progress).Run();
}

}  // namespace spantree::bench
