#include "cluster/topology/cell_ranking.h"

#include <gmock/gmock.h>

namespace spantree {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;

// Five forest replicas, of which the first two have jobs.
class CellRankingTest : public testing::Test {
 protected:
  CellRankingTest() {
    for (NodeId node = 0; node < totals.size(); ++node) forest.add_home_nodes(node);
    *forest.mutable_nodes() = forest.home_nodes();
  }

  // A duration of 0 stands for a replica that is unreachable.
  void RunPeriods(int period_count, std::array<int, 5> durations_ms) {
    const auto get_condition = [&](Address address, Slot) {
      return durations_ms.at(address.node) == 0
                 ? ReplicaCondition()
                 : ReplicaCondition{.apply_totals = totals.at(address.node)};
    };
    for (int period = 0; period < period_count; ++period) {
      now += std::chrono::seconds(2);
      for (size_t node = 0; node < totals.size(); ++node) {
        totals[node].duration += milliseconds(durations_ms[node]);
        totals[node].change_count += 1000;
      }
      ranking.ExchangeSlowNode(forest, 2, get_condition, now);
    }
  }

  std::array<ApplyTotals, 5> totals{};
  wire::ReplicaSet forest;
  CellRanking ranking;
  TimePoint now;
};

TEST_F(CellRankingTest, MovesOneJobPerPeriodToTheFastestNodes) {
  RunPeriods(3, {300, 400, 500, 200, 100});
  EXPECT_THAT(forest.home_nodes(), ElementsAre(0, 4, 2, 3, 1));
  RunPeriods(10, {300, 400, 500, 200, 100});
  EXPECT_THAT(forest.home_nodes(), ElementsAre(3, 4, 2, 0, 1));
  EXPECT_THAT(forest.nodes(), ElementsAre(3, 4, 2, 0, 1));
}

TEST_F(CellRankingTest, ApplyDurationIsTheMeanOfTwoPeriods) {
  RunPeriods(2, {100, 100, 100, 100, 0});
  EXPECT_EQ(ranking.GetApplyDuration(2), 0);
  RunPeriods(1, {100, 100, 300, 1, 0});
  EXPECT_EQ(ranking.GetApplyDuration(2), 200);
  EXPECT_EQ(ranking.GetApplyDuration(3), 0);
  EXPECT_EQ(ranking.GetApplyDuration(4), 0);
}

TEST_F(CellRankingTest, IgnoresSmallDifferencesSinglePeriodsLowLoadAndStoppedReplicas) {
  RunPeriods(5, {110, 110, 100, 100, 100});
  RunPeriods(1, {900, 100, 100, 100, 30});
  RunPeriods(5, {100, 100, 100, 100, 0});
  RunPeriods(5, {15, 15, 1, 1, 1});
  EXPECT_THAT(forest.home_nodes(), ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(CellRankingTest, ContinuesAfterAReplicaIsDropped) {
  forest.mutable_nodes()->RemoveLast();
  RunPeriods(5, {400, 400, 100, 100, 10});
  EXPECT_THAT(forest.home_nodes(), ElementsAre(2, 3, 0, 1, 4));
  EXPECT_THAT(forest.nodes(), ElementsAre(2, 3, 0, 1));
}

TEST_F(CellRankingTest, ExchangeOfADroppedNodeKeepsTheAssignedNodes) {
  RunPeriods(3, {100, 100, 300, 200, 400});
  forest.mutable_nodes()->erase(forest.nodes().begin());
  RunPeriods(2, {0, 100, 300, 200, 400});
  EXPECT_THAT(forest.home_nodes(), ElementsAre(3, 1, 2, 0, 4));
  EXPECT_THAT(forest.nodes(), ElementsAre(1, 2, 3, 4));
}

TEST_F(CellRankingTest, FastestNodeTakesTheJobOfOneThatIsUnreachableTwice) {
  RunPeriods(3, {100, 100, 300, 200, 400});
  RunPeriods(1, {100, 0, 300, 200, 400});
  EXPECT_THAT(forest.home_nodes(), ElementsAre(0, 1, 2, 3, 4));
  RunPeriods(1, {100, 0, 300, 200, 400});
  EXPECT_THAT(forest.home_nodes(), ElementsAre(0, 3, 2, 1, 4));
  RunPeriods(5, {100, 0, 0, 0, 400});  // The last read replica gets no job.
  EXPECT_THAT(forest.home_nodes(), ElementsAre(0, 3, 2, 1, 4));
}

}  // namespace
}  // namespace spantree
