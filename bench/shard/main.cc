// Times link stores on the labels, fragments and splices that a real forest produces.
#include <CLI/CLI.hpp>

#include <filesystem>

#include "replay.h"
#include "single_cuts.h"
#include "trace_file.h"

int main(int argument_count, char** arguments) {
  using spantree::SearchMode;
  namespace workload = spantree::workload;
  const std::map<std::string, SearchMode> modes = {{"automatic", SearchMode::kAutomatic},
                                                   {"flat", SearchMode::kFlatScan},
                                                   {"index", SearchMode::kIndex}};
  spantree::TraceOptions trace_options{.workload = {.site_count = 5'000'000, .thread_count = 8}};
  spantree::ReplayOptions replay_options;
  std::vector<std::string> mode_names = {"automatic"};
  std::string trace_path;
  bool is_single_cut_mode = false;
  size_t thread_count = 1;

  CLI::App app("Records a workload's epochs and replays them on the three stores of one node.");
  app.option_defaults()->always_capture_default();
  app.add_option("--workload", trace_options.workload.kind)
      ->transform(CLI::CheckedTransformer(workload::GetWorkloadNames()));
  app.add_option("--topology", trace_options.workload.topology)
      ->transform(CLI::CheckedTransformer(workload::GetTopologyNames()));
  app.add_option("--sites", trace_options.workload.site_count);
  app.add_option("--seed", trace_options.workload.seed);
  app.add_option("--slots", trace_options.slot_count)->check(CLI::PositiveNumber);
  app.add_option("--traced-slots", trace_options.traced_slot_count)->check(CLI::PositiveNumber);
  app.add_option("--untraced-link-percent", trace_options.untraced_link_percent,
                 "The share of the other slots' non-tree links to load");
  app.add_option("--epochs", trace_options.epoch_count);
  app.add_option("--updates-per-epoch", trace_options.updates_per_epoch);
  app.add_option("--burst-updates-per-epoch", trace_options.burst_updates_per_epoch);
  app.add_option("--epoch-period-ms", replay_options.epoch_period_ms)->check(CLI::PositiveNumber);
  app.add_option("--search-interval", replay_options.search_interval, "In epochs")
      ->check(CLI::PositiveNumber);
  app.add_option("--threads", thread_count,
                 "For each search and merge; above 1, times are wall times")
      ->check(CLI::PositiveNumber);
  app.add_option("--modes", mode_names, "One replay for each")->check(CLI::IsMember(modes));
  app.add_option("--trace-file", trace_path, "Replayed if it exists, otherwise written");
  app.add_flag("--single-cuts", is_single_cut_mode,
               "Time the search of one slot for each of --epochs single tree deletes");
  CLI11_PARSE(app, argument_count, arguments);

  if (is_single_cut_mode) {
    spantree::TimeSingleCuts(spantree::RecordSingleCuts(trace_options));
    return 0;
  }
  trace_options.traced_slot_count =
      std::min(trace_options.traced_slot_count, trace_options.slot_count);
  const bool has_trace_file = std::filesystem::exists(trace_path);
  spantree::Trace trace =
      has_trace_file ? spantree::ReadTrace(trace_path) : spantree::RecordTrace(trace_options);
  if (!has_trace_file && !trace_path.empty()) spantree::WriteTrace(trace, trace_path);
  spantree::SetComputeThreadCount(thread_count);
  for (const std::string& name : mode_names) {
    fmt::print("{}:\n", name);
    replay_options.mode = modes.at(name);
    spantree::ReplayTrace(trace, replay_options);
  }
}
