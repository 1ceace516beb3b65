// The queue and the memory of the questions about parts of the tree.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kForest = 1;
constexpr uint64_t kFirstId = 1'000'000;
constexpr uint32_t kLinkCount = 300;

class SubtreeServerTest : public testing::Test {
 protected:
  static ClusterConfig MakeConfig() {
    ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 1));
    config.options.links_per_export_page = 2;
    return config;
  }

  // A path of links with the cost 0. The last epoch leaves a layer.
  SubtreeServerTest() {
    std::vector<Update> puts;
    for (uint64_t id = kFirstId; id < kFirstId + kLinkCount; ++id) {
      puts.push_back(Update::MakePut({LinkId(id), SiteId(id), SiteId(id + 1)}));
    }
    scenario.CommitUpdates(puts);
    scenario.world().RunFor(5s);
    RepriceLink(1);
  }

  void RepriceLink(uint64_t index) {
    scenario.CommitUpdates({Update::MakeReprice(LinkId(kFirstId + index), Cost::FromDecimal(1))});
  }

  // Sends the requests at once, and counts the responses within `duration`.
  void RunSubtreeQueries(int request_count, Duration duration) {
    const auto call_api = [](Node& node, const auto& respond) {
      node.GetApi().AnswerAnalysis(SubtreesQuery{SiteId(kFirstId), {LinkId(kFirstId)}},
                                   std::nullopt, respond);
    };
    for (int index = 0; index < request_count; ++index) {
      scenario.cluster().Call<AnalysisResult>(0, call_api, [this](const auto& result) {
        answer_count += result && result->subtrees.at(0).site_count == kLinkCount;
        refusal_count += GetErrorCode(result) == wire::OVERLOADED;
      });
    }
    scenario.world().RunFor(duration);
  }

  Result<ExportPage> ReadComponents(std::optional<ExportCursor> cursor = std::nullopt) {
    return scenario.Await<ExportPage>([&](const Callback<ExportPage>& callback) {
      const auto call_api = [cursor](Node& node, const auto& respond) {
        cursor ? node.GetApi().ContinueExport(*cursor, respond)
               : node.GetApi().StartComponentExport(std::nullopt, std::nullopt, respond);
      };
      scenario.cluster().Call<ExportPage>(0, call_api, callback);
    });
  }

  uint64_t GetReservedBytes() {
    return scenario.GetMachine(kForest).GetReservedBytes(MemoryUse::kQuery);
  }

  int answer_count = 0;
  int refusal_count = 0;
  Scenario scenario{MakeConfig()};
};

TEST_F(SubtreeServerTest, BlockedLaneBoundsItsQueueAndDelaysNoEpoch) {
  scenario.GetMachine(kForest).SetMaxLaneDelay(Lane::kSubtree, 1h);
  RunSubtreeQueries(520, 300ms);
  EXPECT_EQ(answer_count, 0);
  EXPECT_EQ(refusal_count, 7);
  const Duration start_time = scenario.world().GetTime();
  RepriceLink(2);
  EXPECT_LT(scenario.world().GetTime() - start_time, 500ms);
}

TEST_F(SubtreeServerTest, IndexFollowsTheForestUntilItIsUnused) {
  RunSubtreeQueries(3, 300ms);
  EXPECT_EQ(answer_count, 3);
  const uint64_t first_bytes = GetReservedBytes();
  EXPECT_GT(first_bytes, 0U);
  RepriceLink(2);
  scenario.world().RunFor(600ms);
  EXPECT_GT(GetReservedBytes(), first_bytes);

  // An idle forest rebuilds its base, which leaves nothing to index.
  for (uint64_t index = 3; index < 73; ++index) {
    RepriceLink(index);
    scenario.world().RunFor(1s);
  }
  EXPECT_EQ(GetReservedBytes(), 0U);
}

TEST_F(SubtreeServerTest, FullNodeFreesTheIndex) {
  RunSubtreeQueries(1, 50ms);
  ASSERT_GT(GetReservedBytes(), 0U);
  scenario.GetMachine(kForest).SetMemoryUtilization(0.95);
  scenario.world().RunFor(600ms);
  EXPECT_EQ(GetReservedBytes(), 0U);
}

TEST_F(SubtreeServerTest, ExportOfComponentsHoldsItsMemoryUntilItEnds) {
  const uint64_t site_count = ReadComponents()->link_count;
  const uint64_t abandoned_bytes = GetReservedBytes();
  EXPECT_GE(abandoned_bytes, 4 * site_count);

  Result<ExportPage> page = ReadComponents();
  EXPECT_TRUE(page->components.empty());
  EXPECT_GT(GetReservedBytes(), abandoned_bytes);
  scenario.CommitUpdates({Update::MakeDelete(LinkId(kFirstId + 5))});
  uint64_t row_count = 0;
  uint64_t path_site_count = 0;
  while (page->next) {
    page = ReadComponents(page->next);
    ASSERT_TRUE(page);
    row_count += page->components.size();
    path_site_count +=
        std::ranges::count(page->components, SiteId(kFirstId), &SiteComponent::component);
  }
  EXPECT_EQ(row_count, site_count);
  EXPECT_EQ(path_site_count, kLinkCount + 1);
  EXPECT_EQ(GetReservedBytes(), abandoned_bytes);
}

}  // namespace
}  // namespace spantree::sim
