#include "log/round_pacer.h"

#include <gtest/gtest.h>

#include "log/log_cluster.h"

namespace spantree {
namespace {

using namespace std::chrono_literals;

// Entry 1 was released at kStartTime, and entry 2 waits.
constexpr TimePoint kStartTime(1s);
RoundPacer MakePacer(EntryKind kind, size_t payload_bytes) {
  RoundPacer pacer;
  pacer.RecordEntry(MakeEntry({}, EntryKind::kUpdates, "x"));
  pacer.StartRound(kStartTime);
  pacer.RecordEntry(MakeEntry({.index = 1}, kind, std::string(payload_bytes, 'y')));
  return pacer;
}

TEST(RoundPacerTest, SmallEntryWaitsForTheCommitAndDuringAnEpochForTheInterval) {
  const RoundPacer pacer = MakePacer(EntryKind::kUpdates, 1);
  EXPECT_EQ(pacer.released_index(), 1);
  EXPECT_EQ(pacer.GetNextRoundTime({.index = 0}, false), std::nullopt);
  EXPECT_EQ(pacer.GetNextRoundTime({.index = 1}, false), TimePoint::min());
  EXPECT_EQ(pacer.GetNextRoundTime({.index = 1, .version = Version(1)}, false), kStartTime + 10ms);
}

TEST(RoundPacerTest, DeltaManyBytesOrAHeartbeatStartARoundAtOnce) {
  EXPECT_EQ(MakePacer(EntryKind::kDelta, 1).GetNextRoundTime({}, false), TimePoint::min());
  EXPECT_EQ(MakePacer(EntryKind::kUpdates, 64 << 10).GetNextRoundTime({}, false), TimePoint::min());
  EXPECT_EQ(MakePacer(EntryKind::kUpdates, 1).GetNextRoundTime({}, true), TimePoint::min());
}

TEST(RoundPacerTest, LeaderWithABacklogReplicatesOncePerIntervalAndHoldsNoEntryLonger) {
  LogCluster cluster(3, MakeOptionsWithoutEpochs());
  // The messages between a write's majority check and its entry add to the interval.
  cluster.network().options().max_latency = cluster.network().options().min_latency;
  ASSERT_TRUE(cluster.Write(MakeWrite(0)));
  const Duration start_time = cluster.world().GetTime();
  for (uint64_t link_id = 1; link_id <= 100; ++link_id)
    ASSERT_TRUE(cluster.Write(MakeWrite(link_id)));
  // A heartbeat starts at most one more round in 50 ms.
  EXPECT_GT(cluster.world().GetTime() - start_time, 800ms);
  EXPECT_LT(cluster.world().GetTime() - start_time, 1100ms);
}

TEST(RoundPacerTest, SteadyWritesShareRoundsAndWaitAtMostOneIntervalDespiteJitter) {
  LogCluster cluster(3, MakeOptionsWithoutEpochs());
  ASSERT_TRUE(cluster.Write(MakeWrite(0)));
  const NodeId follower = cluster.GetOtherMember(cluster.WaitUntilSettled());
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
  EXPECT_LE(round_count, 125);  // One per interval, and one per heartbeat.
  EXPECT_LE(max_delay, RoundPacer::kMinRoundInterval + cluster.network().options().max_latency);
}

}  // namespace
}  // namespace spantree
