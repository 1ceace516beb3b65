// Times the coordinator's steps of overlapped epochs of tree-hits, one after another.
// Run: overlap_benchmark SITE_COUNT EPOCH_SIZE THREAD_COUNT
#include <map>

#include "forest/forest.h"
#include "forest/overlap.h"
#include "shard/link_store.h"
#include "timer.h"
#include "workload/workload.h"

namespace spantree {
namespace {

using Updates = std::vector<Update>;

constexpr size_t kSlotCount = 3;
constexpr int kEpochCount = 12;

class OverlapBenchmark {
 public:
  explicit OverlapBenchmark(const workload::Workload& workload) {
    const workload::SyntheticGraph& graph = workload.graph();
    std::vector<Link> tree;
    for (const uint32_t index : workload.initial_tree()) tree.push_back(graph.GetLink(index));
    forest_ = Forest::Build(std::move(tree), {}, {});
    CommitToStores(GenerateValues(
        graph.link_count(), [&](size_t index) { return Update::MakePut(graph.GetLink(index)); }));
  }

  // Searches for `next_updates`, then plans and applies the updates of the previous call.
  void RunEpoch(Updates next_updates) {
    const std::shared_ptr<const ForestView> view = forest_->GetView();
    EpochCuts cuts;
    NextUpdates next;
    std::vector<LabelledLink> replacements;
    Fragments fragments;
    Candidates candidates;
    std::string delta;
    MeasureStep("1 cut", [&] { cuts = FindCuts(*view, updates_); });
    MeasureStep("2 next updates", [&] { next = ResolveNextUpdates(*view, next_updates); });
    MeasureStep("3 replacements", [&] {
      replacements = FindReplacements(*view, cuts, std::move(certificates_), carried_, splice_);
    });
    MeasureStep("4 fragments",
                [&] { fragments = FindNextFragments(*view, cuts, replacements, next); });
    MeasureStep("5 index", [&] { view->GetIndexedTree(); });
    MeasureStep("6 classify", [&] { ClassifyLinks(*view, cuts, changed_links_, candidates); });
    MeasureStep("7 plan", [&] {
      AppendCopies(replacements, candidates.crossing);
      delta = PlanDelta(*view, cuts, std::move(candidates));
    });
    MeasureStep("8 carry", [&] {
      carried_ = ListCarriedLinks(*view, cuts, replacements, changed_links_, delta, next);
    });
    SearchSlots(next_updates, fragments);
    MeasureStep("9 merge", [&] { KeepSpanningForest(certificates_, fragments); });
    if (const std::optional<BackgroundJob> job = forest_->StartCompaction()) {
      job->run();
      job->finish();
    }
    MeasureStep("A apply", [&] {
      splice_ = forest_->ApplyDelta(delta, view->GetVersion() + updates_.size()).splice;
    });
    CommitToStores(std::exchange(updates_, std::move(next_updates)));
  }

  void PrintTimes() const {
    for (const auto& [name, timers] : timers_) {
      fmt::print("{:<15} wall_ms={:<6.1f} cpu_ms={:<6.1f} calling_thread_ms={:.1f}\n", name,
                 timers[0].SumMilliseconds() / kEpochCount,
                 timers[1].SumMilliseconds() / kEpochCount,
                 timers[2].SumMilliseconds() / kEpochCount);
    }
  }
  void ResetTimes() { timers_.clear(); }

 private:
  void MeasureStep(const std::string& name, const std::function<void()>& step) {
    auto& timers = timers_[name];
    timers[0].MeasureMilliseconds(
        [&] {
          timers[1].MeasureMilliseconds([&] { timers[2].MeasureMilliseconds(step); },
                                        CLOCK_PROCESS_CPUTIME_ID);
        },
        CLOCK_MONOTONIC);
  }

  static Updates SelectUpdates(std::span<const Update> updates, size_t slot) {
    Updates selected;
    AppendSelected(
        updates.size(), selected,
        [&](size_t index) { return GetSlotIndex(updates[index].link.id, kSlotCount) == slot; },
        [&](size_t index) { return updates[index]; });
    return selected;
  }

  void SearchSlots(const Updates& next_updates, const Fragments& fragments) {
    certificates_.clear();
    changed_links_.clear();
    for (size_t slot = 0; slot < kSlotCount; ++slot) {
      Updates updates = SelectUpdates(updates_, slot);
      const size_t preceding_count = updates.size();
      AppendCopies(SelectUpdates(next_updates, slot), updates);
      const SearchResult result = stores_[slot].Search(updates, fragments, SearchMode::kAutomatic,
                                                       nullptr, preceding_count);
      AppendCopies(stores_[slot].LabelCertificate(result.certificate), certificates_);
      AppendCopies(result.changed_links, changed_links_);
    }
  }

  void CommitToStores(std::span<const Update> updates) {
    RunInParallel(kSlotCount, [&](size_t slot) {
      const Updates selected = SelectUpdates(updates, slot);
      std::vector<SiteId> sites;
      for (const auto& [operation, link] : selected) {
        if (operation == Operation::kPut) sites.insert(sites.end(), {link.site_a, link.site_b});
      }
      stores_[slot].ApplySplice(splice_);
      stores_[slot].ApplyUpdates(selected, forest_->GetView()->GetPositions(sites));
    });
  }

  std::unique_ptr<Forest> forest_;
  std::array<LinkStore, kSlotCount> stores_;
  // Of the epoch that has been searched, but not planned.
  Updates updates_;
  std::vector<LabelledLink> certificates_;
  std::vector<Link> changed_links_;
  CarriedLinks carried_;
  Splice splice_;
  std::map<std::string, std::array<Timer, 3>> timers_;
};

}  // namespace
}  // namespace spantree

int main(int argc, char** argv) {
  using namespace spantree;
  if (argc != 4) {
    fmt::print(stderr, "usage: overlap_benchmark SITE_COUNT EPOCH_SIZE THREAD_COUNT\n");
    return 2;
  }
  SetComputeThreadCount(GetCoreCount());
  const workload::Workload workload(
      {.kind = workload::WorkloadKind::kTreeHits, .site_count = std::stoul(argv[1])});
  OverlapBenchmark benchmark(workload);
  SetComputeThreadCount(std::stoul(argv[3]));
  const auto stream = workload.CreateUpdateStream();
  for (int epoch = -3; epoch < kEpochCount; ++epoch) {
    if (epoch == 0) benchmark.ResetTimes();
    Updates updates(std::stoul(argv[2]));
    for (Update& update : updates) update = stream->DrawUpdate();
    benchmark.RunEpoch(std::move(updates));
  }
  benchmark.PrintTimes();
}
