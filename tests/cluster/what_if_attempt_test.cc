// Runs what-if attempts on real link stores and a real forest, and compares each with Kruskal.
#include "cluster/query/what_if_attempt.h"

#include <gtest/gtest.h>

#include "cluster/codec/tour_codec.h"
#include "cluster/codec/what_if_codec.h"
#include "epoch/update_generator.h"
#include "simulator/what_if_model.h"

namespace spantree {
namespace {

class WhatIfHarness {
 public:
  WhatIfHarness(const GraphOptions& options, uint64_t seed)
      : generator_(options, seed), stores_(1 + generator_.DrawBelow(9)) {
    model_.ApplyUpdates(generator_.DrawInitialGraph());
    view_ = Forest::Build(model_.tree(), Epoch(3), Version(7))->GetView();
    for (const auto& [id, link] : model_.links()) {
      stores_[GetStoreIndex(id)].ApplyUpdates(
          std::array{Update::MakePut(link)},
          view_->GetPositions(std::array{link.site_a, link.site_b}));
    }
  }

  void CheckRandomScenario(size_t max_update_count) {
    const std::vector<Update> updates =
        generator_.DrawUpdates(model_, 1 + generator_.DrawBelow(max_update_count));
    GraphModel changed = model_;
    changed.ApplyUpdates(updates);
    const WhatIfResult expected = sim::CompareTrees(
        Version(7), model_.GetSummary(), model_.tree(), changed.GetSummary(), changed.tree(),
        sim::ApplyScenario(model_.links(), updates).no_op_indexes);
    const WhatIfResult result = DecodeWhatIfResult(EncodeWhatIfResult(RunAttempt(updates)));
    EXPECT_EQ(result.change.removed, expected.change.removed);
    EXPECT_EQ(result.change.added, expected.change.added);
    EXPECT_EQ(result.no_op_indexes, expected.no_op_indexes);
    EXPECT_TRUE(result == expected);
  }

 private:
  size_t GetStoreIndex(LinkId id) const { return MixBits(id.value) % stores_.size(); }

  // Some outputs are repeated, and they are merged in random groups.
  WhatIfResult RunAttempt(std::span<const Update> updates) {
    const EpochCuts cuts = FindCuts(*view_, updates);
    const Fragments fragments = DecodeFragments(EncodeFragments(cuts.fragments));
    std::vector<std::vector<Update>> inputs(stores_.size());
    for (const Update& update : updates) inputs[GetStoreIndex(update.link.id)].push_back(update);
    std::vector<std::string> outputs;
    for (size_t index = 0; index < stores_.size(); ++index) {
      outputs.push_back(SearchWhatIfSlot(stores_[index], fragments, inputs[index]));
      if (generator_.DrawBelow(4) == 0) outputs.push_back(outputs.back());
      const size_t first_index = generator_.DrawBelow(outputs.size());
      outputs[first_index] = MergeWhatIfOutputs(fragments, std::span(outputs).subspan(first_index));
      outputs.resize(first_index + 1);
    }
    return PlanWhatIf(*view_, updates, cuts, MergeWhatIfOutputs(fragments, outputs));
  }

  UpdateGenerator generator_;
  GraphModel model_;
  std::vector<LinkStore> stores_;
  std::shared_ptr<const ForestView> view_;
};

// All scenarios of a seed use the same view and stores, so one that changed them would fail a later
// one.
TEST(WhatIfAttemptTest, MatchesKruskal) {
  for (const GraphOptions options : {GraphOptions{Shape::kRandom, 5, 8, 4},
                                     {Shape::kRandom, 80, 50, 1000},
                                     {Shape::kRandom, 40, 400, 3},
                                     {Shape::kHub, 300, 700, 50},
                                     {Shape::kPath, 300, 1000, 1000}}) {
    for (uint64_t seed = 0; seed < 10; ++seed) {
      WhatIfHarness harness(options, seed);
      for (int index = 0; index < 40 && !HasFailure(); ++index) {
        SCOPED_TRACE(
            fmt::format("link_id_count={} seed={} index={}", options.link_id_count, seed, index));
        harness.CheckRandomScenario(index % 4 == 0 ? options.link_id_count : 8);
      }
    }
  }
}

}  // namespace
}  // namespace spantree
