// A forest replica queues short and long tree paths separately.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kForest = 1;
constexpr uint64_t kFirstId = 1'000'000;
// The replica computes a shorter path without a lane.
constexpr uint64_t kPathLinkCount = kMaxForegroundPathLinkCount + 1;

class PathLaneTest : public testing::Test {
 protected:
  PathLaneTest() {
    std::vector<Update> puts;
    for (uint64_t id = kFirstId; id < kFirstId + kPathLinkCount; ++id) {
      puts.push_back(Update::MakePut({LinkId(id), SiteId(id), SiteId(id + 1)}));
    }
    scenario.CommitUpdates(puts);
  }

  // Sends the queries at once, and counts the responses of the next 300 ms.
  void RunPathQueries(int query_count, uint64_t max_link_count) {
    const PathQuery query{SiteId(kFirstId), SiteId(kFirstId + kPathLinkCount), max_link_count};
    const auto call_api = [query](Node& node, const auto& respond) {
      node.GetApi().AnswerAnalysis(query, std::nullopt, respond);
    };
    for (int index = 0; index < query_count; ++index) {
      scenario.cluster().Call<AnalysisResult>(0, call_api, [this](const auto& result) {
        answer_count += result && result->path.links.size() == kPathLinkCount;
        refusal_count += GetErrorCode(result) == wire::OVERLOADED;
      });
    }
    scenario.world().RunFor(300ms);
  }

  int answer_count = 0;
  int refusal_count = 0;
  Scenario scenario{MakeScenarioConfig(MakeSeparateRoles(1, 1, 1))};
};

TEST_F(PathLaneTest, FullQueueOfLongPathsNeitherDelaysNorRefusesShortOnes) {
  scenario.GetMachine(kForest).SetMaxLaneDelay(Lane::kLongPath, 1h);
  RunPathQueries(10, kMaxPathLinkCount);
  EXPECT_EQ(answer_count, 0);
  EXPECT_EQ(refusal_count, 2);
  RunPathQueries(100, kMaxShortPathLinkCount);
  EXPECT_EQ(answer_count, 100);
}

TEST_F(PathLaneTest, QueueOfShortPathsIsBounded) {
  scenario.GetMachine(kForest).SetMaxLaneDelay(Lane::kQuery, 1h);
  RunPathQueries(520, kMaxShortPathLinkCount);
  EXPECT_EQ(refusal_count, 8);
}

}  // namespace
}  // namespace spantree::sim
