// Complete LogServices under one fault at a time. Durations are simulated time.
#include <gmock/gmock.h>

#include "io/temporary_file.h"
#include "log/log_cluster.h"
#include "log/seeds.h"
#include "log/segment_format.h"

namespace spantree {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

class FaultTest : public testing::Test {
 protected:
  static LogOptions MakeOptions() {
    LogOptions options = MakeOptionsWithoutEpochs();
    options.segment_bytes = 1000;
    return options;
  }

  sim::Disk& GetDisk(NodeId member) { return cluster.GetMachine(member).disk(); }
  void FillDisk(NodeId member, uint64_t free_bytes) {
    GetDisk(member).options().capacity_bytes = GetDisk(member).GetUsedBytes() + free_bytes;
  }
  std::vector<uint64_t> WriteLinks(uint64_t count) {
    std::vector<uint64_t> link_ids;
    for (uint64_t link_id = 1; link_id <= count; ++link_id) {
      EXPECT_TRUE(cluster.Write(MakeWrite(link_id)));
      link_ids.push_back(link_id);
    }
    return link_ids;
  }

  // Commits a write on A and B, replaces B's disk with `image`, and isolates A.
  void CheckThatBAndCFormNoHistory(const sim::DiskImage& image) {
    cluster.world().Isolate({node_c});
    ASSERT_TRUE(cluster.Write(MakeWrite(1)));
    cluster.GetMachine(node_b).Crash();
    GetDisk(node_b).Restore(image);
    cluster.network().Heal();
    cluster.world().Isolate({node_a});
    cluster.GetMachine(node_b).Start();
    cluster.world().RunFor(10s);
    EXPECT_EQ(GetErrorCode(cluster.Write(MakeWrite(2))), wire::UNAVAILABLE);
    EXPECT_EQ(cluster.GetService(node_b).GetStatus().state, "rejoining");

    cluster.network().Heal();
    cluster.WaitUntilSettled();
    EXPECT_THAT(cluster.ReadLinkIds(), ElementsAre(1));
  }

  LogCluster cluster{3, MakeOptions()};
  const NodeId node_a = cluster.WaitForLeader();
  const NodeId node_b = cluster.GetOtherMember(node_a, 1);
  const NodeId node_c = cluster.GetOtherMember(node_a, 2);
};

TEST_F(FaultTest, AcknowledgedWriteSurvivesPowerLossOfAllMembers) {
  for (const NodeId member : cluster.members()) {
    cluster.GetMachine(member).SetMaxBackgroundDelay(20ms);
  }
  for (uint64_t link_id = 1; link_id <= 20; ++link_id) {
    ASSERT_EQ(cluster.Write(MakeWrite(link_id)).value(), MakeRange(link_id, link_id));
    cluster.RestartAll(sim::PowerLossMode::kDropUnsynced);
    cluster.WaitUntilSettled();
    ASSERT_EQ(cluster.ReadLinkIds().size(), link_id);
  }
}

TEST_F(FaultTest, DeposedLeaderServesNoStaleRead) {
  // Heartbeat responses of A's term stay in the network.
  cluster.network().SetFilter([](const sim::Envelope& envelope) {
    return envelope.message.log().raft().has_append_response() ? sim::Verdict::kHold
                                                               : sim::Verdict::kDeliver;
  });
  cluster.WaitUntil([&] { return cluster.network().GetHeldMessageCount() >= 4; });
  cluster.network().SetFilter(nullptr);
  cluster.GetMachine(node_a).Pause();
  cluster.world().Isolate({node_a});
  cluster.WaitForLeader();
  cluster.world().RunFor(10ms);
  ASSERT_TRUE(cluster.Write(MakeWrite(1)));

  cluster.network().Heal();
  cluster.world().Isolate({node_a, cluster.GetClientNode()});
  cluster.GetMachine(cluster.GetClientNode()).Crash();
  cluster.GetMachine(cluster.GetClientNode()).Start();
  cluster.GetMachine(node_a).Resume();
  const auto bounds = cluster.StartCall<LogBounds>(&LogClient::ReadBounds);
  cluster.world().RunFor(20ms);
  ASSERT_TRUE(cluster.GetService(node_a).IsServingLeader());
  cluster.network().ReleaseHeldMessages();
  EXPECT_EQ(GetErrorCode(cluster.WaitForResult(bounds)), wire::UNAVAILABLE);
}

TEST_F(FaultTest, MemberAcknowledgesNothingAfterAFailedFsync) {
  cluster.GetMachine(node_c).Crash();
  GetDisk(node_b).FailNextSync(sim::SyncFailure::kDataStillCached);
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeWrite(1))), wire::OUTCOME_UNKNOWN);
  EXPECT_FALSE(cluster.GetMachine(node_b).IsUp());
  EXPECT_THAT(cluster.GetMachine(node_b).termination_reason(), HasSubstr("the log stops"));
  EXPECT_EQ(cluster.GetService(node_a).GetBounds().last_version, Version(0));
}

TEST_F(FaultTest, MemberWithAnOldDiskFormsNoOtherHistory) {
  CheckThatBAndCFormNoHistory(GetDisk(node_b).TakeSnapshot());
}

TEST_F(FaultTest, MemberWithAnEmptyDiskFormsNoOtherHistory) { CheckThatBAndCFormNoHistory({}); }

TEST_F(FaultTest, BitFlipsOnAMajorityAreRepairedFromTheIntactMember) {
  const std::vector<uint64_t> link_ids = WriteLinks(20);
  cluster.world().RunFor(100ms);
  for (const NodeId member : {node_a, node_b}) {
    GetDisk(member).FlipBit(ServiceKind::kLog, GetSegmentName(2), 100);
  }
  cluster.RestartAll();
  EXPECT_EQ(cluster.WaitUntilSettled(), node_c);
  cluster.GetMachine(node_c).Crash();
  EXPECT_EQ(cluster.ReadLinkIds(), link_ids);
}

TEST_F(FaultTest, BitFlipFoundWhileRunningIsRepairedFromPeers) {
  const std::vector<uint64_t> link_ids = WriteLinks(20);
  // The client reads from member 0.
  const sim::DirectoryImage files = GetDisk(0).TakeSnapshot()[ServiceKind::kLog];
  const size_t offset = files.at(GetSegmentName(1)).find(MakeWrite(1).encoded_updates);
  GetDisk(0).FlipBit(ServiceKind::kLog, GetSegmentName(1), offset + 1);
  EXPECT_EQ(cluster.ReadLinkIds(), link_ids);
  cluster.network().Partition(std::vector<NodeId>{1, 2}, std::vector{cluster.GetClientNode()});
  EXPECT_EQ(GetErrorCode(cluster.Read({})), wire::UNAVAILABLE);
  EXPECT_TRUE(cluster.GetService(0).GetStatus().has_corrupt_file);

  cluster.GetMachine(0).Execute([&] { cluster.GetService(0).RepairScrubbedFiles(); });  // A permit.
  cluster.world().RunFor(1s);
  cluster.WaitUntilSettled();
  EXPECT_EQ(cluster.GetMachine(0).incarnation(), 0);
  const ReadResult result = cluster.Read({}).value();
  EXPECT_EQ(result.updates.at(0).encoded_updates, MakeWrite(1).encoded_updates);
}

TEST(SingleMemberFaultTest, CorruptLogServesOnlyAfterForcedRecovery) {
  LogCluster cluster(1, MakeOptionsWithoutEpochs());
  ASSERT_TRUE(cluster.Write(MakeWrite(1)));
  cluster.GetMachine(0).disk().FlipBit(ServiceKind::kLog, GetSegmentName(1), 30);
  cluster.RestartAll();
  cluster.world().RunFor(10s);
  EXPECT_EQ(GetErrorCode(cluster.ReadBounds()), wire::UNAVAILABLE);

  cluster.RecoverFrom({0});
  const LogBounds bounds = cluster.ReadBounds().value();
  EXPECT_TRUE(bounds.lost_versions.CheckVersion(Version(1)));
  const uint64_t version = bounds.last_version.value + 1;
  EXPECT_EQ(cluster.Write(MakeWrite(2)).value(), MakeRange(version, version));
}

// Truncates the first segment of a stopped member inside the record that stores `link_id`.
void TruncateAtWrite(sim::Disk& disk, uint64_t link_id) {
  sim::DiskImage image = disk.TakeSnapshot();
  std::string& segment = image.at(ServiceKind::kLog).at(GetSegmentName(1));
  segment.erase(segment.find(MakeWrite(link_id).encoded_updates));
  disk.Restore(image);
}

TEST(SingleMemberFaultTest, CorruptLastBatchIsNoTornTailAfterAPowerLoss) {
  LogCluster cluster(1, MakeOptionsWithoutEpochs());
  for (const uint64_t link_id : {1, 2}) ASSERT_TRUE(cluster.Write(MakeWrite(link_id)));
  cluster.GetMachine(0).CutPower(sim::PowerLossMode::kDropUnsynced);
  TruncateAtWrite(cluster.GetMachine(0).disk(), 2);
  cluster.GetMachine(0).Start();
  cluster.world().RunFor(10s);
  EXPECT_EQ(GetErrorCode(cluster.ReadBounds()), wire::UNAVAILABLE);
}

TEST(CorruptionTest, TruncatedLogsOfAMajorityElectOnlyAMemberThatHasTheLostWrite) {
  for (const bool has_third_copy : {true, false}) {
    LogCluster cluster(3, MakeOptionsWithoutEpochs());
    const NodeId leader = cluster.WaitUntilSettled();
    if (!has_third_copy) cluster.GetMachine(cluster.GetOtherMember(leader, 2)).Crash();
    ASSERT_TRUE(cluster.Write(MakeWrite(1)));
    cluster.world().RunFor(100ms);
    for (const NodeId member : {leader, cluster.GetOtherMember(leader, 1)}) {
      cluster.GetMachine(member).Crash();
      TruncateAtWrite(cluster.GetMachine(member).disk(), 1);
    }
    cluster.RestartAll();
    cluster.world().RunFor(10s);
    ASSERT_EQ(cluster.FindLeader().has_value(), has_third_copy);
    if (!has_third_copy) continue;
    cluster.GetMachine(cluster.GetOtherMember(leader, 2)).Crash();
    EXPECT_THAT(cluster.ReadLinkIds(), ElementsAre(1));
  }
}

TEST(CorruptionTest, FirstElectionToleratesADamagedMinority) {
  for (const NodeId damaged_count : {1, 2}) {
    LogCluster cluster(3, MakeOptionsWithoutEpochs());
    for (const NodeId member : cluster.members()) {
      cluster.GetMachine(member).Crash();
      sim::Disk& disk = cluster.GetMachine(member).disk();
      disk.Erase();
      if (member >= damaged_count) continue;
      ReplaceFile(*disk.OpenDirectory(ServiceKind::kLog), kSyncedEndFileName, "damaged");
    }
    cluster.RestartAll();
    cluster.world().RunFor(10s);
    ASSERT_EQ(cluster.FindLeader().has_value(), damaged_count == 1);
    if (damaged_count == 2) continue;
    cluster.GetMachine(2).Crash();
    cluster.WaitForLeader();
    EXPECT_EQ(cluster.Write(MakeWrite(1)).value(), MakeRange(1, 1));
  }
}

TEST(CorruptionTest, LogWithADamagedFirstEntryPreventsAnotherFirstElection) {
  LogCluster cluster(3, MakeOptionsWithoutEpochs());
  ASSERT_TRUE(cluster.Write(MakeWrite(1)));
  cluster.WaitUntilSettled();
  for (const NodeId member : cluster.members()) cluster.GetMachine(member).Crash();
  for (const NodeId member : {1, 2}) cluster.GetMachine(member).disk().Erase();
  cluster.GetMachine(0).disk().FlipBit(ServiceKind::kLog, GetSegmentName(1), 30);
  cluster.RestartAll();
  cluster.world().RunFor(10s);
  ASSERT_FALSE(cluster.FindLeader());

  cluster.GetMachine(0).disk().FlipBit(ServiceKind::kLog, GetSegmentName(1), 30);
  cluster.RecoverFrom({0});
  EXPECT_THAT(cluster.ReadLinkIds(), ElementsAre(1));
}

// Only member 0 has voted in the first election. With a segment, it may have committed entries.
TEST(CorruptionTest, CorruptSyncedEndPreventsTheFirstElectionOnlyWithASegment) {
  for (const bool has_segment : {false, true}) {
    LogCluster cluster(3, MakeOptionsWithoutEpochs());
    for (const NodeId member : cluster.members()) cluster.GetMachine(member).Crash();
    sim::DiskImage image = cluster.GetMachine(0).disk().TakeSnapshot();
    sim::DirectoryImage& files = image.at(ServiceKind::kLog);
    files = {{kTermFileName, files.at(kTermFileName)}, {kSyncedEndFileName, "corrupt"}};
    if (has_segment) files[GetSegmentName(1)] = "corrupt";
    for (const NodeId member : cluster.members()) {
      cluster.GetMachine(member).disk().Restore(member == 0 ? image : sim::DiskImage());
    }
    cluster.RestartAll();
    cluster.world().RunFor(10s);
    ASSERT_EQ(cluster.FindLeader().has_value(), !has_segment);
    if (has_segment) continue;
    ASSERT_TRUE(cluster.Write(MakeWrite(1)));
    cluster.RestartAll();
    cluster.WaitUntilSettled();
    EXPECT_THAT(cluster.ReadLinkIds(), ElementsAre(1));
  }
}

TEST(CorruptionTest, RestoringTheFlippedBitOfEveryMemberRecoversAllWrites) {
  for (const size_t member_count : {1, 3}) {
    LogCluster cluster(member_count, MakeOptionsWithoutEpochs());
    for (const uint64_t link_id : {1, 2}) ASSERT_TRUE(cluster.Write(MakeWrite(link_id)));
    const auto flip_bits_and_restart = [&] {
      for (const NodeId member : cluster.members()) {
        cluster.GetMachine(member).disk().FlipBit(ServiceKind::kLog, GetSegmentName(1), 30);
      }
      cluster.RestartAll();
      cluster.world().RunFor(5s);
    };
    flip_bits_and_restart();
    EXPECT_FALSE(cluster.FindLeader());
    flip_bits_and_restart();
    ASSERT_TRUE(cluster.FindLeader()) << "member_count=" << member_count;
    EXPECT_THAT(cluster.ReadLinkIds(), ElementsAre(1, 2));
  }
}

TEST(CorruptionTest, MemberWithoutALeaderDoesNotCompactItsCorruptLog) {
  LogCluster cluster(2, MakeOptionsWithoutEpochs());
  ASSERT_TRUE(cluster.Write(MakeWrite(1)));
  ASSERT_TRUE(cluster.CommitDelta(1, 1));
  ASSERT_TRUE(cluster.Write(MakeWrite(2)));
  const NodeId leader = cluster.WaitForLeader();
  cluster.GetService(leader).ProposeTruncation(Version(1), Epoch(1), /*placement_revision=*/0);
  cluster.world().RunFor(1s);
  // After a restart without a leader, only a later member list shows the truncation as committed.
  cluster.ChangeMembers({leader});
  ASSERT_TRUE(cluster.CommitDelta(2, 2, "corrupt payload"));
  ASSERT_TRUE(cluster.Write(MakeWrite(3)));
  cluster.GetMachine(leader).Crash();
  sim::Disk& disk = cluster.GetMachine(leader).disk();
  sim::DirectoryImage files = disk.TakeSnapshot().at(ServiceKind::kLog);
  ASSERT_EQ(files.erase(kSnapshotFileName), 1);  // As if the compaction had not become durable.
  disk.Restore({{ServiceKind::kLog, files}});
  const size_t offset = files.at(GetSegmentName(1)).find("corrupt payload");

  for (const bool is_intact : {false, true}) {
    disk.FlipBit(ServiceKind::kLog, GetSegmentName(1), offset);
    cluster.RestartAll();
    cluster.world().RunFor(5s);
    EXPECT_EQ(disk.TakeSnapshot().at(ServiceKind::kLog).contains(kSnapshotFileName), is_intact);
    EXPECT_FALSE(disk.TakeSnapshot().at(ServiceKind::kLog).contains(kRepairSnapshotFileName));
    ASSERT_EQ(cluster.FindLeader().has_value(), is_intact);
  }
  EXPECT_THAT(cluster.ReadLinkIds(Version(1)), ElementsAre(2, 3));
}

TEST(CorruptionTest, BitFlipBeforeTheSnapshotLosesNoWrite) {
  LogCluster cluster(1, MakeOptionsWithoutEpochs());
  ASSERT_TRUE(cluster.Write(MakeWrite(1)));
  ASSERT_TRUE(cluster.CommitDelta(1, 1));
  ASSERT_TRUE(cluster.Write(MakeWrite(2)));
  cluster.GetService(0).ProposeTruncation(Version(1), Epoch(1), /*placement_revision=*/0);
  cluster.world().RunFor(1s);
  cluster.GetMachine(0).disk().FlipBit(ServiceKind::kLog, GetSegmentName(1), 30);
  cluster.RestartAll();
  cluster.world().RunFor(1s);
  ASSERT_TRUE(cluster.FindLeader());
  EXPECT_THAT(cluster.ReadLinkIds(Version(1)), ElementsAre(2));
}

TEST_F(FaultTest, LeaderWithAFullDiskStepsDownAndCatchesUpWhenSpaceReturns) {
  FillDisk(node_a, 0);
  cluster.WaitUntil([&] { return cluster.FindLeader().value_or(node_a) != node_a; });
  cluster.world().RunFor(10ms);
  const std::vector<uint64_t> link_ids = WriteLinks(20);

  GetDisk(node_a).options() = {};
  cluster.GetMachine(cluster.WaitUntilSettled()).Crash();
  EXPECT_EQ(cluster.ReadLinkIds(), link_ids);
  EXPECT_EQ(cluster.GetMachine(node_a).incarnation(), 0);
}

TEST_F(FaultTest, NearlyFullLeaderRefusesNoWriteForSpaceThatTheOthersHave) {
  FillDisk(node_a, LogOptions().min_free_disk_bytes - 1);
  // Only node_a can then win an election.
  cluster.network().SetFilter([this](const sim::Envelope& envelope) {
    return envelope.message.log().raft().has_vote_request() && envelope.sender.node != node_a
               ? sim::Verdict::kDrop
               : sim::Verdict::kDeliver;
  });
  for (uint64_t link_id = 1; link_id <= 30; ++link_id) {
    EXPECT_NE(GetErrorCode(cluster.Write(MakeWrite(link_id))), wire::DISK_FULL);
    cluster.world().RunFor(100ms);
  }
}

TEST_F(FaultTest, NearlyFullMajorityRefusesWritesButStillTruncates) {
  WriteLinks(20);
  for (const NodeId member : {node_b, node_c})
    FillDisk(member, LogOptions().min_free_disk_bytes - 1);
  cluster.world().RunFor(200ms);
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeWrite(99))), wire::DISK_FULL);
  cluster.TruncateAll();
  EXPECT_EQ(cluster.Write(MakeWrite(99)).value(), MakeRange(21, 21));
}

TEST_F(FaultTest, SlowDisksOnAllMembersStillElectALeader) {
  for (const NodeId member : cluster.members()) GetDisk(member).options().sync_latency = 400ms;
  cluster.GetMachine(node_a).Crash();
  EXPECT_NE(cluster.WaitForLeader(), node_a);
}

TEST_F(FaultTest, ElectionWaitsForAVoterWhoseDiskIsSlowButNotStalled) {
  GetDisk(node_b).options().sync_latency = DiskActivity::kStallTimeout - 100ms;
  cluster.GetMachine(node_a).Crash();
  EXPECT_NE(cluster.WaitForLeader(), node_a);
}

TEST_F(FaultTest, MinoritySideRefusesWithinTwoSeconds) {
  cluster.world().RunFor(1s);
  cluster.world().Isolate({node_b, cluster.GetClientNode()});
  const Duration start_time = cluster.world().GetTime();
  const auto bounds = cluster.StartCall<LogBounds>(&LogClient::ReadBounds);
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeWrite(1))), wire::UNAVAILABLE);
  EXPECT_EQ(GetErrorCode(cluster.WaitForResult(bounds)), wire::UNAVAILABLE);
  EXPECT_LT(cluster.world().GetTime() - start_time, 2s);
}

TEST(FailoverTest, WritesStallLessThanOneSecondWhenTheLeaderIsKilledPausedOrIsolated) {
  std::vector<Duration> stalls;
  RunSeeds(300, [&](uint64_t seed) {
    LogCluster cluster(seed % 2 == 0 ? 3 : 5, MakeOptionsWithoutEpochs(), seed);
    const SessionId session = cluster.CreateSession().value();
    const NodeId leader = cluster.WaitForLeader();
    if (seed % 3 == 0) cluster.GetMachine(leader).Crash();
    if (seed % 3 == 1) cluster.GetMachine(leader).Pause();
    if (seed % 3 == 2) cluster.world().Isolate({leader});
    const Duration start_time = cluster.world().GetTime();
    EXPECT_TRUE(cluster.Write(MakeSessionWrite(session, 1)));
    stalls.push_back(cluster.world().GetTime() - start_time);
    EXPECT_LT(stalls.back(), 1s);
  });
  std::ranges::sort(stalls);
  RecordProperty("median_stall_us", std::to_string(stalls[stalls.size() / 2].count()));
  RecordProperty("max_stall_us", std::to_string(stalls.back().count()));
}

}  // namespace
}  // namespace spantree
