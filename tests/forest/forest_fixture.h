#pragma once

#include <gtest/gtest.h>

#include "forest/epoch.h"
#include "forest/graph_model.h"
#include "forest/link_ends.h"

namespace spantree {

inline Link MakeLink(uint64_t id, uint64_t site_a, uint64_t site_b, int64_t cost) {
  return {LinkId(id), SiteId(site_a), SiteId(site_b), Cost::FromDecimal(cost)};
}

// Runs epochs with the model in the role of the shards.
class ForestTest : public testing::Test {
 protected:
  std::string PlanEpoch(const std::vector<Update>& updates) {
    const std::shared_ptr<const ForestView> view = forest->GetView();
    const EpochCuts cuts = FindCuts(*view, updates);
    const GraphModel old_model = model;
    model.ApplyUpdates(updates);
    Candidates candidates;
    for (const auto& [id, link] : model.links()) {
      const Change change = ClassifyChange(old_model.FindLink(id), link);
      if (change == Change::kCheaper || change == Change::kNewSites) {
        ClassifyLinks(*view, cuts, std::span(&link, 1), candidates);
        continue;
      }
      candidates.crossing.push_back(LabelLinks(view->GetIndexedTree(), std::span(&link, 1))[0]);
    }
    return PlanDelta(*view, cuts, std::move(candidates));
  }

  AppliedDelta RunEpoch(const std::vector<Update>& updates) {
    const Version version = forest->GetView()->GetVersion() + updates.size();
    AppliedDelta applied = forest->ApplyDelta(PlanEpoch(updates), version);
    EXPECT_EQ(ReadSortedLinks(*forest->GetView(), 3), model.tree());
    EXPECT_EQ(forest->GetView()->GetSummary(), model.GetSummary());
    return applied;
  }

  AppliedDelta PutLinks(const std::vector<Link>& links) {
    std::vector<Update> updates(links.size());
    std::ranges::transform(links, updates.begin(), Update::MakePut);
    return RunEpoch(updates);
  }

  // Link i joins sites i and i + 1, at cost 10.
  void PutPath(uint64_t link_count) {
    std::vector<Link> links;
    links.reserve(link_count);
    for (uint64_t id = 0; id < link_count; ++id) links.push_back(MakeLink(id, id, id + 1, 10));
    PutLinks(links);
  }

  void RunDueJobs() {
    while (const std::optional<BackgroundJob> job = forest->StartCompaction()) {
      job->run();
      job->finish();
    }
  }

  std::unique_ptr<Forest> forest = std::make_unique<Forest>();
  GraphModel model;
};

}  // namespace spantree
