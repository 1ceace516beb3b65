#include "cluster/epoch/forest_budget.h"

#include "forest/forest_fixture.h"

namespace spantree {
namespace {

constexpr uint64_t kLimitBytes = 1 << 30;
constexpr uint64_t kLinkCount = 20'000;

class ForestBudgetTest : public ForestTest {
 protected:
  ForestBudgetTest() {
    PutPath(kLinkCount);
    RunDueJobs();
  }

  // Replaces every `stride`-th link of the path.
  void ReplaceLinks(uint64_t stride) {
    std::vector<Link> links;
    for (uint64_t id = 0; id < kLinkCount; id += stride) {
      links.push_back(MakeLink(kLinkCount + id, id, id + 1, 1));
    }
    PutLinks(links);
  }

  const ForestBudget& GetCurrentBudget() {
    budget.RecordView(*forest->GetView());
    return budget;
  }

  uint64_t free_bytes = 0;
  const std::shared_ptr<MemoryAccount> account = std::make_shared<MemoryAccount>(
      kLimitBytes, [this](uint64_t peak_array_bytes, uint64_t /*max_bytes*/) {
        return kLimitBytes - free_bytes + peak_array_bytes;
      });
  ForestBudget budget{account};
};

TEST_F(ForestBudgetTest, LayersExceedTheReserveOnlyIntoFreeMemory) {
  EXPECT_TRUE(GetCurrentBudget().CanGrowLayers());
  ReplaceLinks(/*stride=*/5);
  EXPECT_FALSE(GetCurrentBudget().CanGrowLayers());
  free_bytes = 1000 * kLinkCount;
  EXPECT_TRUE(GetCurrentBudget().CanGrowLayers());
  free_bytes = 0;
  RunDueJobs();
  EXPECT_TRUE(GetCurrentBudget().CanGrowLayers());
}

TEST_F(ForestBudgetTest, LayersDuringARebuildMayUseTheMarginButNotExceedTheLimit) {
  EXPECT_TRUE(GetCurrentBudget().CanGrowLayersDuringRebuild());
  ReplaceLinks(/*stride=*/3);
  EXPECT_FALSE(GetCurrentBudget().CanGrowLayersDuringRebuild());
  account->SetThreshold(0.9);
  free_bytes = kLimitBytes / 10;
  EXPECT_FALSE(GetCurrentBudget().CanGrowLayers());
  EXPECT_TRUE(GetCurrentBudget().CanGrowLayersDuringRebuild());
}

TEST_F(ForestBudgetTest, ReplicasShareTheFreeMemory) {
  free_bytes = 1000 * kLinkCount;
  {
    PeakExcess slot_excess(account);
    slot_excess.SetByteCount(free_bytes);
    EXPECT_TRUE(slot_excess.FitsFreeMemory());
    ReplaceLinks(/*stride=*/5);
    EXPECT_FALSE(GetCurrentBudget().CanGrowLayers());
    EXPECT_FALSE(slot_excess.FitsFreeMemory());
  }
  EXPECT_TRUE(GetCurrentBudget().CanGrowLayers());
}

TEST_F(ForestBudgetTest, CheckpointOfAReplacedBasePostponesTheNextRebuild) {
  const auto write_checkpoint = budget.PrepareCheckpoint(forest->GetView());
  ReplaceLinks(/*stride=*/5);
  EXPECT_TRUE(GetCurrentBudget().CanStartRebuild());
  RunDueJobs();
  ReplaceLinks(/*stride=*/7);
  const auto can_start_rebuild = [this] { return GetCurrentBudget().CanStartRebuild(); };
  free_bytes = 1000 * kLinkCount;
  EXPECT_TRUE(can_start_rebuild());
  free_bytes = 0;
  write_checkpoint([&](std::string_view /*block*/) { EXPECT_FALSE(can_start_rebuild()); });
  EXPECT_TRUE(can_start_rebuild());
}

}  // namespace
}  // namespace spantree
