// Release 0.1.0 wrote checkpoints without a history, and forced recoveries without a timeline.
#include <gtest/gtest.h>

#include "cluster/control/membership_file.h"
#include "cluster/member/checkpointer.h"
#include "raft/members.h"
#include "sim_runtime/disk.h"

namespace spantree::sim {
namespace {

constexpr uint64_t kRevisionAfterRecovery = uint64_t{1} << kRevisionBitsPerRecovery;

// The node is upgraded with a map of `stored_revision`, stores the current map, and restarts.
// Returns whether it has a record of every forced recovery of release 0.1.0.
bool IsCheckpointTrusted(uint64_t stored_revision, uint64_t timeline_forced_count) {
  Disk disk(1);
  const auto files = disk.OpenDirectory();
  WriteCheckpoint(*files, "slot-0.checkpoint", {}, [](const BlockSink&) {});
  Membership membership;
  membership.placement.set_revision(stored_revision);
  WriteMembership(*files, membership);

  membership = ReadMembership(*files).value_or(Membership());
  membership.placement.set_revision(kRevisionAfterRecovery);
  membership.history.set_cluster_id(7);
  wire::Timeline& timeline = *membership.history.add_timelines();
  timeline.set_number(1);
  timeline.set_forced_count(timeline_forced_count);
  membership.history.set_first_release_recovery_count(1 - timeline_forced_count);
  WriteMembership(*files, membership);

  membership = ReadMembership(*files).value_or(Membership());
  const NodeContext context{.map = ClusterMap(membership.placement),
                            .witness = Witness(membership.history, /*is_confirmed=*/true,
                                               membership.first_release_revision),
                            .failure_monitor = FailureMonitor(membership.node, Timeouts())};
  const auto checkpoint = CheckpointReader::Open(*files, "slot-0.checkpoint");
  EXPECT_EQ(CanOfferCheckpoint(context, *checkpoint, /*is_for_comparison=*/false),
            timeline_forced_count == 1);
  EXPECT_TRUE(CanOfferCheckpoint(context, *checkpoint, /*is_for_comparison=*/true));
  return context.witness.first_release().CountMissedRecoveries(membership.history) == 0;
}

TEST(FirstReleaseCheckpointTest, OnlyANodeThatMissedAForcedRecoveryDistrustsIt) {
  EXPECT_FALSE(IsCheckpointTrusted(/*stored_revision=*/5, /*timeline_forced_count=*/0));
  EXPECT_TRUE(IsCheckpointTrusted(kRevisionAfterRecovery, /*timeline_forced_count=*/0));
  // A later release has forced this recovery, so its timeline decides.
  EXPECT_TRUE(IsCheckpointTrusted(/*stored_revision=*/5, /*timeline_forced_count=*/1));
}

}  // namespace
}  // namespace spantree::sim
