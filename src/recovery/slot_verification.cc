#include "recovery/slot_verification.h"

#include <fmt/ranges.h>

#include <ranges>
#include <set>

#include "cluster/member/diverged_checkpoint.h"
#include "cluster/topology/node_table.h"
#include "cluster/topology/slot_table.h"
#include "graph/check.h"
#include "recovery/loss_evidence.h"
#include "upgrade/checkpoints/survivor_comparison.h"

namespace spantree {
namespace {

using Checkpoint = wire::SlotCheckpointSummary;

uint32_t GetSlotCount(const Checkpoint& checkpoint, const wire::Placement& placement) {
  return checkpoint.slot_count() > 0 ? checkpoint.slot_count() : GetFoundingSlotCount(placement);
}

// Returns the checkpoints from which each slot can be loaded. A node uses a diverged file only if
// it has no other. Those of former replicas count only if no assigned one has a file.
std::vector<CheckpointsByNode> FindUsableCheckpoints(const wire::StoredLogSummary& log,
                                                     const Survivors& survivors,
                                                     const wire::History& history) {
  std::vector<CheckpointsByNode> slots(log.placement().slots_size());
  for (const auto& [node, summary] : survivors) {
    for (const Checkpoint& checkpoint : summary->slot_checkpoints()) {
      if (GetSlotCount(checkpoint, log.placement()) != slots.size() ||
          checkpoint.slot() >= slots.size() ||
          checkpoint.version() < log.min_checkpoint_version() || !IsContinued(checkpoint, history))
        continue;
      const Checkpoint*& selected = slots[checkpoint.slot()][node];
      if (selected == nullptr || !checkpoint.is_diverged()) selected = &checkpoint;
    }
  }
  for (int slot = 0; std::cmp_less(slot, slots.size()); ++slot) {
    const auto is_former_replica = [&](const auto& entry) {
      return std::ranges::count(log.placement().slots(slot).nodes(), entry.first) == 0;
    };
    if (!std::ranges::all_of(slots[slot], is_former_replica))
      std::erase_if(slots[slot], is_former_replica);
  }
  return slots;
}

// Returns a node whose checkpoint of one of `slots` follows the end of `log`.
std::optional<NodeId> FindNodeAheadOfLog(const wire::StoredLogSummary& log,
                                         const Survivors& survivors,
                                         std::span<const size_t> slots) {
  for (const auto& [node, summary] : survivors) {
    for (const Checkpoint& checkpoint : summary->slot_checkpoints()) {
      if (checkpoint.version() > log.last_epoch_version() &&
          std::cmp_equal(GetSlotCount(checkpoint, log.placement()), log.placement().slots_size()) &&
          std::ranges::count(slots, checkpoint.slot()) > 0)
        return node;
    }
  }
  return std::nullopt;
}

void CheckEverySlotHasCheckpoint(const wire::DirectorySummary& source, const Survivors& survivors,
                                 std::span<const CheckpointsByNode> slots) {
  std::vector<size_t> missing_slots;
  for (size_t slot = 0; slot < slots.size(); ++slot) {
    if (slots[slot].empty()) missing_slots.push_back(slot);
  }
  if (missing_slots.empty()) return;
  const std::optional<NodeId> later_node =
      FindNodeAheadOfLog(source.log(), survivors, missing_slots);
  const std::string other_remedy =
      later_node ? fmt::format(
                       "node {} has a later one, so choose a later log with --source-node "
                       "if a survivor has one; otherwise ",
                       *later_node)
                 : "";
  throw InputError(
      fmt::format("the log of node {} continues checkpoints of versions {} to {}, but no survivor "
                  "has an intact one for slots {}; {}add the directories of further shard nodes or "
                  "log members, or restore a backup into a new cluster",
                  source.node().id(), source.log().min_checkpoint_version(),
                  source.log().last_epoch_version(), fmt::join(missing_slots, ", "), other_remedy));
}

bool HasAllCheckpoints(const wire::StoredLogSummary& log, const Survivors& survivors,
                       const wire::History& history) {
  return std::ranges::none_of(FindUsableCheckpoints(log, survivors, history),
                              [](const CheckpointsByNode& slot) { return slot.empty(); });
}

// Around a change of the slot count, the survivors may have all slots of the other count only.
// Returns `log` with a map of a complete count, or unchanged if there is none.
wire::StoredLogSummary SelectSlotCount(const wire::StoredLogSummary& log,
                                       const Survivors& survivors, const wire::History& history) {
  if (HasAllCheckpoints(log, survivors, history)) return log;
  std::set<uint32_t> slot_counts;
  for (const auto& [node, summary] : survivors) {
    for (const Checkpoint& checkpoint : summary->slot_checkpoints())
      slot_counts.insert(GetSlotCount(checkpoint, log.placement()));
  }
  for (const uint32_t slot_count : slot_counts) {
    wire::StoredLogSummary candidate = log;
    wire::Placement& placement = *candidate.mutable_placement();
    placement.set_founding_slot_count(GetFoundingSlotCount(placement));
    placement.clear_slots();
    for (uint32_t index = 0; index < slot_count; ++index)
      *placement.add_slots() = FindSlotReplicas(log.placement(), Slot(index, slot_count));
    if (HasAllCheckpoints(candidate, survivors, history)) return candidate;
  }
  return log;
}

// Only a replica loads a diverged file, and stays in the map until its successors have the slot.
void AddReplicas(const CheckpointsByNode& checkpoints, wire::ReplicaSet& replicas) {
  for (const NodeId node : checkpoints | std::views::keys | std::views::take(kReplicaCount)) {
    if (std::ranges::count(replicas.nodes(), node) == 0) replicas.add_nodes(node);
  }
}

}  // namespace

bool IsContinued(const Checkpoint& checkpoint, const wire::History& history) {
  const CheckpointHeader header{Epoch(checkpoint.epoch()), Version(checkpoint.version())};
  return checkpoint.is_diverged()
             ? CanRestoreCheckpoint(history, checkpoint.history(), header)
             : ContainsState(history, checkpoint.history(), header.epoch, header.version);
}

bool CanLoadAllSlots(const wire::StoredLogSummary& log, const Survivors& survivors,
                     const wire::History& history) {
  return !log.has_min_checkpoint_version() ||
         HasAllCheckpoints(SelectSlotCount(log, survivors, history), survivors, history);
}

wire::Placement AssignSlotCheckpoints(const wire::DirectorySummary& source,
                                      const Survivors& survivors, wire::RecoveryPlan& plan) {
  // The nodes then load every slot from the log, unless it has a verified checkpoint.
  if (!source.log().has_min_checkpoint_version()) return source.log().placement();
  const wire::StoredLogSummary log = SelectSlotCount(source.log(), survivors, plan.history());
  const auto slots = FindUsableCheckpoints(log, survivors, plan.history());
  CheckEverySlotHasCheckpoint(source, survivors, slots);
  const auto count_recoveries = [&](NodeId node) {
    return FindMaxFirstReleaseRecoveryCount(*survivors.at(node));
  };
  wire::Placement placement = log.placement();
  for (int slot = 0; std::cmp_less(slot, slots.size()); ++slot) {
    if (auto unverified = CheckSurvivingCheckpoints(slot, slots[slot], log, count_recoveries)) {
      *plan.add_unverified_slots() = *std::move(unverified);
    }
    AddReplicas(slots[slot], *placement.mutable_slots(slot));
  }
  return placement;
}

}  // namespace spantree
