// A running node finds and repairs its corrupt files.
#include <gtest/gtest.h>

#include "cluster/member/checkpointer.h"
#include "graph/array_codec.h"
#include "io/logging.h"
#include "log/segment_format.h"
#include "log/segment_store.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using namespace std::chrono_literals;

// Whether a restart could read all of the service's files.
bool AreFilesIntact(Scenario& scenario, Address service) try {
  Disk copy(/*seed=*/0);
  copy.Restore(scenario.GetMachine(service.node).disk().TakeSnapshot());
  const std::unique_ptr<FileSystem> files = copy.OpenDirectory(service.service);
  if (service.service == ServiceKind::kLog) {
    const std::shared_ptr<File> term = files->OpenFile(kTermFileName);
    const LogOwner owner{scenario.cluster().GetPlacement().cluster_id(), service.node};
    return DecodeFile(term->Read(0, term->GetSize())) &&
           SegmentStore(*files, 4096, owner).Recover().corruption.empty();
  }
  for (const std::string& name : files->ListFiles()) {
    for (const auto reader = CheckpointReader::Open(*files, name); reader->ReadBlock();) continue;
  }
  return true;
} catch (const IoError&) {
  return false;
}

// Damages the first record of the oldest segment that the log retains completely.
void CorruptFirstRecord(Scenario& scenario, NodeId node) {
  Disk& disk = scenario.GetMachine(node).disk();
  const std::vector<uint64_t> numbers = ListSegmentNumbers(*disk.OpenDirectory(ServiceKind::kLog));
  disk.FlipBit(ServiceKind::kLog, GetSegmentName(numbers.at(1)), kFileHeaderBytes + 20);
}

TEST(ScrubTest, IdleClusterRepairsFlippedBitsWithoutARestart) {
  for (const ServiceKind kind : {ServiceKind::kLog, ServiceKind::kForest, ServiceKind::kShard}) {
    int corruption_count = 0;
    for (uint64_t seed = 1; seed <= 12; ++seed) {
      Scenario scenario(SetLogMemberCount(MakeScenarioConfig(ChooseRoles(4)), 3), seed);
      scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
      // The claim of the stopped node retains the following entries.
      scenario.GetMachine(3).Crash();
      scenario.CommitRandomRequests(20);
      scenario.world().RunFor(2s);
      const Address service{static_cast<NodeId>(1 + seed % 2), kind};
      ASSERT_TRUE(AreFilesIntact(scenario, service));
      ASSERT_TRUE(scenario.GetMachine(service.node).disk().FlipRandomBit(kind));
      corruption_count += !AreFilesIntact(scenario, service);
      scenario.world().RunFor(6s);
      EXPECT_TRUE(AreFilesIntact(scenario, service)) << GetServiceName(kind) << " seed=" << seed;
      scenario.client().history().CheckNothingLost();
    }
    EXPECT_GT(corruption_count, 6);
  }
}

TEST(ScrubTest, LogMemberRepairsTheLastSyncMarkerOfAClosedSegment) {
  Scenario scenario(SetLogMemberCount(MakeScenarioConfig(ChooseRoles(4)), 3));
  // The claim of the stopped node retains the following entries.
  scenario.GetMachine(3).Crash();
  scenario.CommitRandomRequests(50);
  scenario.world().RunFor(2s);
  Disk& disk = scenario.GetMachine(1).disk();
  const auto files = disk.OpenDirectory(ServiceKind::kLog);
  const std::vector<uint64_t> numbers = ListSegmentNumbers(*files);
  ASSERT_GE(numbers.size(), 3);
  const std::string name = GetSegmentName(numbers.at(1));
  disk.FlipBit(ServiceKind::kLog, name, files->OpenFile(name)->GetSize() - 1);
  ASSERT_FALSE(AreFilesIntact(scenario, {1, ServiceKind::kLog}));
  scenario.world().RunFor(6s);
  EXPECT_TRUE(AreFilesIntact(scenario, {1, ServiceKind::kLog}));
  scenario.client().history().CheckNothingLost();
}

TEST(ScrubTest, LogMemberRepairsAClosedSegmentThatHasGrownOrIsAnotherMembers) {
  for (const bool is_foreign : {false, true}) {
    Scenario scenario(SetLogMemberCount(MakeScenarioConfig(ChooseRoles(4)), 3));
    // The claim of the stopped node retains the following entries.
    scenario.GetMachine(3).Crash();
    scenario.CommitRandomRequests(50);
    scenario.world().RunFor(2s);
    const auto files = scenario.GetMachine(1).disk().OpenDirectory(ServiceKind::kLog);
    const uint64_t number = ListSegmentNumbers(*files).at(1);
    const auto file = files->OpenFile(GetSegmentName(number));
    const Entry marker = *FindLastSyncMarker(file->Read(0, file->GetSize()), number);
    SegmentOrigin origin = *DecodeSegmentOrigin(marker.header);
    origin.owner.node = 2;
    if (is_foreign) {
      file->Write(marker.location.offset,
                  EncodeSyncMarker(marker.header.GetPosition(), marker.location, origin));
    } else {
      file->Write(file->GetSize(), "trailing bytes");
    }
    file->Sync();
    ASSERT_FALSE(AreFilesIntact(scenario, {1, ServiceKind::kLog}));
    scenario.world().RunFor(6s);
    EXPECT_TRUE(AreFilesIntact(scenario, {1, ServiceKind::kLog})) << "is_foreign=" << is_foreign;
  }
}

TEST(ScrubTest, LogMemberRepairsASegmentThatHasOnlyReplacedEntries) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(3, 1, 2));
  config.options.log.segment_bytes = 1;
  Scenario scenario(config);
  // The claim of the stopped node retains the following entries.
  scenario.GetMachine(5).Crash();
  const NodeId leader = scenario.monitor().status().leader;
  const auto files = scenario.GetMachine(leader).disk().OpenDirectory(ServiceKind::kLog);
  const auto is_entry_of_leader = [leader](const Envelope& envelope) {
    return envelope.sender.node == leader &&
           !envelope.message.log().raft().append_request().entries().empty();
  };
  bool has_sent_entry = false;
  scenario.world().network().SetFilter([&](const Envelope& envelope) {
    has_sent_entry |= is_entry_of_leader(envelope);
    return is_entry_of_leader(envelope) ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.StartWrites(leader, 1);
  scenario.world().RunFor(100ms);
  ASSERT_TRUE(has_sent_entry);
  const std::string name = GetSegmentName(ListSegmentNumbers(*files).back());
  scenario.GetMachine(leader).Crash();
  scenario.world().network().SetFilter(nullptr);
  scenario.world().RunFor(2s);
  scenario.GetMachine(leader).Start();
  scenario.world().RunFor(3s);
  scenario.GetMachine(leader).disk().FlipBit(ServiceKind::kLog, name, kFileHeaderBytes + 20);
  ASSERT_FALSE(AreFilesIntact(scenario, {leader, ServiceKind::kLog}));
  scenario.world().RunFor(6s);
  EXPECT_TRUE(AreFilesIntact(scenario, {leader, ServiceKind::kLog}));
}

TEST(ScrubTest, IdleNodeRewritesItsMembershipAndHistory) {
  Scenario scenario(MakeScenarioConfig(ChooseRoles(3)));
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
  scenario.world().RunFor(5s);
  Disk& disk = scenario.GetMachine(1).disk();
  const auto files = disk.OpenDirectory(ServiceKind::kGateway);
  for (const char* name : {"membership", "membership-copy", "history"}) {
    disk.FlipBit(ServiceKind::kGateway, name, files->OpenFile(name)->GetSize() - 1);
    ASSERT_FALSE(AreFilesIntact(scenario, {1, ServiceKind::kGateway})) << name;
    scenario.world().RunFor(3s);
    ASSERT_TRUE(AreFilesIntact(scenario, {1, ServiceKind::kGateway})) << name;
    files->RemoveFile(name);
    scenario.world().RunFor(3s);
    ASSERT_TRUE(files->OpenFile(name)) << name;
  }
}

TEST(ScrubTest, LogMemberRestoresADeletedTermOrSnapshotFile) {
  for (const char* name : {kTermFileName, kSnapshotFileName}) {
    Scenario scenario(MakeScenarioConfig(ChooseRoles(3)));
    scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
    scenario.world().RunFor(5s);
    const auto files = scenario.GetMachine(1).disk().OpenDirectory(ServiceKind::kLog);
    ASSERT_TRUE(files->OpenFile(name));
    files->RemoveFile(name);
    scenario.world().RunFor(6s);
    ASSERT_TRUE(files->OpenFile(name)) << name;
    EXPECT_TRUE(AreFilesIntact(scenario, {1, ServiceKind::kLog})) << name;
    scenario.client().history().CheckNothingLost();
  }
}

TEST(ScrubTest, CorruptLogMemberKeepsVotingWhileItIsNeeded) {
  Scenario scenario(MakeScenarioConfig(ChooseRoles(3)));
  scenario.GetMachine(2).Crash();
  scenario.CommitRandomRequests(50);
  scenario.world().RunFor(2s);
  // The claim of the stopped node retains the record.
  CorruptFirstRecord(scenario, 1);
  scenario.world().RunFor(10s);
  const Address service{1, ServiceKind::kLog};
  EXPECT_FALSE(AreFilesIntact(scenario, service));
  EXPECT_TRUE(scenario.WriteOnce(0, scenario.generator().DrawUpdates()));
  scenario.GetMachine(2).Start();
  scenario.world().RunFor(8s);
  EXPECT_TRUE(AreFilesIntact(scenario, service));
}

TEST(ScrubTest, OnlyLogMemberRewritesItsMetadata) {
  for (const char* name : {kTermFileName, kSnapshotFileName, kSyncedEndFileName}) {
    Scenario scenario(MakeScenarioConfig(ChooseRoles(1)));
    scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5));
    scenario.world().RunFor(5s);
    const auto file =
        scenario.GetMachine(0).disk().OpenDirectory(ServiceKind::kLog)->OpenFile(name);
    file->Truncate(10);
    file->Sync();
    ASSERT_FALSE(AreFilesIntact(scenario, {0, ServiceKind::kLog})) << name;
    scenario.world().RunFor(6s);
    ASSERT_TRUE(AreFilesIntact(scenario, {0, ServiceKind::kLog})) << name;
    scenario.CommitRandomRequests(5);
    scenario.GetMachine(0).CutPower();
    scenario.GetMachine(0).Start();
    scenario.CheckAllLinks();
  }
}

TEST(ScrubTest, OnlyLogMemberLeavesADeletedSegmentUnderWrites) {
  ClusterConfig config = MakeScenarioConfig(ChooseRoles(1));
  config.options.log.segment_bytes = 1 << 20;
  Scenario scenario(config);
  scenario.CommitRandomRequests(5);
  const auto files = scenario.GetMachine(0).disk().OpenDirectory(ServiceKind::kLog);
  files->RemoveFile(GetSegmentName(ListSegmentNumbers(*files).back()));
  files->SyncDirectory();
  for (const Duration end_time = scenario.world().GetTime() + 5s;
       scenario.world().GetTime() < end_time;) {
    scenario.CommitRandomRequests(1);
  }
  ASSERT_TRUE(AreFilesIntact(scenario, {0, ServiceKind::kLog}));
  scenario.GetMachine(0).CutPower();
  scenario.GetMachine(0).Start();
  scenario.CheckAllLinks();
}

TEST(ScrubTest, LeaderYieldsIfItsFollowersNeedItsCorruptRecord) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(5, 1, 1));
  config.settings.set_log_member_count(5);
  config.options.checkpoint_interval = 600s;
  config.keeps_resume_tokens = true;
  Scenario scenario(config);
  const NodeId leader = scenario.monitor().status().leader;
  const auto get_follower = [&](NodeId rank) -> Machine& {
    return scenario.GetMachine((leader + rank) % 5);
  };
  get_follower(1).Crash();
  get_follower(2).Crash();
  scenario.CommitRandomRequests(200);
  ASSERT_EQ(scenario.monitor().status().leader, leader);
  CorruptFirstRecord(scenario, leader);
  // Every majority now needs a follower that lacks the record.
  get_follower(3).Crash();
  scenario.StartWrites(leader, 1);
  scenario.world().RunFor(50ms);  // The leader now has an entry that it cannot commit.
  get_follower(1).Start();
  get_follower(2).Start();
  scenario.CheckAllLinks();
}

TEST(ScrubTest, IdleSlotRewritesAMissingOutdatedOrForeignCheckpoint) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 2)));
  const Version version = scenario.CommitRandomRequests(5);
  scenario.WaitUntilTruncated(version);
  const auto files = scenario.GetMachine(2).disk().OpenDirectory(ServiceKind::kShard);
  const std::string name = GetSlotCheckpointName(scenario.cluster().GetPlacement(), Slot(0, 2));
  const auto replace_file = [&](Slot source, Version file_version) {
    const auto reader = CheckpointReader::Open(
        *files, GetSlotCheckpointName(scenario.cluster().GetPlacement(), source));
    const auto copy_blocks = [&](const BlockSink& sink) {
      while (const auto block = reader->ReadBlock()) sink(*block);
    };
    WriteCheckpoint(*files, name, {.version = file_version}, copy_blocks, reader->history());
  };
  const auto compute_checksum = [&] {
    const auto reader = CheckpointReader::Open(*files, name);
    uint64_t checksum = reader ? reader->header().version.value : 0;
    while (const auto block = reader ? reader->ReadBlock() : std::nullopt) {
      for (const Link& link : DecodeArray<Link>(*block)) checksum += MixBits(link.id.value);
    }
    return checksum;
  };
  const uint64_t expected_checksum = compute_checksum();
  for (const Task& damage_file :
       {Task([&] { files->RemoveFile(name); }), Task([&] { replace_file(Slot(0, 2), Version(1)); }),
        Task([&] { replace_file(Slot(1, 2), version); })}) {
    damage_file();
    ASSERT_NE(compute_checksum(), expected_checksum);
    scenario.world().RunFor(3s);
    EXPECT_EQ(compute_checksum(), expected_checksum);
  }
}

}  // namespace
}  // namespace spantree::sim
