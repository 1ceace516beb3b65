// spantree_simulate: runs a range of seeds, and reports failures and how often each event occurred.
#include <CLI/CLI.hpp>
#include <atomic>
#include <mutex>
#include <thread>

#include "io/logging.h"
#include "simulator/liveness_simulation.h"
#include "simulator/repair_simulation.h"

namespace spantree::sim {
namespace {

// Every seed that is a multiple of this runs twice, to check determinism.
constexpr uint64_t kRepeatInterval = 50;

struct Options {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  unsigned job_count = std::thread::hardware_concurrency();
  uint64_t max_failure_count = 10;
  bool is_verbose = false;
  bool checks_liveness = false;
  bool checks_repairs = false;
  SimulationMode mode;
};

// Thread-safe.
class Report {
 public:
  void AddResult(uint64_t seed, const SimulationResult& result) {
    const std::scoped_lock lock(mutex_);
    ++seed_count_;
    if (result.failure) {
      ++failure_count_;
      fmt::print("seed {} failed {}\n", seed, *result.failure);
      std::fflush(stdout);
    }
    for (const auto& [name, count] : result.counters) {
      totals_[name].event_count += count;
      ++totals_[name].seed_count;
    }
    if (seed_count_ % 10'000 == 0) fmt::print(stderr, "{} seeds done\n", seed_count_);
  }

  void PrintSummary() const {
    const std::scoped_lock lock(mutex_);
    fmt::print("{:<56}{:>14}{:>10}\n", "counter", "total", "seeds");
    for (const auto& [name, total] : totals_) {
      fmt::print("{:<56}{:>14}{:>10}\n", name, total.event_count, total.seed_count);
    }
    fmt::print("{} seeds passed, {} failed\n", seed_count_ - failure_count_, failure_count());
  }

  uint64_t failure_count() const { return failure_count_; }

 private:
  struct Total {
    uint64_t event_count = 0;
    uint64_t seed_count = 0;
  };

  mutable std::mutex mutex_;
  uint64_t seed_count_ = 0;
  std::atomic<uint64_t> failure_count_ = 0;
  std::map<std::string, Total> totals_;
};

SimulationResult RunSeed(uint64_t seed, const Options& options) {
  const auto run_simulation = [&] {
    if (options.checks_repairs) return RunRepairSimulation(seed, options.is_verbose);
    return options.checks_liveness ? RunLivenessSimulation(seed, options.is_verbose)
                                   : RunSimulation(seed, options.is_verbose, options.mode);
  };
  SimulationResult result = run_simulation();
  if (!result.failure && seed % kRepeatInterval == 0 && !options.is_verbose) {
    ++result.counters["check.determinism"];
    if (run_simulation().trace_hash != result.trace_hash) {
      result.failure = "because a second run has another trace_hash";
    }
  }
  return result;
}

void RunSeeds(const Options& options, Report& report) {
  std::atomic<uint64_t> next_index = 0;
  std::vector<std::jthread> threads(options.is_verbose ? 1 : options.job_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      while (report.failure_count() < options.max_failure_count) {
        const uint64_t index = next_index++;
        if (index >= options.seed_count) return;
        const uint64_t seed = options.first_seed + index;
        report.AddResult(seed, RunSeed(seed, options));
      }
    });
  }
}

}  // namespace
}  // namespace spantree::sim

int main(int argc, char** argv) {
  spantree::sim::Options options;
  CLI::App app("Simulates a spantree cluster under faults and checks its promises.");
  app.option_defaults()->always_capture_default();
  app.add_option("--first-seed", options.first_seed, "The first seed");
  app.add_option("--seed-count", options.seed_count, "The number of consecutive seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "The number of threads")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber);
  app.add_flag("--verbose", options.is_verbose, "Print faults, operations and the nodes' logs");
  app.add_flag("--bulk", options.mode.has_bulk_writes, "Send most writes as bulk requests");
  app.add_flag("--resize", options.mode.resizes_cluster,
               "Add, drain and remove nodes during the faults");
  app.add_flag("--competing-deltas", options.mode.has_competing_deltas,
               "Also partition the coordinators, so that their deltas compete");
  app.add_flag("--deposed-leaders", options.mode.deposes_leaders,
               "Also suspend leaders with uncommitted writes, close sessions and list sources");
  app.add_flag("--old-disks", options.mode.returns_old_disks,
               "Return old and empty disks after member changes, also beyond the fault model")
      ->excludes("--bulk", "--resize", "--competing-deltas", "--deposed-leaders");
  app.add_flag("--liveness", options.checks_liveness,
               "Leave failed nodes dead, hung or full, and require the others to serve")
      ->excludes("--bulk", "--resize", "--competing-deltas", "--deposed-leaders", "--old-disks");
  app.add_flag("--repairs", options.checks_repairs,
               "With --liveness: fail nodes during splits and upgrades, and require replacements")
      ->needs("--liveness");
  CLI11_PARSE(app, argc, argv);

  spantree::SetMinimumSeverity(options.is_verbose ? spantree::Severity::kInfo
                                                  : spantree::Severity::kOff);
  spantree::sim::Report report;
  spantree::sim::RunSeeds(options, report);
  report.PrintSummary();
  return report.failure_count() == 0 ? 0 : 1;
}
