// A compaction neither exhausts descriptors nor delays a member change.
#include "log/raft_scenario.h"
#include "log/segment_store_fixture.h"

namespace spantree {
namespace {

TEST_F(SegmentStoreTest, RemovalOfManySegmentsKeepsFewFilesOpen) {
  constexpr LogIndex kLastIndex = 1200;
  Write({.hard_state = HardState{.term = 1}});
  for (LogIndex index = 1; index < kLastIndex; index += 4) Write(MakeAppend(1, index, index + 3));
  ASSERT_EQ(ListSegmentNumbers(*file_system).size(), kLastIndex / 4);

  WriteBatch batch = MakeCompaction(1, kLastIndex);
  ASSERT_TRUE(store->Write(batch, 0));
  EXPECT_LE(batch.removed_files.size(), 32);
  EXPECT_THAT(ListSegmentNumbers(*file_system), testing::IsEmpty());
  EXPECT_EQ(GetLastPosition(Reopen()).index, kLastIndex);
}

TEST(MemberChangeTest, ChangeContinuesWhileTheSnapshotIsAheadOfTheWitnesses) {
  RaftGroup group = StartGroup(3, 1);
  Raft& leader = group.GetRaft(kA);
  for (int round = 0; round < 20; ++round) {
    leader.SetWitnessedIndex(leader.commit_index());
    group.Propose(kA, "x");
    group.Settle({kA, kB, kD});
    group.Compact(kA);
    group.ChangeMembers(kA, {kA, kB, kD});
    group.RunTicks({kA, kB, kD}, 1);
  }
  EXPECT_THAT(leader.GetCommittedMembers().voters(), testing::ElementsAre(kA, kB, kD));
}

}  // namespace
}  // namespace spantree
