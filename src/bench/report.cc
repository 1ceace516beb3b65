#include "bench/report.h"

#include <boost/json.hpp>

#include "bench/service_report.h"

namespace spantree::bench {
namespace {

namespace json = boost::json;

double ToMilliseconds(Duration duration) { return duration.count() / 1e3; }
double ToSeconds(Duration duration) { return duration.count() / 1e6; }

json::object DescribeHistogram(const Histogram& histogram) {
  return {{"count", histogram.sample_count()},
          {"p50", ToMilliseconds(histogram.GetPercentile(50))},
          {"p99", ToMilliseconds(histogram.GetPercentile(99))},
          {"p99.9", ToMilliseconds(histogram.GetPercentile(99.9))},
          {"max", ToMilliseconds(histogram.maximum())}};
}

json::object DescribeLag(std::span<const Interval> intervals) {
  Interval total;
  for (const Interval& interval : intervals) {
    total.update_count += interval.update_count;
    total.lag_sum += interval.lag_sum;
    total.max_lag = std::max(total.max_lag, interval.max_lag);
  }
  return {{"mean", ToMilliseconds(total.lag_sum) / std::max<uint64_t>(total.update_count, 1)},
          {"max", ToMilliseconds(total.max_lag)}};
}

// A backlog that grows shows as a higher lag in the last fifth of the schedule.
json::object DescribeLagTrend(std::span<const Interval> intervals) {
  const size_t count = (intervals.size() + 4) / 5;
  return {{"first_fifth", DescribeLag(intervals.first(count))},
          {"last_fifth", DescribeLag(intervals.last(count))}};
}

// The links examined include those for the restores, so their share is an upper bound.
json::value DescribeSingleCuts(const LoadResult& result, const Measurements& measurements,
                               const json::object& services) {
  const std::vector<uint64_t>& crossing_counts = result.crossing_link_counts;
  if (crossing_counts.empty() || result.partition_count > 1 || measurements.initial_lags.empty()) {
    return nullptr;
  }
  Histogram lag;
  json::array deletes;
  for (size_t index = 0; 2 * index < measurements.initial_lags.size(); ++index) {
    lag.AddSample(measurements.initial_lags[2 * index]);
    deletes.push_back(
        json::object{{"crossing_links", crossing_counts[index % crossing_counts.size()]},
                     {"lag_ms", ToMilliseconds(measurements.initial_lags[2 * index])}});
  }
  const uint64_t delete_count = (measurements.steady_lag.sample_count() + 1) / 2;
  const auto [min_count, max_count] = std::ranges::minmax(crossing_counts);
  json::object cuts = {{"lag_ms", DescribeHistogram(lag)},
                       {"min_crossing_links", min_count},
                       {"max_crossing_links", max_count},
                       {"deletes", std::move(deletes)}};
  if (const auto count = FindStatistic(services, "shard", "examined_links_total", "sum")) {
    cuts["examined_share"] = *count / delete_count / result.link_count;
  }
  return cuts;
}

// The whole repricing is due at one time, so its maximum lag is the time until it is all visible.
json::value DescribeRepricing(const Histogram& lag) {
  if (lag.sample_count() == 0) return nullptr;
  return {{"links", lag.sample_count()},
          {"visible_after_s", ToSeconds(lag.maximum())},
          {"links_per_s", lag.sample_count() / ToSeconds(lag.maximum())}};
}

double GetReal(const json::object& object, std::string_view key) {
  return object.at(key).to_number<double>();
}

std::string FormatDistribution(std::string_view label, const json::object& distribution) {
  if (GetReal(distribution, "count") == 0) return "";
  return fmt::format("{:<28}{:>10.2f}{:>10.2f}{:>10.2f}{:>10.2f}{:>12.0f}\n", label,
                     GetReal(distribution, "p50"), GetReal(distribution, "p99"),
                     GetReal(distribution, "p99.9"), GetReal(distribution, "max"),
                     GetReal(distribution, "count"));
}

std::string FormatSingleCuts(const json::object& cuts) {
  const json::object& lag = cuts.at("lag_ms").as_object();
  std::string text = fmt::format(
      "single cuts: {:.0f} deletes with {:.0f} to {:.0f} crossing links, visible after p50 {:.1f} "
      "ms, "
      "max {:.1f} ms",
      GetReal(lag, "count"), GetReal(cuts, "min_crossing_links"),
      GetReal(cuts, "max_crossing_links"), GetReal(lag, "p50"), GetReal(lag, "max"));
  if (cuts.contains("examined_share")) {
    text +=
        fmt::format(", {:.4f}% of the links examined each", 100 * GetReal(cuts, "examined_share"));
  }
  return text + '\n';
}

std::string FormatLagTrend(const json::object& trend) {
  const auto format_fifth = [&](std::string_view key) {
    const json::object& lag = trend.at(key).as_object();
    return fmt::format("mean {:.1f} ms, max {:.1f} ms", GetReal(lag, "mean"), GetReal(lag, "max"));
  };
  return fmt::format("lag in the first fifth: {}; in the last: {}\n", format_fifth("first_fifth"),
                     format_fifth("last_fifth"));
}

}  // namespace

json::object BuildSummary(const LoadResult& result, const Measurements& measurements) {
  const double duration_s = ToSeconds(std::max(result.end_time, Interval::kLength));
  // An overloaded cluster acknowledges everything in the end, but takes longer than the schedule.
  const double write_duration_s =
      std::max(duration_s, ToSeconds(measurements.last_acknowledgement_time));
  const double read_duration_s = std::max(duration_s, ToSeconds(measurements.last_answer_time));
  const json::object services = result.final_probe
                                    ? BuildServiceReport(result.initial_probe, *result.final_probe)
                                    : BuildServiceReport({}, {});
  // The largest increase on any forest node is exact unless all of them restarted.
  json::value tree_changes_per_s;
  if (const auto count = FindStatistic(services, "forest", "tree_changes_total", "max")) {
    tree_changes_per_s = *count / write_duration_s;
  }
  json::value queries_per_forest_cpu_s;
  if (const auto time_us =
          FindStatistic(services, "forest", "process_cpu_microseconds_total", "sum");
      time_us > 0) {
    queries_per_forest_cpu_s = 1e6 * measurements.answered_query_count / *time_us;
  }
  return {
      {"passed", measurements.invisible_count == 0 && measurements.stale_answer_count == 0},
      {"start_unix_time", result.start_unix_time},
      {"duration_s", duration_s},
      {"lag_ms", DescribeHistogram(measurements.lag)},
      {"steady_lag_ms", DescribeHistogram(measurements.steady_lag)},
      {"burst_lag_ms", DescribeHistogram(measurements.burst_lag)},
      {"lag_trend_ms", DescribeLagTrend(measurements.intervals)},
      {"single_cuts", DescribeSingleCuts(result, measurements, services)},
      {"repricing", DescribeRepricing(measurements.repricing_lag)},
      {"acknowledgement_ms", DescribeHistogram(measurements.acknowledgement_delay)},
      {"query_ms", DescribeHistogram(measurements.query_latency)},
      {"linearizable_query_ms", DescribeHistogram(measurements.linearizable_query_latency)},
      {"generator_delay_ms", DescribeHistogram(result.timer_delay)},
      {"longest_write_stall_ms", ToMilliseconds(measurements.longest_write_stall)},
      {"updates_per_s", measurements.acknowledgement_delay.sample_count() / write_duration_s},
      {"queries_per_s", measurements.answered_query_count / read_duration_s},
      {"queries_per_forest_cpu_s", queries_per_forest_cpu_s},
      {"tree_changes_per_s", tree_changes_per_s},
      {"scheduled_updates", measurements.scheduled_count},
      {"invisible_updates", measurements.invisible_count},
      {"unanswered_queries", measurements.unanswered_query_count},
      {"stale_answers", measurements.stale_answer_count},
      {"write_errors", json::value_from(measurements.write_error_counts)},
      {"read_errors", json::value_from(measurements.read_error_counts)},
      {"services_duration_s", std::max(write_duration_s, read_duration_s)},
      {"services", services},
  };
}

std::string FormatSummary(const json::object& summary) {
  const auto get_object = [&](std::string_view key) { return summary.at(key).as_object(); };
  std::string text =
      FormatServiceReport(get_object("services"), GetReal(summary, "services_duration_s"));
  text += fmt::format("{:<28}{:>10}{:>10}{:>10}{:>10}{:>12}\n", "milliseconds", "p50", "p99",
                      "p99.9", "max", "count");
  text += FormatDistribution("lag", get_object("lag_ms"));
  if (GetReal(get_object("burst_lag_ms"), "count") > 0) {
    text += FormatDistribution("  of steady updates", get_object("steady_lag_ms"));
    text += FormatDistribution("  of burst updates", get_object("burst_lag_ms"));
  }
  text += FormatDistribution("acknowledgement", get_object("acknowledgement_ms"));
  text += FormatDistribution("local query", get_object("query_ms"));
  text += FormatDistribution("linearizable query", get_object("linearizable_query_ms"));
  text += FormatDistribution("generator's own delay", get_object("generator_delay_ms"));
  text += FormatLagTrend(get_object("lag_trend_ms"));
  if (!summary.at("single_cuts").is_null()) text += FormatSingleCuts(get_object("single_cuts"));
  if (const json::object* repricing = summary.at("repricing").if_object()) {
    text += fmt::format(
        "repricing: {:.0f} links {} after {:.2f} s, {:.0f} /s\n", GetReal(*repricing, "links"),
        GetReal(summary, "invisible_updates") == 0 ? "visible" : "possibly incomplete",
        GetReal(*repricing, "visible_after_s"), GetReal(*repricing, "links_per_s"));
  }
  text += fmt::format("updates: {:.0f} /s, {:.0f} never visible, longest write stall {:.1f} ms\n",
                      GetReal(summary, "updates_per_s"), GetReal(summary, "invisible_updates"),
                      GetReal(summary, "longest_write_stall_ms"));
  text += fmt::format("queries: {:.0f} /s, {:.0f} unanswered, {:.0f} below their version floor\n",
                      GetReal(summary, "queries_per_s"), GetReal(summary, "unanswered_queries"),
                      GetReal(summary, "stale_answers"));
  if (!summary.at("queries_per_forest_cpu_s").is_null()) {
    text += fmt::format("queries per CPU second of the forest nodes: {:.0f}\n",
                        GetReal(summary, "queries_per_forest_cpu_s"));
  }
  text += summary.at("tree_changes_per_s").is_null()
              ? "tree changes: unknown\n"
              : fmt::format("tree changes: {:.0f} /s\n", GetReal(summary, "tree_changes_per_s"));
  text += fmt::format("failed attempts: writes {}, reads {}\n",
                      json::serialize(summary.at("write_errors")),
                      json::serialize(summary.at("read_errors")));
  return text + fmt::format("p99.9 lag: {:.1f} ms\n", GetReal(get_object("lag_ms"), "p99.9"));
}

std::string FormatTimeSeries(double start_unix_time, const std::vector<Interval>& intervals) {
  std::string text =
      "unix_time,max_lag_ms,max_acknowledgement_delay_ms,max_query_latency_ms,updates,queries\n";
  for (int64_t index = 0; index < std::ssize(intervals); ++index) {
    const Interval& interval = intervals[index];
    text += fmt::format(
        "{:.3f},{:.3f},{:.3f},{:.3f},{},{}\n",
        start_unix_time + ToSeconds(index * Interval::kLength), ToMilliseconds(interval.max_lag),
        ToMilliseconds(interval.max_acknowledgement_delay),
        ToMilliseconds(interval.max_query_latency), interval.update_count, interval.query_count);
  }
  return text;
}

}  // namespace spantree::bench
