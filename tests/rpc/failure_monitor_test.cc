#include <gtest/gtest.h>

#include "rpc/monitored_cluster.h"

namespace spantree::sim {
namespace {

using namespace std::chrono_literals;

class FailureMonitorTest : public testing::Test, public MonitoredCluster {
 protected:
  static constexpr NodeId kNodeCount = 12;

  FailureMonitorTest() : MonitoredCluster(kNodeCount) {
    world().network().SetFilter([this](const Envelope& envelope) {
      probe_count += envelope.message.has_probe() ? 1 : 0;
      senders[envelope.destination.node].insert(envelope.sender.node);
      return Verdict::kDeliver;
    });
  }

  // Node 0 exchanges messages with all nodes but 1, and node 1 with `relays`.
  void RunTraffic(Duration duration, const std::vector<NodeId>& relays) {
    for (const Duration end_time = world().GetTime() + duration; world().GetTime() < end_time;) {
      for (NodeId node = 2; node < kNodeCount; ++node) CallNode(0, node);
      for (const NodeId relay : relays) CallNode(1, relay);
    }
  }

  FailureMonitor& monitor = GetMonitor(0);
  int probe_count = 0;
  std::map<NodeId, std::set<NodeId>> senders;  // By destination.
};

TEST_F(FailureMonitorTest, NodeThatAnnouncesItsExitIsFailedBeforeItEndsAndUntilItRestarts) {
  int callback_count = 0;
  const NodeWatch watch(monitor, 1, GetService(0).rpc().runtime(), [&] { ++callback_count; });
  world().RunFor(1s);
  GetMonitor(1).AnnounceExit();
  EXPECT_TRUE(CallNode(2, 1));
  EXPECT_TRUE(GetMonitor(2).IsFailed(1));
  world().RunFor(Timeouts().GetExitDelay() - 20ms);
  for (int tick = 0; tick < 40; ++tick) {
    EXPECT_TRUE(monitor.IsFailed(1));
    EXPECT_FALSE(monitor.IsReachable(1));
    world().RunFor(Timeouts().GetTickInterval());
  }
  EXPECT_EQ(callback_count, 1);

  GetMachine(1).Crash();
  GetMachine(1).Start();
  world().RunFor(255ms);
  EXPECT_FALSE(monitor.IsFailed(1));
}

TEST_F(FailureMonitorTest, EarlierMessagesDoNotRevokeAnAnnouncedExit) {
  const NodeWatch watch(monitor, 1);
  world().network().SetFilter([](const Envelope& envelope) {
    return envelope.message.probe().is_reply() ? Verdict::kHold : Verdict::kDeliver;
  });
  ASSERT_TRUE(world().RunUntil([&] { return world().network().GetHeldMessageCount() > 0; }, 1s));
  GetMonitor(1).AnnounceExit();
  EXPECT_TRUE(CallNode(0, 1));
  GetMachine(1).Crash();
  world().network().ReleaseHeldMessages();
  world().RunFor(10ms);
  EXPECT_TRUE(monitor.IsFailed(1)) << "after a probe reply";
  ReportSlowTransfer(1, 0, 10ms);
  world().RunFor(10ms);
  EXPECT_TRUE(monitor.IsFailed(1)) << "after the progress of a transfer";
}

TEST_F(FailureMonitorTest, EveryKindOfFaultFailsTheNodeWithinTheTimeoutUntilItEnds) {
  const std::vector<Task> faults = {[&] { GetMachine(1).Crash(); }, [&] { GetMachine(1).Pause(); },
                                    [&] { world().network().Block(0, 1); },
                                    [&] { world().network().Block(1, 0); }};
  for (const Task& begin_fault : faults) {
    int callback_count = 0;
    const NodeWatch watch(monitor, 1, GetService(0).rpc().runtime(), [&] { ++callback_count; });
    world().RunFor(1s);
    begin_fault();
    world().RunFor(150ms);
    EXPECT_TRUE(monitor.IsReachable(1));
    EXPECT_FALSE(watch.HasFailed());
    world().RunFor(105ms);
    EXPECT_TRUE(monitor.IsFailed(1));
    EXPECT_FALSE(monitor.IsReachable(1));
    world().RunFor(2s);
    EXPECT_NEAR(monitor.GetSilence(1) / 1ms, 2290, 50);

    GetMachine(1).Start();
    GetMachine(1).Resume();
    world().network().Heal();
    world().RunFor(255ms);
    EXPECT_FALSE(monitor.IsFailed(1));
    EXPECT_TRUE(watch.HasFailed());
    EXPECT_EQ(callback_count, 1);
  }
}

TEST_F(FailureMonitorTest, ServiceThatDoesNotReplyIsNotAFailure) {
  GetService(1).handle_request = [](const Caller&) {};
  const NodeWatch watch(monitor, 1);
  EXPECT_FALSE(CallNode(0, 1));
  world().RunFor(5s);
  EXPECT_FALSE(watch.HasFailed());
}

TEST_F(FailureMonitorTest, ProbesBehindASlowTransferFailNeitherEnd) {
  world().network().SetFilter([](const Envelope& envelope) {
    return envelope.message.has_probe() ? Verdict::kDrop : Verdict::kDeliver;
  });
  const NodeWatch receiver_watch(monitor, 1);
  const NodeWatch sender_watch(GetMonitor(1), 0);
  ReportSlowTransfer(1, 0, 3s);
  world().RunFor(3s);
  EXPECT_FALSE(receiver_watch.HasFailed());
  EXPECT_FALSE(sender_watch.HasFailed());
  EXPECT_FALSE(monitor.LacksCurrentForest(1));
  world().RunFor(300ms);
  EXPECT_TRUE(receiver_watch.HasFailed());
  EXPECT_TRUE(sender_watch.HasFailed());
}

TEST_F(FailureMonitorTest, MessageWithoutTheSendersStateDoesNotMakeItsForestStale) {
  world().RunFor(100ms);
  ASSERT_TRUE(CallNode(1, 0));
  EXPECT_TRUE(monitor.LacksCurrentForest(1));
  GetMonitor(1).SetForestCurrent(true);
  ASSERT_TRUE(CallNode(1, 0));
  EXPECT_FALSE(monitor.LacksCurrentForest(1));
  // As node 1 sends it to an alias of node 0.
  GetService(0).HandleMessage({1, ServiceKind::kGateway}, {});
  EXPECT_FALSE(monitor.LacksCurrentForest(1));
}

TEST_F(FailureMonitorTest, OwnPauseFailsNoNode) {
  const NodeWatch watch(monitor, 1);
  for (int step = 0; step < 20; ++step) {
    world().RunFor(35ms);
    GetMachine(0).Pause();
    world().RunFor(2s);
    GetMachine(0).Resume();
  }
  EXPECT_FALSE(watch.HasFailed());
}

TEST_F(FailureMonitorTest, WatchNoticesARestartThatIsShorterThanTheTimeout) {
  const NodeWatch watch(monitor, 1);
  world().RunFor(100ms);
  GetMachine(1).Crash();
  GetMachine(1).Start();
  world().RunFor(100ms);
  EXPECT_TRUE(watch.HasFailed());
  EXPECT_FALSE(monitor.IsFailed(1));
}

TEST_F(FailureMonitorTest, DelayedMessageOfAFormerProcessIsNoRestart) {
  std::optional<Envelope> former_message;
  world().network().SetFilter([&](const Envelope& envelope) {
    if (!former_message && envelope.sender.node == 1) former_message = envelope;
    return Verdict::kDeliver;
  });
  const NodeWatch first_watch(monitor, 1);
  world().RunFor(100ms);
  GetMachine(1).Crash();
  GetMachine(1).Start();
  world().RunFor(100ms);
  ASSERT_TRUE(first_watch.HasFailed());
  ASSERT_TRUE(former_message);

  const NodeWatch second_watch(monitor, 1);
  world().network().Send(*former_message);
  world().RunFor(100ms);
  EXPECT_FALSE(second_watch.HasFailed());
  GetMachine(1).Crash();
  GetMachine(1).Start();
  world().RunFor(100ms);
  EXPECT_TRUE(second_watch.HasFailed());
}

TEST_F(FailureMonitorTest, UnansweredRequestMonitorsItsNodeForALimitedTime) {
  GetMachine(1).Crash();
  EXPECT_FALSE(CallNode(0, 1));
  world().RunFor(250ms);
  EXPECT_TRUE(NodeWatch(monitor, 1).HasFailed());
  world().RunFor(11s);
  probe_count = 0;
  world().RunFor(5s);
  EXPECT_EQ(probe_count, 0);
}

TEST_F(FailureMonitorTest, NodesThatReplyOrAreNotAwaitedGetNoProbe) {
  {
    const NodeWatch watch(monitor, 2);
    RunTraffic(2s, {});
  }
  world().RunFor(2s);
  EXPECT_EQ(probe_count, 0);
}

TEST_F(FailureMonitorTest, RelayCarriesBothDirectionsUntilThePartitionEnds) {
  constexpr NodeId kRelay = 2;
  for (const auto& [blocks_output, blocks_input] :
       {std::pair(true, true), std::pair(true, false), std::pair(false, true)}) {
    const NodeWatch watch(monitor, 1);
    if (blocks_output) world().network().Block(0, 1);
    if (blocks_input) world().network().Block(1, 0);
    RunTraffic(330ms, {kRelay});
    for (int step = 0; step < 3; ++step) {
      EXPECT_FALSE(monitor.IsFailed(1));
      EXPECT_TRUE(CallNode(0, 1));
      EXPECT_TRUE(CallNode(1, 0));
      world().RunFor(15s);
    }
    EXPECT_EQ(monitor.CountRelayedPeers(), 1);
    world().network().Heal();
    world().RunFor(1500ms);
    EXPECT_EQ(monitor.CountRelayedPeers() + GetMonitor(1).CountRelayedPeers(), 0);
  }
  EXPECT_EQ(senders[1], (std::set<NodeId>{0, kRelay}));
}

TEST_F(FailureMonitorTest, WatchNoticesAPartitionThatThePeerHasRepairedFirst) {
  const NodeWatch watch(monitor, 1);
  world().network().Block(1, 0);
  RunTraffic(150ms, {2});
  const NodeWatch late_watch(GetMonitor(1), 0);
  RunTraffic(180ms, {2});
  EXPECT_FALSE(GetMonitor(1).IsFailed(0));
  EXPECT_TRUE(late_watch.HasFailed());
}

TEST_F(FailureMonitorTest, FailedRelayIsReplacedByOneThatWorksInBothDirections) {
  const NodeWatch watch(monitor, 1);
  world().network().Partition(std::vector<NodeId>{0}, std::vector<NodeId>{1});
  RunTraffic(330ms, {2});
  ASSERT_TRUE(CallNode(0, 1));
  RunTraffic(50ms, {3, 4, 5});
  GetMachine(2).Crash();
  world().network().Block(1, 4);
  world().network().Block(5, 1);
  world().RunFor(330ms);
  EXPECT_TRUE(CallNode(0, 1));
}

}  // namespace
}  // namespace spantree::sim
