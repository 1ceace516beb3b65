#include "upgrade/checkpoints/checkpoint_rules.h"

#include "raft/members.h"

namespace spantree {
namespace {

bool HadForcedRecovery(const NodeContext& context) {
  return context.witness.GetHistory().first_release_recovery_count() > 0;
}

// True if `checkpoint` is beyond a first-release recovery that its node has no record of.
bool MayBeDiscarded(const NodeContext& context, const CheckpointReader& checkpoint,
                    const LogBounds& bounds) {
  if (!checkpoint.history().timelines().empty()) return false;
  const uint64_t missed_count =
      context.witness.first_release().CountMissedRecoveries(context.witness.GetHistory());
  const bool is_before_recovery =
      checkpoint.header().epoch <= bounds.first_release_recovery_epoch &&
      checkpoint.header().version <= bounds.first_release_recovery_version;
  return missed_count > (is_before_recovery ? 1 : 0);
}

}  // namespace

// Only a release that verifies such files writes `first_release_recovery_count` into their history.
bool IsUnverifiedCheckpoint(const wire::History& history, const wire::History& origin,
                            bool is_unnamed_and_empty) {
  return is_unnamed_and_empty ||
         (history.first_release_recovery_count() > 0 && origin.first_release_recovery_count() == 0);
}

bool IsUnverifiedCheckpoint(const NodeContext& context, const CheckpointReader& checkpoint) {
  return IsUnverifiedCheckpoint(context.witness.GetHistory(), checkpoint.history(),
                                checkpoint.IsUnnamedAndEmpty());
}

ComparisonCause GetComparisonCause(const NodeContext& context, const CheckpointReader& checkpoint,
                                   const LogBounds& bounds) {
  if (!HadForcedRecovery(context)) return ComparisonCause::kEmptyFile;
  return MayBeDiscarded(context, checkpoint, bounds) ? ComparisonCause::kForcedRecoveryAfterMap
                                                     : ComparisonCause::kForcedRecovery;
}

// A voter that ran after the recovery has it in its log. Any other node has only its cluster map,
// which release 0.1.0 stored up to a second late.
bool IsDiscardedCheckpoint(const NodeContext& context, NodeId node,
                           const CheckpointReader& checkpoint, const LogBounds& bounds) {
  return MayBeDiscarded(context, checkpoint, bounds) &&
         IsVoter(context.map.GetPlacement()->log_members(), node);
}

bool HasUnverifiedDeltas(const NodeContext& context, const LogBounds& bounds) {
  return bounds.last_epoch > bounds.base_epoch && HadForcedRecovery(context);
}

}  // namespace spantree
