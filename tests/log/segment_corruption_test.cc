// Detection and repair of synced bytes that are corrupt or missing.
#include <gmock/gmock.h>

#include "log/segment_store_fixture.h"

namespace spantree {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

TEST_F(SegmentStoreTest, BitFlipAtAnyOffsetNeverShortensTheLogSilently) {
  WriteThreeSegments();
  Write(MakeCompaction(1, 2));
  const sim::DirectoryImage original = GetFiles();
  for (const auto& [name, content] : original) {
    for (size_t offset = 0; offset < content.size(); ++offset) {
      sim::DirectoryImage files = original;
      files[name][offset] ^= 1 << (offset % 8);
      SetFiles(files);
      // The third recovery sees an unfinished repair, and must still report the loss.
      for (int recovery = 0; recovery < 3; ++recovery) {
        const StoredLog log = Reopen();
        ASSERT_EQ(std::max(GetLastPosition(log), log.hard_state.lost_position),
                  (LogPosition{1, 12}))
            << name << " offset=" << offset;
        if (recovery == 1) Write({.snapshot = log.snapshot});
      }
      FinishRejoining();
      ASSERT_EQ(Reopen().corruption, "") << name << " offset=" << offset;
    }
  }
}

TEST_F(SegmentStoreTest, RestoringAFlippedBitAtAnyOffsetRecoversAllEntries) {
  WriteThreeSegments();
  Compact(2);
  sim::DirectoryImage original = GetFiles();
  original.erase(kTermFileName);
  original[GetSegmentName(3)] += "a torn tail, which hides where the log ended";
  for (const auto& [name, content] : original) {
    for (size_t offset = 0; offset < content.size(); ++offset) {
      SetFiles(original);
      disk.FlipBit(ServiceKind::kLog, name, offset);
      StoredLog log = Reopen();
      if (IsDamaged(log)) {
        ASSERT_TRUE(log.corruption.starts_with(name)) << log.corruption;
        log.hard_state.term = 2;
        Write({.hard_state = log.hard_state});
        disk.FlipBit(ServiceKind::kLog, name, offset);
        log = Reopen();
        ASSERT_EQ(log.hard_state, HardState{.term = 2}) << name << " offset=" << offset;
      }
      ASSERT_EQ(GetLastPosition(log), (LogPosition{1, 12})) << name << " offset=" << offset;
    }
  }
}

TEST_F(SegmentStoreTest, DetectedCorruptionIsNoTornTailAfterAPowerLoss) {
  Write(MakeAppend(1, 1, 2));
  disk.FlipBit(ServiceKind::kLog, GetSegmentName(1), 30);
  Reopen();
  disk.LosePower(sim::PowerLossMode::kDropUnsynced);
  EXPECT_EQ(Reopen().hard_state.lost_position, (LogPosition{1, 2}));
}

TEST_F(SegmentStoreTest, MissingSegmentIsReportedAsLostEntries) {
  WriteThreeSegments();
  file_system->RemoveFile(GetSegmentName(2));
  const StoredLog log = Reopen();
  EXPECT_EQ(GetLastPosition(log), (LogPosition{1, 4}));
  EXPECT_EQ(log.hard_state.lost_position, (LogPosition{1, 12}));
}

TEST_F(SegmentStoreTest, PowerLossAtEachStepOfRepairKeepsTheLossKnown) {
  WriteThreeSegments();
  std::vector<sim::DirectoryImage> images = {GetFiles()};
  images.back()[GetSegmentName(1)][200] ^= 1;
  const uint64_t first_offset = Compact(2).offset;
  images.emplace_back(GetFiles())[GetSegmentName(1)][first_offset] ^= 1;
  images.emplace_back(GetFiles())[GetSegmentName(1)].resize(first_offset - 1);
  images.emplace_back(GetFiles()).erase(GetSegmentName(1));
  images.emplace_back(GetFiles())[kSnapshotFileName][30] ^= 1;
  images.emplace_back(GetFiles()).erase(GetSegmentName(3));
  size_t finished_count = 0;
  for (uint64_t trial = 0; trial < images.size() * 45 * 20; ++trial) {
    SetFiles(images[trial / 45 % images.size()]);
    disk.LosePowerAfter(trial % 45);
    const std::unique_ptr<FileSystem> directory = disk.OpenDirectory();
    SegmentStore interrupted_store(*directory, kSegmentBytes);
    const LogIndex next_index = GetLastPosition(interrupted_store.Recover()).index + 1;
    for (WriteBatch batch :
         {MakeAppend(1, next_index, next_index), MakeAppend(1, next_index + 1, 12),
          WriteBatch{.hard_state = HardState{.term = 1}}}) {
      interrupted_store.Write(batch, 0);
    }
    disk.LosePower();
    const StoredLog log = Reopen();
    finished_count += !IsDamaged(log);
    ASSERT_EQ(IsDamaged(log) ? log.hard_state.lost_position : GetLastPosition(log),
              (LogPosition{1, 12}))
        << "trial=" << trial;
    Write(MakeAppend(1, GetLastPosition(log).index + 1, 13));
    ASSERT_EQ(GetLastPosition(Reopen()), (LogPosition{1, 13})) << "trial=" << trial;
  }
  EXPECT_GT(finished_count, 0);
}

TEST_F(SegmentStoreTest, LastSegmentTruncatedOrZeroedAtAnyOffsetIsCorruption) {
  WriteThreeSegments();
  const sim::DirectoryImage original = GetFiles();
  const std::string name = GetSegmentName(3);
  const size_t file_size = original.at(name).size();
  for (size_t offset = 0; offset < file_size - kRecordHeaderBytes; ++offset) {
    for (const size_t new_size : {offset, file_size}) {
      SCOPED_TRACE(fmt::format("offset={} new_size={}", offset, new_size));
      sim::DirectoryImage files = original;
      files[name].erase(offset).resize(new_size);
      SetFiles(files);
      const StoredLog log = Reopen();
      ASSERT_THAT(log.corruption, StartsWith(name + " is truncated or corrupt at offset"));
      ASSERT_EQ(log.hard_state.lost_position, (LogPosition{1, 12}));
      ASSERT_EQ(GetFiles(), files);
    }
  }
}

TEST_F(SegmentStoreTest, RemovingOrEmptyingAnySubsetOfFilesNeverShortensTheLogSilently) {
  WriteThreeSegments();
  for (const LogIndex snapshot_index : {2, 7, 12}) {
    Write(MakeCompaction(1, snapshot_index));
    const sim::DirectoryImage original = GetFiles();
    for (uint64_t mask = 0; mask < uint64_t{2} << original.size(); ++mask) {
      sim::DirectoryImage files;
      for (int bit_index = 1; const auto& [name, content] : original) {
        const bool is_lost = (mask >> bit_index++) % 2 == 1;
        if (!is_lost || mask % 2 == 0) files[name] = is_lost ? "" : content;
      }
      if (files.empty()) continue;  // It equals a new disk.
      SetFiles(files);
      const StoredLog log = Reopen();
      ASSERT_TRUE(GetLastPosition(log).index == 12 || (IsDamaged(log) && !log.corruption.empty()))
          << "snapshot_index=" << snapshot_index << " mask=" << mask;
    }
    SetFiles(original);
    Reopen();
  }
}

TEST_F(SegmentStoreTest, OlderCopyOfAnyFileIsCorruptionIfAndOnlyIfEntriesAreMissing) {
  sim::Random random(1);
  std::set<std::pair<std::string, std::string>> older_copies;
  size_t corruption_count = 0;
  for (LogIndex index = 1; index <= 60; ++index) {
    Write(MakeAppend(1, index, index));
    if (index % 10 == 0) Write(MakeCompaction(1, index - random.DrawElement({0, 1, 5})));
    const sim::DirectoryImage current = GetFiles();
    for (const auto& [name, content] : older_copies) {
      sim::DirectoryImage files = current;
      files[name] = content;
      SetFiles(files);
      const StoredLog log = Reopen();
      const bool is_shortened = GetLastPosition(log).index < index;
      ASSERT_EQ(log.hard_state.lost_position.index, is_shortened ? index : 0) << name;
      corruption_count += is_shortened;
    }
    older_copies.insert(current.begin(), current.end());
    SetFiles(current);
    Reopen();
  }
  EXPECT_GT(corruption_count, 100);
}

TEST_F(SegmentStoreTest, MissingSyncedEndStaysCorruptionAfterATermIsStored) {
  WriteThreeSegments();
  file_system->RemoveFile(kSyncedEndFileName);
  file_system->RemoveFile(kTermFileName);
  Write({.hard_state = Reopen().hard_state});
  const StoredLog log = Reopen();
  EXPECT_EQ(log.corruption, "end is missing or corrupt");
  EXPECT_EQ(log.hard_state.lost_position, (LogPosition{1, UINT64_MAX}));
}

TEST_F(SegmentStoreTest, RestoringTheCorruptFileDuringARepairRecoversAllEntries) {
  WriteThreeSegments();
  Compact(1);
  const sim::DirectoryImage original = GetFiles();
  for (const std::string& name : {GetSegmentName(2), GetSegmentName(3), {kSnapshotFileName}}) {
    for (const bool installs_snapshot : {false, true}) {
      SCOPED_TRACE(fmt::format("name={} installs_snapshot={}", name, installs_snapshot));
      sim::DirectoryImage files = original;
      files[name][files[name].size() / 4] ^= 1;
      SetFiles(files);
      Write(MakeAppend(1, GetLastPosition(Reopen()).index + 1, 10));
      Write(MakeCompaction(1, 10, installs_snapshot));
      EXPECT_THAT(Reopen().corruption, StartsWith(name));
      Write(MakeAppend(1, 11, 11));
      for (const auto& [other_name, content] : files) {
        ASSERT_TRUE(other_name == kSyncedEndFileName || GetFiles()[other_name] == content);
      }

      files = GetFiles();
      files[name] = original.at(name);
      SetFiles(files);
      const StoredLog log = Reopen();
      EXPECT_EQ(log.corruption, "");
      EXPECT_EQ(GetLastPosition(log), (LogPosition{1, 12}));
      EXPECT_EQ(log.hard_state.lost_position, (LogPosition{1, 12}));
      FinishRejoining();
      EXPECT_EQ(Reopen().entries.size(), 11);
    }
  }
}

TEST_F(SegmentStoreTest, RejoiningRemovesTheReplacedSegmentsAndCompactionTheSealedOnes) {
  WriteThreeSegments();
  disk.FlipBit(ServiceKind::kLog, GetSegmentName(2), 200);
  Write(MakeAppend(2, GetLastPosition(Reopen()).index + 1, 8));
  EXPECT_THAT(ListSegmentNumbers(*file_system), ElementsAre(1, 2, 3, 5));
  FinishRejoining();
  EXPECT_THAT(ListSegmentNumbers(*file_system), ElementsAre(1, 2, 5));
  Compact(4);
  EXPECT_THAT(ListSegmentNumbers(*file_system), ElementsAre(2, 5));
  Compact(5);
  EXPECT_THAT(ListSegmentNumbers(*file_system), ElementsAre(5));
  const StoredLog log = Reopen();
  EXPECT_FALSE(IsDamaged(log));
  EXPECT_EQ(GetLastPosition(log), (LogPosition{2, 8}));
}

}  // namespace
}  // namespace spantree
