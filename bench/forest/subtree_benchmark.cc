// Times the questions about parts of the tree, on a grid with random costs that epochs change.
#include <CLI/CLI.hpp>
#include <cmath>
#include <map>
#include <random>

#include "forest/epoch.h"
#include "forest/forest.h"
#include "forest/heaviest_links.h"
#include "forest/site_components.h"
#include "forest/streaming_kruskal.h"
#include "forest/subtree_sums.h"
#include "forest/tree_path.h"
#include "graph/check.h"
#include "graph/malloc_arenas.h"
#include "job_runner.h"

namespace spantree {
namespace {

struct Options {
  uint64_t site_count = 40'000'000;
  size_t puts_per_epoch = 400;
  size_t epoch_count = 3000;
  size_t epochs_per_query = 10;
  size_t thread_count = 4;
  bool has_random_links = false;
};

class Benchmark {
 public:
  explicit Benchmark(const Options& options) : options_(options) {}

  void Run() {
    BuildForest();
    const ComputeThreadLimit limit(1);
    for (size_t epoch = 1; epoch <= options_.epoch_count; ++epoch) {
      RunEpoch();
      if (epoch % options_.epochs_per_query == 0) MeasureSingleSubtrees();
      if (epoch % (options_.epoch_count / 3) == 0) MeasureLargeQueries();
    }
    for (auto& [name, timer] : timers_) timer.PrintRow(name);
    fmt::print("tree_changes_per_epoch={} max_layer_entries={}\n",
               change_count_ / options_.epoch_count, max_entry_count_);
  }

 private:
  SiteId DrawSite() { return SiteId(random_() % (width_ * width_)); }

  // To the next site of its row or its column. The grid wraps around.
  Link MakeLink(SiteId site, bool is_vertical) {
    const uint64_t grid_distance = is_vertical ? width_ : 1;
    const uint64_t distance = options_.has_random_links ? 1 + DrawSite().value / 2 : grid_distance;
    const uint64_t neighbor = (site.value + distance) % (width_ * width_);
    return {LinkId(random_()), site, SiteId(neighbor),
            Cost::FromDecimal(static_cast<int64_t>(1 + random_() % 100'000'000), -2)};
  }

  void BuildForest() {
    StreamingKruskal kruskal;
    kruskal.ReserveSites(width_ * width_);
    for (const bool is_vertical : {false, true}) {
      std::vector<Link> links(width_);
      kruskal.ReserveBatch(width_ * width_);
      for (uint64_t site = 0; site < width_ * width_;) {
        for (Link& link : links) link = MakeLink(SiteId(site++), is_vertical);
        kruskal.AddLinks(links);
      }
      kruskal.MergeBatch(StreamingKruskal::ReplacedLinks::kSelect);
    }
    forest_ = Forest::BuildFromIndexes(kruskal.TakeForest(), {}, {});
    const BaseNodes& nodes = forest_->GetView()->lookup_tree().base->nodes();
    Measure("CostBlocks", [&] { const CostBlocks blocks(nodes.keys()->link_keys); });
  }

  // About half of the puts replace a tree link.
  void RunEpoch() {
    std::vector<Link> links(options_.puts_per_epoch);
    for (Link& link : links) link = MakeLink(DrawSite(), random_() % 2 == 0);
    Measure("epoch", [&] {
      const EpochCuts cuts = FindCuts(*forest_->GetView(), {});
      Candidates candidates;
      ClassifyLinks(*forest_->GetView(), cuts, links, candidates);
      const std::string delta = PlanDelta(*forest_->GetView(), cuts, std::move(candidates));
      change_count_ += forest_->ApplyDelta(delta, Version()).change.added.size();
      forest_->GetView()->GetIndexedTree();
    });
    jobs_.PollJobs(*forest_, timers_);
    size_t entry_count = 0;
    for (const auto& layer : forest_->GetView()->lookup_tree().layers) {
      entry_count += layer->change().links.entries().size();
    }
    max_entry_count_ = std::max(max_entry_count_, entry_count);
  }

  // The path maximum of distant sites is a trunk link, which has a large part on each side.
  LinkId DrawTreeLink(bool is_trunk) {
    const SiteId site = DrawSite();
    const Query query = PathMaxQuery{site, is_trunk ? DrawSite() : MakeLink(site, false).site_b};
    const QueryResult result = forest_->GetView()->AnswerQueries({&query, 1}).results[0];
    return std::get<PathMaxResult>(result).link.value_or(Link()).id;
  }

  std::vector<Subtree> FindSubtrees(const std::string& name, const SubtreesQuery& query) {
    std::vector<Subtree> subtrees;
    Measure(name, [&] { subtrees = calculator_.FindSubtrees(*forest_->GetView(), query).value(); });
    return subtrees;
  }

  // The first query after the epochs also indexes the new layers.
  void MeasureSingleSubtrees() {
    const bool is_trunk_first = random_() % 2 == 0;
    for (const bool is_trunk : {is_trunk_first, !is_trunk_first}) {
      FindSubtrees(fmt::format("subtree of a {} link, {}", is_trunk ? "trunk" : "local",
                               is_trunk == is_trunk_first ? "new view" : "same view"),
                   {DrawSite(), {DrawTreeLink(is_trunk)}});
    }
  }

  void MeasureLargeQueries() {
    const std::shared_ptr<const ForestView> view = forest_->GetView();
    SubtreesQuery batch{DrawSite(), std::vector<LinkId>(kMaxLinksPerQuery)};
    for (LinkId& id : batch.link_ids) id = DrawTreeLink(/*is_trunk=*/false);
    FindSubtrees("10000 subtrees", batch);
    for (const size_t limit : {size_t{100}, size_t{10'000}, kMaxHeaviestLinkCount}) {
      std::vector<Link> links;
      Measure(fmt::format("{} heaviest links", limit),
              [&] { links = FindHeaviestLinks(*view, limit); });
      CheckBothParts(*view, links.back());
    }
    for (const size_t site_count : {2, 100, 1000}) {
      std::vector<SiteId> sites(site_count);
      std::ranges::generate(sites, [&] { return DrawSite(); });
      Measure(fmt::format("connecting subtree of {} sites", site_count), [&] {
        const auto subtree = FindConnectingSubtree(*view, view->GetPositions(sites), SIZE_MAX);
        fmt::print("sites={} connecting_links={}\n", site_count, subtree.value().links.size());
      });
    }
    MeasureComponents(view);
  }

  void MeasureComponents(const std::shared_ptr<const ForestView>& view) {
    constexpr size_t kPageSize = 16'384;
    SiteComponents components(view, Cost::FromDecimal(490'000));
    std::vector<SiteComponent> rows;
    std::optional<uint64_t> cursor = 0;
    Measure("components, first page", [&] {
      while (rows.empty()) cursor = components.ReadRows(*cursor, kPageSize, rows);
    });
    Measure("components, other pages", [&] {
      for (; cursor; cursor = components.ReadRows(*cursor, kPageSize, rows)) rows.clear();
    });
  }

  // The two parts of a link, and the link itself, make up the whole tree.
  void CheckBothParts(const ForestView& view, const Link& link) {
    TreeSummary sum;
    sum.total_cost.Add(link.cost);
    for (const SiteId root : {link.site_a, link.site_b}) {
      const Subtree part = calculator_.FindSubtrees(view, {root, {link.id}}).value()[0];
      sum.total_cost.Add(part.total_cost);
      sum.site_count += part.site_count;
    }
    const TreeSummary expected = view.GetSummary();
    SPANTREE_CHECK(sum.total_cost == expected.total_cost && sum.site_count == expected.site_count,
                   "wrong parts: link_id={} site_count={} total_cost={}", link.id, sum.site_count,
                   sum.total_cost.ToString());
  }

  // In CPU time of this thread.
  void Measure(const std::string& name, const std::function<void()>& function) {
    timers_[name].MeasureMilliseconds(function);
  }

  Options options_;
  uint64_t width_ = std::lround(std::sqrt(options_.site_count));
  std::mt19937_64 random_{options_.site_count};
  std::unique_ptr<Forest> forest_;
  JobRunner jobs_;
  SubtreeCalculator calculator_;
  std::map<std::string, Timer> timers_;
  size_t change_count_ = 0;
  size_t max_entry_count_ = 0;
};

}  // namespace
}  // namespace spantree

int main(int argc, char** argv) {
  spantree::Options options;
  CLI::App app("Times the questions about parts of the tree, in CPU time of one thread");
  app.option_defaults()->always_capture_default();
  app.add_option("--sites", options.site_count)->check(CLI::Range(100, 500'000'000));
  app.add_option("--puts", options.puts_per_epoch, "Per epoch")->check(CLI::PositiveNumber);
  app.add_option("--epochs", options.epoch_count)->check(CLI::Range(3, 1'000'000'000));
  app.add_option("--epochs-per-query", options.epochs_per_query)->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count, "For building and compaction");
  app.add_flag("--random-links", options.has_random_links,
               "Links join random sites, not neighbors");
  CLI11_PARSE(app, argc, argv);
  spantree::ConfigureMalloc();
  spantree::SetComputeThreadCount(options.thread_count);
  spantree::Benchmark(options).Run();
}
