#include "log/segment_store.h"

#include "graph/array_codec.h"
#include "log/segment_store_fixture.h"

namespace spantree {
namespace {

std::string EncodeFileHeader(uint64_t version, std::string_view content) {
  return "SPTR-LOG" + EncodeArray(std::array{version, ComputeChecksum(content, version)});
}

// The result has no synced end, like every directory of version 1.
sim::DirectoryImage ConvertToFormatVersion(uint64_t version, sim::DirectoryImage files) {
  files.erase(kSyncedEndFileName);
  for (auto& [name, bytes] : files) {
    const std::string content = ParseSegmentName(name) ? "" : bytes.substr(kFileHeaderBytes);
    bytes.replace(0, kFileHeaderBytes, EncodeFileHeader(version, content));
  }
  return files;
}

TEST_F(SegmentStoreTest, LaterEntriesReplaceASuffixAcrossSegments) {
  WriteThreeSegments();
  Write({.hard_state = HardState{.term = 2}});
  Write(MakeAppend(2, 3, 4));
  disk.LosePower(sim::PowerLossMode::kDropUnsynced);
  const StoredLog log = Reopen();
  EXPECT_EQ(log.hard_state, HardState{.term = 2});
  EXPECT_EQ(GetLastPosition(log), (LogPosition{2, 4}));
  EXPECT_EQ(log.entries[1].header.term, 1);
}

TEST_F(SegmentStoreTest, CompactionRemovesOnlyCoveredSegments) {
  WriteThreeSegments();
  Write(MakeCompaction(1, 7));
  EXPECT_FALSE(GetFiles().contains(GetSegmentName(1)));
  const StoredLog log = Reopen();
  EXPECT_EQ(log.entries.front().header.index, 8);
  EXPECT_EQ(log.entries.back().header.index, 12);
}

TEST_F(SegmentStoreTest, TailTornAtAnyOffsetRecovers) {
  for (const LogIndex synced_index : {2, 4}) {  // The second tail starts a segment.
    SetFiles({});
    Reopen();
    Write(MakeAppend(1, 1, synced_index));
    sim::DirectoryImage before = GetFiles();
    Write(MakeAppend(1, synced_index + 1, synced_index + 3));
    const std::string name = GetSegmentName(ListSegmentNumbers(*file_system).back());
    const std::string content = GetFiles().at(name);
    // The fsync did not finish, so neither its marker nor the synced end was written.
    const std::string written = content.substr(0, content.size() - kRecordHeaderBytes);

    for (size_t offset = before[name].size(); offset < written.size(); ++offset) {
      std::string zero_filled = written.substr(0, offset);
      zero_filled.resize(written.size());
      std::string with_hole = written;
      with_hole[offset] ^= 0x55;
      for (const std::string& torn : {written.substr(0, offset), zero_filled, with_hole}) {
        sim::DirectoryImage files = before;
        files[name] = torn;
        SetFiles(files);
        const StoredLog log = Reopen();
        ASSERT_FALSE(IsDamaged(log)) << "offset=" << offset;
        const LogIndex index = GetLastPosition(log).index;
        ASSERT_GE(index, synced_index) << "offset=" << offset;
        Write(MakeAppend(2, index + 1, index + 1));
        ASSERT_EQ(GetLastPosition(Reopen()), (LogPosition{2, index + 1})) << "offset=" << offset;
      }
    }
  }
}

TEST_F(SegmentStoreTest, ReplayStartsAtTheFirstRetainedRecord) {
  WriteThreeSegments();
  Write(MakeAppend(2, 3, 5));
  const auto [segment, first_offset] = Compact(3);
  Write(MakeCompaction(2, 3));  // A snapshot without a location keeps the previous one.
  EXPECT_FALSE(GetFiles().contains(GetSegmentName(segment - 1)));
  for (size_t offset = 0; offset < first_offset; ++offset) {
    disk.FlipBit(ServiceKind::kLog, GetSegmentName(segment), offset);
    const StoredLog log = Reopen();
    ASSERT_FALSE(IsDamaged(log)) << "offset=" << offset;
    ASSERT_EQ(GetLastPosition(log), (LogPosition{2, 5}));
  }
  disk.FlipBit(ServiceKind::kLog, GetSegmentName(segment), first_offset + 1);
  EXPECT_EQ(Reopen().corruption,
            fmt::format("{} is corrupt at offset {}", GetSegmentName(segment), first_offset));
}

TEST_F(SegmentStoreTest, PaddingIsNeitherCorruptionNorHidesIt) {
  segment_bytes = 200'000;
  Reopen();
  Write(MakeAppend(1, 1, 1));
  const uint64_t used_bytes = disk.GetUsedBytes();
  Write(MakeAppend(1, 2, 2));
  EXPECT_EQ(disk.GetUsedBytes(), used_bytes);
  for (LogIndex index = 3; index <= 1500; ++index) Write(MakeAppend(1, index, index));
  sim::DirectoryImage files = GetFiles();
  ASSERT_EQ(ListSegmentNumbers(*file_system).size(), 2);
  const StoredLog log = Reopen();
  EXPECT_FALSE(IsDamaged(log));
  EXPECT_EQ(GetLastPosition(log), (LogPosition{1, 1500}));

  files[GetSegmentName(2)][100] ^= 1;
  SetFiles(files);
  EXPECT_EQ(Reopen().hard_state.lost_position, (LogPosition{1, 1500}));
}

TEST_F(SegmentStoreTest, PowerLossAtEachStepOfTruncationKeepsTheRetainedEntries) {
  WriteThreeSegments();
  const sim::DirectoryImage files = GetFiles();
  for (const bool is_installation : {false, true}) {
    const LogPosition snapshot = is_installation ? LogPosition{2, 10} : LogPosition{1, 9};
    std::set<LogIndex> outcomes;
    for (uint64_t trial = 0; trial < 10 * 20; ++trial) {
      SetFiles(files);
      Reopen();
      disk.LosePowerAfter(trial % 10);
      Write(MakeCompaction(snapshot.term, snapshot.index, is_installation));
      disk.LosePower();
      disk.CancelScheduledFaults();

      const StoredLog log = Reopen();
      const LogIndex snapshot_index = log.snapshot->last_header.index;
      outcomes.insert(snapshot_index);
      ASSERT_FALSE(IsDamaged(log)) << "trial=" << trial;
      const bool is_replaced = is_installation && snapshot_index != 0;
      ASSERT_EQ(GetLastPosition(log), is_replaced ? snapshot : (LogPosition{1, 12}));
    }
    EXPECT_EQ(outcomes, (std::set<LogIndex>{0, snapshot.index}));
  }
}

TEST_F(SegmentStoreTest, FailedFsyncIsNotRetriedAndItsCachedDataIsRewrittenAfterRestart) {
  Write(MakeAppend(1, 1, 1));
  disk.FailNextSync(sim::SyncFailure::kDataStillCached);
  EXPECT_THROW(Write(MakeAppend(1, 2, 2)), IoError);
  EXPECT_THROW(Write(MakeAppend(1, 2, 2)), IoError);

  // What recovery returns is acknowledged as durable.
  EXPECT_EQ(GetLastPosition(Reopen()).index, 2);
  disk.LosePower(sim::PowerLossMode::kDropUnsynced);
  EXPECT_EQ(GetLastPosition(Reopen()).index, 2);
}

TEST_F(SegmentStoreTest, FullDiskRefusesEntriesButNotTheSnapshotThatFreesSpace) {
  WriteThreeSegments();
  constexpr uint64_t kReservedBytes = 100'000;
  disk.options().capacity_bytes = disk.GetUsedBytes() + kReservedBytes;
  const uint64_t operation_count = disk.operation_count();
  WriteBatch append = MakeAppend(1, 13, 13);
  EXPECT_FALSE(store->Write(append, kReservedBytes));
  EXPECT_EQ(disk.operation_count(), operation_count);
  WriteBatch compaction = MakeCompaction(1, 12);
  EXPECT_TRUE(store->Write(compaction, kReservedBytes));
  EXPECT_EQ(store->GetByteCount(), 0);
}

TEST_F(SegmentStoreTest, LaterFormatVersionIsRefusedAndLeftUnchanged) {
  const sim::DirectoryImage files = {
      {GetSegmentName(1), EncodeFileHeader(kLogFormatVersion + 1, "")}};
  SetFiles(files);
  EXPECT_THROW(Reopen(), IoError);
  EXPECT_EQ(GetFiles(), files);
}

TEST_F(SegmentStoreTest, PowerLossAtEachStepOfAppendsIsNoCorruption) {
  for (uint64_t trial = 0; trial < 60 * 40; ++trial) {
    SetFiles({});
    Reopen();
    const uint64_t power_loss_count = disk.power_loss_count();
    disk.LosePowerAfter(trial % 60);
    LogIndex durable_index = 0;
    while (true) {
      WriteBatch batch = MakeAppend(1, durable_index + 1, durable_index + 1);
      batch.is_only_copy = MixBits(trial + durable_index) % 2 == 0;
      Write(batch);
      if (disk.power_loss_count() > power_loss_count) break;
      ++durable_index;
    }
    const StoredLog log = Reopen();
    ASSERT_FALSE(IsDamaged(log)) << "trial=" << trial << ": " << log.corruption;
    ASSERT_GE(GetLastPosition(log).index, durable_index) << "trial=" << trial;
  }
}

TEST_F(SegmentStoreTest, FormatVersion1OpensAndItsTermFileIsUpgradedBeforeAnyNewEntry) {
  WriteThreeSegments();
  Compact(2);
  const sim::DirectoryImage files = ConvertToFormatVersion(1, GetFiles());
  std::set<LogIndex> last_indexes;
  for (uint64_t trial = 0; trial < 25 * 20; ++trial) {
    SetFiles(files);
    Reopen();
    disk.LosePowerAfter(trial % 25);
    Write(MakeAppend(1, 13, 13));
    disk.LosePower();
    const StoredLog log = Reopen();
    ASSERT_EQ(log.hard_state, HardState{.term = 1}) << "trial=" << trial << ": " << log.corruption;
    const LogIndex last_index = GetLastPosition(log).index;
    ASSERT_TRUE(last_index == 12 ||
                ReadFormatVersion(GetFiles().at(kTermFileName)) == kLogFormatVersion);
    last_indexes.insert(last_index);
  }
  EXPECT_EQ(last_indexes, (std::set<LogIndex>{12, 13}));
}

TEST_F(SegmentStoreTest, FormatVersion2WithoutItsSyncedEndIsDamaged) {
  WriteThreeSegments();
  SetFiles(ConvertToFormatVersion(2, GetFiles()));
  EXPECT_TRUE(IsDamaged(Reopen()));
}

TEST_F(SegmentStoreTest, LossRecordedByFormatVersion1StaysUntilTheMemberHasRejoined) {
  wire::LogTermFile term_file;
  *term_file.mutable_lost_position() = EncodePosition({1, 12});
  SetFiles(ConvertToFormatVersion(1, {{kTermFileName, EncodeFile(term_file.SerializeAsString())}}));
  Reopen();
  Write(MakeAppend(1, 1, 2));
  EXPECT_EQ(Reopen().hard_state.lost_position, (LogPosition{1, 12}));
  FinishRejoining();
  EXPECT_FALSE(IsDamaged(Reopen()));
}

}  // namespace
}  // namespace spantree
