// The branches of the epoch protocol that random faults seldom reach.
#include <gtest/gtest.h>

#include "cluster/member/published_view.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

// Node 0 is the log; the forest nodes start here.
constexpr NodeId kFirstForest = 1;

uint64_t GetCounter(Scenario& scenario, const std::string& name) {
  scenario.world().RunFor(3s);  // For the reports and the monitor's poll.
  return scenario.cluster().counters()[name];
}

// Deletes of links that do not exist. A live coordinator may take 8 s for them.
std::vector<Update> MakeLargeRequest(size_t update_count = 99'000) {
  std::vector<Update> updates(update_count);
  for (uint64_t id = 0; id < updates.size(); ++id) updates[id] = Update::MakeDelete(LinkId(~id));
  return updates;
}

bool IsDeltaOf(const Envelope& envelope, NodeId node) {
  return envelope.sender.node == node && envelope.message.log().proposal().has_delta();
}

TEST(EpochProtocolTest, PreparedDeltaThatLosesIsDiscarded) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 3, 3)));
  bool has_planned = false;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    has_planned |= IsDeltaOf(envelope, kFirstForest);
    // The successor lacks the first attempt and its delta, so it chooses a later version.
    const wire::ClusterMessage& message = envelope.message.cluster();
    const wire::Proposal& proposal = envelope.message.log().proposal();
    const bool is_lost = (proposal.has_delta() && proposal.delta().coordinator() == kFirstForest) ||
                         (envelope.destination.node == kFirstForest + 1 &&
                          (message.has_epoch_request() || message.has_delta_proposal()));
    return is_lost ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.StartWrites(0, 1);
  scenario.WaitUntil("a delta is planned", [&] { return has_planned; });
  scenario.CommitRandomRequests(3);
  scenario.ReadTree();
  EXPECT_EQ(GetCounter(scenario, "forest.discarded_deltas_total"), 2);
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.CheckAllLinks();
}

TEST(EpochProtocolTest, NextRequestPublishesAPreparedDeltaWithoutTheLog) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 3, 3)));
  constexpr NodeId kCell = kFirstForest + 1;
  const uint64_t confirmed_count = GetCounter(scenario, "forest.confirmed_deltas_total");
  int proposal_count = 0;
  bool has_sent_commit = false;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    has_sent_commit |= IsDeltaOf(envelope, kCell);
    if (envelope.destination != Address{kCell, ServiceKind::kForest}) return Verdict::kDeliver;
    const bool is_lost = envelope.message.cluster().has_delta_proposal()
                             ? ++proposal_count > 1
                             : !envelope.message.log().read_reply().deltas().empty();
    return is_lost ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.CommitRandomRequests(2);
  scenario.world().RunFor(300ms);
  EXPECT_FALSE(has_sent_commit);
  scenario.cluster().SetMessageFilter(nullptr);
  EXPECT_GT(GetCounter(scenario, "forest.confirmed_deltas_total"), confirmed_count);
  scenario.CheckAllLinks();
}

TEST(EpochProtocolTest, CellCommitsTheDeltaOfACoordinatorThatDiesAfterItsProposal) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 3, 3)));
  bool has_planned = false;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    has_planned |= IsDeltaOf(envelope, kFirstForest);
    return IsDeltaOf(envelope, kFirstForest) ? Verdict::kDrop : Verdict::kDeliver;
  });
  bool is_acknowledged = false;
  scenario.client().Write(
      0, scenario.client().history().AddRequest(MakeLargeRequest(1)),
      [&](const Result<VersionRange>& result) { is_acknowledged = static_cast<bool>(result); });
  scenario.WaitUntil("a delta is planned", [&] { return has_planned; });
  scenario.GetMachine(kFirstForest).Pause();
  scenario.WaitUntil("the write is acknowledged", [&] { return is_acknowledged; }, 200ms);
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.GetMachine(kFirstForest).Resume();
  EXPECT_EQ(GetCounter(scenario, "forest.discarded_deltas_total"), 0);
  scenario.CheckAllLinks();
}

TEST(EpochProtocolTest, ForestThreadAnswersPollsDuringEveryComputation) {
  using enum Computation;
  for (const Computation computation : {kCut, kClassify, kMerge, kPlan, kTreeChange}) {
    SCOPED_TRACE(static_cast<int>(computation));
    Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 1)));
    const LinkId tree_link_id = scenario.ReadTree().links.begin()->first;
    scenario.GetMachine(kFirstForest).SetComputationCost(computation, 600ms);
    const Duration start_time = scenario.world().GetTime();
    Duration reply_time = start_time;
    Duration max_interval{};
    scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
      max_interval = std::max(max_interval, scenario.world().GetTime() - reply_time);
      if (envelope.message.cluster().has_work_reply()) reply_time = scenario.world().GetTime();
      return Verdict::kDeliver;
    });
    scenario.CommitUpdates({Update::MakeDelete(tree_link_id)});
    scenario.ReadTree();
    EXPECT_GT(scenario.world().GetTime() - start_time, 600ms);
    EXPECT_LT(max_interval, 150ms);
    scenario.cluster().SetMessageFilter(nullptr);
  }
}

TEST(EpochProtocolTest, SuccessorReplacesARestartedCoordinatorThatIsNotCurrent) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 3, 3)));
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const bool is_lost =
        envelope.sender.node == kFirstForest && envelope.message.log().has_read_request();
    return is_lost ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.GetMachine(kFirstForest).Crash();
  scenario.GetMachine(kFirstForest).Start();
  const Duration start_time = scenario.world().GetTime();
  EXPECT_TRUE(scenario.WriteOnce(0, MakeLargeRequest(1)));
  EXPECT_LT(scenario.world().GetTime() - start_time, 250ms);
  scenario.cluster().SetMessageFilter(nullptr);
}

TEST(EpochProtocolTest, IdleReplicaPublishesItsRebuiltBaseAndFreesTheOldOne) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 1)));
  const auto get_tree = [&] {
    const auto read_tree = [&](Node& node, const Callback<LayeredTree>& callback) {
      callback(node.published_view()
                   .GetView(scenario.GetMachine(kFirstForest).GetTime())
                   ->GetIndexedTree());
    };
    return *scenario.Await<LayeredTree>([&](auto callback) {
      scenario.cluster().Call<LayeredTree>(kFirstForest, read_tree, std::move(callback));
    });
  };
  scenario.CommitUpdates({Update::MakePut({LinkId(1234), SiteId(1234), SiteId(1235), Cost()})});
  scenario.world().RunFor(1s);
  ASSERT_EQ(get_tree().layers.size(), 1);
  const std::weak_ptr<const BaseTree> old_base = get_tree().base;
  scenario.world().RunFor(5s);
  EXPECT_EQ(get_tree().layers.size(), 0);
  EXPECT_TRUE(old_base.expired());
}

TEST(EpochProtocolTest, PausedCoordinatorOfLargeEpochIsReplacedSoon) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 3, 3)));
  scenario.GetMachine(kFirstForest).Pause();
  bool has_committed = false;
  scenario.client().Write(
      0, scenario.client().history().AddRequest(MakeLargeRequest()),
      [&](const Result<VersionRange>& result) { has_committed = static_cast<bool>(result); });
  scenario.WaitUntil("the successor commits", [&] { return has_committed; }, 600ms);
}

TEST(EpochProtocolTest, BusyCoordinatorOfLargeEpochGetsNoRival) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 3, 3)));
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const bool is_held = envelope.destination == Address{kFirstForest, ServiceKind::kForest} &&
                         envelope.message.has_cluster();
    return is_held ? Verdict::kHold : Verdict::kDeliver;
  });
  scenario.client().Write(0, scenario.client().history().AddRequest(MakeLargeRequest()),
                          kIgnoreResponse);
  scenario.world().RunFor(1500ms);
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.world().network().ReleaseHeldMessages();
  scenario.ReadTree();
  EXPECT_EQ(GetCounter(scenario, "forest.failure_takeovers_total"), 0);
  EXPECT_EQ(GetCounter(scenario, "forest.stall_takeovers_total"), 0);
}

TEST(EpochProtocolTest, ReadReplicaReplacesAllCellsAndHandsBack) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 4, 3)));
  constexpr NodeId kReadReplica = kFirstForest + 3;
  for (NodeId node = kFirstForest; node < kReadReplica; ++node) scenario.GetMachine(node).Crash();
  scenario.CommitRandomRequests(3);
  scenario.ReadTree();
  scenario.WaitUntil("the read replica coordinates",
                     [&] { return scenario.monitor().status().coordinator == kReadReplica; });

  for (NodeId node = kFirstForest; node < kReadReplica; ++node) scenario.GetMachine(node).Start();
  scenario.WaitUntilHealthy();
  scenario.world().RunFor(4s);
  scenario.CommitRandomRequests(3);
  EXPECT_EQ(GetCounter(scenario, "forest.handovers_total"), 1);
  EXPECT_NE(scenario.monitor().status().coordinator, kReadReplica);
  scenario.CheckAllLinks();
}

TEST(EpochProtocolTest, IdleCellsStartAnAttemptWithoutARequest) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 3, 3)));
  scenario.world().RunFor(1s);
  std::set<NodeId> reporting_cells;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const wire::ClusterMessage& message = envelope.message.cluster();
    if (message.has_cell_result()) reporting_cells.insert(envelope.sender.node);
    // Without the results of secondaries, the epoch needs all three cells.
    const bool is_lost = message.has_epoch_request() || message.slot_result().is_from_secondary();
    return is_lost ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.CommitRandomRequests(1);
  scenario.ReadTree();
  EXPECT_EQ(reporting_cells, (std::set{kFirstForest + 1, kFirstForest + 2}));
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.CheckAllLinks();
}

TEST(EpochProtocolTest, ResultsThatPrecedeTheCoordinatorsUpdatesAreSentAgain) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 3, 3)));
  scenario.world().RunFor(1s);
  std::set<NodeId> reporting_cells;
  int retry_count = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const wire::ClusterMessage& message = envelope.message.cluster();
    if (message.has_cell_result()) reporting_cells.insert(envelope.sender.node);
    retry_count += message.epoch_request().missing_slots().empty() ? 0 : 1;
    if (message.slot_result().is_from_secondary()) return Verdict::kDrop;
    const bool is_late = reporting_cells.size() < 2 && envelope.destination.node == kFirstForest &&
                         !envelope.message.log().read_reply().updates().empty();
    return is_late ? Verdict::kHold : Verdict::kDeliver;
  });
  scenario.StartWrites(0, 1);
  scenario.WaitUntil("the other cells have reported", [&] { return reporting_cells.size() == 2; });
  scenario.world().RunFor(5ms);
  scenario.world().network().ReleaseHeldMessages();
  scenario.world().RunFor(1s);
  scenario.ReadTree();
  EXPECT_EQ(retry_count, 0);
  scenario.cluster().SetMessageFilter(nullptr);
}

TEST(EpochProtocolTest, LargeDeltaIsBroadcastInStripesAndOmittedByTheLog) {
  auto config = MakeScenarioConfig(MakeSeparateRoles(1, 4, 3));
  config.options.max_epoch_updates = 1;
  config.options.min_broadcast_saving_bytes = 1;  // Every delta is large.
  Scenario scenario(config);
  scenario.world().RunFor(1s);  // For the list of the serving replicas.
  std::set<NodeId> proposal_receivers;
  uint64_t omitted_count = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    if (envelope.message.cluster().has_delta_proposal()) {
      EXPECT_EQ(envelope.sender, (Address{envelope.destination.node, ServiceKind::kGateway}));
      proposal_receivers.insert(envelope.destination.node);
    }
    omitted_count += std::ranges::count_if(envelope.message.log().read_reply().deltas(),
                                           &wire::DeltaRecord::omits_payload);
    return Verdict::kDeliver;
  });
  // Updates that commit before a delta make the replicas read again, with its checksum.
  for (int round = 0; round < 30; ++round) {
    scenario.StartWrites(0, 1);
    scenario.world().RunFor(1ms);
  }
  scenario.world().RunFor(3s);
  scenario.CheckAllLinks();
  scenario.cluster().SetMessageFilter(nullptr);
  EXPECT_EQ(proposal_receivers, (std::set{kFirstForest + 1, kFirstForest + 2, kFirstForest + 3}));
  EXPECT_GT(omitted_count, 0);
}

// Five log members and three forest replicas. Every write and delta is large.
class StreamedDeltaTest : public testing::Test {
 protected:
  static ClusterConfig MakeConfig() {
    auto config = MakeScenarioConfig(MakeSeparateRoles(5, 3, 3));
    config.options.log.relay = {.min_proposal_bytes = 1, .max_chunk_bytes = 16};
    return config;
  }

  // Drops the messages for which `is_lost` is true. Returns the bytes of the proposed deltas.
  uint64_t CommitRequests(const std::function<bool(const Envelope&)>& is_lost) {
    scenario.world().RunFor(1s);  // For the list of the serving replicas.
    uint64_t delta_bytes = 0;
    scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
      const wire::Message& message = envelope.message;
      // A delta without tree changes is empty, and so is not streamed.
      EXPECT_EQ(message.cluster().delta_proposal().payload(), "");
      if (message.log().proposal().has_delta()) {
        delta_bytes += message.log().proposal().reference().byte_count();
      }
      if (envelope.sender.service == ServiceKind::kForest) {
        forest_sent_bytes += message.log().chunk().content().size();
      }
      omitted_count += std::ranges::count_if(message.log().read_reply().deltas(),
                                             &wire::DeltaRecord::omits_payload);
      return is_lost(envelope) ? Verdict::kDrop : Verdict::kDeliver;
    });
    scenario.CommitRandomRequests(20);
    scenario.world().RunFor(1s);
    scenario.cluster().SetMessageFilter(nullptr);
    scenario.CheckAllLinks();
    return delta_bytes;
  }

  Scenario scenario{MakeConfig()};
  uint64_t forest_sent_bytes = 0;
  uint64_t omitted_count = 0;
};

TEST_F(StreamedDeltaTest, CoordinatorSendsOneCopyForTheLogAndTheForestReplicas) {
  const uint64_t delta_bytes = CommitRequests([](const Envelope&) { return false; });
  EXPECT_GT(delta_bytes, 0);
  EXPECT_EQ(forest_sent_bytes, delta_bytes);
  // The coordinator accounts for 20. The other replicas usually have a delta before its commit.
  EXPECT_GT(omitted_count, 40);
}

TEST_F(StreamedDeltaTest, ReplicasThatGetNoChunkReadTheDeltaFromTheLog) {
  std::set<uint64_t> delta_streams;
  size_t lost_count = 0;
  CommitRequests([&](const Envelope& envelope) {
    if (!envelope.message.log().has_chunk()) return false;
    const uint64_t stream = envelope.message.log().chunk().stream();
    if (envelope.sender.service == ServiceKind::kForest) delta_streams.insert(stream);
    const bool is_lost =
        delta_streams.contains(stream) && envelope.destination.service == ServiceKind::kForest;
    lost_count += is_lost;
    return is_lost;
  });
  EXPECT_GT(lost_count, 0);
}

TEST(StreamedWriteTest, GatewayOfAFollowerSendsOneCopyAndReceivesNone) {
  auto config = MakeScenarioConfig(MakeSeparateRoles(5, 3, 3));
  config.options.log.relay = {.min_proposal_bytes = 1, .max_chunk_bytes = 16};
  Scenario scenario(config);
  const NodeId follower = (scenario.monitor().status().leader + 1) % 5;
  uint64_t write_bytes = 0;
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const wire::LogMessage& message = envelope.message.log();
    // Only the write is to be streamed.
    const bool is_of_delta = envelope.sender.service == ServiceKind::kForest &&
                             (message.has_chunk() || message.proposal().has_delta());
    if (is_of_delta) return Verdict::kDrop;
    if (message.proposal().has_write()) write_bytes += message.proposal().reference().byte_count();
    if (envelope.sender.node != envelope.destination.node) {
      if (envelope.sender.node == follower) sent_bytes += message.chunk().content().size();
      if (envelope.destination.node == follower) received_bytes += message.chunk().content().size();
    }
    return Verdict::kDeliver;
  });
  scenario.StartWrites(follower, 5);
  scenario.world().RunFor(200ms);
  scenario.cluster().SetMessageFilter(nullptr);
  EXPECT_GT(write_bytes, 0);
  EXPECT_EQ(sent_bytes, write_bytes);
  EXPECT_EQ(received_bytes, 0);
  scenario.world().RunFor(3s);
  scenario.CheckAllLinks();
}

TEST(StreamedWriteTest, ConcurrentWritesDoNotEvictEachOthersChunks) {
  auto config = MakeScenarioConfig(MakeSeparateRoles(5, 3, 3));
  config.options.log.relay = {.min_proposal_bytes = 1000, .max_cache_bytes = 20'000};
  Scenario scenario(config);
  const NodeId follower = (scenario.monitor().status().leader + 1) % 5;
  constexpr int kWriteCount = 30;
  int response_count = 0;
  for (int index = 0; index < kWriteCount; ++index) {
    std::vector<Update> updates(500);
    for (Update& update : updates) {
      update =
          Update::MakeDelete(LinkId(scenario.cluster().random().DrawBetween(1000, 1ULL << 60)));
    }
    scenario.client().Write(follower, scenario.client().history().AddRequest(std::move(updates)),
                            [&](const Result<VersionRange>& versions) {
                              EXPECT_TRUE(versions) << versions.error().message;
                              ++response_count;
                            });
  }
  scenario.WaitUntil("all writes have a response", [&] { return response_count == kWriteCount; });
}

TEST(EpochProtocolTest, CellReplacesCoordinatorWithoutShardsAndHandsBack) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 8, 3)));
  constexpr NodeId kCandidate = kFirstForest + 3;
  const auto wait_for_coordinator = [&](NodeId node) {
    scenario.WaitUntil("the expected node coordinates",
                       [&] { return scenario.monitor().status().coordinator == node; });
  };
  wait_for_coordinator(kCandidate);
  scenario.GetMachine(kCandidate).Crash();
  scenario.CommitRandomRequests(3);
  wait_for_coordinator(kFirstForest);

  scenario.GetMachine(kCandidate).Start();
  scenario.WaitUntilHealthy();
  for (int epoch = 0; epoch < 100; ++epoch) {
    const Duration start_time = scenario.world().GetTime();
    scenario.CommitRandomRequests(1);
    EXPECT_LT(scenario.world().GetTime() - start_time, 30ms) << "epoch=" << epoch;
    scenario.world().RunFor(100ms);
  }
  wait_for_coordinator(kCandidate);
  scenario.CheckAllLinks();
}

TEST(EpochProtocolTest, OnlyPrimariesAdvanceWhileACellExpectsALargeAttempt) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 3, 3));
  config.options.max_epoch_updates = 1;  // Every attempt is large, and has one request.
  Scenario scenario(config);
  constexpr NodeId kCell = kFirstForest + 1;
  scenario.world().RunFor(1s);
  std::optional<uint64_t> base_epoch;
  std::array<int, 2> advance_counts{};  // Of primaries, and of secondaries.
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const wire::ClusterMessage& message = envelope.message.cluster();
    if (message.has_epoch_request()) {
      const uint64_t epoch = message.epoch_request().attempt().base_epoch();
      if (!base_epoch) base_epoch = epoch;
      return epoch == *base_epoch ? Verdict::kDeliver : Verdict::kDrop;
    }
    if (!base_epoch) return Verdict::kDeliver;
    const wire::WorkReply& reply = message.work_reply();
    if (envelope.sender.node == kCell && reply.base().epoch() > *base_epoch) {
      for (const wire::WorkReply::Slot& work : reply.slots()) {
        if (work.from().label_epoch() <= *base_epoch)
          ++advance_counts.at(work.from().is_secondary() ? 1 : 0);
      }
    }
    return Verdict::kDeliver;
  });
  scenario.StartWrites(0, 1);
  // Too large for the cell to start its attempt without a request.
  scenario.client().Write(0, scenario.client().history().AddRequest(MakeLargeRequest(30'000)),
                          kIgnoreResponse);
  scenario.WaitUntil("the primary advances", [&] { return advance_counts[0] == 1; }, 50ms);
  scenario.world().RunFor(400ms);
  EXPECT_EQ(advance_counts[1], 0);
  scenario.WaitUntil("the secondaries advance", [&] { return advance_counts[1] == 2; }, 400ms);
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.world().RunFor(3s);
  scenario.CheckAllLinks();
}

TEST(EpochProtocolTest, LostChangedLinksAreSentAgain) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 1));
  config.options.max_epoch_updates = 1;  // Every attempt is large.
  Scenario scenario(config);
  uint64_t part_count = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const bool is_first_part =
        envelope.message.cluster().slot_result().part() == wire::SlotResult::CHANGED_LINKS;
    return is_first_part && ++part_count % 2 == 1 ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.CommitRandomRequests(20);
  scenario.CheckAllLinks();
  scenario.cluster().SetMessageFilter(nullptr);
  EXPECT_GT(part_count, 1);
}

}  // namespace
}  // namespace spantree::sim
