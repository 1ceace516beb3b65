// Exhausted resources refuse writes before they are stored, and only while they are exhausted.
#include <gmock/gmock.h>

#include "cluster/topology/sizing.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

TEST(BackpressureTest, FullDiskRefusesWritesAndKeepsServingReads) {
  Scenario scenario(MakeScenarioConfig(ChooseRoles(3)));
  scenario.WaitUntilTruncated(scenario.client().floor());
  for (NodeId node = 0; node < 3; ++node) {
    Disk& disk = scenario.GetMachine(node).disk();
    disk.options().capacity_bytes =
        disk.GetUsedBytes() + scenario.cluster().config().options.log.min_free_disk_bytes / 2;
  }
  scenario.world().RunFor(2s);
  for (NodeId node = 0; node < 3; ++node) {
    EXPECT_EQ(GetErrorCode(scenario.WriteOnce(node, scenario.generator().DrawUpdates())),
              wire::DISK_FULL);
    EXPECT_TRUE(scenario.Export(node));
  }

  for (NodeId node = 0; node < 3; ++node) scenario.GetMachine(node).disk().options() = {};
  scenario.CheckAllLinks();
}

TEST(BackpressureTest, FullMemoryRefusesPutsAndAcceptsDeletes) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 3)));
  scenario.GetMachine(3).SetMemoryUtilization(0.95);
  scenario.world().RunFor(1s);
  const Result<VersionRange> refusal = scenario.WriteOnce(0, scenario.generator().DrawImport());
  ASSERT_EQ(GetErrorCode(refusal), wire::MEMORY_FULL);
  EXPECT_THAT(refusal.error().message, testing::HasSubstr("node 3"));
  scenario.CheckAllLinks();

  scenario.GetMachine(3).SetMemoryUtilization(0.5);
  scenario.world().RunFor(1s);
  EXPECT_TRUE(scenario.WriteOnce(0, scenario.generator().DrawImport()));
}

TEST(BackpressureTest, ReplicasReserveTheMemoryOfARebuild) {
  constexpr uint64_t kLinkCount = 10;
  constexpr uint64_t kEpochBytes = GetEpochReserveBytes(ServiceKind::kForest, uint64_t{4} << 30);
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 1));
  config.options.history_bytes = 0;
  Scenario scenario(config);
  const Machine& forest = scenario.GetMachine(1);
  const Machine& shard = scenario.GetMachine(2);
  scenario.CheckAllLinks();
  scenario.world().RunFor(2s);
  EXPECT_EQ(forest.GetPeakArrayBytes(ServiceKind::kForest), kEpochBytes);
  // CheckAllLinks deletes all links except self-loops.
  const uint64_t self_loop_bytes = shard.GetPeakArrayBytes(ServiceKind::kShard);

  for (uint64_t id = 1000; id < 1000 + kLinkCount; ++id) {
    scenario.CommitUpdates({Update::MakePut({LinkId(id), SiteId(id), SiteId(id + 1), Cost()})});
  }
  scenario.world().RunFor(2s);
  EXPECT_EQ(forest.GetPeakArrayBytes(ServiceKind::kForest),
            kEpochBytes + (kLinkCount + 1) * kMemoryBytesPerSite);
  EXPECT_EQ(shard.GetPeakArrayBytes(ServiceKind::kShard),
            self_loop_bytes + kLinkCount * (kArrayBytesPerLink + kCompactionBytesPerLink));
}

TEST(BackpressureTest, ShardReservesItsSlotsBeforeItHasLoadedThem) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 3)), /*seed=*/1,
                    {.link_count = 3000});
  const Machine& shard = scenario.GetMachine(4);
  const auto get_reserved_bytes = [&] {
    scenario.world().RunFor(2s);
    return shard.GetPeakArrayBytes(ServiceKind::kShard) -
           GetEpochReserveBytes(ServiceKind::kShard, uint64_t{4} << 30);
  };
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(1));
  const uint64_t loaded_bytes = get_reserved_bytes();
  ASSERT_GT(loaded_bytes, 1000 * kArrayBytesPerLink);

  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    return envelope.message.checkpoint().has_chunk() ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.RestartWithEmptyDisk(4);
  scenario.WaitUntil("node 4 reports its loads", [&] {
    return scenario.monitor().GetServiceState(4, "shard") == "recovering";
  });
  EXPECT_NEAR(get_reserved_bytes(), loaded_bytes, 0.05 * loaded_bytes);
}

TEST(BackpressureTest, ShardReservesForAnEpochOnlyWithoutAForestReplica) {
  const auto measure_reserved_bytes = [](const std::vector<NodeRoles>& roles) {
    Scenario scenario(MakeScenarioConfig(roles));
    scenario.world().RunFor(2s);
    return scenario.GetMachine(roles.size() - 1).GetPeakArrayBytes(ServiceKind::kShard);
  };
  const uint64_t link_bytes =
      measure_reserved_bytes({{.log = true, .forest = true, .shard = true}});
  EXPECT_EQ(measure_reserved_bytes(MakeSeparateRoles(1, 1, 1)),
            link_bytes + GetEpochReserveBytes(ServiceKind::kShard, uint64_t{4} << 30));
}

TEST(BackpressureTest, ForestReservesTheUnusedPartOfItsHistory) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 1)));
  const auto get_reserved_bytes = [&] {
    scenario.world().RunFor(1s);
    return scenario.GetMachine(1).GetPeakArrayBytes(ServiceKind::kForest) -
           GetEpochReserveBytes(ServiceKind::kForest, uint64_t{4} << 30);
  };
  const uint64_t initial_bytes = get_reserved_bytes();
  EXPECT_NEAR(initial_bytes, ClusterOptions().history_bytes, 100'000);
  scenario.CommitUpdates(std::vector(50'000, Update::MakeDelete(LinkId(1000))));
  EXPECT_LT(get_reserved_bytes(), initial_bytes - 50'000 * sizeof(LinkId));
}

void CheckEndOfOutdatedExport(double max_utilization,
                              const std::function<void(Machine&)>& fill_memory) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 1));
  config.options.links_per_export_page = 1;
  config.options.max_memory_utilization = max_utilization;
  Scenario scenario(std::move(config));
  const auto read_page = [&](std::optional<ExportCursor> cursor) {
    return scenario.Await<ExportPage>([&](const Callback<ExportPage>& callback) {
      const auto call_api = [cursor](Node& node, const auto& respond) {
        cursor ? node.GetApi().ContinueExport(*cursor, respond)
               : node.GetApi().StartExport(std::nullopt, respond);
      };
      scenario.cluster().Call<ExportPage>(0, call_api, callback);
    });
  };
  const std::optional<ExportCursor> old_cursor = read_page(std::nullopt)->next;
  scenario.CommitRandomRequests(200);  // Their changes outnumber the sites, which forces a rebuild.
  scenario.world().RunFor(10s);
  const std::optional<ExportCursor> current_cursor = read_page(std::nullopt)->next;
  ASSERT_TRUE(old_cursor && current_cursor);
  EXPECT_TRUE(read_page(old_cursor));

  fill_memory(scenario.GetMachine(1));
  scenario.world().RunFor(1s);
  EXPECT_EQ(GetErrorCode(read_page(old_cursor)), wire::UNAVAILABLE);
  EXPECT_TRUE(read_page(current_cursor));
}

TEST(BackpressureTest, ExportOfASupersededBaseEndsWhenMemoryIsFull) {
  CheckEndOfOutdatedExport(0.9, [](Machine& forest) { forest.SetMemoryUtilization(0.95); });
}

// The node is exactly at its threshold, so it is not full.
TEST(BackpressureTest, ExportOfASupersededBaseEndsIfTheNextRebuildWouldNotFit) {
  CheckEndOfOutdatedExport(1, [](Machine& forest) {
    forest.SetMemoryUtilization(1);
    forest.SetResidentArrayBytes(forest.GetPeakArrayBytes(ServiceKind::kForest));
  });
}

TEST(BackpressureTest, ExcessQueryBatchesAreRefusedInsteadOfDelayingEpochs) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 1)));
  const Version version = scenario.ReadTree().version;
  // All batches arrive at the same time.
  scenario.world().network().options() = {.min_latency = 1ms, .max_latency = 1ms};
  const auto send_batches = [&](size_t batch_count) {
    std::vector<std::optional<wire::ErrorCode>> codes;
    for (size_t index = 0; index < batch_count; ++index) {
      scenario.cluster().Call<QueryResults>(
          0,
          [version](Node& node, const auto& respond) {
            node.GetApi().AnswerQueries(std::vector<Query>(100'000, InTreeQuery{}), version,
                                        respond);
          },
          [&](const Result<QueryResults>& results) { codes.push_back(GetErrorCode(results)); });
    }
    scenario.WaitUntil("all batches complete", [&] { return codes.size() == batch_count; });
    return codes;
  };
  EXPECT_THAT(send_batches(8), testing::IsSupersetOf(std::vector<std::optional<wire::ErrorCode>>{
                                   std::nullopt, wire::OVERLOADED}));
  EXPECT_THAT(send_batches(2), testing::Each(std::nullopt));
}

TEST(BackpressureTest, LinearizableReadDoesNotWaitForUnacknowledgedBacklog) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 1)));
  const Version version = scenario.ReadTree().version;
  scenario.GetMachine(2).Pause();
  ASSERT_EQ(GetErrorCode(scenario.WriteOnce(0, scenario.generator().DrawImport())),
            wire::OUTCOME_UNKNOWN);
  const Result<TreeSnapshot> tree = scenario.Export(0);
  ASSERT_TRUE(tree) << tree.error().message;
  EXPECT_EQ(tree->version, version);
}

TEST(BackpressureTest, AcknowledgedWritesStayFreshWhenEpochsAreSmall) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 1));
  config.options.max_epoch_updates = 1;
  config.options.burst_backlog_epochs = 1'000'000;  // All writes are admitted.
  Scenario scenario(config);
  scenario.world().network().options().max_latency = 10ms;
  scenario.StartWrites(0, 500);
  scenario.world().RunFor(200ms);
  const Version acknowledged_version = scenario.client().floor();
  scenario.world().RunFor(2s);
  EXPECT_GE(scenario.Export(0, Version(0))->version, acknowledged_version);
}

TEST(BackpressureTest, BacklogOfALongOverloadDrainsWithinSeconds) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 1));
  config.options.max_epoch_updates = 1;
  Scenario scenario(config);
  scenario.world().network().options().max_latency = 20ms;
  // 100 requests/s for 40 s are several times what the epochs take.
  for (int round = 0; round < 400; ++round) {
    scenario.StartWrites(0, 10);
    scenario.world().RunFor(100ms);
  }
  const LogBounds& bounds = scenario.monitor().status().bounds;
  EXPECT_GT(bounds.last_version - bounds.last_epoch_version, 100);
  scenario.world().RunFor(12s);
  EXPECT_EQ(bounds.last_version - bounds.last_epoch_version, 0);
}

TEST(BackpressureTest, OverloadCausesNoUnknownOutcome) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 1));
  config.options.max_epoch_updates = 1;
  Scenario scenario(config);
  scenario.world().network().options().max_latency = 20ms;
  std::map<std::optional<wire::ErrorCode>, int> counts;
  // 100 requests/s for 20 s are several times what the epochs take.
  for (int request = 0; request < 2000; ++request) {
    scenario.client().Write(
        0, scenario.client().history().AddRequest(scenario.generator().DrawUpdates()),
        [&](const Result<VersionRange>& versions) { ++counts[GetErrorCode(versions)]; });
    scenario.world().RunFor(10ms);
  }
  scenario.world().RunFor(5s);
  EXPECT_GT(counts[std::nullopt], 100);
  EXPECT_GT(counts[wire::OVERLOADED], 1000);
  EXPECT_EQ(counts[wire::OUTCOME_UNKNOWN], 0);
}

TEST(BackpressureTest, StalledEpochsRefuseWrites) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 1));
  config.options.log.max_backlog_updates = 100;
  Scenario scenario(config);
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    return envelope.message.cluster().has_slot_result() ? Verdict::kDrop : Verdict::kDeliver;
  });
  // Two imports fill the backlog, whether or not they are acknowledged.
  for (int i = 0; i < 2; ++i) scenario.WriteOnce(0, scenario.generator().DrawImport());
  EXPECT_EQ(GetErrorCode(scenario.WriteOnce(0, scenario.generator().DrawImport())),
            wire::OVERLOADED);

  scenario.cluster().SetMessageFilter(nullptr);
  scenario.CheckAllLinks();
}

}  // namespace
}  // namespace spantree::sim
