#include "upgrade/log_comparison.h"

#include <gtest/gtest.h>

#include <random>

#include "log/history_guard.h"
#include "log/log_state.h"

namespace spantree {
namespace {

using Entries = std::deque<Entry>;

void AppendCommand(Entries& entries, Term term, const wire::LogCommand& command) {
  EntryHeader previous = entries.empty() ? EntryHeader() : entries.back().header;
  previous.term = term;
  entries.push_back(MakeEntry(previous, EntryKind::kCommand, command.SerializeAsString()));
}

// `content` distinguishes entries at the same position.
wire::LogCommand MakeCommitRecord(LogIndex commit_index, int64_t content = 0) {
  wire::LogCommand command;
  command.mutable_commit_record()->set_commit_index(commit_index);
  if (content != 0) command.mutable_members()->set_revision(content);
  return command;
}

void AppendTimeline(Entries& entries, Term term, uint64_t timeline_id) {
  wire::LogCommand command;
  wire::Timeline& timeline = *command.mutable_timeline();
  timeline.set_number(1);
  timeline.set_id(timeline_id);
  *timeline.mutable_base_position() = EncodePosition(entries.back().header.GetPosition());
  AppendCommand(entries, term, command);
}

RaftLog MakeLog(Entries entries, LogIndex snapshot_index = 0) {
  LogState state{Snapshot()};
  for (LogIndex index = 0; index < snapshot_index; ++index) {
    state.Apply(entries.front());
    entries.pop_front();
  }
  return {state.MakeSnapshot(), std::move(entries)};
}

bool HasConflict(const RaftLog& requester, const RaftLog& peer) {
  LogComparisonStep step{MakeComparisonRequest(requester)};
  while (step.next_request) {
    const wire::LogSummary reply =
        MakeComparisonReply(peer, FindProvenCommitIndex(peer), *step.next_request);
    step = EvaluateComparisonReply(requester, FindProvenCommitIndex(requester), reply);
  }
  return step.has_conflict;
}

void ExpectConflict(const RaftLog& first, const RaftLog& second, bool expected) {
  EXPECT_EQ(HasConflict(first, second), expected);
  EXPECT_EQ(HasConflict(second, first), expected);
}

LogIndex GetCommitIndex(const RaftLog& log) {
  return std::max(log.recorded_commit_index(), log.GetSnapshotIndex());
}

// True if retained entries differ, and Raft would not replace them or both are committed.
bool HasConflictByScan(const RaftLog& first, const RaftLog& second) {
  bool has_difference = false;
  for (LogIndex index = std::max(first.GetSnapshotIndex(), second.GetSnapshotIndex());
       index <= std::min(first.GetLastIndex(), second.GetLastIndex()); ++index) {
    const EntryHeader& header = first.GetHeader(index);
    has_difference |= GetStructBytes(header) != GetStructBytes(second.GetHeader(index));
    if (has_difference && (second.Contains(header.GetPosition()) ||
                           index <= std::min(GetCommitIndex(first), GetCommitIndex(second)))) {
      return true;
    }
  }
  return false;
}

TEST(LogComparisonTest, MatchesAScanOfRandomLogs) {
  constexpr int kSeedCount = 5000;
  int conflict_count = 0;
  for (int seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto extend_entries = [&](Entries entries) {
      for (size_t count = random() % 7; count > 0; --count) {
        const Term term = (entries.empty() ? 1 : entries.back().header.term) + random() % 3;
        const LogIndex commit_index = random() % (entries.size() + 1);
        AppendCommand(entries, term, MakeCommitRecord(commit_index, random() % 2 == 0));
      }
      return entries;
    };
    const auto truncate_entries = [&](const Entries& entries) {
      return MakeLog(entries, random() % (entries.size() + 1));
    };
    const Entries prefix = extend_entries({});
    const RaftLog first = truncate_entries(extend_entries(prefix));
    const RaftLog second = truncate_entries(extend_entries(prefix));
    const bool expected = HasConflictByScan(first, second);
    ExpectConflict(first, second, expected);
    conflict_count += expected;
  }
  EXPECT_GT(conflict_count, kSeedCount / 10);
  EXPECT_LT(conflict_count, kSeedCount * 9 / 10);
}

TEST(LogComparisonTest, ComparesOnlyTheEntriesBeforeDifferentTimelines) {
  for (const bool has_different_prefix : {false, true}) {
    Entries first;
    Entries second;
    AppendCommand(first, 1, MakeCommitRecord(0));
    AppendCommand(second, 1, MakeCommitRecord(0, has_different_prefix));
    AppendTimeline(first, 2, /*timeline_id=*/7);
    AppendTimeline(second, 2, /*timeline_id=*/8);
    ExpectConflict(MakeLog(first), MakeLog(second), has_different_prefix);
  }
}

TEST(LogComparisonTest, DetectsAMissedRecoveryOfTheFirstReleaseAfterATruncation) {
  wire::LogCommand recovery;
  recovery.set_forced_recovery(true);
  Entries recovered;
  AppendCommand(recovered, 1, recovery);
  const RaftLog lagging_log = MakeLog(recovered);
  Entries mixed;
  AppendCommand(mixed, 1, {});
  for (Entries* entries : {&recovered, &mixed}) AppendTimeline(*entries, 2, /*timeline_id=*/7);
  ExpectConflict(MakeLog(recovered, 2), MakeLog(mixed, 2), true);
  ExpectConflict(lagging_log, MakeLog(mixed, 2), true);
  ExpectConflict(lagging_log, MakeLog(recovered, 2), false);
  ExpectConflict(MakeLog({}), MakeLog(recovered, 2), false);
}

}  // namespace
}  // namespace spantree
