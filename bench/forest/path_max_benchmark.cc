// Compares path-max designs on a trace, and checks that they give the same answers: the layered
// tree against a link-cut tree during the epochs, then two indexes of the final base.
//
// "reads" are the trace's path-max queries; "links" are the site pairs of its changed links.
#include <CLI/CLI.hpp>
#include <map>

#include "forest/forest.h"
#include "kruskal_order_index.h"
#include "link_cut_forest.h"
#include "timer.h"
#include "trace_file.h"

namespace spantree {
namespace {

constexpr size_t kMaxLinkQueriesPerEpoch = 1000;
constexpr size_t kBaseBatchSize = 256;

class Comparison {
 public:
  explicit Comparison(const std::string& trace_path)
      : reader_(trace_path),
        initial_tree_(reader_.ReadArray<Link>()),
        forest_(Forest::Build(initial_tree_, {}, {})),
        link_cut_(std::exchange(initial_tree_, {})) {}

  void CompareDesigns() {
    const uint64_t epoch_count = reader_.ReadArray<uint64_t>().at(0);
    for (uint64_t index = 0; index < epoch_count; ++index) {
      const TraceEpoch epoch = reader_.ReadEpoch();
      std::vector<PathMaxQuery> link_queries;
      for (const Link& link : epoch.changed_links) {
        if (link_queries.size() == kMaxLinkQueriesPerEpoch) break;
        link_queries.push_back({link.site_a, link.site_b});
      }
      CompareQueries("links", link_queries);
      CompareQueries("reads", epoch.path_max_queries);
      ApplyEpoch(epoch);
    }
    PrintBytes("link-cut", link_cut_.CountBytes());
    CompareBaseIndexes();
    for (const auto& [name, stage] : stages_) {
      fmt::print("{:<28} count={:<9} mean_ns={:.0f}\n", name, stage.count,
                 1e6 * stage.timer.SumMilliseconds() / static_cast<double>(stage.count));
    }
    fmt::print("all answers are equal\n");
  }

 private:
  struct Stage {
    Timer timer;
    size_t count = 0;
  };

  template <class Function>
  void MeasureStage(const std::string& name, size_t count, const Function& function) {
    stages_[name].timer.MeasureMilliseconds(function);
    stages_[name].count += count;
  }

  void CompareQueries(const std::string& kind, std::span<const PathMaxQuery> pairs) {
    const std::vector<Query> queries(pairs.begin(), pairs.end());
    QueryResults expected;
    MeasureStage(kind + " layered", pairs.size(),
                 [&] { expected = forest_->GetView()->AnswerQueries(queries); });
    std::vector<std::optional<Link>> answers;
    MeasureStage(kind + " link-cut", pairs.size(), [&] {
      for (const auto [site_a, site_b] : pairs) {
        answers.push_back(link_cut_.FindPathMax(site_a, site_b));
      }
    });
    for (size_t index = 0; index < pairs.size(); ++index) {
      SPANTREE_CHECK(answers[index] == std::get<PathMaxResult>(expected.results[index]).link,
                     "different answers: site_a={} site_b={}", pairs[index].site_a,
                     pairs[index].site_b);
      query_sites_[kind].insert(query_sites_[kind].end(),
                                {pairs[index].site_a, pairs[index].site_b});
    }
  }

  // The unit is an added or repriced link. The layered tree's time includes its tour and its jobs.
  void ApplyEpoch(const TraceEpoch& epoch) {
    const std::shared_ptr<const ForestView> view = forest_->GetView();
    const EpochCuts cuts = FindCuts(*view, epoch.updates);
    Candidates candidates = epoch.LabelCertificate(*view);
    ClassifyLinks(*view, cuts, epoch.changed_links, candidates);
    const std::string delta = PlanDelta(*view, cuts, std::move(candidates));
    TreeChange change;
    MeasureStage("update layered", 0, [&] {
      change = forest_->ApplyDelta(delta, view->GetVersion() + epoch.updates.size()).change;
      if (const std::optional<BackgroundJob> job = forest_->StartCompaction()) {
        job->run();
        job->finish();
      }
    });
    stages_["update layered"].count += change.added.size();
    MeasureStage("update link-cut", change.added.size(), [&] { link_cut_.ApplyChange(change); });
  }

  void CompareBaseIndexes() {
    LayeredTree tree = forest_->GetView()->GetIndexedTree();
    tree.RebuildBase();
    const BaseNodes& nodes = tree.base->nodes();
    KruskalOrderIndex(nodes).CountBytes();  // Spares both builds the faults of fresh pages.
    std::optional<BoruvkaTree> boruvka;
    MeasureStage("base build Boruvka", nodes.size(), [&] { boruvka.emplace(nodes); });
    std::optional<KruskalOrderIndex> kruskal;
    MeasureStage("base build Kruskal order", nodes.size(), [&] { kruskal.emplace(nodes); });
    PrintBytes("Boruvka", boruvka->CountBytes());
    PrintBytes("Kruskal order", kruskal->CountBytes());
    for (const auto& [kind, sites] : query_sites_) {
      const std::vector<TourPosition> positions = tree.FindPositions(sites);
      std::vector<PathSegment> segments;
      segments.reserve(sites.size() / 2);
      for (uint32_t index = 0; index < sites.size() / 2; ++index) {
        segments.push_back({positions[2 * index], positions[2 * index + 1], index});
      }
      SPANTREE_CHECK(FindMaxima(*boruvka, "base " + kind + " Boruvka", segments) ==
                         FindMaxima(*kruskal, "base " + kind + " Kruskal order", segments),
                     "different answers: kind={}", kind);
    }
  }

  template <class Index>
  std::vector<LinkKey> FindMaxima(const Index& index, const std::string& name,
                                  std::span<const PathSegment> segments) {
    std::vector<LinkKey> maxima(segments.size(), kEmptyPathKey);
    MeasureStage(name, segments.size(), [&] {
      for (size_t first = 0; first < segments.size(); first += kBaseBatchSize) {
        index.RaiseMaxima(
            segments.subspan(first, std::min(kBaseBatchSize, segments.size() - first)), maxima);
      }
    });
    return maxima;
  }

  void PrintBytes(std::string_view name, size_t byte_count) const {
    fmt::print("{:<28} bytes_per_site={}\n", name,
               byte_count / forest_->GetView()->GetSummary().site_count);
  }

  TraceReader reader_;
  std::vector<Link> initial_tree_;
  std::unique_ptr<Forest> forest_;
  LinkCutForest link_cut_;
  std::map<std::string, std::vector<SiteId>> query_sites_;
  std::map<std::string, Stage> stages_;
};

}  // namespace
}  // namespace spantree

int main(int argc, char** argv) {
  std::string trace_path;
  CLI::App app("Compares path-max designs on a trace.");
  app.add_option("trace", trace_path, "A file that forest_trace wrote")
      ->required()
      ->check(CLI::ExistingFile);
  CLI11_PARSE(app, argc, argv);
  spantree::Comparison(trace_path).CompareDesigns();
}
