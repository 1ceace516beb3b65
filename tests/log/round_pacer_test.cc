#include "raft/round_pacer.h"

#include <gtest/gtest.h>

#include "log/log_cluster.h"
#include "log/log_header.h"

namespace spantree {
namespace {

using namespace std::chrono_literals;

// Entry 1 is released, and entry 2 is recorded. Returns the released index after that.
LogIndex ReleaseSecondEntry(size_t payload_bytes, bool is_urgent, LogIndex commit_index,
                            bool sends_heartbeat) {
  RoundPacer pacer;
  pacer.RecordEntry(MakeEntry({}, kUpdatesEntry, "x"), /*is_urgent=*/false);
  pacer.StartRoundIfDue(/*commit_index=*/0, /*sends_heartbeat=*/false);
  pacer.RecordEntry(MakeEntry({.index = 1}, kUpdatesEntry, std::string(payload_bytes, 'y')),
                    is_urgent);
  pacer.StartRoundIfDue(commit_index, sends_heartbeat);
  return pacer.released_index();
}

TEST(RoundPacerTest, SmallEntryWaitsForTheCommitOfThePreviousRound) {
  EXPECT_EQ(ReleaseSecondEntry(1, false, /*commit_index=*/0, false), 1);
  EXPECT_EQ(ReleaseSecondEntry(1, false, /*commit_index=*/1, false), 2);
}

TEST(RoundPacerTest, UrgentEntryManyBytesOrAHeartbeatStartARoundAtOnce) {
  EXPECT_EQ(ReleaseSecondEntry(1, /*is_urgent=*/true, 0, false), 2);
  EXPECT_EQ(ReleaseSecondEntry(/*payload_bytes=*/64 << 10, false, 0, false), 2);
  EXPECT_EQ(ReleaseSecondEntry(1, false, 0, /*sends_heartbeat=*/true), 2);
}

TEST(RoundPacerTest, LeaderWithABacklogCommitsAWriteInTwoRoundTripsAndOneSync) {
  LogCluster cluster(3, MakeOptionsWithoutEpochs());
  // The messages between a write's majority check and its entry add to the interval.
  cluster.network().options().max_latency = cluster.network().options().min_latency;
  ASSERT_TRUE(cluster.Write(MakeWrite(0)));
  const Duration start_time = cluster.world().GetTime();
  for (uint64_t link_id = 1; link_id <= 100; ++link_id)
    ASSERT_TRUE(cluster.Write(MakeWrite(link_id)));
  EXPECT_LT(cluster.world().GetTime() - start_time, 400ms);
}

// The members' disks are slow, so the first write's round stays open.
class OpenRoundTest : public testing::Test {
 protected:
  OpenRoundTest() {
    EXPECT_TRUE(cluster.ReadBounds());
    for (const NodeId member : cluster.members()) {
      cluster.GetMachine(member).SetMaxBackgroundDelay(1000s);
    }
    cluster.StartWrite(MakeWrite(1));
    // Two round trips for the majority check, and one for the entry.
    cluster.world().RunFor(6 * cluster.network().options().max_latency);
  }

  LogCluster cluster{3, MakeOptionsWithoutEpochs()};
};

TEST_F(OpenRoundTest, ReadIndexTakesTwoRoundTrips) {
  for (int index = 0; index < 50; ++index) {
    const Duration start_time = cluster.world().GetTime();
    ASSERT_EQ(cluster.ReadBounds().value().last_version, Version(0));
    ASSERT_LE(cluster.world().GetTime() - start_time, 4 * cluster.network().options().max_latency);
  }
}

// The parameter delays the delta. A heartbeat could release it after at most one of the delays.
class DeltaInOpenRoundTest : public OpenRoundTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(DelayMs, DeltaInOpenRoundTest, testing::Values(0, 2, 4));

TEST_P(DeltaInOpenRoundTest, DeltaIsSentAtOnce) {
  cluster.world().RunFor(std::chrono::milliseconds(GetParam()));
  int entry_count = 0;
  cluster.network().SetFilter([&](const sim::Envelope& envelope) {
    entry_count += envelope.message.log().raft().append_request().entries_size();
    return sim::Verdict::kDeliver;
  });
  cluster.StartCall<Epoch>(&LogClient::CommitDelta, DeltaRecord{Epoch(1)});
  cluster.world().RunFor(2ms);
  EXPECT_EQ(entry_count, 2);
}

struct RoundStatistics {
  size_t round_count = 0;
  Duration max_delay{};  // From the proposal of a write to its replication.
};

// Starts one write per millisecond for a second. The members' syncs then take `sync_latency`.
RoundStatistics RunSteadyWrites(Duration sync_latency) {
  LogCluster cluster(3, MakeOptionsWithoutEpochs());
  EXPECT_TRUE(cluster.Write(MakeWrite(0)));
  const NodeId follower = cluster.GetOtherMember(cluster.WaitUntilSettled());
  for (const NodeId member : cluster.members()) {
    cluster.GetMachine(member).disk().options().sync_latency = sync_latency;
  }
  std::deque<Duration> proposal_times;
  Duration max_delay{};
  size_t round_count = 0;
  size_t entry_count = 0;
  cluster.network().SetFilter([&](const sim::Envelope& envelope) {
    const wire::LogMessage& message = envelope.message.log();
    if (message.has_proposal()) proposal_times.push_back(cluster.world().GetTime());
    const auto& entries = message.raft().append_request().entries();
    if (envelope.destination.node == follower && !entries.empty()) {
      max_delay = std::max(max_delay, cluster.world().GetTime() - proposal_times.at(entry_count));
      entry_count += entries.size();
      ++round_count;
    }
    return sim::Verdict::kDeliver;
  });
  for (uint64_t link_id = 1; link_id <= 1000; ++link_id) {
    cluster.StartWrite(MakeWrite(link_id));
    cluster.world().RunFor(1ms);
  }
  cluster.world().RunFor(50ms);
  EXPECT_EQ(entry_count, 1000);
  return {round_count, max_delay};
}

TEST(RoundPacerTest, SteadyWritesShareRoundsAndWaitAtMostTwoSyncsDespiteJitter) {
  // The interval between rounds is the duration of a commit.
  constexpr Duration kSyncLatency = 9ms;
  const auto [round_count, max_delay] = RunSteadyWrites(kSyncLatency);
  EXPECT_LE(round_count, 125);  // One per commit, and one per heartbeat.
  // A round that a heartbeat starts also waits for the sync of the previous one.
  EXPECT_LE(max_delay, 2 * kSyncLatency + 3 * sim::NetworkOptions().max_latency);
}

TEST(RoundPacerTest, SteadyWritesWaitAtMostTenMillisecondsOnDefaultDisks) {
  EXPECT_LE(RunSteadyWrites(sim::DiskOptions().sync_latency).max_delay, 10ms);
}

}  // namespace
}  // namespace spantree
