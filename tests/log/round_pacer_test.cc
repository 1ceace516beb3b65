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

}  // namespace
}  // namespace spantree
