#include "log/history_guard.h"

#include <fmt/format.h>

#include "log/log_header.h"

namespace spantree {
namespace {

constexpr std::string_view kSilentMembersRemedy =
    "start them, with an empty data directory if the disk is lost. If they run, check the network "
    "and their /healthz. Only if they are gone for good, see `spantree recover`; after that "
    "command, "
    "each of them must have applied the same plan";

std::optional<std::string> FindMissingEntries(const RaftLog& log, const wire::History& evidence) {
  if (ContainsHistory(log.GetHistory(log.GetLastIndex()), evidence)) return std::nullopt;
  return fmt::format("a node has seen log index {} committed, but the members' log lacks it: {}",
                     evidence.last_position().index(), kLostEntriesRemedy);
}

// The last index of `log` that `witnessed` or the snapshot shows to be committed.
LogIndex FindCommittedIndex(const RaftLog& log, const wire::History& witnessed) {
  const LogIndex compatible_index =
      FindLastCompatibleIndex(log.GetHistory(log.GetLastIndex()), witnessed);
  return std::max(std::min(compatible_index, witnessed.last_position().index()),
                  log.GetSnapshotIndex());
}

// A restart forgets the commit index. Entries after `index` that `witnessed` contradicts can be
// acknowledged if a later generation has given them up, or if they are updates of a fork.
bool MayHaveCommittedAfter(const RaftLog& log, LogIndex index, const wire::History& witnessed) {
  if (index >= log.GetLastIndex()) return false;
  const wire::Timeline& timeline = log.GetTimeline(log.GetLastIndex());
  const Version version = GetLogHeader(log, std::max(index, log.GetSnapshotIndex())).version;
  return timeline.forced_count() < GetLastTimeline(witnessed).forced_count() ||
         (timeline.base_position().index() >= index && GetLastLogHeader(log).version > version);
}

// A generation starts with its first entry. After a forced recovery of an earlier release, nothing
// may show that entry's commit.
LogIndex GetDecidedIndex(const Raft& raft) {
  const RaftLog& log = raft.log();
  const uint64_t forced_count = log.GetTimeline(log.GetLastIndex()).forced_count();
  const auto is_forced = [&](LogIndex index) {
    return log.GetTimeline(index).forced_count() == forced_count;
  };
  if (is_forced(raft.commit_index())) return raft.commit_index();
  return log.FindFirstIndex([&](const EntryHeader& header) { return is_forced(header.index); });
}

LogIndex FindCommitIndexOfLastDelta(const RaftLog& log) {
  const std::optional<LogHeader> delta = FindLastDelta(log);
  if (!delta) return 0;
  if (const LogIndex commit_index = GetDeltaCommitIndex(*delta)) return commit_index;
  if (delta->epoch_version <= ToLogHeader(log.snapshot().last_header).version) return 0;
  return FindFirstIndexAfter(log, Version(delta->epoch_version.value - 1));
}

}  // namespace

LogIndex FindProvenCommitIndex(const RaftLog& log) {
  return std::max(
      {log.GetSnapshotIndex(), FindCommitIndexOfLastDelta(log), log.recorded_commit_index()});
}

void CheckLogCluster(const wire::Placement& placement, uint64_t cluster_id) {
  if (placement.revision() > 0 && placement.cluster_id() != cluster_id) {
    throw IoError(fmt::format(
        "the directory log is of cluster {:016x}, but this node is in cluster {:016x}; "
        "restore the right files, or rename the data directory and start with a new one",
        placement.cluster_id(), cluster_id));
  }
}

LogValidity HistoryGuard::CheckLog(Raft& raft, const wire::Placement& placement) {
  CheckLogCluster(placement, witness_.cluster_id());
  const RaftLog& log = raft.log();
  LogIndex decided_index = GetDecidedIndex(raft);
  if (!first_release_recovery_count_) {
    first_release_recovery_count_ = CountFirstReleaseRecoveries(log);
    witness_.first_release().RecordLog(log, *first_release_recovery_count_);
    decided_index = std::max(decided_index, FindProvenCommitIndex(log));
  }
  const LogPosition committed = log.GetHeader(decided_index).GetPosition();
  const uint64_t timeline_id = log.GetTimeline(committed.index).id();
  if (!witness_.RecordCommit(timeline_id, committed, log.GetMembers(committed.index).revision(),
                             *first_release_recovery_count_)) {
    wire::History history = log.GetHistory(committed.index);
    history.set_cluster_id(witness_.cluster_id());
    history.set_first_release_recovery_count(*first_release_recovery_count_);
    witness_.RecordHistory(history);
    // A superseded node changes no file: this log may be the one that has superseded it.
    if (!ContainsHistory(witness_.GetHistory(), history) && !witness_.IsStopped()) {
      return LogValidity::kDiverged;
    }
  }

  const uint64_t reset_count = witness_.reset_count();
  const bool is_reset = std::exchange(reset_count_, reset_count) != reset_count;
  if (!is_reset && !raft.is_rejoining()) return LogValidity::kValid;
  const wire::History witnessed = witness_.GetHistory();
  if (witness_.IsStopped()) {
    return is_reset ? LogValidity::kMustRejoin : LogValidity::kValid;
  }
  const wire::Timeline& timeline = GetLastTimeline(witnessed);
  // A leader's snapshot and first entries can be older than the recovery too.
  has_had_leader_ |= raft.leader().has_value();
  if (!has_had_leader_ && IsDiscardedLog(log, *first_release_recovery_count_, witnessed))
    return LogValidity::kDiverged;
  if (is_reset && timeline.id() != log.GetTimeline(log.GetLastIndex()).id()) {
    return LogValidity::kMustRejoin;
  }
  // Two timelines can have different entries at one position, which Raft would take for equal.
  if (raft.is_rejoining()) {
    const LogIndex compatible_index =
        FindLastCompatibleIndex(log.GetHistory(log.GetLastIndex()), witnessed);
    if (MayHaveCommittedAfter(log, compatible_index, witnessed)) return LogValidity::kDiverged;
    raft.DiscardEntriesAfter(compatible_index);
  }
  return LogValidity::kValid;
}

std::optional<std::string> HistoryGuard::FindNewerMembers(const wire::LogMembers& members) const {
  const wire::LogMembers known = authority_.GetKnownMembers();
  if (members.revision() >= known.revision()) return std::nullopt;
  return fmt::format("its member list is obsolete; the current members are {}: {}",
                     authority_.DescribeNodes(ListLogMembers(known)), kLostEntriesRemedy);
}

bool HistoryGuard::PermitsResumption(const ResumeToken& token) const {
  return !witness_.GetRefusal() && !authority_.IsRestoredCopy() &&
         GetLastTimeline(witness_.GetHistory()).id() == token.timeline_id;
}

bool HistoryGuard::PermitsRecovery(const RaftLog& log, const RecoverySummary& summary, Term term) {
  const RecoveryAttempt attempt{summary.boots_hash, GetLastLogHeader(log).version.value, term,
                                summary.proves_member_list};
  obstacle_ = FindNewerMembers(log.GetMembers(log.GetLastIndex()));
  if (!obstacle_) obstacle_ = authority_.FindObstacle(attempt);
  const wire::History evidence = witness_.GetHistory();
  if (!obstacle_) obstacle_ = FindMissingEntries(log, evidence);
  return !obstacle_ && !witness_.GetRefusal();
}

void HistoryGuard::CompleteTimeline(const RaftLog& log, wire::Timeline& timeline) const {
  timeline.set_forced_count(log.GetTimeline(log.GetLastIndex()).forced_count());
  AnnotateTimeline(log.GetLastHeader(), timeline);
  const wire::History witnessed = witness_.GetHistory();
  *timeline.mutable_committed_position() =
      EncodePosition(log.GetHeader(FindCommittedIndex(log, witnessed)).GetPosition());
  timeline.set_start_unix_time_ms(runtime_.GetUnixTimeMs());
}

std::string HistoryGuard::DescribeWait(const Raft& raft) const {
  if (const std::optional<Error> refusal = witness_.GetRefusal()) return refusal->message;
  const RaftLog& log = raft.log();
  if (log.GetLastIndex() > 0 &&
      GetGenerationId(log.GetHistory(log.GetLastIndex())) != witness_.generation_id()) {
    return fmt::format(
        "generation {} waits for the log that its recovery plan continues: run `spantree recover "
        "apply` with that plan for each of {}, and start them. If one of them is lost, make a new "
        "plan",
        witness_.generation_id(),
        authority_.DescribeNodes(ListLogMembers(authority_.GetKnownMembers())));
  }
  const auto describe_obstacle = [&](std::string_view obstacle) {
    return fmt::format("the log on {} cannot restart, because {}",
                       authority_.DescribeNodes(ListLogMembers(raft.GetMembers())), obstacle);
  };
  const FailedPreVote& pre_vote = raft.failed_pre_vote();
  if (pre_vote.has_recovery_quorum && obstacle_) return describe_obstacle(*obstacle_);
  const std::string copy_obstacle = fmt::format(
      "the data directory of {} is a copy: {}",
      authority_.DescribeNodes(std::array{runtime_.GetAddress().node}), kRestoredCopyRemedy);
  if (pre_vote.is_unanimous && !pre_vote.has_recovery_quorum) {
    if (authority_.IsRestoredCopy()) return describe_obstacle(copy_obstacle);
    return describe_obstacle(fmt::format(
        "too many of its disks are empty or damaged, or are copies: {}", kLostEntriesRemedy));
  }
  if (pre_vote.silent_voters.empty()) return "";
  // Former members do not answer.
  if (const auto obstacle = FindNewerMembers(raft.GetMembers()))
    return describe_obstacle(*obstacle);
  const std::optional<ForeignClaim> claim = witness_.GetForeignClaim();
  // Without copies, the election might not need the silent members.
  return fmt::format("the log waits for its members {}: {}{}",
                     authority_.DescribeNodes(pre_vote.silent_voters),
                     claim ? claim->description : std::string(kSilentMembersRemedy),
                     authority_.IsRestoredCopy() ? ". Also, " + copy_obstacle : "");
}

}  // namespace spantree
