// Runs overlapped epochs on real link stores. Each delta must equal that of an ordinary epoch byte
// for byte, and each tree must equal Kruskal's.
#include "forest/overlap.h"

#include <gtest/gtest.h>

#include "epoch/update_generator.h"
#include "graph/small_tasks.h"
#include "shard/link_store.h"

namespace spantree {
namespace {

using Updates = std::vector<Update>;

// A step that the proof needs, and that the harness omits.
enum class Defect : uint8_t { kNone, kCarriesNoLinks, kSearchesChangedLinks, kKeepsCheaperLinks };

struct SlotResults {
  std::vector<LabelledLink> certificates;
  std::vector<Link> changed_links;
};

class OverlapHarness {
 public:
  OverlapHarness(size_t slot_count, SearchMode mode, Defect defect = Defect::kNone)
      : mode_(mode), defect_(defect), stores_(slot_count) {}

  const GraphModel& model() const { return model_; }

  // Searches for `next_updates`, then plans and applies the updates of the previous call. Returns
  // false if the delta or the tree is wrong.
  bool RunEpoch(Updates next_updates) {
    const std::shared_ptr<const ForestView> view = forest_.GetView();
    const EpochCuts cuts = FindCuts(*view, updates_);
    const std::vector<LabelledLink> replacements =
        FindReplacements(*view, cuts, results_.certificates, carried_, splice_);
    NextUpdates next = ResolveNextUpdates(*view, next_updates);
    if (defect_ == Defect::kKeepsCheaperLinks) next.cuts.cheaper_links = {};
    SlotResults next_results =
        SearchSlots(updates_, next_updates, FindNextFragments(*view, cuts, replacements, next));

    const std::string delta = PlanEpoch(cuts, {replacements, results_.changed_links});
    if (delta != PlanEpoch(cuts, SearchSlots({}, updates_, cuts.fragments))) return false;
    if (defect_ != Defect::kCarriesNoLinks) {
      carried_ = ListCarriedLinks(*view, cuts, replacements, results_.changed_links, delta, next);
    }
    splice_ = forest_.ApplyDelta(delta, view->GetVersion() + updates_.size()).splice;
    CommitToStores();
    const bool is_exact = ReadSortedLinks(*forest_.GetView()) == model_.tree();
    results_ = std::move(next_results);
    updates_ = std::move(next_updates);
    model_.ApplyUpdates(updates_);
    return is_exact;
  }

 private:
  Updates SelectUpdates(const Updates& updates, size_t slot) const {
    Updates selected;
    std::ranges::copy_if(updates, std::back_inserter(selected), [&](const Update& update) {
      return GetSlotIndex(update.link.id, stores_.size()) == slot;
    });
    return selected;
  }

  SlotResults SearchSlots(const Updates& preceding_updates, const Updates& updates,
                          const Fragments& fragments) {
    SlotResults results;
    for (size_t slot = 0; slot < stores_.size(); ++slot) {
      Updates selected = SelectUpdates(preceding_updates, slot);
      const size_t preceding_count = selected.size();
      AppendCopies(SelectUpdates(updates, slot), selected);
      LinkStore& store = stores_[slot];
      SearchResult result = store.Search(selected, fragments, mode_, nullptr, preceding_count);
      if (defect_ == Defect::kSearchesChangedLinks) {
        result.certificate = store.Search(selected, fragments, mode_).certificate;
      }
      AppendCopies(store.LabelCertificate(result.certificate), results.certificates);
      AppendCopies(result.changed_links, results.changed_links);
    }
    return results;
  }

  std::string PlanEpoch(const EpochCuts& cuts, const SlotResults& results) const {
    Candidates candidates = {.crossing = results.certificates};
    ClassifyLinks(*forest_.GetView(), cuts, results.changed_links, candidates);
    return PlanDelta(*forest_.GetView(), cuts, std::move(candidates));
  }

  void CommitToStores() {
    for (size_t slot = 0; slot < stores_.size(); ++slot) {
      const Updates selected = SelectUpdates(updates_, slot);
      std::vector<SiteId> sites;
      for (const auto& [operation, link] : selected) {
        if (operation == Operation::kPut) sites.insert(sites.end(), {link.site_a, link.site_b});
      }
      stores_[slot].ApplySplice(splice_);
      stores_[slot].ApplyUpdates(selected, forest_.GetView()->GetPositions(sites));
      if (const std::optional<BackgroundJob> job = stores_[slot].StartCompaction()) {
        job->run();
        job->finish();
      }
    }
  }

  const SearchMode mode_;
  const Defect defect_;
  Forest forest_;
  std::vector<LinkStore> stores_;
  GraphModel model_;  // After `updates_`.
  // Of the epoch that has been searched, but not planned.
  Updates updates_;
  SlotResults results_;
  CarriedLinks carried_;
  Splice splice_;
};

// Returns whether all epochs are right.
bool RunSeed(uint64_t seed, Defect defect = Defect::kNone) {
  constexpr std::array<GraphOptions, 5> kGraphs = {{{Shape::kRandom, 5, 8, 4},
                                                    {Shape::kRandom, 80, 50, 1000},
                                                    {Shape::kRandom, 40, 400, 3},
                                                    {Shape::kHub, 300, 700, 50},
                                                    {Shape::kPath, 300, 1500, 1000}}};
  constexpr std::array kModes = {SearchMode::kAutomatic, SearchMode::kFlatScan, SearchMode::kIndex};
  const GraphOptions& graph = kGraphs[seed % kGraphs.size()];
  UpdateGenerator generator(graph, seed);
  OverlapHarness harness(1 + seed % 4, kModes[seed % kModes.size()], defect);
  bool is_right = harness.RunEpoch(generator.DrawInitialGraph());
  for (int epoch = 0; epoch < 60 && is_right; ++epoch) {
    const size_t update_count = generator.DrawBelow(graph.site_count / 2 + 4);
    is_right = harness.RunEpoch(generator.DrawUpdates(harness.model(), update_count));
  }
  return is_right;
}

TEST(OverlapTest, DeltasEqualThoseOfOrdinaryEpochs) {
  for (uint64_t seed = 0; seed < 60; ++seed) ASSERT_TRUE(RunSeed(seed)) << "seed=" << seed;
}

TEST(OverlapTest, DeltasEqualThoseOfOrdinaryEpochsOnSeveralThreads) {
  const SmallTasks small_tasks(3, 8);
  for (uint64_t seed = 100; seed < 105; ++seed) ASSERT_TRUE(RunSeed(seed)) << "seed=" << seed;
}

TEST(OverlapTest, RandomEpochsNeedEveryStepOfTheProof) {
  using enum Defect;
  for (const Defect defect : {kCarriesNoLinks, kSearchesChangedLinks, kKeepsCheaperLinks}) {
    uint64_t seed = 0;
    while (seed < 60 && RunSeed(seed, defect)) ++seed;
    EXPECT_LT(seed, 60) << "defect=" << static_cast<int>(defect);
  }
}

TEST(OverlapTest, EvictedLinkReturnsWhenTheNextEpochDeletesItsSuccessor) {
  const auto make_put = [](uint64_t id, uint64_t site_a, uint64_t site_b, int64_t cost) {
    return Update::MakePut({LinkId(id), SiteId(site_a), SiteId(site_b), Cost::FromDecimal(cost)});
  };
  OverlapHarness harness(1, SearchMode::kAutomatic);
  const std::vector<Updates> epochs = {{make_put(1, 1, 2, 10), make_put(2, 2, 3, 5)},
                                       {},
                                       {make_put(3, 1, 3, 1)},
                                       {Update::MakeDelete(LinkId(3))},
                                       {}};
  for (const Updates& updates : epochs) ASSERT_TRUE(harness.RunEpoch(updates));
}

}  // namespace
}  // namespace spantree
