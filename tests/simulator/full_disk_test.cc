// A log that has filled the disks must not prevent the truncation that frees them.
#include <gmock/gmock.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""s;

constexpr uint64_t kFirstLinkId = 1'000'000;

// Puts of links between 50 sites.
std::vector<Update> DrawPuts(Scenario& scenario, uint64_t first_index, uint64_t count) {
  std::vector<Update> puts;
  for (uint64_t index = first_index; index < first_index + count; ++index) {
    const auto draw_site = [&] { return SiteId(scenario.cluster().random().DrawBetween(1, 50)); };
    puts.push_back(
        Update::MakePut({LinkId(kFirstLinkId + index), draw_site(), draw_site(), Cost()}));
  }
  return puts;
}

void LimitDisks(Scenario& scenario, uint64_t free_bytes) {
  for (NodeId node = 0; node < scenario.cluster().GetNodeCount(); ++node) {
    Disk& disk = scenario.GetMachine(node).disk();
    disk.options().capacity_bytes = disk.GetUsedBytes() + free_bytes;
  }
}

// Replaces the same links again and again, so that only the log grows.
void WriteUntilDiskIsFull(Scenario& scenario) {
  for (int count = 0; count < 5000; ++count) {
    const Result<VersionRange> result = scenario.WriteOnce(0, DrawPuts(scenario, 0, 100));
    if (GetErrorCode(result) == wire::DISK_FULL) return;
  }
  FAIL() << "no write was refused";
}

ClusterConfig MakeConfig(size_t node_count) {
  ClusterConfig config = MakeScenarioConfig(ChooseRoles(node_count));
  config.options.links_per_checkpoint_block = 1000;
  return config;
}

TEST(FullDiskTest, ReturningNodeHasSpaceForCheckpointsThatExceedTheMinimumOfFreeSpace) {
  Scenario scenario(MakeConfig(3));
  const uint64_t link_count = 3 * 100'000 / sizeof(Link);  // 100 KB per slot.
  scenario.WaitUntilTruncated(scenario.CommitUpdates(DrawPuts(scenario, 0, link_count)));
  scenario.CommitUpdates(DrawPuts(scenario, 0, 100));
  scenario.WaitUntilTruncated(scenario.CommitUpdates(DrawPuts(scenario, 0, 100)));
  scenario.world().RunFor(2s);
  LimitDisks(scenario, 400'000);
  scenario.GetMachine(2).Crash();
  WriteUntilDiskIsFull(scenario);

  scenario.GetMachine(2).Start();
  scenario.WaitUntilTruncated(scenario.CommitUpdates(DrawPuts(scenario, 0, 100)));
  scenario.WaitUntilHealthy();
  scenario.ReadTree();
}

TEST(FullDiskTest, DeadReplicaIsReplacedAfterItsRetainedLogHasFilledTheDisks) {
  ClusterConfig config = SetLogMemberCount(MakeConfig(4), 3);
  config.options.replacement_timeout = 15s;
  Scenario scenario(config);
  LimitDisks(scenario, 200'000);
  scenario.GetMachine(3).Crash();
  WriteUntilDiskIsFull(scenario);
  Machine& leader = scenario.GetMachine(scenario.monitor().status().leader);
  leader.Crash();
  leader.Start();

  scenario.WaitUntilTruncated(scenario.CommitUpdates(DrawPuts(scenario, 0, 100)));
  for (const wire::ReplicaSet& replicas : scenario.cluster().GetPlacement().slots()) {
    EXPECT_THAT(replicas.nodes(), testing::UnorderedElementsAre(0, 1, 2));
  }
  scenario.CheckAllLinks();
}

TEST(FullDiskTest, DeadReplicaIsDroppedWhileNoOtherCanCheckpoint) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 3));
  config.options.replacement_timeout = 10s;
  Scenario scenario(config);
  scenario.GetMachine(4).Crash();
  const Version version = scenario.CommitRandomRequests(5);
  scenario.world().RunFor(2s);
  LimitDisks(scenario, 2 * config.options.log.min_free_disk_bytes);
  for (const NodeId node : {2, 3}) {
    Disk& disk = scenario.GetMachine(node).disk();
    disk.options().capacity_bytes = disk.GetUsedBytes();
  }
  scenario.CommitRandomRequests(1);
  // Without a leader, the timeouts of all three nodes expire together.
  scenario.GetMachine(0).Crash();
  scenario.GetMachine(0).Start();
  scenario.WaitUntilTruncated(version);
}

TEST(FullDiskTest, FullLogMakesCheckpointsDue) {
  ClusterConfig config = MakeConfig(3);
  config.options.checkpoint_interval = std::chrono::hours(1);
  Scenario scenario(config);
  LimitDisks(scenario, 200'000);
  WriteUntilDiskIsFull(scenario);
  scenario.CommitUpdates(DrawPuts(scenario, 0, 100));
  scenario.CheckAllLinks();
}

TEST(FullDiskTest, FailedCheckpointIsRetriedAfterTheLogHasSpaceAgain) {
  ClusterConfig config = MakeConfig(3);
  config.options.checkpoint_interval = std::chrono::hours(1);
  config.options.replacement_timeout = 20s;
  Scenario scenario(config);
  scenario.CommitRandomRequests(5);
  LimitDisks(scenario, config.options.log.min_free_disk_bytes / 3);
  scenario.world().RunFor(3s);
  ASSERT_EQ(scenario.monitor().GetServiceState(0, "shard"), "stalled");
  LimitDisks(scenario, 1 << 30);
  scenario.world().RunFor(7s);
  EXPECT_TRUE(scenario.monitor().status().is_healthy);
}

TEST(FullDiskTest, NoReplicaMovesAfterAllDisksWereFull) {
  ClusterConfig config = MakeConfig(3);
  config.options.replacement_timeout = 20s;
  Scenario scenario(config);
  scenario.WaitUntilSettled();
  const uint64_t revision = scenario.cluster().GetPlacement().revision();
  scenario.CommitRandomRequests(1);
  LimitDisks(scenario, config.options.log.min_free_disk_bytes / 3);
  scenario.world().RunFor(26s);
  ASSERT_EQ(scenario.monitor().GetServiceState(0, "forest"), "stalled");
  // Node 0 recovers one retry earlier than the others.
  scenario.GetMachine(0).disk().options().capacity_bytes = 1 << 30;
  scenario.WaitUntil("node 0 has a checkpoint",
                     [&] { return scenario.monitor().GetServiceState(0, "forest") == "serving"; });
  LimitDisks(scenario, 1 << 30);
  scenario.world().RunFor(20s);
  EXPECT_TRUE(scenario.monitor().status().is_healthy);
  EXPECT_EQ(scenario.cluster().GetPlacement().revision(), revision);
}

TEST(FullDiskTest, LogMemberWithAFullDiskIsReplacedOnce) {
  ClusterConfig config = SetLogMemberCount(MakeConfig(7), 5);
  config.has_fixed_roles = false;
  config.options.replacement_timeout = 5s;
  Scenario scenario(config);
  const auto get_members = [&] {
    return FindNodes(scenario.cluster().GetPlacement(), &NodeRoles::log);
  };
  const NodeId follower = get_members()[get_members()[0] == scenario.monitor().status().leader];
  Disk& disk = scenario.GetMachine(follower).disk();
  // Also after the member has erased its log, only small files fit.
  const auto fill_disk = [&] {
    disk.options().capacity_bytes =
        disk.GetUsedBytes() + config.options.log.min_free_disk_bytes / 20;
  };
  fill_disk();
  scenario.CommitRandomRequests(5);
  scenario.WaitUntil("the member is replaced",
                     [&] { return std::ranges::count(get_members(), follower) == 0; });
  for (int count = 0; count < 30; ++count) {
    fill_disk();
    scenario.CommitRandomRequests(1);
    scenario.world().RunFor(1s);
    ASSERT_THAT(get_members(), testing::Not(testing::Contains(follower)));
  }
  scenario.CheckAllLinks();
}

}  // namespace
}  // namespace spantree::sim
