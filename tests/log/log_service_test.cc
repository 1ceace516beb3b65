// Deltas, reads, truncation, placement and admission control without faults.
#include <gmock/gmock.h>

#include "log/log_cluster.h"

namespace spantree {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class MemberCountTest : public testing::TestWithParam<size_t> {};

TEST_P(MemberCountTest, WritesTakeConsecutiveVersionsAcrossARestart) {
  LogCluster cluster(GetParam(), MakeOptionsWithoutEpochs());
  EXPECT_EQ(cluster.Write(MakeWrite(10, 2)).value(), MakeRange(1, 2));
  cluster.RestartAll();
  cluster.WaitUntilSettled();
  cluster.world().RunFor(10ms);
  EXPECT_EQ(cluster.Write(MakeWrite(20)).value(), MakeRange(3, 3));
  EXPECT_THAT(cluster.ReadLinkIds(), ElementsAre(10, 11, 20));
}

INSTANTIATE_TEST_SUITE_P(Log, MemberCountTest, testing::Values(1, 2, 3, 5));

class LogServiceTest : public testing::Test {
 protected:
  LogService& GetLeader() { return cluster.GetService(cluster.WaitForLeader()); }

  LogCluster cluster{3, MakeOptionsWithoutEpochs()};
};

TEST_F(LogServiceTest, DeltaCommitsByCompareAndSet) {
  ASSERT_TRUE(cluster.Write(MakeWrite(1, 5)));
  EXPECT_EQ(GetErrorCode(cluster.CommitDelta(2, 5)), wire::STALE_EPOCH);
  EXPECT_EQ(GetErrorCode(cluster.CommitDelta(1, 6)), wire::INVALID_ARGUMENT);
  EXPECT_TRUE(cluster.CommitDelta(1, 5, "first"));
  EXPECT_TRUE(cluster.CommitDelta(1, 5, "first"));
  EXPECT_EQ(GetErrorCode(cluster.CommitDelta(1, 5, "rival")), wire::STALE_EPOCH);
  EXPECT_EQ(GetErrorCode(cluster.CommitDelta(2, 4)), wire::INVALID_ARGUMENT);
  EXPECT_TRUE(cluster.CommitDelta(2, 5, "same version"));

  const ReadResult result = cluster.Read({Version(5), std::nullopt, Epoch(0)}).value();
  ASSERT_THAT(result.deltas, SizeIs(2));
  EXPECT_EQ(result.deltas[0].payload, "first");
  EXPECT_EQ(result.deltas[0].coordinator, 7);
  EXPECT_EQ(result.deltas[1].epoch, Epoch(2));
}

TEST_F(LogServiceTest, LargeDeltaReachesFollowersInFragments) {
  std::string payload(10 << 20, 0);
  for (char& byte : payload) byte = static_cast<char>(cluster.world().random().DrawBits());
  cluster.network().options().delay_probability = 0.3;
  cluster.network().options().max_delay = 5ms;
  ASSERT_TRUE(cluster.CommitDelta(1, 0, payload));
  cluster.GetMachine(cluster.WaitUntilSettled()).Crash();
  EXPECT_TRUE(cluster.Read({.after_epoch = Epoch(0)}).value().deltas.at(0).payload == payload);
}

TEST_F(LogServiceTest, SnapshotInstallsAlthoughEveryAttemptLosesAFragment) {
  const NodeId follower = cluster.GetOtherMember(cluster.WaitUntilSettled());
  cluster.GetMachine(follower).Crash();
  wire::Placement placement;
  placement.set_revision(1);
  placement.add_nodes()->mutable_zone()->assign(10 << 20, 'z');
  GetLeader().ProposePlacement(placement, /*base_revision=*/0);
  ASSERT_TRUE(cluster.Write(MakeWrite(1, 5)));
  cluster.TruncateAll();

  // The snapshot has 21 fragments.
  cluster.network().SetFilter([fragment_count = 0](const sim::Envelope& envelope) mutable {
    const bool is_lost = envelope.message.log().has_raft_fragment() && ++fragment_count % 10 == 0;
    return is_lost ? sim::Verdict::kDrop : sim::Verdict::kDeliver;
  });
  cluster.GetMachine(follower).Start();
  cluster.world().RunFor(3s);
  EXPECT_EQ(cluster.GetService(follower).GetBounds().truncated_version, Version(5));
  EXPECT_EQ(cluster.GetService(follower).GetPlacement().revision(), 1);
}

TEST_F(LogServiceTest, ReadHonorsItsRangeAndFilter) {
  for (const uint64_t link_id : {0, 100, 200}) ASSERT_TRUE(cluster.Write(MakeWrite(link_id, 100)));
  cluster.WaitUntilSettled();
  const ReadResult middle = cluster.Read({Version(100), Version(200)}).value();
  ASSERT_THAT(middle.updates, SizeIs(1));
  EXPECT_EQ(middle.updates[0].encoded_updates, MakeWrite(100, 100).encoded_updates);
  EXPECT_EQ(GetErrorCode(cluster.Read({Version(50)})), wire::INVALID_ARGUMENT);

  std::vector<Update> expected = DecodeUpdates(MakeWrite(0, 300).encoded_updates);
  std::erase_if(expected,
                [](const Update& update) { return GetSlotIndex(update.link.id, 4) != 3; });
  const ReadResult filtered = cluster.Read({.filter = Slot(3, 4)}).value();
  ASSERT_THAT(filtered.updates, SizeIs(1));
  EXPECT_EQ(filtered.updates[0].version, Version(300));
  EXPECT_EQ(DecodeUpdates(filtered.updates[0].encoded_updates), expected);
}

TEST_F(LogServiceTest, ReplySizeIsBounded) {
  for (int index = 0; index < 3; ++index) ASSERT_TRUE(cluster.Write(MakeWrite(0, 50'000)));
  cluster.WaitUntilSettled();
  EXPECT_THAT(cluster.Read({}).value().updates, SizeIs(2));
}

TEST_F(LogServiceTest, WaitingReadAtAFollowerReturnsWithoutAHeartbeat) {
  EXPECT_THAT(cluster.Read({}).value().updates, IsEmpty());
  if (cluster.WaitForLeader() == 0) {  // The client reads from member 0.
    cluster.GetMachine(0).Crash();
    cluster.GetMachine(0).Start();
    cluster.WaitUntilSettled();
  }
  for (uint64_t version = 0; version < 10; ++version) {
    const auto read =
        cluster.StartCall<ReadResult>(&LogClient::Read, ReadRequest{Version(version)});
    ASSERT_TRUE(cluster.Write(MakeWrite(1)));
    cluster.world().RunFor(5ms);
    ASSERT_TRUE(read->has_value());
    EXPECT_THAT((*read)->value().updates, SizeIs(1));
  }
}

TEST_F(LogServiceTest, TruncationKeepsLaterUpdatesAndDeltasOnARestoredMember) {
  ASSERT_TRUE(cluster.Write(MakeWrite(1)));
  ASSERT_TRUE(cluster.Write(MakeWrite(2)));  // It precedes the truncated delta in the log.
  ASSERT_TRUE(cluster.CommitDelta(1, 1));
  ASSERT_TRUE(cluster.CommitDelta(2, 2));
  GetLeader().ProposeTruncation(Version(1), Epoch(1), 0);
  cluster.world().RunFor(200ms);
  cluster.GetMachine(0).Crash();
  cluster.GetMachine(0).disk().Erase();
  cluster.GetMachine(0).Start();
  cluster.WaitUntilSettled();

  EXPECT_EQ(GetErrorCode(cluster.Read({Version(0)})), wire::HISTORY_TRUNCATED);
  EXPECT_EQ(GetErrorCode(cluster.Read({Version(1), {}, Epoch(0)})), wire::HISTORY_TRUNCATED);
  const ReadResult result = cluster.Read({Version(1), {}, Epoch(1)}).value();
  EXPECT_THAT(result.updates, SizeIs(1));
  EXPECT_THAT(result.deltas, SizeIs(1));
}

TEST_F(LogServiceTest, PlacementIsComparedByRevisionAndSurvivesTruncation) {
  wire::Placement placement;
  for (const uint64_t revision : {2, 1, 1}) {
    placement.set_revision(revision);
    placement.mutable_forest()->add_nodes(9);
    GetLeader().ProposePlacement(placement, placement.revision() - 1);
  }
  ASSERT_TRUE(cluster.Write(MakeWrite(1)));
  ASSERT_TRUE(cluster.CommitDelta(1, 1));
  GetLeader().ProposeTruncation(Version(1), Epoch(1), /*placement_revision=*/0);
  cluster.world().RunFor(200ms);
  EXPECT_EQ(GetLeader().GetBounds().truncated_version, Version(0));

  cluster.TruncateAll();
  cluster.RestartAll();
  EXPECT_EQ(GetLeader().GetBounds().truncated_version, Version(1));
  EXPECT_EQ(GetLeader().GetPlacement().revision(), 1);
  EXPECT_THAT(GetLeader().GetPlacement().forest().nodes(), SizeIs(2));
}

TEST_F(LogServiceTest, PutRefusalAdmitsDeletesAndRetries) {
  const SessionId session = cluster.CreateSession().value();
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 1)));
  GetLeader().SetPutRefusal(Error{wire::MEMORY_FULL, "memory is full"});
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeSessionWrite(session, 2))), wire::MEMORY_FULL);
  EXPECT_TRUE(cluster.Write(MakeSessionWrite(session, 1)));
  const std::array updates = {Update::MakeDelete(LinkId(1))};
  EXPECT_TRUE(cluster.Write({.update_count = 1, .encoded_updates = EncodeUpdates(updates)}));
}

class FreshnessTest : public testing::Test {
 protected:
  LogCluster cluster{3, {.max_backlog_updates = 1000}};
};

TEST_F(FreshnessTest, WriteIsAcknowledgedWithTheEpochThatCoversIt) {
  const Future<VersionRange> first_write = cluster.StartWrite(MakeWrite(1));
  const Future<VersionRange> second_write = cluster.StartWrite(MakeWrite(2));
  cluster.world().RunFor(300ms);
  EXPECT_EQ(cluster.ReadBounds().value().last_version, Version(2));
  EXPECT_FALSE(first_write->has_value());

  ASSERT_TRUE(cluster.CommitDelta(1, 1));
  EXPECT_EQ(cluster.WaitForResult(first_write).value(), MakeRange(1, 1));
  EXPECT_EQ(cluster.ReadBounds().value().observable_version, Version(1));
  EXPECT_FALSE(second_write->has_value());
}

TEST_F(FreshnessTest, WriteBeyondTheBacklogLimitIsRefusedBeforeItIsStored) {
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeWrite(1, 1001))), wire::OUTCOME_UNKNOWN);
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeWrite(1))), wire::OVERLOADED);
  ASSERT_TRUE(cluster.CommitDelta(1, 1001));
  const Future<VersionRange> write = cluster.StartWrite(MakeWrite(1));
  cluster.world().RunFor(100ms);
  ASSERT_TRUE(cluster.CommitDelta(2, 1002));
  EXPECT_EQ(cluster.WaitForResult(write).value(), MakeRange(1002, 1002));
}

}  // namespace
}  // namespace spantree
