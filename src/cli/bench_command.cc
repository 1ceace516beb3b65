#include <boost/json/serialize.hpp>
#include <iostream>

#include "bench/load_generator.h"
#include "bench/report.h"
#include "bench/run_records.h"
#include "cli/client_command.h"
#include "cli/commands.h"
#include "cli/workload_options.h"
#include "format/file_streams.h"

namespace spantree {
namespace {

struct BenchOptions {
  bench::LoadOptions load;
  std::filesystem::path output_directory = "bench-output";
};

void AddScheduleOptions(CLI::App& command, bench::LoadOptions& options) {
  const CLI::Range seconds(0.01, 86'400.0);
  const CLI::Range rate(0.0, 1e9);
  command.option_defaults()->always_capture_default();
  command.add_option("--duration", options.duration_s, "Seconds of load")->check(seconds);
  command.add_option("--update-rate", options.updates_per_s, "Updates per second")->check(rate);
  command
      .add_option("--query-rate", options.queries_per_s,
                  "Queries per second; each generator sends at least 1000")
      ->check(rate);
  command.add_option("--query-batch-size", options.query_batch_size, "Queries per request")
      ->check(CLI::Range(size_t{1}, kMaxQueriesPerRequest));
  command
      .add_option("--linearizable-share", options.linearizable_share,
                  "Share of the queries that are linearizable instead of local")
      ->check(CLI::Range(0.0, 1.0));
  command
      .add_option("--burst-size", options.burst_size,
                  "Updates per burst; the default is 0, except for `burst` and `tree-burst`")
      ->check(rate);
  command
      .add_option("--burst-period", options.burst_period_s,
                  "Seconds between bursts; the first, or the repricing, comes after half a period")
      ->check(seconds);
  command.add_option("--generator-index", options.generator_index, "This generator's index");
  command
      .add_option("--generator-count", options.generator_count,
                  "Generators that share the rates and the bursts")
      ->check(CLI::Range(1, 1000));
  command.add_option("--start-time", options.start_unix_time, "Unix time at which the load starts");
}

void AddSenderOptions(CLI::App& command, bench::LoadOptions& options) {
  command
      .add_option("--writers", options.writer_count,
                  "Sessions, with a thread each; the default is one per 250,000 updates/s")
      ->check(CLI::Range(1, 256));
  command
      .add_option("--readers", options.reader_count,
                  "Query threads; the default is one per 12,000 requests/s or 250,000 queries/s")
      ->check(CLI::Range(1, 256));
  command
      .add_option("--batch-interval-ms", options.batch.interval_ms,
                  "The least time between two requests of a session that has no backlog")
      ->check(CLI::Range(1, 10'000));
  command.add_option("--max-batch-size", options.batch.max_update_count, "Updates per request")
      ->check(CLI::Range(size_t{1}, kMaxUpdatesPerRequest));
  command
      .add_option("--attempt-timeout-ms", options.attempt_timeout_ms,
                  "Silence after which a request moves to another endpoint")
      ->check(CLI::Range(1, 600'000));
  command.add_flag("--sticky-reads", options.has_sticky_reads,
                   "Give each forest node readers of its own");
  command
      .add_option("--coalesce-reads", options.coalesced_request_count,
                  "Requests in flight per reader; the queries that wait for one share the next")
      ->check(CLI::Range(1, 256));
  static const std::map<std::string, UpdateEncoding> encodings = {
      {"binary", UpdateEncoding::kBinary},
      {"csv", UpdateEncoding::kCsv},
      {"json", UpdateEncoding::kJson}};
  command
      .add_option_function<std::string>(
          "--update-encoding",
          [&](const std::string& name) { options.update_encoding = encodings.at(name); },
          "The body of update requests; the default is binary")
      ->check(CLI::IsMember(encodings));
}

void RunBench(BenchOptions options, const ClientCommand& command) {
  options.load.endpoints = command.options().endpoints;
  options.load.drain_timeout = command.options().retry_timeout;
  const std::filesystem::path& directory = options.output_directory;
  std::filesystem::create_directories(directory);
  // Without its records, an earlier run on the same cluster could no longer be verified.
  if (std::filesystem::exists(directory / "run.json")) {
    throw InputError(fmt::format("{} holds the records of another run; choose another --output-dir",
                                 directory.string()));
  }
  const bench::LoadResult result = bench::GenerateLoad(options.load, std::cerr);
  bench::WriteRunRecords(directory, options.load.workload, result);

  const bench::Measurements measurements =
      bench::ComputeMeasurements(result.writers, result.readers, result.stop_time);
  const boost::json::object summary = bench::BuildSummary(result, measurements);
  const std::string summary_json = boost::json::serialize(summary) + '\n';
  OutputFile(directory / "summary.json").AppendText(summary_json);
  OutputFile(directory / "time_series.csv")
      .AppendText(bench::FormatTimeSeries(result.start_unix_time, measurements.intervals));
  WriteOutput(command.is_json() ? summary_json : bench::FormatSummary(summary));
  if (!summary.at("passed").as_bool()) {
    throw std::runtime_error(
        fmt::format("the run failed: {} updates never became visible, {} answers were below their "
                    "version floor",
                    measurements.invisible_count, measurements.stale_answer_count));
  }
}

}  // namespace

void AddBenchCommand(CLI::App& app) {
  const auto options = std::make_shared<BenchOptions>();
  CLI::App& command = *AddClientCommand(
      app, "bench", "Measure lag under open-loop load, after importing the workload's graph",
      std::chrono::seconds(60), [options](ClientCommand& client) { RunBench(*options, client); });
  command.get_option("--timeout")
      ->description("Seconds after the load within which every update must be visible");
  AddWorkloadOptions(command, options->load.workload);
  command
      .add_option("-o,--output-dir", options->output_directory, "Directory for results and records")
      ->type_name("DIR")
      ->capture_default_str();
  AddScheduleOptions(command, options->load);
  AddSenderOptions(command, options->load);
}

}  // namespace spantree
