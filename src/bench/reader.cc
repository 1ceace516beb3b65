#include "bench/reader.h"

namespace spantree::bench {
namespace {

using namespace std::chrono_literals;

// An older query counts as unanswered. Replaying all the queries of an outage would slow down the
// recovery that is being measured.
constexpr Duration kMaxBacklogAge = 1s;
constexpr Duration kMinWakeUpInterval = 250us;
// Verification costs one pass over the graph per version, so a sample is one batch, which has a
// single version, and the single queries sent right after it, which mostly share that version.
constexpr uint32_t kBatchQueriesPerSample = 200;
constexpr uint32_t kSingleQueriesPerSample = 50;
// A saturated node then answers within the attempt timeout, so that no request is repeated.
constexpr size_t kMaxPendingQueries = 8'192;

}  // namespace

Reader::Reader(RunState& state, ClientOptions client_options, const ReaderOptions& options,
               const workload::QueryStream& stream, ReaderLog& log)
    : Worker(state, std::move(client_options), log.error_counts),
      options_(options),
      max_pending_request_count_(
          std::clamp<size_t>(kMaxPendingQueries / options.batch_size, 2, kMaxPendingReads)),
      stream_(stream),
      log_(log),
      highest_version_(state.visible_version) {}

template <class Function>
void Reader::SendQueries(std::vector<Query> queries, bool is_sampled, Function on_response) {
  // A linearizable read must also cover what any other thread has seen.
  const Version floor = log_.is_linearizable ? std::max(state().acknowledged_version.load(),
                                                        state().visible_version.load())
                                             : highest_version_;
  std::vector<Query> sampled_queries = is_sampled ? queries : std::vector<Query>();
  ++pending_request_count_;
  client().AnswerQueries(
      std::move(queries),
      log_.is_linearizable ? ReadOptions() : ReadOptions{floor, Consistency::kLocal},
      [this, floor, on_response, sampled_queries](Result<QueryResults> results) {
        --pending_request_count_;
        on_response(results.has_value());
        if (!results) return;
        if (results->version < floor) ++log_.stale_answer_count;
        if (results->version > highest_version_) {
          highest_version_ = results->version;
          log_.versions.push_back({highest_version_, state().GetElapsedTime()});
          RaiseVersion(state().visible_version, highest_version_);
        }
        if (!sampled_queries.empty())
          log_.answers.push_back({sampled_queries, *std::move(results)});
      });
}

Duration Reader::SendDueOperations(Duration now) {
  const Schedule& schedule = options_.schedule;
  const uint64_t measured_count = schedule.CountDueBefore(state().end_time);
  for (const uint64_t expired_count = schedule.CountDueBefore(now - kMaxBacklogAge);
       next_index_ < expired_count; ++next_index_) {
    if (next_index_ < measured_count) log_.unanswered_count += options_.batch_size;
  }
  if (now >= next_sample_time_) {
    next_sample_time_ = now + options_.sample_period;
    remaining_sample_count_ = std::max(kSingleQueriesPerSample / options_.batch_size, 1U);
    if (options_.batch_size < kBatchQueriesPerSample &&
        pending_request_count_ < max_pending_request_count_) {
      SendQueries(DrawQueries(kBatchQueriesPerSample), /*is_sampled=*/true, [](bool) {});
    }
  }
  for (const uint64_t due_count = schedule.CountDueBefore(now);
       next_index_ < due_count && pending_request_count_ < max_pending_request_count_;
       ++next_index_) {
    const bool is_sampled = remaining_sample_count_ > 0;
    if (is_sampled) --remaining_sample_count_;
    SendScheduledRequest(schedule.GetDueTime(next_index_), is_sampled);
  }
  return std::max(schedule.GetDueTime(next_index_), now + kMinWakeUpInterval);
}

void Reader::SendScheduledRequest(Duration due_time, bool is_sampled) {
  const bool is_measured = due_time < state().end_time.load();
  // Counted until it is answered, because the run may stop first.
  if (is_measured) log_.unanswered_count += options_.batch_size;
  SendQueries(DrawQueries(options_.batch_size), is_sampled,
              [this, due_time, is_measured](bool is_answered) {
                if (!is_measured || !is_answered) return;
                log_.unanswered_count -= options_.batch_size;
                state().answered_count += options_.batch_size;
                const Duration latency = state().GetElapsedTime() - due_time;
                log_.latency.AddSample(latency);
                log_.last_answer_time = due_time + latency;
                Interval& interval = GetInterval(log_.intervals, due_time);
                interval.query_count += options_.batch_size;
                interval.max_query_latency = std::max(interval.max_query_latency, latency);
              });
}

std::vector<Query> Reader::DrawQueries(size_t count) {
  std::vector<Query> queries(count);
  for (Query& query : queries) query = stream_.DrawQuery();
  return queries;
}

}  // namespace spantree::bench
