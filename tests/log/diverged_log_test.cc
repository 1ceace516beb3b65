#include "log/diverged_log.h"

#include "log/segment_store_fixture.h"
#include "raft/history.h"

namespace spantree {
namespace {

sim::DirectoryImage AddSuffix(const sim::DirectoryImage& files, const std::string& suffix) {
  sim::DirectoryImage renamed_files;
  for (const auto& [name, content] : files) renamed_files[name + suffix] = content;
  return renamed_files;
}

// Its first timeline starts after `base_index`.
wire::History MakeFullHistory(LogIndex base_index, uint64_t forced_count = 0) {
  wire::History history;
  for (uint64_t number = 1; number <= kMaxTimelineCount + 1; ++number) {
    wire::Timeline timeline;
    timeline.set_number(number);
    timeline.set_id(number);
    timeline.set_forced_count(forced_count);
    *timeline.mutable_base_position() = EncodePosition({number, base_index + number - 1});
    AppendTimeline(history, timeline);
    *history.mutable_last_position() = EncodePosition({number + 1, base_index + number});
  }
  return history;
}

class DivergedLogTest : public SegmentStoreTest {
 protected:
  DivergedLogTest() {
    WriteThreeSegments();
    Compact(2);
  }

  void ExpectAtomicStep(const std::function<void(FileSystem&)>& run_step,
                        const sim::DirectoryImage& files_before,
                        const sim::DirectoryImage& files_after) {
    for (uint64_t attempt = 0; attempt < 400; ++attempt) {
      SetFiles(files_before);
      const uint64_t power_loss_count = disk.power_loss_count();
      disk.LosePowerAfter(attempt % 20);
      run_step(*disk.OpenDirectory());
      const bool is_interrupted = disk.power_loss_count() != power_loss_count;
      disk.CancelScheduledFaults();
      disk.LosePower();
      FinishLogRenames(*disk.OpenDirectory());
      ASSERT_TRUE(GetFiles() == files_after || (is_interrupted && GetFiles() == files_before))
          << "attempt=" << attempt;
    }
  }
};

TEST_F(DivergedLogTest, RenameIsAtomic) {
  ExpectAtomicStep(RenameDivergedLog, GetFiles(), AddSuffix(GetFiles(), ".diverged"));
}

TEST_F(DivergedLogTest, SecondLogGetsOneNewSuffix) {
  sim::DirectoryImage files_before = GetFiles();
  sim::DirectoryImage files_after = AddSuffix(files_before, ".2.diverged");
  files_before["term.diverged"] = files_after["term.diverged"] = "first log";
  ExpectAtomicStep(RenameDivergedLog, files_before, files_after);
}

TEST_F(DivergedLogTest, RestorationIsAtomic) {
  ExpectAtomicStep([](FileSystem& files) { RestoreMisjudgedLog(files, MakeFullHistory(12)); },
                   AddSuffix(GetFiles(), ".diverged"), GetFiles());
}

TEST_F(DivergedLogTest, ContradictedOrReplacedLogIsNotRestored) {
  RenameDivergedLog(*file_system);
  EXPECT_FALSE(RestoreMisjudgedLog(*file_system, MakeFullHistory(11)));
  EXPECT_FALSE(RestoreMisjudgedLog(*file_system, MakeFullHistory(12, /*forced_count=*/1)));
  Reopen();
  Write(MakeAppend(1, 1, 1));
  EXPECT_FALSE(RestoreMisjudgedLog(*file_system, MakeFullHistory(12)));
}

}  // namespace
}  // namespace spantree
