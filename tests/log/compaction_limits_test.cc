// A compaction neither exhausts descriptors nor delays a member change.
#include "log/log_cluster.h"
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
  // No segment is freed by the call that removes it, which would delay the next append.
  size_t remaining_count = kLastIndex / 4;
  for (auto files = std::move(batch.removed_files); !files.empty();
       files = store->RemoveUnlistedSegments()) {
    EXPECT_LE(files.size(), 32);
    remaining_count -= files.size();
    ASSERT_EQ(ListSegmentNumbers(*file_system).size(), remaining_count);
  }
  EXPECT_THAT(ListSegmentNumbers(*file_system), testing::IsEmpty());
  EXPECT_EQ(GetLastPosition(Reopen()).index, kLastIndex);
}

TEST(TruncationTest, IdleMemberRemovesAllOfManyObsoleteSegments) {
  LogOptions options = MakeOptionsWithoutEpochs();
  options.segment_bytes = 1;
  LogCluster cluster(1, options);
  const auto count_segments = [&] {
    const auto directory = cluster.GetMachine(0).disk().OpenDirectory(ServiceKind::kLog);
    return ListSegmentNumbers(*directory).size();
  };
  for (uint64_t link_id = 1; link_id <= 200; ++link_id) {
    ASSERT_TRUE(cluster.Write(MakeWrite(link_id)));
  }
  ASSERT_GE(count_segments(), 200);
  cluster.TruncateAll();
  cluster.world().RunFor(std::chrono::seconds(1));
  EXPECT_LE(count_segments(), 3);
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
