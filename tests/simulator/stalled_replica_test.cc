// A replica that answers but makes no progress is reported and replaced. A slow one is neither.
#include <gmock/gmock.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReplacementTimeout = 12s;

ClusterConfig MakeConfig(std::vector<NodeRoles> nodes) {
  ClusterConfig config = MakeScenarioConfig(std::move(nodes));
  config.options.replacement_timeout = kReplacementTimeout;
  return config;
}

void WaitUntilStalled(Scenario& scenario, NodeId node, std::string_view role) {
  scenario.WaitUntil("the status shows the stall",
                     [&] { return scenario.monitor().GetServiceState(node, role) == "stalled"; });
  EXPECT_FALSE(scenario.monitor().status().is_healthy);
}

// Nodes 0 to 2 have the log, 3 and 4 the forest, and 5 to 8 the slots.
class StalledReplicaTest : public testing::Test {
 protected:
  static constexpr NodeId kForest = 4;
  static constexpr NodeId kShard = 8;

  StalledReplicaTest() { scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5)); }

  Disk& GetDisk(NodeId node) { return scenario.GetMachine(node).disk(); }

  void CutOffFromForests(NodeId node) {
    scenario.cluster().SetMessageFilter([node](const Envelope& envelope) {
      return envelope.sender.node == node && envelope.destination.service == ServiceKind::kForest
                 ? Verdict::kDrop
                 : Verdict::kDeliver;
    });
  }

  void ExpectReplacementAndReturn(NodeId node, std::string_view role) {
    const Version version = scenario.CommitRandomRequests(5);
    WaitUntilStalled(scenario, node, role);
    scenario.WaitUntilTruncated(version);
    EXPECT_EQ(scenario.monitor().GetServiceState(node, role), "replaced");

    GetDisk(node).EndStalls();
    scenario.cluster().SetMessageFilter(nullptr);
    scenario.WaitUntilSettled();
    scenario.WaitUntilHealthy();
    EXPECT_EQ(scenario.monitor().GetServiceState(node, role), "serving");
    scenario.CheckAllLinks();
  }

  Scenario scenario{MakeConfig(MakeSeparateRoles(3, 2, 4))};
};

TEST_F(StalledReplicaTest, SlotWhoseCheckpointWriteHangsIsReplaced) {
  GetDisk(kShard).BeginStall(ServiceKind::kShard);
  ExpectReplacementAndReturn(kShard, "shard");
}

TEST_F(StalledReplicaTest, ForestWhoseCheckpointWriteHangsIsReplaced) {
  GetDisk(kForest).BeginStall(ServiceKind::kForest);
  ExpectReplacementAndReturn(kForest, "forest");
}

TEST_F(StalledReplicaTest, SlotWhoseCheckpointReadHangsIsReplaced) {
  scenario.GetMachine(kShard).Crash();
  GetDisk(kShard).BeginStall(ServiceKind::kShard);
  scenario.GetMachine(kShard).Start();
  ExpectReplacementAndReturn(kShard, "shard");
}

TEST_F(StalledReplicaTest, SlotMovesBackOnlyOnceItsSyncsSucceed) {
  const auto fail_syncs = [&](Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += Duration(100)) {
      GetDisk(kShard).FailNextSync();
      scenario.world().RunFor(Duration(100));
    }
  };
  GetDisk(kShard).FailNextSync();
  scenario.StartWrites(0, 1);
  fail_syncs(2 * kReplacementTimeout);
  const uint64_t revision = scenario.cluster().GetPlacement().revision();
  fail_syncs(2 * kReplacementTimeout);
  EXPECT_EQ(scenario.monitor().GetServiceState(kShard, "shard"), "replaced");
  EXPECT_EQ(scenario.cluster().GetPlacement().revision(), revision);

  GetDisk(kShard).CancelScheduledFaults();
  EXPECT_EQ(scenario.WaitUntilSettled().entries(kShard).slot_count(), 3);
  scenario.CheckAllLinks();
}

TEST_F(StalledReplicaTest, SlotThatStaysBehindIsReplaced) {
  CutOffFromForests(kShard);
  ExpectReplacementAndReturn(kShard, "shard");
}

TEST_F(StalledReplicaTest, ForestThatIsSlowerThanTheLogIsReplaced) {
  scenario.GetMachine(kForest).SetComputationCost(Computation::kTreeChange, 30ms);
  for (const Duration end_time = scenario.world().GetTime() + 5 * kReplacementTimeout;
       scenario.monitor().GetServiceState(kForest, "forest") != "replaced";) {
    ASSERT_LT(scenario.world().GetTime(), end_time);
    scenario.CommitRandomRequests(1);
    scenario.world().RunFor(50ms);
  }
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(1));
}

TEST_F(StalledReplicaTest, SlotThatCannotLoadIsReplaced) {
  CutOffFromForests(kShard);
  scenario.RestartWithEmptyDisk(kShard);
  ExpectReplacementAndReturn(kShard, "shard");
}

// Its standbys wait for its primary's load, so each begins to stall only after that one has moved.
TEST_F(StalledReplicaTest, NodeGetsNoSlotBackWhileAnotherOfItsSlotsIsStalled) {
  CutOffFromForests(kShard);
  scenario.RestartWithEmptyDisk(kShard);
  scenario.CommitRandomRequests(5);
  ptrdiff_t previous_count = PTRDIFF_MAX;
  scenario.WaitUntil("the node has no slot", [&] {
    const wire::Placement placement = scenario.cluster().GetPlacement();
    const ptrdiff_t slot_count = std::ranges::count_if(placement.slots(), [](const auto& replicas) {
      return std::ranges::count(replicas.nodes(), kShard) > 0;
    });
    EXPECT_LE(slot_count, std::exchange(previous_count, slot_count));
    return slot_count == 0;
  });
}

TEST_F(StalledReplicaTest, TimeoutContinuesAcrossLeaders) {
  CutOffFromForests(kShard);
  const Version version = scenario.CommitRandomRequests(5);
  for (int count = 0; count < 6; ++count) {
    Machine& leader = scenario.GetMachine(scenario.monitor().status().leader);
    leader.Crash();
    leader.Start();
    scenario.world().RunFor(kReplacementTimeout / 2);
  }
  EXPECT_GE(scenario.monitor().status().bounds.truncated_version, version);
}

TEST_F(StalledReplicaTest, LoadThatTakesLongerThanTheTimeoutIsNotReplaced) {
  const uint64_t revision = scenario.cluster().GetPlacement().revision();
  GetDisk(kShard).options().sync_latency = 2s;
  scenario.RestartWithEmptyDisk(kShard);
  const Duration start_time = scenario.world().GetTime();
  scenario.WaitUntil(
      "the slots are loaded", [&] { return scenario.monitor().IsHealthyAfter(start_time); }, 120s);
  EXPECT_GT(scenario.world().GetTime() - start_time, kReplacementTimeout);
  EXPECT_EQ(scenario.cluster().GetPlacement().revision(), revision);
}

TEST_F(StalledReplicaTest, SlowLoadIsReplacedOnceTheLogIsFull) {
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(100));
  scenario.GetMachine(kShard).Crash();
  GetDisk(kShard).options().bytes_per_second = 20;
  scenario.GetMachine(kShard).Start();
  for (const NodeId node : {0, 1, 2}) {
    GetDisk(node).options().capacity_bytes = GetDisk(node).GetUsedBytes() + 100'000;
  }
  while (scenario.WriteOnce(0, scenario.generator().DrawUpdates())) continue;
  scenario.WaitUntilTruncated(scenario.client().floor());
  scenario.CommitRandomRequests(1);
}

TEST_F(StalledReplicaTest, NoReplicaMovesAfterAHangOfAllDisksThatEndsAroundTheTimeout) {
  const uint64_t revision = scenario.cluster().GetPlacement().revision();
  for (NodeId node = 5; node <= kShard; ++node) GetDisk(node).BeginStall(ServiceKind::kShard);
  scenario.CommitRandomRequests(1);
  scenario.world().RunFor(kReplacementTimeout - 2s);
  GetDisk(5).EndStalls();
  scenario.world().RunFor(4s);
  for (NodeId node = 6; node <= kShard; ++node) GetDisk(node).EndStalls();
  scenario.world().RunFor(kReplacementTimeout);
  EXPECT_TRUE(scenario.monitor().status().is_healthy);
  EXPECT_EQ(scenario.cluster().GetPlacement().revision(), revision);
}

TEST_F(StalledReplicaTest, SlotIsReplacedAlthoughEachPeerHasAnotherStalledSlot) {
  // Node 5 + i cannot read the log for slot i.
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    const wire::LogReadRequest& request = envelope.message.log().read_request();
    return request.slot_count() > 0 && envelope.sender.node == 5 + request.slot()
               ? Verdict::kDrop
               : Verdict::kDeliver;
  });
  for (NodeId node = 5; node <= kShard; ++node) {
    scenario.GetMachine(node).Crash();
    scenario.CommitRandomRequests(1);
    scenario.GetMachine(node).Start();
  }
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(1));
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.WaitUntilSettled();
  scenario.CheckAllLinks();
}

TEST_F(StalledReplicaTest, LoadThatWaitsForAForestIsNotStalled) {
  for (const NodeId node : {kForest - 1, kForest}) scenario.GetMachine(node).Pause();
  scenario.GetMachine(kShard).Crash();
  scenario.GetMachine(kShard).Start();
  scenario.world().RunFor(kReplacementTimeout - 1s);
  EXPECT_EQ(scenario.monitor().GetServiceState(kShard, "shard"), "recovering");
}

TEST(StalledLogTest, FollowerIsReplaced) {
  ClusterConfig config = SetLogMemberCount(MakeConfig(ChooseRoles(4)), 3);
  config.has_fixed_roles = false;
  Scenario scenario(config);
  const NodeId follower = (scenario.monitor().status().leader + 1) % 3;
  scenario.GetMachine(follower).disk().BeginStall(ServiceKind::kLog);
  scenario.CommitRandomRequests(5);
  WaitUntilStalled(scenario, follower, "log");
  scenario.WaitUntil("the member is replaced", [&] {
    return std::ranges::count(GetLogMembers(scenario.cluster().GetPlacement()), follower) == 0;
  });
  scenario.WaitUntilSettled();
  const uint64_t revision = scenario.cluster().GetPlacement().revision();
  scenario.world().RunFor(2 * kReplacementTimeout);
  EXPECT_EQ(scenario.cluster().GetPlacement().revision(), revision);
  scenario.CheckAllLinks();
}

TEST(StalledLogTest, NoMemberIsReplacedAfterAllLogDisksHung) {
  ClusterConfig config = MakeConfig(ChooseRoles(5));
  config.has_fixed_roles = false;
  Scenario scenario(config);
  scenario.WaitUntilSettled();
  const uint64_t revision = scenario.cluster().GetPlacement().revision();
  const std::vector<NodeId> members = GetLogMembers(scenario.cluster().GetPlacement());
  for (const NodeId node : members) scenario.GetMachine(node).disk().BeginStall(ServiceKind::kLog);
  EXPECT_FALSE(scenario.WriteOnce(0, scenario.generator().DrawUpdates()));
  scenario.world().RunFor(2 * kReplacementTimeout);
  for (const NodeId node : members) {
    scenario.GetMachine(node).disk().EndStalls();
    scenario.world().RunFor(1s);
  }
  scenario.world().RunFor(kReplacementTimeout);
  EXPECT_TRUE(scenario.monitor().status().is_healthy);
  EXPECT_EQ(scenario.cluster().GetPlacement().revision(), revision);
}

TEST(StalledLogTest, MemberWhoseDiskHangsAtItsStartIsReplaced) {
  ClusterConfig config = SetLogMemberCount(MakeConfig(ChooseRoles(4)), 3);
  config.has_fixed_roles = false;
  Scenario scenario(config);
  scenario.GetMachine(2).Crash();
  scenario.GetMachine(2).disk().BeginStall(ServiceKind::kLog);
  scenario.GetMachine(2).Start();
  scenario.WaitUntil("the member is replaced", [&] {
    return GetLogMembers(scenario.cluster().GetPlacement()) == std::vector<NodeId>{0, 1, 3};
  });
  scenario.CheckAllLinks();
}

TEST(StalledLogTest, LeaderStepsDownIfAFollowerNeedsItsDisk) {
  Scenario scenario(MakeConfig(MakeSeparateRoles(3, 1, 1)));
  // No truncation, so the follower needs entries that exceed the leader's cache.
  scenario.GetMachine(4).disk().BeginStall(ServiceKind::kShard);
  const NodeId leader = scenario.monitor().status().leader;
  Machine& follower = scenario.GetMachine((leader + 1) % 3);
  follower.Pause();
  scenario.cluster().SetMessageFilter([node = (leader + 1) % 3](const Envelope& envelope) {
    return envelope.destination.node == node ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.CommitRandomRequests(100);
  scenario.GetMachine(leader).disk().BeginStall(ServiceKind::kLog);
  scenario.cluster().SetMessageFilter(nullptr);
  follower.Resume();

  scenario.CommitRandomRequests(5);
  WaitUntilStalled(scenario, leader, "log");
  scenario.CheckAllLinks();
}

}  // namespace
}  // namespace spantree::sim
