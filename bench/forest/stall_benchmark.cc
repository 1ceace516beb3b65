// Times epochs while another thread compacts a large forest, as in a node.
#include <CLI/CLI.hpp>
#include <map>
#include <random>

#include "forest/epoch.h"
#include "forest/forest.h"
#include "graph/malloc_arenas.h"
#include "graph/parallel_for.h"
#include "job_runner.h"

namespace spantree {
namespace {

using std::chrono::milliseconds;

constexpr uint32_t kMaxLinkSpan = 1000;

struct Options {
  uint32_t site_count = 40'000'000;
  size_t swaps_per_epoch = 200;
  int64_t pause_ms = 20;
  size_t thread_count = 4;
  size_t rebuild_count = 3;
};

std::unique_ptr<Forest> BuildRandomForest(uint32_t site_count, std::mt19937_64& random) {
  IndexedForest tree;
  tree.links.reserve(site_count);
  tree.site_ids.assign(site_count, 0);
  for (uint32_t site = 1; site < site_count; ++site) {
    tree.site_ids[site] = site;
    const auto parent = static_cast<uint32_t>(site - 1 - random() % std::min(site, kMaxLinkSpan));
    tree.links.push_back(
        {.key = {Cost::FromDecimal(site), LinkId(random())}, .site_a = site, .site_b = parent});
  }
  return Forest::BuildFromIndexes(std::move(tree), {}, {});
}

// Each put is lighter than the initial links near its sites.
void RunEpoch(const Options& options, std::mt19937_64& random, Forest& forest) {
  std::vector<Link> links(options.swaps_per_epoch);
  for (Link& link : links) {
    const uint64_t site = random() % (options.site_count - kMaxLinkSpan);
    link = {LinkId(random()), SiteId(site), SiteId(site + random() % kMaxLinkSpan),
            Cost::FromDecimal(static_cast<int64_t>(site))};
  }
  const EpochCuts cuts = FindCuts(*forest.GetView(), {});
  Candidates candidates;
  ClassifyLinks(*forest.GetView(), cuts, links, candidates);
  const std::string delta = PlanDelta(*forest.GetView(), cuts, std::move(candidates));
  forest.ApplyDelta(delta, Version());
}

// Epochs are paced only while a job runs.
void RunBenchmark(const Options& options) {
  std::mt19937_64 random(options.site_count);
  const std::unique_ptr<Forest> forest = BuildRandomForest(options.site_count, random);
  std::map<std::string, Timer> timers;
  JobRunner jobs;
  while (jobs.rebuild_count() < options.rebuild_count) {
    timers[forest->IsRebuilding() ? "during rebuild" : "other epochs"].MeasureMilliseconds(
        [&] { RunEpoch(options, random, *forest); }, CLOCK_MONOTONIC);
    jobs.PollJobs(*forest, timers);
    if (jobs.has_running_jobs()) std::this_thread::sleep_for(milliseconds(options.pause_ms));
  }
  for (auto& [name, timer] : timers) timer.PrintRow(name);
  fmt::print("peak_bytes_per_site={:.0f}\n", ReadMemoryBytes("VmHWM") / options.site_count);
}

}  // namespace
}  // namespace spantree

int main(int argc, char** argv) {
  spantree::Options options;
  CLI::App app("Times epochs while another thread compacts the forest");
  app.option_defaults()->always_capture_default();
  app.add_option("--sites", options.site_count)->check(CLI::Range(10'000, 500'000'000));
  app.add_option("--swaps", options.swaps_per_epoch, "Per epoch")->check(CLI::PositiveNumber);
  app.add_option("--pause-ms", options.pause_ms, "Between epochs, while a job runs");
  app.add_option("--threads", options.thread_count);
  app.add_option("--rebuilds", options.rebuild_count);
  CLI11_PARSE(app, argc, argv);
  spantree::ConfigureMalloc();
  spantree::SetComputeThreadCount(options.thread_count);
  spantree::RunBenchmark(options);
}
