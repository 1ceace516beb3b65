// A segment whose records are all valid, but which is not the one that the log wrote.
#include <gmock/gmock.h>

#include "log/segment_store_fixture.h"

namespace spantree {
namespace {

using testing::HasSubstr;

// Writes the entries 1 to 12 in three segments. Those of the second have `middle_term`.
sim::DirectoryImage WriteLog(const LogOwner& owner, Term middle_term) {
  sim::Disk disk(1);
  const auto files = disk.OpenDirectory();
  SegmentStore store(*files, kSegmentBytes, owner);
  store.Recover();
  for (LogIndex index = 1; index < 12; index += 2) {
    WriteBatch batch = MakeAppend(index < 5 ? 1 : index < 9 ? middle_term : 3, index, index + 1);
    EXPECT_TRUE(store.Write(batch, 0));
  }
  return disk.TakeSnapshot()[ServiceKind::kLog];
}

class ForeignSegmentTest : public SegmentStoreTest {
 protected:
  void ReplaceMiddleSegment(const LogOwner& other_owner) {
    sim::DirectoryImage files = WriteLog({}, /*middle_term=*/3);
    files.at(GetSegmentName(2)) = WriteLog(other_owner, /*middle_term=*/2).at(GetSegmentName(2));
    SetFiles(files);
  }
};

TEST_F(ForeignSegmentTest, SegmentOfAnotherMemberIsRepaired) {
  ReplaceMiddleSegment({.node = 1});
  const StoredLog log = Reopen();
  EXPECT_THAT(log.corruption, HasSubstr("was written by node 1"));
  EXPECT_EQ(GetLastPosition(log), (LogPosition{1, 4}));
  EXPECT_EQ(log.hard_state.lost_position, (LogPosition{3, 12}));

  Write(MakeAppend(3, 5, 12));
  FinishRejoining();
  const StoredLog repaired_log = Reopen();
  EXPECT_FALSE(IsDamaged(repaired_log));
  EXPECT_EQ(GetLastPosition(repaired_log), (LogPosition{3, 12}));
}

TEST_F(ForeignSegmentTest, SegmentOfAnotherClusterIsRefusedAndKept) {
  ReplaceMiddleSegment({.cluster_id = 7});
  const sim::DirectoryImage files = GetFiles();
  EXPECT_THROW(Reopen(), IoError);
  EXPECT_EQ(GetFiles(), files);
}

TEST_F(ForeignSegmentTest, EarlierCopyThatLacksAReplacementIsCorrupt) {
  Write(MakeAppend(1, 1, 2));
  const std::string earlier_copy = GetFiles().at(GetSegmentName(1));
  Write(MakeAppend(2, 1, 2));
  Write(MakeAppend(2, 3, 4));
  sim::DirectoryImage files = GetFiles();
  ASSERT_TRUE(files.contains(GetSegmentName(2)));
  files.at(GetSegmentName(1)) = earlier_copy;
  SetFiles(files);
  const StoredLog log = Reopen();
  EXPECT_EQ(GetLastPosition(log), (LogPosition{1, 2}));
  EXPECT_TRUE(IsDamaged(log));
}

}  // namespace
}  // namespace spantree
