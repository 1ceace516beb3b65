// Five members and eight subscribers, with the default thresholds.
#include <gtest/gtest.h>

#include <random>

#include "log/log_cluster.h"
#include "log/packed_updates.h"

namespace spantree {
namespace {

using namespace std::chrono_literals;

// The leader streams a request of the first size, and the client one of the second.
constexpr uint32_t kMediumUpdateCount = 15'000;
constexpr uint32_t kLargeUpdateCount = 40'000;

class DisseminationTest : public testing::TestWithParam<uint32_t> {
 protected:
  DisseminationTest() {
    for (int index = 0; index < 8; ++index) subscribers.push_back(cluster.AddSubscriber());
    EXPECT_TRUE(cluster.ReadBounds());
    cluster.world().RunFor(300ms);
    cluster.network().SetFilter([this](const sim::Envelope& envelope) {
      if (envelope.sender.node == envelope.destination.node) return sim::Verdict::kDeliver;
      sent_bytes[envelope.sender.node] += envelope.message.ByteSizeLong();
      received_bytes[envelope.destination.node] += envelope.message.ByteSizeLong();
      return is_lost && is_lost(envelope) ? sim::Verdict::kDrop : sim::Verdict::kDeliver;
    });
  }

  // The later writes have a source offset, which the leader stores before their updates.
  void OpenSource() {
    source_session = cluster.CreateSession().value();
    wire::CatalogRequest request;
    request.mutable_start_job()->set_session(source_session->value);
    request.mutable_start_job()->set_source_name("source");
    CallCatalog(request);
  }
  wire::CatalogReply CallCatalog(const wire::CatalogRequest& request) {
    return cluster
        .WaitForResult(cluster.StartCall<wire::CatalogReply>(&LogClient::CallCatalog, request))
        .value();
  }

  // Random link ids do not shrink when they are packed.
  WriteRequest MakeNextWrite() {
    WriteRequest request{.update_count = GetParam()};
    for (uint32_t index = 0; index < GetParam(); ++index) {
      link_ids.push_back(MixBits(link_ids.size()));
      AppendEncodedUpdate(Update::MakeDelete(LinkId(link_ids.back())), request.encoded_updates);
    }
    payload_bytes += PackUpdates(request.encoded_updates).size();
    if (source_session) {
      request.session = source_session;
      request.sequence = ++last_sequence;
      request.source_offset = std::to_string(last_sequence);
    }
    return request;
  }

  // Returns the time until the write is acknowledged and all of subscribers have read it.
  Duration WriteAndRead() {
    const Duration start_time = cluster.world().GetTime();
    EXPECT_TRUE(cluster.Write(MakeNextWrite()));
    for (const NodeId node : subscribers) {
      cluster.WaitUntil([&] { return cluster.GetReadLinkIds(node).size() >= link_ids.size(); });
      EXPECT_TRUE(cluster.GetReadLinkIds(node) == link_ids) << "node=" << node;
    }
    return cluster.world().GetTime() - start_time;
  }

  LogCluster cluster{5, {.burst_backlog_updates = UINT32_MAX, .acknowledges_before_epoch = true}};
  const NodeId leader = cluster.WaitForLeader();
  const NodeId follower = cluster.GetOtherMember(leader);
  std::vector<NodeId> subscribers;
  std::function<bool(const sim::Envelope&)> is_lost;
  std::vector<uint64_t> link_ids;
  std::optional<SessionId> source_session;
  uint64_t last_sequence = 0;
  uint64_t payload_bytes = 0;
  std::map<NodeId, uint64_t> sent_bytes;
  std::map<NodeId, uint64_t> received_bytes;
};

INSTANTIATE_TEST_SUITE_P(, DisseminationTest,
                         testing::Values(kMediumUpdateCount, kLargeUpdateCount));

TEST_P(DisseminationTest, EachNodeSendsAndReceivesAboutOneCopyOfTheUpdates) {
  for (int index = 0; index < 20; ++index) WriteAndRead();
  for (const auto& [node, byte_count] : sent_bytes) {
    EXPECT_LT(byte_count, 1.3 * payload_bytes) << "node=" << node;
    EXPECT_LT(received_bytes[node], 1.1 * payload_bytes) << "node=" << node;
  }
}

TEST_P(DisseminationTest, UpdatesOfAWriteWithEffectsAreRelayedToo) {
  OpenSource();
  for (int index = 0; index < 20; ++index) WriteAndRead();
  for (const auto& [node, byte_count] : sent_bytes) {
    EXPECT_LT(byte_count, 1.3 * payload_bytes) << "node=" << node;
    EXPECT_LT(received_bytes[node], 1.1 * payload_bytes) << "node=" << node;
  }
  cluster.GetMachine(leader).Crash();
  wire::CatalogRequest request;
  request.mutable_find_sources();
  EXPECT_EQ(CallCatalog(request).sources(0).source_offset(), "20");
  EXPECT_TRUE(cluster.ReadLinkIds() == link_ids);
}

TEST_P(DisseminationTest, EachMemberSendsAtMostOneCopyOfADeltaAndNoneToTheSubscribers) {
  const std::string payload(8 * GetParam(), 'x');
  for (uint64_t epoch = 1; epoch <= 20; ++epoch)
    ASSERT_TRUE(cluster.CommitDelta(epoch, 0, payload));
  for (const auto& [node, byte_count] : sent_bytes) {
    EXPECT_LT(byte_count, 1.1 * 20 * payload.size()) << "node=" << node;
  }
  for (const NodeId node : subscribers) EXPECT_LT(received_bytes[node], payload.size());
  cluster.RestartAll();
  cluster.WaitUntilSettled();
  EXPECT_TRUE(cluster.Read({.after_epoch = Epoch(19)}).value().deltas.at(0).payload == payload);
}

TEST_P(DisseminationTest, TwoFailedFollowersDelayAWriteByLessThan100Milliseconds) {
  cluster.GetMachine(follower).Pause();
  cluster.GetMachine(cluster.GetOtherMember(leader, 2)).Crash();
  subscribers.clear();  // Some of them must first find another member.
  for (int index = 0; index < 10; ++index) EXPECT_LT(WriteAndRead(), 100ms);
}

TEST_P(DisseminationTest, FailedSubscriberDelaysTheOthersByLessThan100Milliseconds) {
  cluster.GetMachine(subscribers.back()).Pause();
  subscribers.pop_back();
  for (int index = 0; index < 10; ++index) EXPECT_LT(WriteAndRead(), 100ms);
}

TEST_P(DisseminationTest, RelayThatAcknowledgesButForwardsNothingCostsOnlyItsShare) {
  is_lost = [this](const sim::Envelope& envelope) {
    return envelope.sender.node == follower && envelope.message.log().has_chunk() &&
           envelope.destination.service != ServiceKind::kForest;
  };
  for (int index = 0; index < 12; ++index) EXPECT_LT(WriteAndRead(), 120ms);
  EXPECT_GT(cluster.GetService(cluster.GetOtherMember(leader, 2)).GetStatus().fetched_bytes, 0);
  EXPECT_LT(sent_bytes[leader], 2 * payload_bytes);
}

TEST_P(DisseminationTest, ReadIndexTakesTwoRoundTripsWhileFollowersAwaitAPayload) {
  is_lost = [this](const sim::Envelope& envelope) {
    return envelope.message.log().has_chunk() && envelope.destination.node != leader &&
           envelope.sender.node != cluster.GetClientNode();
  };
  const Future<VersionRange> write = cluster.StartWrite(MakeNextWrite());
  for (int index = 0; index < 200; ++index) {
    const Duration start_time = cluster.world().GetTime();
    ASSERT_EQ(cluster.ReadBounds().value().last_version, Version(0));
    ASSERT_LE(cluster.world().GetTime() - start_time, 4 * cluster.network().options().max_latency);
  }
  const TimePoint majority_time = cluster.GetService(leader).GetStatus().majority_time;
  cluster.world().RunFor(200ms);
  EXPECT_GE(cluster.GetService(leader).GetStatus().majority_time - majority_time, 150ms);
  is_lost = nullptr;
  EXPECT_TRUE(cluster.WaitForResult(write));
}

TEST_P(DisseminationTest, SubscriberThatStopsReadingGetsNoChunksUntilItHasCaughtUp) {
  const NodeId node = subscribers.back();
  cluster.GetMachine(node).Pause();
  cluster.world().RunFor(1200ms);
  for (int index = 0; index < 10; ++index) ASSERT_TRUE(cluster.Write(MakeNextWrite()));
  EXPECT_LT(received_bytes[node], payload_bytes / 100);
  cluster.GetMachine(node).Resume();
  cluster.world().RunFor(1s);
  sent_bytes.clear();
  payload_bytes = 0;
  for (int index = 0; index < 10; ++index) WriteAndRead();
  EXPECT_GT(sent_bytes[node], payload_bytes / 2);  // It relays again.
}

TEST_P(DisseminationTest, SlowNodesRelayNothing) {
  cluster.SetSlowNodes({follower, subscribers[0]});
  for (int index = 0; index < 20; ++index) WriteAndRead();
  for (const NodeId node : {follower, subscribers[0]}) {
    EXPECT_LT(sent_bytes[node], payload_bytes / 50) << "node=" << node;
    EXPECT_LT(received_bytes[node], 1.1 * payload_bytes) << "node=" << node;
  }
}

TEST_P(DisseminationTest, SlowNodesRelayIfAllAreSlow) {
  cluster.SetSlowNodes({cluster.members().begin(), cluster.members().end()});
  for (int index = 0; index < 20; ++index) WriteAndRead();
  EXPECT_LT(sent_bytes[leader], 1.3 * payload_bytes);
}

TEST(LargeDeltaTest, CommitDoesNotWaitForTheReceiptsOfASlowFollower) {
  LogCluster cluster(5);
  const NodeId follower = cluster.GetOtherMember(cluster.WaitForLeader());
  ASSERT_TRUE(cluster.CommitDelta(1, 0));
  cluster.SetSlowNodes({follower});
  cluster.GetMachine(follower).Pause();
  const Duration start_time = cluster.world().GetTime();
  ASSERT_TRUE(cluster.CommitDelta(2, 0, std::string(5 << 20, 'x')));
  EXPECT_LT(cluster.world().GetTime() - start_time, 40ms);
}

class SmallRoundTest : public DisseminationTest {};
INSTANTIATE_TEST_SUITE_P(, SmallRoundTest, testing::Values(6'000));

TEST_P(SmallRoundTest, RoundsSaveTheHopOfARelayAtALowRateOnly) {
  size_t chunk_count = 0;
  is_lost = [&](const sim::Envelope& envelope) {
    chunk_count += envelope.message.log().has_chunk();
    return false;
  };
  for (int index = 0; index < 20; ++index) {
    WriteAndRead();
    cluster.world().RunFor(10ms);
  }
  ASSERT_GT(payload_bytes / 20, RelayOptions().min_round_bytes);
  EXPECT_EQ(chunk_count, 0);

  sent_bytes.clear();
  payload_bytes = 0;
  for (int index = 0; index < 100; ++index) {
    cluster.StartWrite(MakeNextWrite());
    cluster.world().RunFor(2ms);
  }
  WriteAndRead();
  EXPECT_LT(sent_bytes[leader], 1.3 * payload_bytes);
}

// Writes 16 MiB within 110 ms, which the fastest majority could commit as it arrives.
class WriteThrottleTest : public DisseminationTest {
 protected:
  void ExpectDelayOfLargeWritesOnly() {
    const Duration start_time = cluster.world().GetTime();
    std::vector<Future<VersionRange>> writes;
    while (payload_bytes < 16 << 20) {
      writes.push_back(cluster.StartWrite(MakeNextWrite()));
      cluster.world().RunFor(2ms);
    }
    cluster.world().RunFor(50ms);
    EXPECT_TRUE(cluster.Write(MakeWrite(1)));
    EXPECT_TRUE(cluster.CommitDelta(1, 0));
    EXPECT_FALSE(writes.back()->has_value());
    for (const Future<VersionRange>& write : writes) EXPECT_TRUE(cluster.WaitForResult(write));
    EXPECT_LT(cluster.world().GetTime() - start_time, 600ms);
  }
};

INSTANTIATE_TEST_SUITE_P(, WriteThrottleTest, testing::Values(kLargeUpdateCount));

TEST_P(WriteThrottleTest, LargeWritesWaitBrieflyForASlowFollower) {
  cluster.GetMachine(follower).SetMaxBackgroundDelay(1000s);
  ExpectDelayOfLargeWritesOnly();
}

TEST_P(WriteThrottleTest, LargeWritesWaitBrieflyForASlowSubscriber) {
  cluster.GetMachine(subscribers[0]).Pause();
  ExpectDelayOfLargeWritesOnly();
}

TEST_P(WriteThrottleTest, SmallWriteReleasesItsPredecessorsInTheSession) {
  OpenSource();
  cluster.GetMachine(subscribers[0]).Pause();
  Future<VersionRange> large_write;
  while (payload_bytes < 16 << 20) {
    large_write = cluster.StartWrite(MakeNextWrite());
    cluster.world().RunFor(2ms);
  }
  cluster.world().RunFor(50ms);
  ASSERT_FALSE(large_write->has_value());
  const Duration start_time = cluster.world().GetTime();
  EXPECT_TRUE(cluster.Write(MakeSessionWrite(*source_session, last_sequence + 1)));
  EXPECT_LT(cluster.world().GetTime() - start_time, 100ms);
}

TEST(LargeDeltaTest, WaitingReadIsRepeatedInsteadOfGettingThePayload) {
  LogCluster cluster(3);
  const std::string payload(1 << 20, 'x');
  ASSERT_TRUE(cluster.CommitDelta(1, 0, "first"));
  const ReadRequest request{.after_epoch = Epoch(1),
                            .known_payload = std::make_shared<const KnownPayload>("first")};
  const Future<ReadResult> read = cluster.StartCall<ReadResult>(&LogClient::Read, request);
  ASSERT_TRUE(cluster.CommitDelta(2, 0, payload));
  const ReadResult result = cluster.WaitForResult(read).value();
  EXPECT_EQ(result.bounds.last_epoch, Epoch(2));
  EXPECT_TRUE(result.deltas.empty());
  EXPECT_TRUE(cluster.Read(request).value().deltas.at(0).payload == payload);
}

WriteRequest DrawBulkWrite(std::mt19937_64& random, uint32_t update_count) {
  WriteRequest request{.update_count = update_count, .bulk_role = BulkRole::kContinuation};
  for (uint32_t index = 0; index < update_count; ++index) {
    AppendEncodedUpdate(Update::MakePut({LinkId(random()), SiteId(random()), SiteId(random())}),
                        request.encoded_updates);
  }
  return request;
}

TEST(BulkThrottleTest, RunSlowsDownWhileAForestOrSlotReplicaIsBehindTheStreams) {
  LogCluster cluster(3, MakeOptionsWithoutEpochs());
  cluster.GetService(cluster.WaitForLeader())
      .SetPutLimit({.bulk_run_budgets = std::vector<PutBudget>()});
  const auto measure_writes = [&](int request_count,
                                  const std::optional<ReadRequest>& lagging_read) {
    const Duration start_time = cluster.world().GetTime();
    std::mt19937_64 random(start_time.count());
    for (int index = 0; index < request_count; ++index) {
      WriteRequest request = DrawBulkWrite(random, 30'000);
      if (lagging_read) {
        cluster.GetClient().Read(*lagging_read, [](const Result<ReadResult>&) {});
      }
      EXPECT_TRUE(cluster.Write(std::move(request)));
    }
    return cluster.world().GetTime() - start_time;
  };
  measure_writes(55, std::nullopt);  // More than the members can refer to.
  for (const ReadRequest& read :
       {ReadRequest{.after_epoch = Epoch(0)}, ReadRequest{.filter = Slot(0, 8)}}) {
    EXPECT_GT(measure_writes(10, read), 240ms);
    cluster.world().RunFor(1500ms);
    EXPECT_LT(measure_writes(10, std::nullopt), 150ms);
  }
}

TEST(BulkThrottleTest, SubscriberWhoseReadsPauseStaysInTheStreams) {
  LogCluster cluster(3, MakeOptionsWithoutEpochs());
  cluster.GetService(cluster.WaitForLeader())
      .SetPutLimit({.bulk_run_budgets = std::vector<PutBudget>()});
  const NodeId subscriber = cluster.AddSubscriber();
  cluster.world().RunFor(300ms);
  const Duration resume_time = cluster.world().GetTime() + 700ms;
  size_t inline_bytes = 0;
  cluster.network().SetFilter([&](const sim::Envelope& envelope) {
    const wire::LogMessage& message = envelope.message.log();
    for (const wire::UpdateRecord& record : message.read_reply().updates()) {
      inline_bytes += record.encoded_updates().size();
    }
    const bool is_held = message.has_read_reply() && cluster.world().GetTime() < resume_time;
    return is_held ? sim::Verdict::kHold : sim::Verdict::kDeliver;
  });
  cluster.world().Schedule(700ms, [&] { cluster.network().ReleaseHeldMessages(); });
  std::mt19937_64 random(1);
  for (int index = 0; index < 30; ++index) {
    WriteRequest request = DrawBulkWrite(random, 60'000);
    ASSERT_TRUE(cluster.Write(std::move(request)));
  }
  cluster.WaitUntil([&] { return cluster.GetReadLinkIds(subscriber).size() == 1'800'000; });
  EXPECT_EQ(inline_bytes, 0);
}

TEST(ProposedPayloadTest, PayloadBeyondTheCacheOfTheMembersTravelsInsideItsProposal) {
  LogOptions options = MakeOptionsWithoutEpochs();
  options.relay.max_cache_bytes = 1 << 20;
  LogCluster cluster(3, options);
  cluster.options().relay = {};
  cluster.GetMachine(cluster.GetClientNode()).Crash();
  cluster.GetMachine(cluster.GetClientNode()).Start();
  ASSERT_TRUE(cluster.ReadBounds());
  cluster.GetClient().SetMemberCacheBytes(options.relay.max_cache_bytes);
  EXPECT_TRUE(cluster.CommitDelta(1, 0, std::string(2 << 20, 'x')));
}

TEST(ProposedPayloadTest, WriteWhoseChunksNeverArriveIsRefusedAndNotApplied) {
  LogOptions options = MakeOptionsWithoutEpochs();
  options.relay.min_proposal_bytes = 1;
  LogCluster cluster(3, options);
  ASSERT_TRUE(cluster.Write(MakeWrite(1)));
  cluster.network().SetFilter([](const sim::Envelope& envelope) {
    return envelope.message.log().has_chunk() ? sim::Verdict::kHold : sim::Verdict::kDeliver;
  });
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeWrite(2))), wire::UNAVAILABLE);
  cluster.network().SetFilter(nullptr);
  cluster.network().ReleaseHeldMessages();
  ASSERT_TRUE(cluster.Write(MakeWrite(3)));
  EXPECT_EQ(cluster.ReadLinkIds(), (std::vector<uint64_t>{1, 3}));
}

}  // namespace
}  // namespace spantree
