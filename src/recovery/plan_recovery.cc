#include <ranges>

#include "cluster/topology/map_planner.h"
#include "graph/check.h"
#include "log/timeline_state.h"
#include "log/version_gap.h"
#include "raft/members.h"
#include "recovery/checkpoint_base.h"
#include "recovery/loss_evidence.h"
#include "recovery/slot_verification.h"
#include "recovery/survivor_map.h"

namespace spantree {
namespace {

template <class GetValue>
uint64_t FindMaximum(const Survivors& survivors, GetValue get_value) {
  return std::ranges::max(survivors | std::views::values | std::views::transform(get_value));
}

Survivors IndexSummaries(std::span<const wire::DirectorySummary> summaries) {
  Survivors survivors;
  for (const wire::DirectorySummary& summary : summaries) {
    const wire::DirectorySummary& first = summaries.front();
    if (summary.history().cluster_id() != first.history().cluster_id()) {
      throw InputError(
          fmt::format("the node at {} is of cluster {}, but the node at {} is of cluster "
                      "{}; omit one",
                      FormatAddress(first.node().address()), first.history().cluster_id(),
                      FormatAddress(summary.node().address()), summary.history().cluster_id()));
    }
    if (!survivors.emplace(summary.node().id(), &summary).second) {
      throw InputError(fmt::format("node {} has two summaries; omit one", summary.node().id()));
    }
  }
  return survivors;
}

// Only the operator can choose between logs that each have their own acknowledged writes.
void CheckSourceIsUnambiguous(const wire::DirectorySummary& source, const Survivors& survivors) {
  for (const auto& [node, summary] : survivors) {
    if (GetGenerationId(summary->history()) != GetGenerationId(source.history())) {
      throw InputError(
          fmt::format("node {} is of generation {}, but node {} is of generation {}; "
                      "apply the earlier plan on all its nodes, omit the nodes of one generation, "
                      "or choose the log to continue with --source-node. A plan changes no "
                      "data, and its report shows what that choice would lose",
                      source.node().id(), GetGenerationId(source.history()), node,
                      GetGenerationId(summary->history())));
    }
    if (HasOwnCommittedEntries(summary->log(), source.log())) {
      throw InputError(fmt::format(
          "the logs of node {} (version {}) and node {} (version {}) have different committed "
          "entries; choose the one to continue with --source-node",
          source.node().id(), source.log().last_version(), node, summary->log().last_version()));
    }
  }
  for (const auto& [node, summary] : survivors) {
    if (!HasSeenDiscardingRecovery(*summary, source.log())) continue;
    throw InputError(fmt::format(
        "the files of node {0} show an earlier recovery that the most recent log, of node {1}, has "
        "missed, so that log can hold discarded writes; add the directory of a log member that "
        "took part in that recovery, restore a backup, or see what the log would lose with "
        "--source-node {1}",
        node, source.node().id()));
  }
}

const wire::DirectorySummary& SelectSource(const Survivors& survivors,
                                           std::optional<NodeId> source_node) {
  std::vector<const wire::DirectorySummary*> candidates;
  for (const auto& [node, summary] : survivors) {
    if (summary->has_log() && source_node.value_or(node) == node) candidates.push_back(summary);
  }
  if (candidates.empty()) {
    throw InputError(
        source_node
            ? fmt::format("--source-node {} is not a survivor with a readable log", *source_node)
            : "no survivor has a readable log; add the directory of a log member, or restore a "
              "backup into a new cluster");
  }
  return *std::ranges::max(candidates, {}, [](const auto* each) {
    const wire::History& history = each->log().history();
    return std::tuple(GetLastTimeline(history).forced_count(),
                      history.first_release_recovery_count(),
                      DecodePosition(history.last_position()), each->log_corruption().empty());
  });
}

// A log records a commit only with a later entry, so other files can show more.
void RecordWitnessedCommit(wire::StoredLogSummary& log, const Survivors& survivors) {
  const auto has_seen_commit = [&](const auto* each) { return HasSeenCommitOfLog(*each, log); };
  if (std::ranges::none_of(survivors | std::views::values, has_seen_commit)) return;
  *log.mutable_committed_history() = log.history();
  log.set_committed_version(log.last_version());
  log.clear_unbound_delta();
}

// Replaces the log of `source` if it, or its prefix through `max_log_version`, ends before the
// checkpoints of all slots at one version. Checkpoints of different versions are no state of the
// graph, so an intact log is then continued.
void ContinueLaterCheckpoints(wire::DirectorySummary& source, const Survivors& survivors,
                              const RecoveryOptions& options, uint64_t max_log_version,
                              wire::RecoveryPlan& plan) {
  const bool are_logs_intact =
      std::ranges::all_of(survivors | std::views::values,
                          [](const auto* each) { return each->log_corruption().empty(); });
  if (are_logs_intact && options.prefers_intact_log) return;
  const bool is_chosen = options.source_node && source.log().history().last_position().index() > 0;
  auto base = is_chosen ? std::nullopt : FindCheckpointBase(source, survivors, max_log_version);
  if (!base) {
    if (!are_logs_intact) CheckLogReachesCheckpoints(source, survivors, is_chosen);
    return;
  }
  if (!options.accepts_checkpoints) CheckRestoreWouldBeRecorded(source);
  plan.set_catalog_version(FindCatalogVersion(source.log(), *base));
  *source.mutable_log() = *std::move(base);
}

// Returns the history of `log` and the recovery entry.
wire::History CreateHistory(const wire::StoredLogSummary& log, const Survivors& survivors,
                            const RecoveryOptions& options) {
  wire::History history = log.history();
  wire::Timeline timeline;
  timeline.set_number(GetLastTimeline(history).number() + 1);
  timeline.set_id(options.generation_id);
  timeline.set_forced_count(
      1 + FindMaximum(survivors, [](const auto* each) { return FindMaxForcedCount(*each); }));
  timeline.set_is_offline_recovery(true);
  *timeline.mutable_base_position() = history.last_position();
  *timeline.mutable_committed_position() = log.committed_history().last_position();
  timeline.set_base_epoch(log.last_epoch());
  timeline.set_base_epoch_version(log.last_epoch_version());
  timeline.set_start_unix_time_ms(options.unix_time_ms);
  AppendTimeline(history, timeline);
  const uint64_t max_term = std::max(FindMaximum(survivors, &wire::DirectorySummary::max_term),
                                     history.last_position().term());
  *history.mutable_last_position() =
      EncodePosition({max_term + 1, history.last_position().index() + 1});
  history.set_first_release_recovery_count(FindMaximum(
      survivors, [](const auto* each) { return FindMaxFirstReleaseRecoveryCount(*each); }));
  return history;
}

// Sets the map of `plan`, whose voters are the survivors with a log.
void PlanMap(const wire::Placement& previous, const Survivors& survivors,
             const RecoveryOptions& options, wire::RecoveryPlan& plan) {
  wire::History& history = *plan.mutable_history();
  const uint64_t recovery_count =
      GetLastTimeline(history).forced_count() + history.first_release_recovery_count();
  const auto get_next_revision = [&](auto get_revision) {
    return std::max(recovery_count << kRevisionBitsPerRecovery,
                    FindMaximum(survivors, get_revision)) +
           1;
  };
  wire::LogMembers members;
  members.set_revision(get_next_revision(&wire::DirectorySummary::max_members_revision));
  // Every survivor's Witness has the recovery entry, so no leader of the generation can lack it.
  members.set_commit_index(history.last_position().index());
  for (const auto& [node, summary] : survivors) {
    if (summary->has_log()) members.add_voters(node);
  }
  history.set_members_revision(members.revision());
  wire::Placement& placement = *plan.mutable_placement() =
      CreateSurvivorMap(previous, survivors, options.new_addresses);
  placement.set_revision(get_next_revision(&wire::DirectorySummary::max_placement_revision));
  RecordLogMembers(placement, members);
}

void RecordLostNodes(const wire::Placement& previous, const Survivors& survivors,
                     wire::RecoveryPlan& plan) {
  for (const wire::NodeInfo& node : previous.nodes()) {
    if (!survivors.contains(node.id())) *plan.add_removed_nodes() = node;
  }
  plan.set_previous_voter_count(previous.log_members().voters_size());
  plan.set_is_changing_voters(!previous.log_members().target().empty());
  for (const NodeId voter : previous.log_members().voters()) {
    const auto entry = survivors.find(voter);
    if (entry == survivors.end() || !entry->second->has_log() ||
        !entry->second->log_corruption().empty()) {
      plan.add_lost_voters(voter);
    }
  }
}

// True if a deposed leader of release 0.2.0 may have appended the last delta of `log` for the
// updates of its successor. Those are on a majority, so the plan would otherwise continue a log
// with them.
bool MayHaveForeignDelta(const wire::StoredLogSummary& log, const Survivors& survivors,
                         const RecoveryOptions& options, const wire::RecoveryPlan& plan) {
  const auto has_seen_commit = [&](const wire::DirectorySummary* survivor) {
    const wire::History& history = survivor->history();
    return GetLastTimeline(history).id() == GetLastTimeline(log.history()).id() &&
           history.last_position().term() == log.history().last_position().term() &&
           history.last_position().index() >= log.unbound_delta().index();
  };
  return log.has_unbound_delta() && (options.source_node || HasLostLogMajority(plan)) &&
         std::ranges::none_of(survivors | std::views::values, has_seen_commit);
}

// A slot's checkpoint at the delta's version can have the successor's updates too.
void DistrustLastDelta(const wire::StoredLogSummary& log, wire::RecoveryPlan& plan) {
  const uint64_t version = log.unbound_delta().committed_version();
  plan.set_rebuilds_forest(true);
  plan.set_committed_version(version);
  plan.mutable_history()->mutable_timelines()->rbegin()->set_base_epoch_version(
      std::min(version, log.last_epoch_version()));
}

// A member stores a write before the delta of its epoch, so slots can have checkpointed versions
// that the log has only as updates. If those are committed, the generation starts with an epoch at
// the last such version. Its delta is unknown, so the forest is recomputed.
void AddEpochOfCheckpoints(const Survivors& survivors, wire::RecoveryPlan& plan) {
  wire::Timeline& start = *plan.mutable_history()->mutable_timelines()->rbegin();
  uint64_t epoch_version = start.base_epoch_version();
  start.set_base_epoch_version(std::max(epoch_version, plan.committed_version()));
  for (const auto& [node, summary] : survivors) {
    for (const wire::SlotCheckpointSummary& checkpoint : summary->slot_checkpoints()) {
      if (IsContinued(checkpoint, plan.history()))
        epoch_version = std::max(epoch_version, checkpoint.version());
    }
  }
  start.set_base_epoch_version(epoch_version);
  plan.set_rebuilds_forest(true);
}

// Returns a plan with the history that continues `source`, whose log it may replace.
wire::RecoveryPlan PlanHistory(wire::DirectorySummary& source, const Survivors& survivors,
                               const RecoveryOptions& options, uint64_t max_log_version) {
  wire::RecoveryPlan plan;
  ContinueLaterCheckpoints(source, survivors, options, max_log_version, plan);
  if (!options.source_node) CheckSourceIsUnambiguous(source, survivors);
  const wire::StoredLogSummary& log = source.log();
  *plan.mutable_history() = CreateHistory(log, survivors, options);
  RecordLostNodes(log.placement(), survivors, plan);
  plan.set_committed_version(log.committed_version());
  if (MayHaveForeignDelta(log, survivors, options, plan)) DistrustLastDelta(log, plan);
  if (!CanLoadAllSlots(log, survivors, plan.history())) AddEpochOfCheckpoints(survivors, plan);
  return plan;
}

}  // namespace

wire::RecoveryPlan PlanRecovery(std::span<const wire::DirectorySummary> summaries,
                                const RecoveryOptions& options) {
  SPANTREE_CHECK(options.generation_id != 0, "summary_count={}", summaries.size());
  const Survivors survivors = IndexSummaries(summaries);
  wire::DirectorySummary source = SelectSource(survivors, options.source_node);
  RecordWitnessedCommit(*source.mutable_log(), survivors);
  const wire::StoredLogSummary& log = source.log();
  wire::RecoveryPlan plan = PlanHistory(source, survivors, options, log.last_version());
  if (!plan.has_catalog_version() && !CanLoadAllSlots(log, survivors, plan.history())) {
    // The checkpoints can be of a later timeline, or within a delta that the plan distrusts.
    source.mutable_log()->set_committed_version(plan.committed_version());
    plan = PlanHistory(source, survivors, options,
                       std::min(log.last_epoch_version(), plan.committed_version()));
  }
  plan.set_generation_id(options.generation_id);
  plan.set_source_node(source.node().id());
  PlanMap(AssignSlotCheckpoints(source, survivors, plan), survivors, options, plan);
  plan.set_has_only_new_addresses(std::ranges::all_of(
      plan.placement().nodes(),
      [&](const auto& node) { return !FindNodeByAddress(log.placement(), node.address()); }));
  plan.set_kept_version(log.last_version());
  plan.set_max_seen_version(FindMaximum(survivors, &wire::DirectorySummary::max_version));
  const uint64_t clock_offset = EstimateClockOffset(
      plan, FindMaximum(survivors, [](const auto* each) { return each->log().clock_offset(); }));
  plan.set_first_version(
      ChooseGapEnd(Version(plan.max_seen_version()), options.unix_time_ms, clock_offset).value);
  for (const auto& [node, summary] : survivors) {
    wire::RecoveryPlan::Survivor& survivor = *plan.add_survivors();
    survivor.set_node(node);
    survivor.set_summary_checksum(ComputeChecksum(summary->SerializeAsString()));
    const bool may_contradict_source =
        node != plan.source_node() &&
        (options.source_node || !IsPrefixOfSource(summary->log().history(), log.history()));
    survivor.set_renames_log(summary->has_log() &&
                             (may_contradict_source || plan.has_catalog_version()));
    survivor.set_has_corrupt_log(!summary->log_corruption().empty());
    survivor.set_has_seen_lost_entries(HasSeenLostEntries(*summary, log));
    survivor.set_has_seen_discarding_recovery(HasSeenDiscardingRecovery(*summary, log));
    const wire::NodeInfo* listed = FindNode(log.placement(), node);
    const wire::NodeInfo& previous = listed != nullptr ? *listed : summary->node();
    const wire::NodeInfo& next = *FindNode(plan.placement(), node);
    survivor.set_has_new_roles(GetRoles(next) != GetRoles(previous));
    survivor.set_is_reactivated(next.state() == wire::NodeInfo::ACTIVE &&
                                previous.state() != wire::NodeInfo::ACTIVE);
  }
  return plan;
}

// During a member change, the lost nodes may have used a list with one voter more or fewer. Half of
// the known voters then suffice for a majority. Each further step needs a commit by such a list.
bool HasLostLogMajority(const wire::RecoveryPlan& plan) {
  const auto lost_count = static_cast<uint32_t>(plan.lost_voters_size());
  return 2 * lost_count + (plan.is_changing_voters() ? 1 : 0) > plan.previous_voter_count();
}

}  // namespace spantree
