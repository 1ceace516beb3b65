#include <gmock/gmock.h>

#include "io/posix_file_system.h"
#include "io/temporary_directory.h"
#include "io/temporary_file.h"
#include "io/test_checkpoints.h"
#include "sim_runtime/disk.h"

namespace spantree {
namespace {

using testing::AnyOf;
using testing::ElementsAre;

class CheckpointFileTest : public testing::Test {
 protected:
  CheckpointFileTest() { WriteTestCheckpoint(*file_system_, old_checkpoint); }

  FileSystem& file_system() { return *file_system_; }
  std::shared_ptr<File> OpenFile() { return file_system_->OpenFile(kCheckpointName); }

  void ExpectOnlyOldCheckpoint() {
    EXPECT_EQ(ReadTestCheckpoint(*file_system_), old_checkpoint);
    EXPECT_THAT(file_system_->ListFiles(), ElementsAre(kCheckpointName));
  }

  const TestCheckpoint old_checkpoint = CreateTestCheckpoint(1, {20, 0, 20});
  const TestCheckpoint new_checkpoint = CreateTestCheckpoint(2, {5000, 1, 9000});
  sim::Disk disk{1};

 private:
  std::unique_ptr<FileSystem> file_system_ = disk.OpenDirectory();
};

TEST_F(CheckpointFileTest, ReadsBackHeaderAndBlocks) { ExpectOnlyOldCheckpoint(); }

TEST_F(CheckpointFileTest, AbsentFileIsNotAnError) {
  EXPECT_EQ(CheckpointReader::Open(file_system(), "absent"), nullptr);
}

TEST_F(CheckpointFileTest, PowerLossAtEveryStepLeavesOneCompleteCheckpoint) {
  const uint64_t step_count = disk.operation_count();
  for (uint64_t seed = 0; seed < 20; ++seed) {
    for (uint64_t step = 0; step <= step_count + 2; ++step) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", step " << step);
      sim::Disk failing_disk(seed);
      failing_disk.Restore(disk.TakeSnapshot());
      failing_disk.LosePowerAfter(step);
      WriteTestCheckpoint(*failing_disk.OpenDirectory(), new_checkpoint);
      const bool is_complete = failing_disk.power_loss_count() == 0;
      failing_disk.CancelScheduledFaults();
      failing_disk.LosePower(sim::PowerLossMode::kDropUnsynced);

      const auto recovered = failing_disk.OpenDirectory();
      RemoveIncompleteCheckpoints(*recovered);
      EXPECT_THAT(ReadTestCheckpoint(*recovered),
                  AnyOf(new_checkpoint, is_complete ? new_checkpoint : old_checkpoint));
      EXPECT_THAT(recovered->ListFiles(), ElementsAre(kCheckpointName));
      EXPECT_TRUE(is_complete || step < step_count + 2);
    }
  }
}

TEST_F(CheckpointFileTest, OpenMakesAnUnsyncedRenameDurable) {
  file_system().RenameFile(kCheckpointName, "state.renamed");
  ASSERT_NE(CheckpointReader::Open(file_system(), "state.renamed"), nullptr);
  disk.LosePower(sim::PowerLossMode::kDropUnsynced);
  EXPECT_THAT(disk.OpenDirectory()->ListFiles(), ElementsAre("state.renamed"));
}

TEST_F(CheckpointFileTest, DetectsTheFileOfAnotherName) {
  file_system().RenameFile(kCheckpointName, "other");
  EXPECT_THROW(CheckpointReader::Open(file_system(), "other"), CorruptionError);
}

TEST_F(CheckpointFileTest, TellsACopyFromTheOriginal) {
  const TemporaryDirectory directory;
  const std::unique_ptr<FileSystem> files = OpenPosixFileSystem(directory.path());
  WriteTestCheckpoint(*files, old_checkpoint);
  EXPECT_FALSE(CheckpointReader::Open(*files, kCheckpointName)->is_copy());
  const std::shared_ptr<File> original = files->OpenFile(kCheckpointName);
  // Birth times have the granularity of the kernel's clock tick.
  do {
    ReplaceFile(*files, kCheckpointName, original->Read(0, original->GetSize()));
  } while (files->OpenFile(kCheckpointName)->GetIdentity().file.birth_time_ns ==
           std::max<uint64_t>(original->GetIdentity().file.birth_time_ns, 1));
  EXPECT_TRUE(CheckpointReader::Open(*files, kCheckpointName)->is_copy());
}

TEST_F(CheckpointFileTest, DetectsEveryFlippedBit) {
  for (uint64_t offset = 0; offset < OpenFile()->GetSize(); ++offset) {
    for (int bit_index = 0; bit_index < 8; ++bit_index) {
      disk.FlipBit(ServiceKind::kLog, kCheckpointName, offset, bit_index);
      EXPECT_THROW(ReadTestCheckpoint(file_system()), CorruptionError) << "offset " << offset;
      disk.FlipBit(ServiceKind::kLog, kCheckpointName, offset, bit_index);
    }
  }
}

TEST_F(CheckpointFileTest, DetectsEveryOtherFileSize) {
  const uint64_t file_bytes = OpenFile()->GetSize();
  OpenFile()->Write(file_bytes, "x");
  EXPECT_THROW(ReadTestCheckpoint(file_system()), CorruptionError);
  for (uint64_t byte_count = file_bytes; byte_count-- > 0;) {
    OpenFile()->Truncate(byte_count);
    EXPECT_THROW(ReadTestCheckpoint(file_system()), CorruptionError) << "size " << byte_count;
  }
}

TEST_F(CheckpointFileTest, DetectsAnIntactBlockAtAnotherIndex) {
  constexpr uint64_t kFirstBlockOffset = 40;
  constexpr uint64_t kBlockBytes = 16 + 20;
  OpenFile()->Write(kFirstBlockOffset + kBlockBytes + 16,
                    OpenFile()->Read(kFirstBlockOffset, kBlockBytes));
  EXPECT_THROW(ReadTestCheckpoint(file_system()), CorruptionError);
}

TEST_F(CheckpointFileTest, FullDiskKeepsThePreviousCheckpoint) {
  disk.options().capacity_bytes = 8000;
  EXPECT_THROW(WriteTestCheckpoint(file_system(), new_checkpoint), IoError);
  ExpectOnlyOldCheckpoint();
}

TEST_F(CheckpointFileTest, FailedSyncKeepsThePreviousCheckpoint) {
  disk.FailNextSync();
  EXPECT_THROW(WriteTestCheckpoint(file_system(), new_checkpoint), IoError);
  ExpectOnlyOldCheckpoint();
}

TEST_F(CheckpointFileTest, SyncsWithinALargeBlock) {
  WriteCheckpoint(file_system(), "large", {}, [&](const BlockSink& sink) {
    file_system().SyncDirectory();
    sink(std::string(9 << 20, 'x'));
    disk.LosePower(sim::PowerLossMode::kDropUnsynced);
  });
  EXPECT_GE(disk.GetUsedBytes(), 7U << 20);
}

}  // namespace
}  // namespace spantree
