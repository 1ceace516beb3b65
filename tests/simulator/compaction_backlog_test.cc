// A replica outruns its compaction only as far as its node has free memory.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""s;

constexpr NodeId kForestNode = 1;
constexpr NodeId kShardNode = 2;
constexpr uint64_t kLinkCount = 40'000;
constexpr int kWriteCount = 3;

// Returns how many reprices of all links are acknowledged while the compaction of `node` is slow.
int CountAcknowledgedWrites(NodeId node, double memory_utilization) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 1));
  config.options.log.segment_bytes = LogOptions().segment_bytes;
  config.options.max_epoch_updates = kLinkCount;
  config.options.checkpoint_interval = 1000s;
  config.options.checkpoint_interval_updates = UINT32_MAX;
  config.options.replacement_timeout = 1000s;
  Scenario scenario(config);
  std::vector<Update> updates(kLinkCount);
  for (uint64_t id = 0; id < kLinkCount; ++id) {
    updates[id] = Update::MakePut({LinkId(id), SiteId(id), SiteId(id + 1), Cost()});
  }
  scenario.CommitUpdates(updates);
  scenario.world().RunFor(5s);

  Machine& machine = scenario.GetMachine(node);
  machine.SetMemoryUtilization(memory_utilization);
  machine.SetMaxLaneDelay(Lane::kCompute, 60s);
  int write_count = 0;
  for (int cost = 1; cost <= kWriteCount; ++cost) {
    for (uint64_t id = 0; id < kLinkCount; ++id) {
      updates[id] = Update::MakeReprice(LinkId(id), Cost::FromDecimal(cost));
    }
    scenario.client().Write(0, scenario.client().history().AddRequest(updates),
                            [&](const Result<VersionRange>& result) { write_count += !!result; });
    scenario.world().RunFor(1s);
  }
  const int early_count = write_count;

  machine.SetMaxLaneDelay(Lane::kCompute, Duration(500));
  scenario.world().RunFor(60s);
  const Version version = scenario.CommitUpdates({Update::MakeDelete(LinkId(0))});
  EXPECT_GT(version.value, (1 + kWriteCount) * kLinkCount);
  scenario.ReadTree();
  return early_count;
}

TEST(CompactionBacklogTest, OnlyAFullForestNodeWaitsForItsRebuild) {
  EXPECT_EQ(CountAcknowledgedWrites(kForestNode, 0.1), kWriteCount);
  EXPECT_LT(CountAcknowledgedWrites(kForestNode, 0.91), kWriteCount);
}

TEST(CompactionBacklogTest, OnlyAFullShardNodeWaitsForItsRebuild) {
  EXPECT_EQ(CountAcknowledgedWrites(kShardNode, 0.1), kWriteCount);
  EXPECT_LT(CountAcknowledgedWrites(kShardNode, 0.91), kWriteCount);
}

}  // namespace
}  // namespace spantree::sim
