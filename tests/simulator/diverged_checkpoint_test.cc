#include "cluster/member/diverged_checkpoint.h"

#include <gmock/gmock.h>

#include "cluster/member/checkpointer.h"
#include "io/diverged_file.h"
#include "sim_runtime/disk.h"

namespace spantree::sim {
namespace {

using testing::UnorderedElementsAre;

constexpr const char* kName = "slot-0.checkpoint";

// Histories with different ids have diverged at version 0.
wire::History MakeHistory(uint64_t timeline_id) {
  wire::History history;
  history.set_cluster_id(7);
  wire::Timeline& timeline = *history.add_timelines();
  timeline.set_number(1);
  timeline.set_id(timeline_id);
  return history;
}

class DivergedCheckpointTest : public testing::Test {
 protected:
  void WriteFile(const std::string& name, uint64_t version, const wire::History& history) {
    WriteCheckpoint(*files, name, {.version = Version(version)}, [](const BlockSink&) {}, history);
  }

  void WriteDivergedFile(uint64_t version, const wire::History& history) {
    WriteFile(kName, version, history);
    RenameDivergedFile(*files, kName);
  }

  void ReplaceAfterForcedRecovery(uint64_t version) {
    wire::History history = MakeHistory(1);
    history.mutable_timelines(0)->set_forced_count(1);
    WriteFile(kName, version, history);
  }

  Disk disk{1};
  std::unique_ptr<FileSystem> files = disk.OpenDirectory();
  Witness witness{MakeHistory(1), /*is_confirmed=*/true};
};

TEST_F(DivergedCheckpointTest, OnlyARecentFileOfTheCurrentHistoryIsRestored) {
  const CheckpointHeader minimum{.version = Version(5)};
  WriteDivergedFile(8, MakeHistory(2));
  WriteDivergedFile(7, {});
  WriteDivergedFile(4, MakeHistory(1));
  EXPECT_FALSE(RestoreDivergedCheckpoint(*files, kName, witness, minimum));

  WriteDivergedFile(6, MakeHistory(1));
  WriteFile(kName, 9, MakeHistory(2));
  EXPECT_TRUE(RestoreDivergedCheckpoint(*files, kName, witness, minimum));
  EXPECT_EQ(CheckpointReader::Open(*files, kName)->header().version, Version(6));
  EXPECT_EQ(files->ListFiles().size(), 5);
}

TEST_F(DivergedCheckpointTest, SecondFileIsRestoredAfterTheFirstIsDeleted) {
  WriteDivergedFile(8, MakeHistory(2));
  WriteDivergedFile(6, MakeHistory(1));
  files->RemoveFile(GetDivergedName(kName, 1));
  ASSERT_TRUE(RestoreDivergedCheckpoint(*files, kName, witness, {}));
  EXPECT_EQ(CheckpointReader::Open(*files, kName)->header().version, Version(6));
}

TEST_F(DivergedCheckpointTest, FileOfTheFirstReleaseIsRestoredUnlessThatHasForcedARecovery) {
  WriteDivergedFile(7, {});
  wire::History history = MakeHistory(1);
  history.mutable_timelines(0)->set_base_epoch_version(7);
  const Witness upgraded_witness(history, /*is_confirmed=*/true);
  history.set_first_release_recovery_count(1);
  const Witness recovered_witness(history, /*is_confirmed=*/true);
  EXPECT_FALSE(RestoreDivergedCheckpoint(*files, kName, recovered_witness, {}));
  EXPECT_TRUE(RestoreDivergedCheckpoint(*files, kName, upgraded_witness, {}));
}

TEST_F(DivergedCheckpointTest, PowerLossDuringAReplacementLeavesACheckpoint) {
  for (uint64_t operation_count = 0; disk.power_loss_count() == operation_count;
       ++operation_count) {
    SCOPED_TRACE(operation_count);
    for (const std::string& name : files->ListFiles()) files->RemoveFile(name);
    WriteFile(kName, 7, {});
    disk.LosePowerAfter(operation_count);
    ReplaceAfterForcedRecovery(8);
    files = disk.OpenDirectory();
    const auto reader = CheckpointReader::Open(*files, kName);
    ASSERT_NE(reader, nullptr);
    EXPECT_THAT(reader->header().version, testing::AnyOf(Version(7), Version(8)));
  }
}

TEST_F(DivergedCheckpointTest, FailedReplacementsKeepTheCheckpointOnce) {
  WriteDivergedFile(3, MakeHistory(2));
  WriteFile(kName, 7, {});
  for (int attempt = 0; attempt < 3; ++attempt) {
    disk.FailNextSync();
    EXPECT_THROW(ReplaceAfterForcedRecovery(8), IoError);
  }
  EXPECT_THAT(files->ListFiles(), UnorderedElementsAre(kName, GetDivergedName(kName, 1)));
  EXPECT_EQ(CheckpointReader::Open(*files, kName)->header().version, Version(7));
}

TEST_F(DivergedCheckpointTest, TruncationRemovesNoFileOfAnotherHistory) {
  WriteFile(kName, 3, MakeHistory(2));
  WriteFile("slot-1.checkpoint", 3, MakeHistory(1));
  RemoveCheckpointsBefore(*files, Version(5), /*kept_names=*/{}, witness);
  EXPECT_THAT(files->ListFiles(), UnorderedElementsAre("slot-0.checkpoint.diverged"));
}

}  // namespace
}  // namespace spantree::sim
