// Replicas that lose their disk or stay dead.
#include <gtest/gtest.h>

#include "io/logging.h"
#include "log/segment_format.h"
#include "simulator/fault_model.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

TEST(RecoveryTest, EmptiedReplicaCatchesUpOnSlowDiskDuringBurst) {
  ClusterConfig config = MakeScenarioConfig(ChooseRoles(3));
  config.options.log.segment_bytes = 1 << 20;
  config.options.links_per_checkpoint_block = 1000;
  config.options.checkpoint_interval = 5s;
  Scenario scenario(config, 1, {.site_count = 2000, .link_count = 8000, .max_request_size = 100});
  scenario.WaitUntilTruncated(scenario.client().floor());

  // Its checkpoints take several times longer to store than any timeout of a request.
  const NodeId node = (scenario.monitor().status().leader + 1) % 3;
  scenario.GetMachine(node).disk().options() = {.sync_latency = 100ms, .bytes_per_second = 50'000};
  scenario.RestartWithEmptyDisk(node);
  const Duration start_time = scenario.world().GetTime();
  while (!scenario.monitor().IsHealthyAfter(start_time + 2s)) {
    ASSERT_LT(scenario.world().GetTime() - start_time, 60s) << scenario.monitor().DescribeStatus();
    scenario.CommitRandomRequests(1);
    scenario.world().RunFor(100ms);
  }
  EXPECT_GT(scenario.world().GetTime() - start_time, 5s);

  // Only the rebuilt node keeps its forest and slots.
  for (const NodeId other : {(node + 1) % 3, (node + 2) % 3}) {
    scenario.GetMachine(other).Crash();
    Disk& disk = scenario.GetMachine(other).disk();
    disk.Restore({{ServiceKind::kLog, disk.TakeSnapshot().at(ServiceKind::kLog)}});
  }
  scenario.cluster().StartAllNodes();
  scenario.CheckAllLinks();
}

TEST(RecoveryTest, RestartedNodeIsNotReadyOnTheReportsOfItsPreviousBoot) {
  for (const ServiceKind kind : {ServiceKind::kLog, ServiceKind::kForest, ServiceKind::kShard}) {
    Scenario scenario(MakeScenarioConfig(ChooseRoles(3)));
    const NodeId node = (scenario.monitor().status().leader + 1) % 3;
    const auto check_readiness = [&] {
      return GetErrorCode(scenario.Await<Version>([&](const Callback<Version>& callback) {
        scenario.cluster().Call<Version>(
            node,
            [](Node& target, const auto& respond) { target.GetApi().CheckReadiness(respond); },
            callback);
      }));
    };

    // The leader hears nothing from this boot of the service.
    scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
      const bool is_dropped =
          envelope.sender == Address{node, kind} && envelope.destination.node != node;
      return is_dropped ? Verdict::kDrop : Verdict::kDeliver;
    });
    scenario.RestartWithEmptyDisk(node);
    for (int attempt = 0; attempt < 100; ++attempt) {
      ASSERT_EQ(check_readiness(), wire::UNAVAILABLE) << "attempt " << attempt;
      scenario.world().RunFor(10ms);
    }

    scenario.cluster().SetMessageFilter(nullptr);
    scenario.world().RunFor(2s);
    scenario.WaitUntilHealthy();
    EXPECT_EQ(check_readiness(), std::nullopt);
  }
}

TEST(RecoveryTest, DelayedReportOfAPreviousBootClaimsNothing) {
  for (const bool restarts_leader : {false, true}) {
    Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 2)));
    std::map<NodeId, Verdict> report_verdicts;
    scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
      const bool is_report =
          envelope.message.cluster().has_report_batch() && envelope.destination.node == 0;
      return is_report ? report_verdicts[envelope.sender.node] : Verdict::kDeliver;
    });
    // Only the claims of node 3 are missing for a truncation, and the network holds them.
    report_verdicts[3] = Verdict::kHold;
    const Version version = scenario.CommitRandomRequests(5);
    scenario.world().RunFor(10s);

    // Its next boot has no checkpoint, and reports that.
    report_verdicts[3] = Verdict::kDeliver;
    scenario.GetMachine(3).disk().options().sync_latency = 3600s;
    scenario.RestartWithEmptyDisk(3);
    scenario.world().RunFor(2s);

    report_verdicts[3] = Verdict::kDrop;
    if (restarts_leader) {
      scenario.GetMachine(0).Crash();
      scenario.GetMachine(0).Start();
    }
    scenario.world().RunFor(3s);
    scenario.world().network().ReleaseHeldMessages();
    scenario.world().RunFor(3s);
    EXPECT_LT(scenario.monitor().status().bounds.truncated_version, version)
        << "restarts_leader=" << restarts_leader;
  }
}

TEST(RecoveryTest, StatusIsNotHealthyRightAfterALogMemberDies) {
  Scenario scenario(MakeScenarioConfig(ChooseRoles(3)));
  const NodeId leader = scenario.monitor().status().leader;
  scenario.GetMachine((leader + 1) % 3).Crash();
  const Result<ClusterStatus> status =
      scenario.Await<ClusterStatus>([&](Callback<ClusterStatus> callback) {
        scenario.client().GetStatus(leader, std::move(callback));
      });
  ASSERT_TRUE(status);
  EXPECT_FALSE(status->is_healthy);
}

TEST(RecoveryTest, MemberThatNeverStoredAnEntryDoesNotCountAsDamaged) {
  SetMinimumSeverity(Severity::kOff);
  TestBed bed(1, MakeScenarioConfig(MakeSeparateRoles(3, 1, 1)));
  SimulatedCluster& cluster = bed.cluster();
  // Node 0 leads, as its clock is the fastest. Node 2 votes, and receives nothing after that.
  cluster.GetMachine(0).SetClockRate(kMaxClockRate);
  cluster.SetMessageFilter([](const Envelope& envelope) {
    const bool is_append = envelope.message.log().raft().has_append_request();
    return is_append && envelope.destination.node == 2 ? Verdict::kDrop : Verdict::kDeliver;
  });
  bed.Start();
  GraphGenerator generator(cluster.random(), {});
  const Version version = bed.CommitUpdates(generator.DrawImport());

  // Node 0 stores an entry that no other member has, and then finds its log corrupt.
  bed.client().Isolate({0});
  bed.client().Write(0, bed.client().history().AddRequest(generator.DrawUpdates()),
                     kIgnoreResponse);
  bed.world().RunFor(20ms);
  for (const NodeId node : {0, 1, 2}) cluster.GetMachine(node).CutPower();
  Disk& disk = cluster.GetMachine(0).disk();
  disk.FlipBit(ServiceKind::kLog, GetSegmentName(1), 1000);

  cluster.SetMessageFilter(nullptr);
  bed.client().HealNetwork();
  cluster.StartAllNodes();
  EXPECT_EQ(bed.ReadTree().version, version);
}

TEST(RecoveryTest, LostForestIsRecomputedFromShards) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(3, 2, 4)));
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(20));
  scenario.CommitRandomRequests(5);
  const TreeSnapshot tree = scenario.ReadTree();
  ASSERT_FALSE(tree.links.empty());

  scenario.RestartWithEmptyDisk(3);
  scenario.RestartWithEmptyDisk(4);
  EXPECT_EQ(scenario.ReadTree().links, tree.links);
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(20));
  scenario.CheckAllLinks();
}

TEST(RecoveryTest, SlotLoadsAlthoughItsCellHasLessHistoryThanItsLabelSource) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 4, 4));
  config.options.replacement_timeout = 3600s;
  Scenario scenario(config);
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(20));
  // Node 4 leads no cell, and supplies the labels of node 8. Both keep their old checkpoints.
  for (const NodeId node : {4, 8}) scenario.GetMachine(node).Crash();
  for (int index = 0; index < 5; ++index) scenario.StartWrites(0, 1);
  scenario.world().RunFor(3 * config.options.checkpoint_interval);

  for (const NodeId node : {1, 2, 3}) scenario.GetMachine(node).Crash();
  for (const NodeId node : {1, 2, 3, 4}) scenario.GetMachine(node).Start();
  scenario.world().RunFor(2s);
  scenario.GetMachine(8).Start();
  scenario.WaitUntilHealthy();
  scenario.CheckAllLinks();
}

TEST(RecoveryTest, PeerCheckpointAheadOfTheLogIsNotLoaded) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 2, 1)));
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
  Machine& log_machine = scenario.GetMachine(0);
  const DiskImage old_image = log_machine.disk().TakeSnapshot();
  const Version lost_version = scenario.CommitRandomRequests(5);
  scenario.WaitUntilTruncated(lost_version);

  // The log loses its end, as in an offline recovery, and node 2 still offers its checkpoint.
  log_machine.Crash();
  log_machine.disk().Restore(old_image);
  log_machine.Start();
  scenario.RestartWithEmptyDisk(1);
  scenario.world().RunFor(2s);
  EXPECT_EQ(GetErrorCode(scenario.Await<QueryResults>([&](const Callback<QueryResults>& callback) {
              scenario.cluster().Call<QueryResults>(
                  1,
                  [&](Node& node, const auto& respond) {
                    const auto results =
                        node.TryAnswerQueries({}, lost_version, scenario.GetMachine(1).GetTime());
                    results ? respond(*results) : respond(Error{wire::UNAVAILABLE});
                  },
                  callback);
            })),
            wire::UNAVAILABLE);
}

TEST(RecoveryTest, StatusIsNotHealthyUntilInheritedBacklogIsReadable) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 1));
  config.options.max_epoch_updates = 1;
  config.options.burst_backlog_epochs = 1'000'000;  // All writes are admitted.
  Scenario scenario(config);
  scenario.world().network().options().max_latency = 10ms;
  scenario.StartWrites(0, 500);
  scenario.world().RunFor(200ms);
  scenario.GetMachine(0).Crash();
  scenario.GetMachine(0).Start();
  scenario.WaitUntilHealthy();
  EXPECT_TRUE(scenario.Export(1));
}

TEST(RecoveryTest, ReplicaThatKeepsReloadingStillReleasesTheLog) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 2));
  config.options.history_bytes = 1;
  config.options.min_history_duration = {};
  config.options.checkpoint_interval = 3s;
  Scenario scenario(config);
  for (int round = 0; round < 10; ++round) {
    // The node misses more epochs than its cell retains.
    scenario.GetMachine(3).Pause();
    for (int epoch = 0; epoch < 5; ++epoch) {
      scenario.CommitRandomRequests(1);
      scenario.ReadTree();
    }
    scenario.GetMachine(3).Resume();
    scenario.world().RunFor(1s);
  }
  EXPECT_GT(scenario.monitor().status().bounds.truncated_version, Version(0));
}

TEST(RecoveryTest, DeadReplicasAreReplacedAndReleaseTheLog) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 2, 6));
  config.options.replacement_timeout = 3s;
  Scenario scenario(config);
  // These are both forest nodes and all home nodes of slot 0.
  for (const NodeId node : {1, 2, 3, 4, 5}) {
    scenario.GetMachine(node).Crash();
    scenario.WaitUntilTruncated(scenario.CommitRandomRequests(10));
    scenario.WaitUntilHealthy();
  }
  EXPECT_EQ(scenario.monitor().GetServiceState(3, "shard"), "unreachable");
  EXPECT_TRUE(scenario.monitor().status().is_healthy);
  scenario.CheckAllLinks();
}

TEST(RecoveryTest, FaultModelDamagesOnlyOneReplicaOfAReducedSlot) {
  ClusterConfig config = MakeScenarioConfig(std::vector(3, NodeRoles{true, true, true}));
  config.options.replacement_timeout = 1500ms;
  const std::vector services = {ServiceKind::kShard};
  // The seed determines whether the follower gets the placement from its log or a report reply.
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    Scenario scenario(config, seed);
    scenario.GetMachine(2).Crash();
    scenario.WaitUntilTruncated(scenario.CommitRandomRequests(10));
    ASSERT_EQ(scenario.cluster().GetPlacement().slots(0).nodes_size(), 2) << "seed=" << seed;
    FaultModel fault_model(scenario.client(), scenario.monitor());
    EXPECT_TRUE(fault_model.TryBeginDamage(1, services)) << "seed=" << seed;
    EXPECT_FALSE(fault_model.TryBeginDamage(0, services)) << "seed=" << seed;
  }
}

TEST(RecoveryTest, ReadReplicaTakesTheJobOfALostCellBeforeItIsReplaced) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 5, 4));
  config.options.replacement_timeout = 15s;
  Scenario scenario(config);
  const auto list_serving_cells = [&] {
    std::vector<NodeId> cells;
    for (const ServiceStatus& service : scenario.monitor().status().services) {
      for (const auto& [name, value] : service.metrics) {
        if (service.state == "serving" && name == "is_cell" && value == 1)
          cells.push_back(service.node);
      }
    }
    return cells;
  };
  ASSERT_EQ(list_serving_cells(), (std::vector<NodeId>{1, 2, 3}));
  scenario.GetMachine(2).Crash();
  scenario.world().RunFor(8s);
  EXPECT_EQ(list_serving_cells(), (std::vector<NodeId>{1, 3, 4}));

  // The substitute on a shard node gets no job.
  scenario.WaitUntilHealthy();
  scenario.world().RunFor(5s);
  EXPECT_EQ(list_serving_cells(), (std::vector<NodeId>{1, 3, 4}));
  scenario.CheckAllLinks();
}

TEST(RecoveryTest, OutdatedCheckpointIsKeptWhileItIsTheLastCopy) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 1)));
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(10));
  Machine& shard = scenario.GetMachine(2);
  const DiskImage old_image = shard.disk().TakeSnapshot();
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(10));
  shard.Crash();
  shard.disk().Restore(old_image);
  shard.Start();
  scenario.world().RunFor(5s);
  EXPECT_FALSE(scenario.monitor().status().is_available);
  EXPECT_NE(shard.disk().OpenDirectory(ServiceKind::kShard)->OpenFile("slot-0.checkpoint"),
            nullptr);
}

TEST(RecoveryTest, ClusterStaysAvailableDuringAPlacementChange) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 2, 4));
  config.options.replacement_timeout = 3s;
  Scenario scenario(config);
  scenario.GetMachine(3).Crash();
  EXPECT_FALSE(
      scenario.world().RunUntil([&] { return !scenario.monitor().status().is_available; }, 6s));
  EXPECT_TRUE(scenario.monitor().status().is_healthy);
}

TEST(RecoveryTest, ReplacedNodeGetsItsReplicasBack) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 4));
  config.options.replacement_timeout = 3s;
  Scenario scenario(config);
  scenario.GetMachine(2).Crash();
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(10));
  scenario.GetMachine(2).Start();
  EXPECT_TRUE(scenario.world().RunUntil(
      [&] { return scenario.monitor().GetServiceState(2, "shard") == "serving"; }, 10s));
  scenario.CheckAllLinks();
}

}  // namespace
}  // namespace spantree::sim
