// Slots split and merge under a checked workload. The final check reads every link.
#include <gmock/gmock.h>

#include "cluster/topology/sizing.h"
#include "cluster/topology/slot_table.h"
#include "io/checkpoint_file.h"
#include "simulator/recovery_scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr std::array<NodeId, 2> kForestNodes = {3, 4};

// True for the first request of a download by a slot replica.
bool OpensSlotCheckpoint(const Envelope& envelope) {
  return envelope.sender.service == ServiceKind::kShard && envelope.message.checkpoint().has_open();
}

// Starts with three slots on three shard nodes, and with a truncated log.
class SlotResizeScenario : public Scenario {
 public:
  explicit SlotResizeScenario(uint64_t seed,
                              const WorkloadOptions& options = {.has_analysis_queries = true},
                              Duration replacement_timeout = 5s,
                              uint32_t protocol_version = GetSupportedProtocols().max_version)
      : Scenario(MakeConfig(replacement_timeout, protocol_version), seed),
        workload_(client(), options) {
    workload_.Start();
    WaitUntilTruncated(client().floor());
  }

  void AddShards(size_t count) {
    while (added_nodes_.size() < count) added_nodes_.push_back(AddNode(NodeRoles{.shard = true}));
  }

  void RemoveAddedShards() {
    wire::AdminRequest request;
    request.set_action(wire::AdminRequest::REMOVE);
    request.mutable_nodes()->Assign(added_nodes_.begin(), added_nodes_.end());
    while (!Administer(request)) ASSERT_LT(world().GetTime(), 300s);
  }

  void ExpectSlotCount(int expected_count) {
    const wire::NodeList list = WaitUntilSettled();
    EXPECT_EQ(cluster().GetPlacement().slots_size(), expected_count);
    for (const wire::NodeList::Entry& entry : list.entries()) {
      if (!GetRoles(entry.node()).shard) continue;
      EXPECT_EQ(entry.slot_count(), 3);
      EXPECT_EQ(entry.primary_count(), 1);
    }
  }

  void SplitAndMerge(int slot_count) {
    AddShards(slot_count - 3);
    ExpectSlotCount(slot_count);
    RemoveAddedShards();
    ExpectSlotCount(3);
  }

  bool HasSlot(Slot slot) {
    return !FindSlotReplicas(cluster().GetPlacement(), slot).nodes().empty();
  }

  // Adds four shard nodes, and keeps the first wave from loading until the message filter changes.
  void StartBlockedSplit() {
    cluster().SetMessageFilter([](const Envelope& envelope) {
      return envelope.message.checkpoint().has_chunk() ? Verdict::kDrop : Verdict::kDeliver;
    });
    AddShards(4);
    WaitUntil("the split has begun", [&] { return HasSlot(Slot(0, 7)); });
  }

  bool IsResizing() { return !cluster().GetPlacement().next_slots().empty(); }

  Machine& GetPrimaryMachine(Slot slot) {
    return GetMachine(FindSlotReplicas(cluster().GetPlacement(), slot).home_nodes(0));
  }

  void CheckFinalState() {
    cluster().SetMessageFilter(nullptr);
    CheckRecovery(workload_);
  }

 private:
  static ClusterConfig MakeConfig(Duration replacement_timeout, uint32_t protocol_version) {
    ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(3, kForestNodes.size(), 3));
    config.protocol_version = protocol_version;
    config.options.cuts_per_merge_member = 1;
    config.options.replacement_timeout = replacement_timeout;
    config.options.links_per_export_page = 2;
    config.options.log.bulk_quiet_time = config.options.log.bulk_backoff = 0ms;
    return config;
  }

  Workload workload_;
  std::vector<NodeId> added_nodes_;
};

void ExpectNoStall(uint64_t seed) {
  SCOPED_TRACE(seed);
  SlotResizeScenario scenario(seed, {.max_write_delay = 20ms, .has_analysis_queries = true});
  Version version = scenario.client().floor();
  Duration progress_time = scenario.world().GetTime();
  Duration max_stall{};
  scenario.cluster().SetMessageFilter([&](const Envelope&) {
    max_stall = std::max(max_stall, scenario.world().GetTime() - progress_time);
    if (std::exchange(version, scenario.client().floor()) < scenario.client().floor()) {
      progress_time = scenario.world().GetTime();
    }
    return Verdict::kDeliver;
  });
  scenario.SplitAndMerge(11);
  EXPECT_LT(max_stall / 1ms, 100);
  scenario.CheckFinalState();
}

TEST(SlotResizeTest, EpochsAndQueriesContinueThroughout) {
  for (uint64_t seed = 1; seed <= 2; ++seed) ExpectNoStall(seed);
}

TEST(SlotResizeTest, TheLogIsTruncatedBetweenWavesButNotWhileASlotLoads) {
  SlotResizeScenario scenario(1);
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    return envelope.message.checkpoint().has_chunk() ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.AddShards(8);
  scenario.WaitUntil("the split has begun", [&] { return scenario.HasSlot(Slot(0, 11)); });
  const Version version = scenario.CommitRandomRequests(1);
  scenario.world().RunFor(3s);
  EXPECT_LT(scenario.monitor().status().bounds.truncated_version, version);
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.WaitUntilTruncated(version);
  EXPECT_EQ(scenario.cluster().GetPlacement().slots_size(), 3);
  scenario.ExpectSlotCount(11);
  scenario.CheckFinalState();
}

// Returns false if the split and the merge have fewer than `step_index` + 1 steps.
bool LosePowerAtStep(
    uint64_t step_index,
    const std::function<std::vector<NodeId>(Scenario&, const Envelope&)>& select_nodes) {
  SCOPED_TRACE(step_index);
  SlotResizeScenario scenario(step_index);
  uint64_t step_count = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const std::vector<NodeId> nodes = select_nodes(scenario, envelope);
    if (nodes.empty() || step_count++ != step_index) return Verdict::kDeliver;
    for (const NodeId node : nodes) {
      scenario.world().Schedule(0ms, [&, node] { scenario.GetMachine(node).CutPower(); });
      scenario.world().Schedule(1s, [&, node] { scenario.GetMachine(node).Start(); });
    }
    return Verdict::kDeliver;
  });
  scenario.SplitAndMerge(5);
  scenario.CheckFinalState();
  return step_count > step_index && !testing::Test::HasFailure();
}

TEST(SlotResizeTest, AllNodesLosePowerAtEachRevision) {
  uint64_t revision = 0;
  const auto select_nodes = [&](Scenario& scenario, const Envelope&) {
    std::vector<NodeId> nodes;
    const wire::Placement& placement = scenario.cluster().GetPlacement();
    if (std::exchange(revision, placement.revision()) >= placement.revision()) return nodes;
    for (const wire::NodeInfo& node : placement.nodes()) nodes.push_back(node.id());
    return nodes;
  };
  uint64_t step_count = 0;
  while (LosePowerAtStep(step_count, select_nodes)) ++step_count;
  EXPECT_GE(step_count, 15);
}

TEST(SlotResizeTest, BothEndsLosePowerInEachSourceDownload) {
  const auto select_nodes = [](Scenario&, const Envelope& envelope) {
    if (!envelope.message.checkpoint().has_read()) return std::vector<NodeId>();
    return std::vector{envelope.sender.node, envelope.destination.node};
  };
  uint64_t step_count = 0;
  while (LosePowerAtStep(step_count, select_nodes)) ++step_count;
  EXPECT_GE(step_count, 14);
}

TEST(SlotResizeTest, ADeadNodeGetsSubstitutesAndTheLoadedSlotsStay) {
  SlotResizeScenario scenario(1);
  scenario.AddShards(4);
  scenario.WaitUntil("the third wave has begun", [&] { return scenario.HasSlot(Slot(4, 7)); });
  // It has active slots, loaded next slots, and next slots that have not started.
  Machine& machine = scenario.GetPrimaryMachine(Slot(0, 7));
  machine.CutPower();
  scenario.WaitUntil("the split has ended", [&] { return !scenario.IsResizing(); });
  EXPECT_EQ(scenario.cluster().GetPlacement().slots_size(), 7);
  scenario.WaitUntilTruncated(scenario.client().floor());
  machine.Start();
  scenario.ExpectSlotCount(7);
  scenario.CheckFinalState();
}

TEST(SlotResizeTest, AtProtocolVersion6ADeadNodeCancelsTheSplitUntilItReturns) {
  SlotResizeScenario scenario(1, {.has_analysis_queries = true}, /*replacement_timeout=*/5s,
                              /*protocol_version=*/6);
  scenario.AddShards(4);
  scenario.WaitUntil("the split has begun", [&] { return scenario.HasSlot(Slot(0, 7)); });
  const NodeId node = FindSlotReplicas(scenario.cluster().GetPlacement(), Slot(0, 7)).nodes(0);
  scenario.GetMachine(node).CutPower();
  scenario.WaitUntil("the split is cancelled", [&] { return !scenario.HasSlot(Slot(0, 7)); });
  scenario.WaitUntilTruncated(scenario.client().floor());
  EXPECT_EQ(scenario.cluster().GetPlacement().slots_size(), 3);
  scenario.GetMachine(node).Start();
  scenario.ExpectSlotCount(7);
  scenario.CheckFinalState();
}

TEST(SlotResizeTest, ADeadNodeWithoutASubstituteCancelsTheSplitUntilItReturns) {
  SlotResizeScenario scenario(1);
  scenario.AddShards(4);
  scenario.WaitUntil("the split has begun", [&] { return scenario.HasSlot(Slot(0, 7)); });
  const NodeId node = FindSlotReplicas(scenario.cluster().GetPlacement(), Slot(0, 7)).nodes(0);
  const auto set_memory_utilization = [&](double utilization) {
    for (NodeId each = 0; each < scenario.cluster().GetPlacement().next_node_id(); ++each) {
      scenario.GetMachine(each).SetMemoryUtilization(utilization);
    }
  };
  set_memory_utilization(0.89);  // No node is full, or has the headroom of a substitute.
  scenario.GetMachine(node).CutPower();
  scenario.WaitUntil("the split is cancelled", [&] { return !scenario.HasSlot(Slot(0, 7)); });
  EXPECT_THAT(scenario.cluster().GetPlacement().resize_backoff().cause(),
              testing::HasSubstr("no node can replace a failed replica"));
  set_memory_utilization(0.1);
  scenario.WaitUntilTruncated(scenario.client().floor());
  EXPECT_EQ(scenario.cluster().GetPlacement().slots_size(), 3);
  scenario.GetMachine(node).Start();
  scenario.ExpectSlotCount(7);
  scenario.CheckFinalState();
}

TEST(SlotResizeTest, AWaitBelowTheReplacementTimeoutDoesNotCancelTheSplit) {
  SlotResizeScenario scenario(1, {}, /*replacement_timeout=*/60s);
  scenario.StartBlockedSplit();
  EXPECT_FALSE(scenario.world().RunUntil([&] { return !scenario.IsResizing(); }, 15s));
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.ExpectSlotCount(7);
  scenario.CheckFinalState();
}

TEST(SlotResizeTest, TheDelayAfterEachCancellationDoublesAlsoUnderNewLeaders) {
  SlotResizeScenario scenario(1, {.max_write_delay = 1s});
  scenario.StartBlockedSplit();
  // The active slots can move between two attempts.
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    return envelope.message.checkpoint().has_chunk() && scenario.IsResizing() ? Verdict::kDrop
                                                                              : Verdict::kDeliver;
  });
  for (Duration min_delay = 1250ms; min_delay <= 10s; min_delay *= 2) {
    scenario.WaitUntil("the split is cancelled", [&] { return !scenario.IsResizing(); });
    const Duration cancellation_time = scenario.world().GetTime();
    Machine& leader = scenario.GetMachine(scenario.monitor().status().leader);
    leader.Crash();
    leader.Start();
    scenario.WaitUntil("the split starts again", [&] {
      if (min_delay == 10s && scenario.world().GetTime() - cancellation_time > 5s &&
          !scenario.IsResizing()) {
        EXPECT_THAT(scenario.monitor().status().problems,
                    testing::Contains(testing::HasSubstr("cancelled because slot")));
      }
      return scenario.IsResizing() || testing::Test::HasFailure();
    });
    EXPECT_GE((scenario.world().GetTime() - cancellation_time) / 1ms, min_delay / 1ms);
  }
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.ExpectSlotCount(7);
  scenario.CheckFinalState();
}

// The log members have no other role, and each wave takes longer than the log has space for.
TEST(SlotResizeTest, ASplitIsCancelledBeforeTheLogRefusesWrites) {
  SlotResizeScenario scenario(1, {}, /*replacement_timeout=*/60s);
  for (NodeId node = 0; node < 3; ++node) {
    Disk& disk = scenario.GetMachine(node).disk();
    disk.options().capacity_bytes =
        disk.GetUsedBytes() + scenario.cluster().config().options.log.min_free_disk_bytes + 150'000;
  }
  scenario.StartBlockedSplit();
  size_t refusal_count = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    refusal_count += envelope.message.error().code() == wire::DISK_FULL;
    return envelope.message.checkpoint().has_chunk() ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.WaitUntil("the split is cancelled", [&] { return !scenario.IsResizing(); });
  EXPECT_EQ(scenario.cluster().GetPlacement().resize_backoff().cause(),
            "the log's disk is nearly full");
  scenario.WaitUntilTruncated(scenario.client().floor());
  EXPECT_EQ(refusal_count, 0);
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.ExpectSlotCount(7);
  scenario.CheckFinalState();
}

TEST(SlotResizeTest, TheRetiredSlotsStayUntilEachForestNodeHasTheNewMap) {
  SlotResizeScenario scenario(1);
  scenario.AddShards(1);
  const auto get_placement = [&] { return scenario.cluster().GetPlacement(); };
  scenario.WaitUntil("the last wave has begun", [&] { return scenario.HasSlot(Slot(3, 4)); });
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    return envelope.destination.node == kForestNodes[1] &&
                   envelope.message.cluster().has_report_reply()
               ? Verdict::kDrop
               : Verdict::kDeliver;
  });
  scenario.world().RunFor(3s);
  EXPECT_EQ(get_placement().slots_size(), 4);
  EXPECT_EQ(get_placement().retired_slots_size(), 3);
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.ExpectSlotCount(4);
  scenario.CheckFinalState();
}

TEST(SlotResizeTest, ASplitThatLacksMemoryRarelyMakesTheNodesReleaseFreePages) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 3)), /*seed=*/1,
                    {.link_count = 3000});
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
  scenario.AddNode(NodeRoles{.shard = true});
  // This suffices for a move, but not for the headroom of a split.
  for (NodeId node = 2; node < 6; ++node) scenario.GetMachine(node).SetMemoryUtilization(0.89);
  scenario.world().RunFor(40s);
  ASSERT_EQ(scenario.cluster().GetPlacement().slots_size(), 3);
  std::set<int64_t> request_periods;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    if (envelope.message.cluster().report_reply().needs_free_memory()) {
      request_periods.insert(scenario.world().GetTime() / 5s);
    }
    return Verdict::kDeliver;
  });
  scenario.world().RunFor(100s);
  EXPECT_THAT(request_periods.size(), testing::AllOf(testing::Ge(1), testing::Le(4)));
}

TEST(SlotResizeTest, ANewNodeIsIdleUntilItGetsANextSlot) {
  SlotResizeScenario scenario(1, {}, /*replacement_timeout=*/60s);
  scenario.StartBlockedSplit();
  scenario.world().RunFor(2s);
  const wire::Placement placement = scenario.cluster().GetPlacement();
  std::set<std::string> states;
  for (const NodeId node : FindNodes(placement, &NodeRoles::shard)) {
    states.insert(scenario.monitor().GetServiceState(node, "shard"));
  }
  EXPECT_THAT(states, testing::ElementsAre("idle", "recovering", "serving"));
}

TEST(SlotResizeTest, TheStatusNamesTheSplit) {
  SlotResizeScenario scenario(1);
  scenario.StartBlockedSplit();
  scenario.world().RunFor(2s);
  EXPECT_FALSE(scenario.monitor().status().is_healthy);
  EXPECT_THAT(scenario.monitor().status().problems,
              testing::Contains(testing::HasSubstr("slot count is changing from 3 to 7")));
}

TEST(SlotResizeTest, NoFurtherWaveStartsAfterTheGraphHasTakenItsMemory) {
  SlotResizeScenario scenario(1);
  scenario.StartBlockedSplit();
  Machine& machine = scenario.GetPrimaryMachine(Slot(6, 7));
  machine.SetMemoryUtilization(0.89);
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.WaitUntil("the split is cancelled", [&] {
    EXPECT_FALSE(scenario.HasSlot(Slot(2, 7)));
    return !scenario.HasSlot(Slot(0, 7)) || testing::Test::HasFailure();
  });
  machine.SetMemoryUtilization(0.1);
  scenario.ExpectSlotCount(7);
  scenario.CheckFinalState();
}

TEST(SlotResizeTest, FullNodesDoNotPreventASplitOntoOtherNodes) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 3)));
  const auto get_slot_count = [&] { return scenario.cluster().GetPlacement().slots_size(); };
  const auto add_shard = [&](double utilization) {
    scenario.GetMachine(scenario.AddNode(NodeRoles{.shard = true}))
        .SetMemoryUtilization(utilization);
  };
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
  for (NodeId node = 2; node < 5; ++node) scenario.GetMachine(node).SetMemoryUtilization(0.95);
  for (int count = 0; count < 7; ++count) add_shard(0.95);
  scenario.world().RunFor(5s);
  EXPECT_EQ(get_slot_count(), 3);
  EXPECT_THAT(scenario.monitor().status().problems,
              testing::Contains(testing::HasSubstr("3 slots are too few for 10 shard nodes")));

  for (int count = 0; count < 3; ++count) add_shard(0.1);
  scenario.WaitUntil("the slots have split", [&] { return get_slot_count() == 13; });
  for (NodeId node = 2; node < 12; ++node) scenario.GetMachine(node).SetMemoryUtilization(0.1);
  const wire::NodeList list = scenario.WaitUntilSettled();
  for (const wire::NodeList::Entry& entry : list.entries()) {
    EXPECT_EQ(entry.slot_count(), GetRoles(entry.node()).shard ? 3 : 0);
  }
  scenario.CheckAllLinks();
}

// The nodes have the memory for the estimates, but their first next slot fills them.
TEST(SlotResizeTest, ASplitThatNeverFitsIsNotRepeatedForever) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 3)), /*seed=*/1,
                    {.link_count = 3000});
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
  constexpr double kLimitBytes = uint64_t{4} << 30;
  constexpr double kFreeBytes = 600'000;  // Beyond the headroom; the replicas need about 200,000.
  const double idle_utilization = 0.9 - (kMaxRequestMemoryBytes + kFreeBytes) / kLimitBytes;
  scenario.AddNode(NodeRoles{.shard = true});
  int start_count = 0;
  Duration last_start_time{};
  bool is_splitting = false;
  for (int step = 0; step < 600; ++step) {
    const bool was_splitting =
        std::exchange(is_splitting, !scenario.cluster().GetPlacement().next_slots().empty());
    if (is_splitting && !was_splitting) {
      ++start_count;
      last_start_time = scenario.world().GetTime();
    }
    for (NodeId node = 2; node < 6; ++node) {
      scenario.GetMachine(node).SetMemoryUtilization(is_splitting ? 0.95 : idle_utilization);
    }
    scenario.world().RunFor(100ms);
  }
  EXPECT_EQ(scenario.cluster().GetPlacement().slots_size(), 3);
  EXPECT_GE(start_count, 1);
  EXPECT_GT(scenario.world().GetTime() - last_start_time, 20s);
}

TEST(SlotResizeTest, PutsCanBeRetriedIfTheNextSlotsHaveFilledANode) {
  SlotResizeScenario scenario(1);
  scenario.StartBlockedSplit();
  Machine& machine = scenario.GetPrimaryMachine(Slot(0, 7));
  machine.SetMemoryUtilization(0.95);
  scenario.WaitUntil("the split is cancelled", [&] { return !scenario.HasSlot(Slot(0, 7)); });
  const Update put = Update::MakePut({LinkId(1), SiteId(1), SiteId(2), Cost()});
  EXPECT_EQ(GetErrorCode(scenario.WriteOnce(0, {put})), wire::OVERLOADED);
  machine.SetMemoryUtilization(0.1);
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.ExpectSlotCount(7);
  scenario.CheckFinalState();
}

// As if each process ran out of memory while it loads the slots of both counts.
TEST(SlotResizeTest, ACrashLoopOfAllShardNodesCancelsTheSplit) {
  SlotResizeScenario scenario(1);
  scenario.StartBlockedSplit();
  const std::vector<NodeId> nodes = FindNodes(scenario.cluster().GetPlacement(), &NodeRoles::shard);
  // A load begins with a request to the log. The reports pass through the gateway.
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    return envelope.sender.service == ServiceKind::kShard &&
                   envelope.destination.service == ServiceKind::kLog
               ? Verdict::kDrop
               : Verdict::kDeliver;
  });
  bool is_cancelled = false;
  for (int restart_count = 0; restart_count < 10 && !is_cancelled; ++restart_count) {
    for (const NodeId node : nodes) {
      scenario.GetMachine(node).Crash();
      scenario.GetMachine(node).Start();
    }
    scenario.world().RunFor(1s);
    is_cancelled = !scenario.HasSlot(Slot(0, 7));
  }
  EXPECT_TRUE(is_cancelled);
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.ExpectSlotCount(7);
  scenario.CheckFinalState();
}

TEST(SlotResizeTest, ANodeThatLacksDiskSpaceGetsNoNextSlot) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 3)));
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
  const NodeId node = scenario.AddNode(NodeRoles{.shard = true});
  scenario.GetMachine(node).disk().options().capacity_bytes =
      scenario.cluster().config().options.log.min_free_disk_bytes;
  scenario.WaitUntil("the split has begun",
                     [&] { return !scenario.cluster().GetPlacement().next_slots().empty(); });
  for (const wire::ReplicaSet& replicas : scenario.cluster().GetPlacement().next_slots()) {
    EXPECT_THAT(replicas.home_nodes(), testing::Not(testing::Contains(node)));
  }
}

TEST(SlotResizeTest, ALinkExportOutlastsItsSlots) {
  SlotResizeScenario scenario(1);
  std::optional<Result<TreeSnapshot>> result;
  scenario.client().ExportLinks(
      0, {}, std::nullopt, [&](auto links) { result = std::move(links); }, /*page_delay=*/1s);
  scenario.AddShards(1);
  scenario.ExpectSlotCount(4);
  ASSERT_FALSE(result);
  scenario.WaitUntil("the export ends", [&] { return result.has_value(); }, 120s);
  EXPECT_EQ(GetErrorCode(*result), std::nullopt);
}

TEST(SlotResizeTest, TheForestIsRebuiltDuringAndAfterASplit) {
  SlotResizeScenario scenario(1);
  scenario.AddShards(4);
  scenario.WaitUntil("the last wave has begun", [&] { return scenario.HasSlot(Slot(6, 7)); });
  for (const NodeId node : kForestNodes) scenario.RestartWithEmptyDisk(node);
  scenario.ExpectSlotCount(7);
  for (const NodeId node : kForestNodes) scenario.RestartWithEmptyDisk(node);
  scenario.CheckFinalState();
}

// Slots 1/4 and 2/4 have a second source, so they would lack links without being empty.
TEST(SlotResizeTest, RefusesASourceWithTheLinksOfAnotherSlot) {
  SlotResizeScenario scenario(1);
  constexpr int kMaxMisplacedCount = 30;
  int misplaced_count = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const std::string& name = envelope.message.checkpoint().open().name();
    if (!OpensSlotCheckpoint(envelope) || name != "slot-1.checkpoint" ||
        misplaced_count == kMaxMisplacedCount) {
      return Verdict::kDeliver;
    }
    const auto files =
        scenario.GetMachine(envelope.destination.node).disk().OpenDirectory(ServiceKind::kShard);
    const auto reader = CheckpointReader::Open(*files, "slot-2.checkpoint");
    if (!reader) return Verdict::kDeliver;
    // Written under the wrong name, as if by a release that does not record the name.
    const auto copy_blocks = [&](const BlockSink& sink) {
      while (const auto block = reader->ReadBlock()) sink(*block);
    };
    WriteCheckpoint(*files, name, reader->header(), copy_blocks, reader->history());
    ++misplaced_count;
    return Verdict::kDeliver;
  });
  scenario.AddShards(1);
  scenario.ExpectSlotCount(4);
  EXPECT_GE(misplaced_count, 3);
  scenario.CheckFinalState();
}

TEST(SlotResizeTest, AnOfflineRecoveryContinuesEachPhaseOfASplit) {
  using Condition = bool (*)(const wire::Placement&);
  const std::array<Condition, 3> phases = {
      [](const wire::Placement& map) { return !map.next_slots().empty(); },
      [](const wire::Placement& map) { return !map.retired_slots().empty(); },
      [](const wire::Placement& map) {
        return map.slots_size() == 4 && !IsChangingSlotCount(map);
      }};
  for (const Condition is_in_phase : phases) {
    RecoveryScenario scenario(MakeAutomaticConfig(3));
    scenario.WaitUntilTruncated(scenario.CommitRandomRequests(20));
    scenario.AddNode();
    scenario.WaitUntil("the phase has begun",
                       [&] { return is_in_phase(scenario.cluster().GetPlacement()); });
    if (is_in_phase == phases.back()) scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
    RecoverNodes(scenario.cluster(), {0, 1, 2, 3});
    scenario.WaitUntilSettled();
    EXPECT_EQ(scenario.cluster().GetPlacement().slots_size(), 4);
    scenario.CheckAllLinks();
  }
}

TEST(SlotResizeTest, BulkRunsOverlapSplitsAndMerges) {
  for (uint64_t seed = 0; seed < 3; ++seed) {
    SlotResizeScenario scenario(seed, {.bulk_probability = 0.95});
    std::set<uint32_t> staged_slot_counts;
    scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
      for (const auto& staged : envelope.message.cluster().staging_reply().slots()) {
        staged_slot_counts.insert(Slot(staged.slot()).count());
      }
      return Verdict::kDeliver;
    });
    scenario.SplitAndMerge(7);
    EXPECT_TRUE(staged_slot_counts.contains(3) && staged_slot_counts.contains(7));
    scenario.CheckFinalState();
  }
}

}  // namespace
}  // namespace spantree::sim
