// The log's view of an entry's header, whose application fields are opaque to Raft. The leader
// validates a request before it appends it, so every entry takes effect, and its header states the
// version and epoch that result.
#pragma once

#include <bit>

#include "graph/update.h"
#include "raft/raft_log.h"

namespace spantree {

// One write. The prefix is an optional wire::WriteEffects, and the body its updates, if any.
inline constexpr EntryKind kUpdatesEntry = EntryKind::kPrefixedData;
inline constexpr EntryKind kDeltaEntry{2};
inline constexpr EntryKind kSyncMarkerEntry{3};  // In segment files only.

// It has the layout of EntryHeader. The first six fields never decrease along a log.
struct LogHeader {
  Term term = 0;
  LogIndex index = 0;
  Duration log_time{0};
  Version version;        // Of the last update through this entry.
  Epoch epoch;            // Of the last delta through this entry.
  Version epoch_version;  // At which that epoch ends.

  EntryKind kind = EntryKind::kCommand;
  BulkRole bulk_role = BulkRole::kNone;  // kUpdatesEntry.
  uint32_t payload_bytes = 0;
  uint64_t payload_hash = 0;

  SessionId session;          // kUpdatesEntry; 0 for none.
  uint64_t sequence = 0;      // kUpdatesEntry. See also GetDeltaCommitIndex and version_gap.h.
  uint32_t update_count = 0;  // kUpdatesEntry.
  NodeId coordinator = 0;     // kDeltaEntry. For kUpdatesEntry, EntryHeader::prefix_bytes.
};
static_assert(offsetof(LogHeader, kind) == offsetof(EntryHeader, kind) &&
              offsetof(LogHeader, payload_hash) == offsetof(EntryHeader, payload_hash) &&
              offsetof(LogHeader, coordinator) == offsetof(EntryHeader, prefix_bytes));

inline LogHeader ToLogHeader(const EntryHeader& header) { return std::bit_cast<LogHeader>(header); }
inline EntryHeader ToEntryHeader(const LogHeader& header) {
  return std::bit_cast<EntryHeader>(header);
}

inline LogHeader GetLogHeader(const RaftLog& log, LogIndex index) {
  return ToLogHeader(log.GetHeader(index));
}
inline LogHeader GetLastLogHeader(const RaftLog& log) { return ToLogHeader(log.GetLastHeader()); }

// Returns the leader's commit index when it appended `delta`. That prefix has the delta's updates
// and its base epoch. It is 0 for an unbound delta, which a leader of release 0.2.0 or earlier
// appended: a deposed one may have had other updates at those versions.
// Release 5f70cec stored a Unix time in milliseconds in the field, which exceeds every index.
inline LogIndex GetDeltaCommitIndex(const LogHeader& delta) {
  return delta.sequence < delta.index ? delta.sequence : 0;
}
inline void SetDeltaCommitIndex(LogHeader& delta, LogIndex index) { delta.sequence = index; }

// These return the index of the first update or delta after the argument.
inline LogIndex FindFirstIndexAfter(const RaftLog& log, Version version) {
  return log.FindFirstIndex(
      [=](const EntryHeader& header) { return ToLogHeader(header).version > version; });
}
inline LogIndex FindFirstIndexAfter(const RaftLog& log, Epoch epoch) {
  return log.FindFirstIndex(
      [=](const EntryHeader& header) { return ToLogHeader(header).epoch > epoch; });
}

// Returns nullopt if the snapshot covers every delta.
inline std::optional<LogHeader> FindLastDelta(const RaftLog& log) {
  const Epoch last_epoch = GetLastLogHeader(log).epoch;
  if (last_epoch == ToLogHeader(log.snapshot().last_header).epoch) return std::nullopt;
  return GetLogHeader(log, FindFirstIndexAfter(log, Epoch(last_epoch.value - 1)));
}

}  // namespace spantree
