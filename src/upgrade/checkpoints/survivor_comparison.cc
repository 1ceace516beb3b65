#include "upgrade/checkpoints/survivor_comparison.h"

#include <fmt/ranges.h>

#include <ranges>

#include "graph/check.h"
#include "upgrade/checkpoints/checkpoint_rules.h"

namespace spantree {

std::optional<wire::RecoveryPlan::UnverifiedSlot> CheckSurvivingCheckpoints(
    int slot, const CheckpointsByNode& checkpoints, const wire::StoredLogSummary& log,
    const std::function<uint64_t(NodeId)>& count_recoveries) {
  const bool had_forced_recovery = log.history().first_release_recovery_count() > 0;
  const auto needs_comparison = [&](const wire::SlotCheckpointSummary* checkpoint) {
    return IsUnverifiedCheckpoint(log.history(), checkpoint->history(),
                                  checkpoint->is_unnamed_and_empty());
  };
  if (!std::ranges::all_of(checkpoints | std::views::values, needs_comparison)) return std::nullopt;
  // A misplaced file is an accident of one node, but many can miss the same forced recovery.
  if (!had_forced_recovery && checkpoints.size() > 1) return std::nullopt;

  using UnverifiedSlot = wire::RecoveryPlan::UnverifiedSlot;
  UnverifiedSlot result;
  for (const NodeId node : log.placement().slots(slot).home_nodes()) {
    if (!checkpoints.contains(node)) result.add_missing_nodes(node);
  }
  if (result.missing_nodes().empty()) return std::nullopt;
  std::ranges::sort(*result.mutable_missing_nodes());
  for (const NodeId node : checkpoints | std::views::keys) result.add_nodes(node);
  // A checkpoint without a history does not show whether a recovery has discarded its links.
  const auto may_be_discarded = [&](NodeId node) {
    return checkpoints.at(node)->history().timelines().empty() &&
           count_recoveries(node) < log.history().first_release_recovery_count();
  };
  if (std::ranges::all_of(result.nodes(), may_be_discarded)) {
    throw InputError(fmt::format(
        "the only checkpoints of slot {}, on nodes {}, may be of a history that a forced "
        "recovery of release 0.1.0 has discarded; add the directories of the slot's other "
        "replicas, or restore a backup into a new cluster",
        slot, fmt::join(result.nodes(), ", ")));
  }
  result.set_slot(slot);
  result.set_cause(had_forced_recovery ? UnverifiedSlot::FORCED_RECOVERY
                                       : UnverifiedSlot::UNNAMED_EMPTY_FILE);
  return result;
}

}  // namespace spantree
