// A bulk run becomes visible in one epoch, exactly, and yields to ordinary writers.
#include <gtest/gtest.h>

#include "cluster/topology/sizing.h"
#include "io/checkpoint_file.h"
#include "simulator/offline_recovery.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""s;

constexpr NodeId kFirstForest = 3;
constexpr NodeId kFirstShard = 6;
constexpr NodeId kNodeCount = 10;

ClusterConfig MakeBulkConfig() {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(3, 3, 4));
  config.options.min_bulk_batch_updates = 10;
  config.options.bulk_idle_timeout = 10s;
  return config;
}

template <class Value>
Value GetValue(const Result<Value>& result) {
  SPANTREE_CHECK(result.has_value(), "{}", result.error().message);
  return *result;
}

class BulkScenario : public Scenario {
 public:
  explicit BulkScenario(ClusterConfig config = MakeBulkConfig()) : Scenario(std::move(config)) {
    world().RunFor(cluster().config().options.log.bulk_quiet_time);
  }

  Version StorePuts(std::vector<Update> puts, BulkRole role = BulkRole::kContinuation) {
    const RequestId id = client().history().AddRequest(std::move(puts), {}, 0, role);
    return GetValue(Write(0, id)).last;
  }

  Version StoreNewLinks(int request_count) {
    Version version;
    for (int i = 0; i < request_count; ++i) version = StorePuts(generator().DrawPuts(0));
    return version;
  }

  Version EndRun() { return StorePuts(generator().DrawPuts(0), BulkRole::kEnd); }

  void WaitUntilVisible(Version version, Duration timeout = 5s) {
    WaitUntil(
        "the run is visible",
        [&] { return monitor().status().bounds.last_epoch_version >= version; }, timeout);
  }

  uint64_t CountEpochs() {
    world().RunFor(1s);
    return monitor().status().bounds.last_epoch.value;
  }
};

TEST(BulkRunTest, IsInvisibleUntilItEndsAndTakesOneEpoch) {
  BulkScenario scenario;
  const uint64_t epoch_count = scenario.CountEpochs();
  const Version base_version = scenario.ReadTree().version;
  scenario.StoreNewLinks(40);
  scenario.world().RunFor(1s);
  EXPECT_EQ(scenario.ReadTree().version, base_version);

  const Version version = scenario.EndRun();
  scenario.WaitUntilVisible(version, 1s);
  EXPECT_EQ(scenario.ReadTree().version, version);
  EXPECT_EQ(scenario.CountEpochs(), epoch_count + 1);
  scenario.CheckAllLinks();
}

TEST(BulkRunTest, OpenRunEndsAtTheVersionGapOfAForcedRecovery) {
  BulkScenario scenario;
  const Version version = scenario.StoreNewLinks(20);
  scenario.world().RunFor(1s);
  for (const NodeId node : {0, 1, 2}) scenario.GetMachine(node).CutPower();
  std::set<NodeId> survivors;
  for (NodeId node = 0; node < scenario.cluster().GetNodeCount(); ++node) survivors.insert(node);
  survivors.erase(2);
  RecoverNodes(scenario.cluster(), survivors);
  EXPECT_GT(scenario.ReadTree().version, version);
  scenario.CommitRandomRequests(2);
  scenario.CheckAllLinks();
}

TEST(BulkRunTest, RecoveryKeepsARunWhoseDeltaOnlyLostMembersHave) {
  BulkScenario scenario;
  scenario.WaitUntilTruncated(scenario.ReadTree().version);
  scenario.world().RunFor(1s);
  const NodeId follower = (scenario.monitor().status().leader + 1) % 3;
  const Version version = scenario.StoreNewLinks(20);
  scenario.world().RunFor(1s);
  scenario.GetMachine(follower).Crash();
  scenario.WaitUntilVisible(version, kProgressTimeout);
  scenario.WaitUntilTruncated(version);
  std::set<NodeId> survivors = {follower};
  for (NodeId node = kFirstForest; node < kNodeCount; ++node) survivors.insert(node);
  for (const NodeId node : {0, 1, 2}) scenario.GetMachine(node).CutPower();
  const wire::RecoveryPlan plan = RecoverNodes(scenario.cluster(), survivors);
  EXPECT_TRUE(plan.rebuilds_forest());
  EXPECT_FALSE(plan.has_catalog_version());
  scenario.CommitRandomRequests(2);
  scenario.CheckAllLinks();
}

TEST(BulkRunTest, NodeIsNotReadyOnSlotReportsFromBeforeTheRun) {
  BulkScenario scenario;
  const auto check_readiness = [&] {
    return GetErrorCode(scenario.Await<Version>([&](auto callback) {
      scenario.client().CheckReadiness(kFirstShard, std::move(callback));
    }));
  };
  scenario.StoreNewLinks(10);
  ASSERT_EQ(check_readiness(), std::nullopt);
  // The slots go on reporting that they serve until a cell tells them to reload.
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    return envelope.message.cluster().has_work_reply() ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.WaitUntilVisible(scenario.EndRun());
  EXPECT_EQ(check_readiness(), wire::UNAVAILABLE);
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.world().RunFor(5s);
  EXPECT_EQ(check_readiness(), std::nullopt);
}

TEST(BulkRunTest, CellOfALargeClusterCommitsIfServingCandidatesDoNot) {
  ClusterConfig config = MakeBulkConfig();
  config.nodes = MakeSeparateRoles(3, 5, 4);
  config.options.max_direct_node_count = 0;
  BulkScenario scenario(std::move(config));
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    const bool is_from_candidate = envelope.sender.node >= kFirstForest + 3;
    const bool is_lost = is_from_candidate && envelope.message.cluster().has_staging_request();
    return is_lost ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.StoreNewLinks(10);
  scenario.WaitUntilVisible(scenario.EndRun());
  scenario.CheckAllLinks();
}

TEST(BulkRunTest, CandidateOfALargeClusterCommitsALongerRunThanTheCellsHave) {
  ClusterConfig config = MakeBulkConfig();
  config.nodes = MakeSeparateRoles(3, 4, 4);
  config.options.max_direct_node_count = 0;
  BulkScenario scenario(std::move(config));
  const auto store_parallel_link = [&](uint64_t id, int64_t cost) {
    scenario.StorePuts({Update::MakePut({.id = LinkId(id),
                                         .site_a = SiteId(900'001),
                                         .site_b = SiteId(900'002),
                                         .cost = Cost::FromDecimal(cost)})});
    scenario.StoreNewLinks(20);
  };
  // The second put ends the cells' run. In the candidate's single batch, the third displaces it.
  Machine& candidate = scenario.GetMachine(kFirstForest + 3);
  candidate.Pause();
  store_parallel_link(900'001, 5);
  store_parallel_link(900'001, 9);
  store_parallel_link(900'002, 1);
  const Version version = scenario.EndRun();
  candidate.Resume();
  scenario.WaitUntilVisible(version, kProgressTimeout);
  scenario.CheckAllLinks();
}

TEST(BulkRunTest, LogIsTruncatedBeforeTheSlotsAreLabelled) {
  BulkScenario scenario;
  scenario.StoreNewLinks(20);
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    return envelope.message.cluster().has_label_request() ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.WaitUntilTruncated(scenario.EndRun());
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.CheckAllLinks();
}

TEST(BulkRunTest, ReplicasOfASlotShareTheirLabelsButDoNotNeedTo) {
  const auto measure_label_bytes = [](Verdict shared_labels_verdict) {
    ClusterConfig config = MakeBulkConfig();
    config.options.links_per_checkpoint_block = 4;
    BulkScenario scenario(std::move(config));
    std::vector<Update> puts;
    puts.reserve(1000);
    for (uint64_t index = 0; index < 1000; ++index) {
      puts.push_back(Update::MakePut({LinkId(900'000 + index), SiteId(MixBits(index) % 100),
                                      SiteId(index % 100), Cost::FromDecimal(index % 7)}));
    }
    scenario.StorePuts(puts);
    scenario.world().RunFor(1s);  // A replica that has not heard of the run reads the log instead.
    size_t byte_count = 0;
    scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
      const wire::ClusterMessage& message = envelope.message.cluster();
      byte_count += message.label_reply().labels().size();
      return message.has_shared_labels() ? shared_labels_verdict : Verdict::kDeliver;
    });
    scenario.WaitUntilVisible(scenario.EndRun());
    scenario.WaitUntilHealthy();
    scenario.cluster().SetMessageFilter(nullptr);
    scenario.CheckAllLinks();
    return byte_count;
  };
  EXPECT_LT(2 * measure_label_bytes(Verdict::kDeliver), measure_label_bytes(Verdict::kDrop));
}

// With the run's puts in it, the file would no longer be checked against the tree.
TEST(BulkRunTest, WrongEmptyCheckpointDoesNotBecomeTheBaseOfTheNextOne) {
  ClusterConfig config = MakeBulkConfig();
  config.options.replacement_timeout = 600s;
  BulkScenario scenario(std::move(config));
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(1));
  const NodeId node = scenario.cluster().GetPlacement().slots(0).nodes(0);
  const std::string name = "slot-0.checkpoint";
  scenario.GetMachine(node).Crash();
  const auto files = scenario.GetMachine(node).disk().OpenDirectory(ServiceKind::kShard);
  const auto reader = CheckpointReader::Open(*files, name);
  WriteCheckpoint(*files, name, reader->header(), [](const BlockSink&) {}, reader->history());
  size_t shared_label_count = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    if (envelope.sender.node != node) return Verdict::kDeliver;
    shared_label_count += envelope.message.cluster().shared_labels().slot() == Slot(0, 4).value;
    return envelope.message.has_checkpoint() ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.GetMachine(node).Start();
  scenario.world().RunFor(scenario.cluster().config().options.log.bulk_quiet_time);
  scenario.StoreNewLinks(20);
  scenario.world().RunFor(2s);
  scenario.WaitUntilVisible(scenario.EndRun());
  scenario.world().RunFor(30s);
  EXPECT_FALSE(CheckpointReader::Open(*files, name)->ReadBlock());
  EXPECT_EQ(shared_label_count, 0);

  scenario.cluster().SetMessageFilter(nullptr);
  scenario.WaitUntilHealthy();
  scenario.CheckAllLinks();
}

TEST(BulkRunTest, EndsWhenItsClientStops) {
  BulkScenario scenario;
  scenario.WaitUntilVisible(scenario.StoreNewLinks(10), 11s);
  scenario.CheckAllLinks();
}

TEST(BulkRunTest, OrdinaryWriteEndsItAndPreventsTheNext) {
  ClusterConfig config = MakeBulkConfig();
  config.options.log.max_backlog_updates = 20;
  BulkScenario scenario(std::move(config));
  const SessionId session = GetValue(scenario.Await<SessionId>(
      [&](auto callback) { scenario.client().CreateSession(0, std::move(callback)); }));
  scenario.StoreNewLinks(20);
  const RequestId id =
      scenario.client().history().AddRequest(scenario.generator().DrawUpdates(), session, 1);
  const Version version = GetValue(scenario.Write(0, id)).last;
  EXPECT_TRUE(scenario.Export(0, version));

  scenario.WaitUntilTruncated(version);
  scenario.world().RunFor(5s);
  scenario.WaitUntilVisible(scenario.StoreNewLinks(1), 1s);

  scenario.WaitUntilTruncated(scenario.ReadTree().version);
  Machine& leader = scenario.GetMachine(scenario.monitor().status().leader);
  leader.Crash();
  leader.Start();
  scenario.world().RunFor(5s);
  scenario.WaitUntilVisible(scenario.StoreNewLinks(1), 1s);
  scenario.CheckAllLinks();
}

TEST(BulkRunTest, ContinuesWithAnotherRunAfterItsSizeLimit) {
  ClusterConfig config = MakeBulkConfig();
  config.options.log.max_bulk_run_updates = 1;  // Each run has two requests.
  BulkScenario scenario(std::move(config));
  const uint64_t epoch_count = scenario.CountEpochs();
  for (int run_index = 0; run_index < 3; ++run_index) {
    const Version version = scenario.StoreNewLinks(2);
    const RequestId id = scenario.client().history().AddRequest(scenario.generator().DrawPuts(0),
                                                                {}, 0, BulkRole::kContinuation);
    const Result<VersionRange> result = scenario.Write(0, id);
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, wire::OVERLOADED);
    scenario.WaitUntilTruncated(version);
  }
  EXPECT_EQ(scenario.CountEpochs(), epoch_count + 3);
  scenario.CheckAllLinks();
}

TEST(BulkRunTest, NextRunDoesNotAwaitANodeThatRestartsBeforeEachCheckpoint) {
  ClusterConfig config = MakeBulkConfig();
  config.options.log.max_bulk_run_updates = 1;  // Each run has two requests.
  config.options.replacement_timeout = 12s;
  config.options.checkpoint_interval = 1000s;
  BulkScenario scenario(std::move(config));
  scenario.AddNode(NodeRoles{.shard = true});
  scenario.WaitUntilSettled();
  const Version version = scenario.StoreNewLinks(2);
  for (int restart_count = 0; restart_count < 20; ++restart_count) {
    scenario.GetMachine(kFirstShard).Crash();
    if (restart_count == 0) scenario.WaitUntilVisible(version);
    scenario.GetMachine(kFirstShard).Start();
    scenario.world().RunFor(3s);
  }
  EXPECT_GE(scenario.monitor().status().bounds.truncated_version, version);
  scenario.CheckAllLinks();
}

TEST(BulkRunTest, EndsBeforeItFillsTheDiskOfTheLog) {
  BulkScenario scenario;
  scenario.StoreNewLinks(5);
  const uint64_t min_free_bytes = scenario.cluster().config().options.log.min_free_disk_bytes;
  for (NodeId node = 0; node < kFirstForest; ++node) {
    Disk& disk = scenario.GetMachine(node).disk();
    disk.options().capacity_bytes = disk.GetUsedBytes() + 2 * min_free_bytes - 1;
  }
  scenario.WaitUntilVisible(scenario.StoreNewLinks(1));
  scenario.CheckAllLinks();
}

TEST(BulkRunTest, RefusesPutsThatAShardCouldStageButNotLoad) {
  BulkScenario scenario;
  scenario.GetMachine(kFirstShard)
      .SetMemoryUtilization(scenario.cluster().config().options.max_memory_utilization);
  scenario.world().RunFor(1s);
  scenario.StoreNewLinks(5);
  scenario.world().RunFor(2s);
  EXPECT_EQ(GetErrorCode(scenario.WriteOnce(0, scenario.generator().DrawImport())),
            wire::MEMORY_FULL);
}

TEST(BulkRunTest, RunsAheadOfAPausedReplicaOnlyAsFarAsItsMemoryAllows) {
  for (const NodeId node : {1, 2}) {
    ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 1));
    config.options.bulk_idle_timeout = 100s;
    config.options.log.max_backlog_updates = 20;
    const double max_utilization = config.options.max_memory_utilization;
    BulkScenario scenario(std::move(config));
    // About 43,000 bytes are free.
    scenario.GetMachine(node).SetMemoryUtilization(max_utilization - 1e-5);
    scenario.world().RunFor(1s);
    scenario.GetMachine(node).Pause();
    uint64_t put_count = 0;
    const auto try_next_put = [&] {
      const Link link{LinkId(1000 + put_count), SiteId(put_count), SiteId(put_count + 1), Cost()};
      const RequestId id = scenario.client().history().AddRequest({Update::MakePut(link)}, {}, 0,
                                                                  BulkRole::kContinuation);
      const auto error = GetErrorCode(scenario.Write(0, id));
      put_count += error ? 0 : 1;
      return error;
    };
    std::optional<wire::ErrorCode> error;
    while (!error && put_count < 1000) error = try_next_put();
    EXPECT_EQ(error, wire::OVERLOADED);
    EXPECT_LE(put_count * (node == 1 ? 2 * kMemoryBytesPerNewSite : kMemoryBytesPerLink), 44'000);

    scenario.GetMachine(node).SetMemoryUtilization(0.5);
    scenario.GetMachine(node).Resume();
    scenario.world().RunFor(3s);
    EXPECT_EQ(try_next_put(), std::nullopt);
    scenario.WaitUntilVisible(scenario.EndRun());
    scenario.CheckAllLinks();
  }
}

TEST(BulkRunTest, ForestReservesTheMemoryForTheSitesOfAnOpenRun) {
  constexpr uint64_t kPutCount = 1000;
  BulkScenario scenario;
  std::vector<Update> puts;
  for (uint64_t id = 1000; id < 1000 + kPutCount; ++id) {
    puts.push_back(Update::MakePut({LinkId(id), SiteId(id), SiteId(id + 1), Cost()}));
  }
  scenario.StorePuts(puts);
  scenario.world().RunFor(2s);
  EXPECT_GE(scenario.GetMachine(kFirstForest).GetPeakArrayBytes(ServiceKind::kForest),
            kPutCount * kMemoryBytesPerSite);
}

// Stores up to 600,000 puts while one forest replica with `free_bytes` finishes no job. Returns the
// number of puts before the first refusal.
uint64_t StorePutsAheadOfSlowForest(double free_bytes, bool has_new_sites, bool has_slots = false) {
  constexpr uint64_t kPutsPerRequest = 20'000;
  constexpr NodeId kSlowForest = kFirstForest + 2;
  ClusterConfig config = MakeBulkConfig();
  if (has_slots) config.nodes[kSlowForest].shard = true;
  config.options.min_bulk_batch_updates = 1'000'000;
  config.options.log.max_backlog_updates = kPutsPerRequest;
  const double max_utilization = config.options.max_memory_utilization;
  BulkScenario scenario(std::move(config));
  Machine& machine = scenario.GetMachine(kSlowForest);
  machine.SetMemoryUtilization(max_utilization - free_bytes / (uint64_t{4} << 30));
  machine.SetMaxLaneDelay(Lane::kCompute, 1'000'000s);
  uint64_t put_count = 0;
  for (; put_count < 600'000; put_count += kPutsPerRequest) {
    scenario.world().RunFor(1s);
    std::vector<Update> puts;
    for (uint64_t id = 1000 + put_count; puts.size() < kPutsPerRequest; ++id) {
      const uint64_t site = 2 * (has_new_sites ? id : id % 100);
      puts.push_back(Update::MakePut({LinkId(id), SiteId(site), SiteId(site + 1), Cost()}));
    }
    const RequestId id =
        scenario.client().history().AddRequest(std::move(puts), {}, 0, BulkRole::kContinuation);
    if (!scenario.Write(0, id)) break;
  }
  return put_count;
}

TEST(BulkRunTest, SlowForestReplicaDelaysNoPutsBetweenKnownSites) {
  EXPECT_EQ(StorePutsAheadOfSlowForest(/*free_bytes=*/50e6, /*has_new_sites=*/false), 600'000);
}

TEST(BulkRunTest, SlowForestReplicaWithSlotsDelaysNoPutsBetweenKnownSites) {
  EXPECT_EQ(
      StorePutsAheadOfSlowForest(/*free_bytes=*/50e6, /*has_new_sites=*/false, /*has_slots=*/true),
      600'000);
}

TEST(BulkRunTest, SlowForestReplicaLimitsNewSitesToItsFreeMemory) {
  // The limit is checked before each request, so one request can exceed it.
  const uint64_t put_count =
      StorePutsAheadOfSlowForest(/*free_bytes=*/50e6, /*has_new_sites=*/true);
  EXPECT_NEAR(put_count, 50e6 / (2 * kMemoryBytesPerNewSite), 20'000);
}

TEST(BulkRunTest, IdleTimeoutExcludesTheTimeUntilThePutsAreCounted) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 1));
  config.options.bulk_idle_timeout = 3s;
  BulkScenario scenario(std::move(config));
  const uint64_t epoch_count = scenario.CountEpochs();
  Machine& forest = scenario.GetMachine(1);
  const uint64_t array_bytes = forest.GetPeakArrayBytes(ServiceKind::kForest);
  const auto are_sites_counted = [&] {
    return forest.GetPeakArrayBytes(ServiceKind::kForest) != array_bytes;
  };
  forest.SetMaxLaneDelay(Lane::kCompute, 100s);
  scenario.StorePuts(
      {Update::MakePut({LinkId(900'000), SiteId(900'001), SiteId(900'002), Cost()})});
  scenario.world().RunFor(4s);
  ASSERT_FALSE(are_sites_counted());
  forest.SetMaxLaneDelay(Lane::kCompute, std::chrono::milliseconds(1));
  scenario.WaitUntil("the forest has counted the sites", are_sites_counted, 200s);
  scenario.world().RunFor(1s);

  scenario.WaitUntilVisible(scenario.EndRun());
  EXPECT_EQ(scenario.CountEpochs(), epoch_count + 1);
  scenario.CheckAllLinks();
}

TEST(BulkRunTest, FullRunThatReplacesATreeLinkAwaitsNoCheckpoint) {
  ClusterConfig config = MakeBulkConfig();
  config.options.log.max_bulk_run_updates = 1;  // Each run has two requests.
  config.options.checkpoint_interval = 1000s;
  BulkScenario scenario(std::move(config));
  Link link = scenario.ReadTree().links.begin()->second;
  link.cost = Cost::FromDecimal(1000);
  Link bridge{LinkId(1000), SiteId(1000), SiteId(1001), Cost()};
  scenario.StorePuts({Update::MakePut(link), Update::MakePut(bridge)});
  bridge.cost = link.cost;
  const Version version = scenario.StorePuts({Update::MakePut(bridge)});
  scenario.Export(0, version);
  scenario.WaitUntilVisible(scenario.StoreNewLinks(1));
  scenario.CheckAllLinks();
}

TEST(BulkRunTest, ReplacedTreeLinkLeavesTheRestToOrdinaryEpochs) {
  for (const int earlier_request_count : {0, 40}) {
    BulkScenario scenario;
    std::vector<Update> dearer_links;
    for (auto [id, link] : scenario.ReadTree().links) {
      link.cost = Cost::FromDecimal(1000);
      dearer_links.push_back(Update::MakePut(link));
    }
    scenario.StoreNewLinks(earlier_request_count);
    scenario.StorePuts(dearer_links);
    scenario.WaitUntilVisible(scenario.StoreNewLinks(40));
    scenario.CheckAllLinks();
  }
}

TEST(BulkRunTest, SurvivesARestartOfEveryForestAndShard) {
  BulkScenario scenario;
  scenario.StoreNewLinks(20);
  for (NodeId node = kFirstForest; node < kNodeCount; ++node) {
    scenario.GetMachine(node).CutPower();
    scenario.GetMachine(node).Start();
  }
  scenario.StoreNewLinks(20);
  scenario.WaitUntilVisible(scenario.EndRun());
  scenario.CheckAllLinks();
}

TEST(BulkRunTest, CommitsAlthoughTheClocksSlowDownWhileItAwaitsASlot) {
  BulkScenario scenario;
  for (NodeId node = kFirstShard; node < kFirstShard + 3; ++node)
    scenario.GetMachine(node).CutPower();
  scenario.StoreNewLinks(20);
  const Version version = scenario.EndRun();
  scenario.world().RunFor(5s);
  for (NodeId node = kFirstForest; node < kFirstShard; ++node)
    scenario.GetMachine(node).SetClockRate(0.9);
  scenario.world().RunFor(1s);

  scenario.GetMachine(kFirstShard + 2).Start();
  scenario.WaitUntilVisible(version);
  scenario.CheckAllLinks();
}

TEST(BulkRunTest, DoesNotCommitWhileASlotHasNoReplica) {
  BulkScenario scenario;
  const Version base_version = scenario.ReadTree().version;
  for (NodeId node = kFirstShard; node < kFirstShard + 3; ++node)
    scenario.GetMachine(node).CutPower();
  scenario.StoreNewLinks(20);
  const Version version = scenario.EndRun();
  scenario.world().RunFor(5s);
  EXPECT_EQ(scenario.ReadTree().version, base_version);

  scenario.GetMachine(kFirstShard + 2).Start();
  scenario.WaitUntilVisible(version);
  scenario.CheckAllLinks();
}

}  // namespace
}  // namespace spantree::sim
