// Records a trace for the forest benchmarks. One LinkStore stands in for the shards.
#include <CLI/CLI.hpp>
#include <algorithm>

#include "forest/forest.h"
#include "graph/parallel_for.h"
#include "shard/link_store.h"
#include "trace_file.h"
#include "workload/workload.h"

namespace spantree {
namespace {

constexpr size_t kQueriesPerEpoch = 1000;
constexpr size_t kUpdatesPerBackgroundUpdate = 21;

struct Options {
  workload::WorkloadOptions workload = {.site_count = 5'000'000, .thread_count = 12};
  std::string output_path;
  size_t epoch_size = 1500;
  uint64_t epoch_count = 2000;
};

template <class Structure>
void RunCompaction(Structure& structure) {
  while (const std::optional<BackgroundJob> job = structure.StartCompaction()) {
    job->run();
    job->finish();
  }
}

class Recorder {
 public:
  explicit Recorder(const Options& options)
      : options_(options), workload_(options.workload), writer_(options.output_path) {}

  void RecordTrace() {
    LoadGraph();
    const auto stream = workload_.CreateUpdateStream();
    const auto burst_stream =
        options_.workload.HasBursts() ? workload_.CreateBurstStream() : nullptr;
    workload::QueryStream query_stream(workload_.graph(), 0);
    writer_.WriteArray(std::array{options_.epoch_count});
    for (uint64_t index = 0; index < options_.epoch_count; ++index) {
      TraceEpoch epoch = {.updates = std::vector<Update>(options_.epoch_size)};
      for (size_t offset = 0; offset < epoch.updates.size(); ++offset) {
        const bool is_burst = burst_stream && offset % kUpdatesPerBackgroundUpdate != 0;
        epoch.updates[offset] = (is_burst ? burst_stream : stream)->DrawUpdate();
      }
      RunEpoch(epoch);
      DrawQueries(query_stream, epoch);
      writer_.WriteEpoch(epoch);
    }
    writer_.WriteArray(ComputeStoredTree());
  }

 private:
  void LoadGraph() {
    const workload::SyntheticGraph& graph = workload_.graph();
    std::vector<Link> tree;
    for (const uint32_t index : workload_.initial_tree()) tree.push_back(graph.GetLink(index));
    writer_.WriteArray(tree);
    forest_ = Forest::Build(std::move(tree), {}, {});
    constexpr size_t kLoadBatchSize = 5'000'000;
    std::vector<Update> puts;
    for (uint64_t row = 0; row < graph.link_count(); ++row) {
      puts.push_back(Update::MakePut(graph.GetRow(row)));
      if (puts.size() < kLoadBatchSize && row + 1 < graph.link_count()) continue;
      CommitToStore(puts);
      puts.clear();
    }
  }

  void RunEpoch(TraceEpoch& epoch) {
    const std::shared_ptr<const ForestView> view = forest_->GetView();
    const EpochCuts cuts = FindCuts(*view, epoch.updates);
    SearchResult result = store_.Search(epoch.updates, cuts.fragments);
    for (const CrossingLink& crossing : result.certificate) {
      epoch.certificate.push_back(crossing.link);
    }
    epoch.changed_links = std::move(result.changed_links);
    Candidates candidates;
    AppendCopies(store_.LabelCertificate(result.certificate), candidates.crossing);
    ClassifyLinks(*view, cuts, epoch.changed_links, candidates);
    const std::string delta = PlanDelta(*view, cuts, std::move(candidates));
    store_.ApplySplice(
        forest_->ApplyDelta(delta, view->GetVersion() + epoch.updates.size()).splice);
    RunCompaction(*forest_);
    CommitToStore(epoch.updates);
  }

  static void DrawQueries(workload::QueryStream& stream, TraceEpoch& epoch) {
    while (epoch.in_tree_queries.size() + epoch.path_max_queries.size() < kQueriesPerEpoch) {
      const Query query = stream.DrawQuery();
      if (const auto* in_tree = std::get_if<InTreeQuery>(&query)) {
        epoch.in_tree_queries.push_back(in_tree->link_id);
      } else if (const auto* path_max = std::get_if<PathMaxQuery>(&query)) {
        epoch.path_max_queries.push_back(*path_max);
      }
    }
  }

  void CommitToStore(std::span<const Update> updates) {
    std::vector<SiteId> sites;
    for (const auto& [operation, link] : updates) {
      if (operation == Operation::kPut) sites.insert(sites.end(), {link.site_a, link.site_b});
    }
    store_.ApplyUpdates(updates, forest_->GetView()->GetPositions(sites));
    RunCompaction(store_);
  }

  // Kruskal on all stored links. Positions serve only as dense site numbers.
  std::vector<Link> ComputeStoredTree() {
    const std::shared_ptr<const ForestView> view = forest_->GetView();
    std::vector<CrossingLink> links;
    links.reserve(store_.GetLinkCount());
    store_.TakeSnapshot()->WriteBlocks(65'536, [&](std::string_view block) {
      const std::vector<Link> stored = DecodeArray<Link>(block);
      std::vector<SiteId> sites;
      for (const Link& link : stored) sites.insert(sites.end(), {link.site_a, link.site_b});
      const std::vector<TourPosition> positions = view->GetPositions(sites);
      for (size_t index = 0; index < stored.size(); ++index) {
        links.push_back(
            {stored[index], positions[2 * index].value, positions[2 * index + 1].value});
      }
    });
    UnionFind components(view->GetTourLength());
    KeepSpanningForest(links, components);
    std::vector<Link> tree;
    tree.reserve(links.size());
    for (const CrossingLink& link : links) tree.push_back(link.link);
    return tree;
  }

  Options options_;
  workload::Workload workload_;
  TraceWriter writer_;
  std::unique_ptr<Forest> forest_;
  LinkStore store_;
};

}  // namespace
}  // namespace spantree

int main(int argc, char** argv) {
  spantree::Options options;
  CLI::App app("Records a trace for forest_benchmark and path_max_benchmark.");
  app.option_defaults()->always_capture_default();
  app.add_option("output", options.output_path)->required();
  app.add_option("--workload", options.workload.kind,
                 "burst adds 5% of background traffic to its bursts")
      ->transform(CLI::CheckedTransformer(spantree::workload::GetWorkloadNames()));
  app.add_option("--graph", options.workload.topology, "Another graph than the workload's default")
      ->transform(CLI::CheckedTransformer(spantree::workload::GetTopologyNames()));
  app.add_option("--sites", options.workload.site_count);
  app.add_option("--seed", options.workload.seed);
  app.add_option("--epoch-size", options.epoch_size)->check(CLI::PositiveNumber);
  app.add_option("--epochs", options.epoch_count);
  CLI11_PARSE(app, argc, argv);
  spantree::SetComputeThreadCount(options.workload.thread_count);
  spantree::Recorder(options).RecordTrace();
}
