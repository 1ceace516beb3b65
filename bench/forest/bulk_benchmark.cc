// Times what a forest replica computes during a bulk run, without a cluster.
#include <xxhash.h>

#include <CLI/CLI.hpp>

#include "forest/forest.h"
#include "forest/streaming_kruskal.h"
#include "timer.h"
#include "workload/workload.h"

namespace spantree {
namespace {

double MeasureSeconds(const std::function<void()>& function) {
  return Timer().MeasureMilliseconds(function, CLOCK_MONOTONIC) / 1e3;
}

void RunBenchmark(const workload::SyntheticGraph& graph, uint64_t batch_size) {
  StreamingKruskal kruskal;
  const uint64_t step_size = StreamingKruskal::GetStepSize();
  double add_s = 0;
  double merge_s = 0;
  for (uint64_t row = 0; row < graph.link_count();) {
    std::vector<Link> links(std::min(step_size, graph.link_count() - row));
    RunRangesInParallel(links.size(), 1024, [&](size_t begin, size_t end) {
      for (size_t index = begin; index < end; ++index) links[index] = graph.GetRow(row + index);
    });
    row += links.size();
    kruskal.ReserveBatch(batch_size + step_size);
    add_s += MeasureSeconds([&] { kruskal.AddLinks(links); });
    if (kruskal.batch_size() < batch_size && row < graph.link_count()) continue;
    merge_s +=
        MeasureSeconds([&] { kruskal.MergeBatch(StreamingKruskal::ReplacedLinks::kSelect); });
  }
  std::unique_ptr<Forest> forest;
  const double build_s = MeasureSeconds(
      [&] { forest = Forest::BuildFromIndexes(kruskal.TakeForest(), Epoch(1), Version(1)); });

  const double peak_bytes = ReadMemoryBytes("VmHWM");
  uint64_t checksum = 0;
  forest->GetView()->WriteBlocks([&](std::string_view block) {
    checksum = XXH3_64bits_withSeed(block.data(), block.size(), checksum);
  });
  fmt::print(
      "add_s={:.2f} merge_s={:.2f} build_s={:.2f} peak_bytes_per_site={:.0f} checksum={:x}\n",
      add_s, merge_s, build_s, peak_bytes / static_cast<double>(graph.site_count()), checksum);
}

}  // namespace
}  // namespace spantree

int main(int argc, char** argv) {
  spantree::workload::WorkloadOptions options{.site_count = 5'000'000, .thread_count = 1};
  std::optional<uint64_t> batch_size;
  CLI::App app("Times the streaming Kruskal and the build of a bulk run on the metro graph");
  app.add_option("--sites", options.site_count);
  app.add_option("--seed", options.seed);
  app.add_option("--threads", options.thread_count);
  app.add_option("--batch-size", batch_size, "Puts per merge; the default is --sites");
  CLI11_PARSE(app, argc, argv);
  spantree::SetComputeThreadCount(options.thread_count);
  spantree::RunBenchmark(*CreateGraph(options), batch_size.value_or(options.site_count));
}
