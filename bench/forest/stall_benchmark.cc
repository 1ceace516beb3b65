// Times epochs of tree hits on a large forest while other threads compact it, as in a node.
#include <CLI/CLI.hpp>
#include <map>
#include <random>
#include <ranges>

#include "forest/epoch.h"
#include "forest/forest.h"
#include "forest/link_ends.h"
#include "graph/malloc_arenas.h"
#include "graph/parallel_for.h"
#include "job_runner.h"

namespace spantree {
namespace {

constexpr uint32_t kMaxLinkSpan = 1000;
constexpr int64_t kMaxCost = 1'000'000;

struct Options {
  uint32_t site_count = 40'000'000;
  size_t epoch_size = 1000;
  double updates_per_second = 50'000;
  size_t thread_count = 4;
  int64_t duration_s = 60;
  size_t replay_batch_size = 0;
};

// Mostly near the site, and sometimes far from it. Every link leads to a lower site.
uint32_t DrawParent(uint32_t site, std::mt19937_64& random) {
  const uint32_t max_span = random() % 16 == 0 ? kMaxLinkSpan : 16;
  return site - 1 - random() % std::min(site, max_span);
}

Cost DrawCost(int64_t min_cost, int64_t max_cost, std::mt19937_64& random) {
  return Cost::FromDecimal(std::uniform_int_distribution(min_cost, max_cost)(random));
}

std::unique_ptr<Forest> BuildRandomForest(uint32_t site_count, std::mt19937_64& random) {
  IndexedForest tree;
  tree.links.reserve(site_count);
  tree.site_ids.assign(site_count, 0);
  for (uint32_t site = 1; site < site_count; ++site) {
    tree.site_ids[site] = site;
    tree.links.push_back({.key = {DrawCost(0, kMaxCost, random), LinkId(MixBits(site))},
                          .site_a = site,
                          .site_b = DrawParent(site, random)});
  }
  return Forest::BuildFromIndexes(std::move(tree), {}, {});
}

// Half of the updates delete an initial link, which gets a heavy replacement. The others put a
// light link.
struct EpochInput {
  std::vector<Update> updates;
  std::vector<Link> certificate;
  std::vector<Link> changed_links;
};

EpochInput DrawEpoch(const Options& options, std::mt19937_64& random) {
  EpochInput epoch;
  for (size_t index = 0; index < options.epoch_size; ++index) {
    const uint32_t site = 1 + random() % (options.site_count - 1);
    Link link = {LinkId(random()), SiteId(site), SiteId(DrawParent(site, random)), {}};
    if (index % 2 == 0) {
      link.cost = DrawCost(kMaxCost, 2 * kMaxCost, random);
      epoch.updates.push_back(Update::MakeDelete(LinkId(MixBits(site))));
      epoch.certificate.push_back(link);
    } else {
      link.cost = DrawCost(0, kMaxCost / 2, random);
      epoch.updates.push_back(Update::MakePut(link));
      epoch.changed_links.push_back(link);
    }
  }
  return epoch;
}

// Returns the delta.
std::string RunEpoch(const EpochInput& epoch, Forest& forest, JobRunner& jobs,
                     std::map<std::string, Timer>& timers) {
  double epoch_ms = 0;
  const auto measure_stage = [&](const std::string& name, const auto& function) {
    epoch_ms += timers[name].MeasureMilliseconds(function, CLOCK_MONOTONIC);
  };
  EpochCuts cuts;
  measure_stage("FindCuts", [&] { cuts = FindCuts(*forest.GetView(), epoch.updates); });
  measure_stage("BuildIndex", [&] { forest.GetView()->GetIndexedTree(); });
  jobs.PollJobs(forest, timers);
  Candidates candidates = {.crossing =
                               LabelLinks(forest.GetView()->GetIndexedTree(), epoch.certificate)};
  // A site has no position after it has lost all its links.
  std::erase_if(candidates.crossing, [](const LabelledLink& link) {
    return std::ranges::min(link.positions) == TourPosition();
  });
  measure_stage("ClassifyLinks",
                [&] { ClassifyLinks(*forest.GetView(), cuts, epoch.changed_links, candidates); });
  std::string delta;
  measure_stage("PlanDelta",
                [&] { delta = PlanDelta(*forest.GetView(), cuts, std::move(candidates)); });
  measure_stage("ApplyDelta", [&] { forest.ApplyDelta(delta, Version()); });
  timers["whole epoch"].AddSample(epoch_ms);
  return delta;
}

// Does what a replica does after a restart, without its reads.
void MeasureRestart(std::vector<std::string> blocks, std::span<const std::string> payloads,
                    size_t batch_size, std::map<std::string, Timer>& timers) {
  std::unique_ptr<Forest> forest;
  auto block = blocks.begin();
  const auto read_block = [&]() -> std::optional<std::string> {
    if (block == blocks.end()) return std::nullopt;
    return std::move(*block++);
  };
  timers["Restore"].MeasureMilliseconds([&] { forest = Forest::Restore(read_block); },
                                        CLOCK_MONOTONIC);
  JobRunner jobs;
  std::map<std::string, Timer> job_timers;
  for (size_t first = 0; first < payloads.size(); first += batch_size) {
    std::vector<Forest::EncodedDelta> deltas;
    for (const std::string& payload :
         payloads | std::views::drop(first) | std::views::take(batch_size)) {
      deltas.push_back({payload, Version()});
    }
    const auto replay_batch = [&] {
      forest->ApplyDeltas(deltas, [](const auto&, const auto&) {});
      jobs.PollJobs(*forest, job_timers);
    };
    timers["replay"].MeasureMilliseconds(replay_batch, CLOCK_MONOTONIC);
  }
}

void RunBenchmark(const Options& options) {
  using Clock = std::chrono::steady_clock;
  std::mt19937_64 random(options.site_count);
  std::unique_ptr<Forest> forest = BuildRandomForest(options.site_count, random);
  const bool replays = options.replay_batch_size > 0;
  std::vector<std::string> blocks;
  std::vector<std::string> deltas;
  if (replays) forest->GetView()->WriteBlocks([&](auto block) { blocks.emplace_back(block); });
  const std::chrono::duration<double> period(options.epoch_size / options.updates_per_second);
  std::map<std::string, Timer> timers;
  JobRunner jobs;
  const std::clock_t start_cpu_time = std::clock();
  uint64_t update_count = 0;
  for (const auto end_time = Clock::now() + std::chrono::seconds(options.duration_s);
       Clock::now() < end_time; update_count += options.epoch_size) {
    const auto start_time = Clock::now();
    std::string delta = RunEpoch(DrawEpoch(options, random), *forest, jobs, timers);
    if (replays) deltas.push_back(std::move(delta));
    std::this_thread::sleep_until(start_time + period);
  }
  fmt::print("updates_per_second={} cpu_s={:.1f} peak_bytes_per_site={:.0f}\n",
             update_count / options.duration_s,
             static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC,
             ReadMemoryBytes("VmHWM") / options.site_count);
  jobs = {};
  forest.reset();
  if (replays) MeasureRestart(std::move(blocks), deltas, options.replay_batch_size, timers);
  for (auto& [name, timer] : timers) timer.PrintRow(name);
}

}  // namespace
}  // namespace spantree

int main(int argc, char** argv) {
  spantree::Options options;
  CLI::App app("Times epochs of tree hits while other threads compact the forest");
  app.option_defaults()->always_capture_default();
  app.add_option("--sites", options.site_count)->check(CLI::Range(10'000, 500'000'000));
  app.add_option("--epoch-size", options.epoch_size)->check(CLI::PositiveNumber);
  app.add_option("--rate", options.updates_per_second, "The most updates per second")
      ->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--duration", options.duration_s, "In seconds")->check(CLI::PositiveNumber);
  app.add_option("--replay-batch", options.replay_batch_size,
                 "Also time a restart that replays the deltas in batches of this size; the peak "
                 "then includes a checkpoint");
  CLI11_PARSE(app, argc, argv);
  spantree::ConfigureMalloc();
  spantree::SetComputeThreadCount(options.thread_count);
  spantree::RunBenchmark(options);
}
