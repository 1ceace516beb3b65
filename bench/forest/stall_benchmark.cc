// Times small epochs while another thread compacts a large forest, as in a node.
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <future>
#include <map>
#include <random>

#include "forest/epoch.h"
#include "forest/forest.h"
#include "graph/parallel_for.h"
#include "timer.h"

namespace spantree {
namespace {

constexpr auto kEpochInterval = std::chrono::milliseconds(20);
constexpr uint32_t kMaxLinkSpan = 1000;

struct Options {
  uint32_t site_count = 40'000'000;
  size_t swaps_per_epoch = 200;
  size_t thread_count = 4;
  size_t rebuild_count = 3;
};

std::unique_ptr<Forest> BuildRandomForest(uint32_t site_count, std::mt19937_64& random) {
  IndexedForest tree;
  tree.links.reserve(site_count);
  tree.site_ids.resize(site_count);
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
  const auto measure_epoch = [&](const std::string& name) {
    timers[name].MeasureMilliseconds([&] { RunEpoch(options, random, *forest); }, CLOCK_MONOTONIC);
  };
  for (size_t rebuild_count = 0; rebuild_count < options.rebuild_count;) {
    measure_epoch("epoch alone");
    std::optional<BackgroundJob> job = forest->StartCompaction();
    if (!job) continue;
    const BaseTree* old_base = forest->GetView()->tree().base.get();
    const double job_ms = Timer().MeasureMilliseconds(
        [&] {
          const auto result = std::async(std::launch::async, [&] {
            setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + 5);
            job->run();
          });
          while (result.wait_for(kEpochInterval) == std::future_status::timeout) {
            measure_epoch("epoch with job");
          }
        },
        CLOCK_MONOTONIC);
    timers["job finish"].MeasureMilliseconds([&] { std::exchange(job, {})->finish(); },
                                             CLOCK_MONOTONIC);
    const bool is_rebuild = forest->GetView()->tree().base.get() != old_base;
    timers[is_rebuild ? "rebuild" : "layer merge"].AddSample(job_ms);
    rebuild_count += static_cast<size_t>(is_rebuild);
  }
  for (auto& [name, timer] : timers) timer.PrintRow(name);
  fmt::print("peak_bytes_per_site={:.0f}\n", ReadMemoryBytes("VmHWM") / options.site_count);
}

}  // namespace
}  // namespace spantree

int main(int argc, char** argv) {
  spantree::Options options;
  CLI::App app("Times small epochs while another thread compacts the forest");
  app.option_defaults()->always_capture_default();
  app.add_option("--sites", options.site_count)->check(CLI::Range(10'000, 500'000'000));
  app.add_option("--swaps", options.swaps_per_epoch, "Per epoch")->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count);
  app.add_option("--rebuilds", options.rebuild_count);
  CLI11_PARSE(app, argc, argv);
  spantree::SetComputeThreadCount(options.thread_count);
  spantree::RunBenchmark(options);
}
