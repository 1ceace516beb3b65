// One member's log in memory: a snapshot, the headers of all entries after it, and the payloads of
// the recent ones. It does no I/O, but tracks which part is durable.
#pragma once

#include <algorithm>
#include <deque>
#include <limits>
#include <map>
#include <optional>
#include <vector>

#include "io/file_system.h"
#include "raft/entry.h"
#include "raft/incarnation_table.h"

namespace spantree {

// The index of a HardState::lost_position that can be anywhere in its term.
inline constexpr LogIndex kUnknownLostIndex = std::numeric_limits<LogIndex>::max();

// The vote is not stored: a restarted member never votes again in a term that it has seen.
struct HardState {
  Term term = 0;
  // Where the log ended before corruption shortened it. Zero once the member has rejoined.
  LogPosition lost_position;
  // This disk has voted in the first election, or has held every committed entry at some time.
  // Otherwise it may have replaced one with entries that it still lacks.
  bool has_joined = false;
  // Of this disk's last vote in a recovery election. That vote voids every earlier resume token.
  Term recovery_vote_term = 0;

  friend bool operator==(const HardState&, const HardState&) = default;
};

// What a member finds on its disk.
struct StoredLog {
  HardState hard_state;
  std::shared_ptr<const Snapshot> snapshot = std::make_shared<const Snapshot>();
  std::deque<Entry> entries;
  std::string corruption;  // Names the file and offset at which replay failed. Empty if none.
  bool has_damaged_entry_files = false;     // The log is corrupt, and has a segment or a snapshot.
  bool has_records_without_origin = false;  // An earlier release wrote them.

  const EntryHeader& GetLastHeader() const {
    return entries.empty() ? snapshot->last_header : entries.back().header;
  }
};

// Changes to make durable, in the order of the fields.
struct WriteBatch {
  std::optional<HardState> hard_state;
  std::shared_ptr<const Snapshot> snapshot;
  bool discards_entries = false;  // `snapshot` also replaces the entries after it.
  std::vector<Entry> entries;     // They replace the stored entries from their first index on.
  // A result of the write. Their last close frees their blocks, which is too slow for the thread
  // that appends.
  std::vector<std::shared_ptr<File>> removed_files;
  EntryLocation first_retained_location;  // Of the entry after `snapshot`, if that is durable.
  bool is_only_copy = false;              // The entries can commit without another member.

  bool ChangesEntries() const { return snapshot || !entries.empty(); }
  bool IsEmpty() const { return !hard_state && !ChangesEntries(); }
};

class RaftLog {
 public:
  RaftLog(std::shared_ptr<const Snapshot> snapshot, std::deque<Entry> durable_entries);

  const Snapshot& snapshot() const { return *snapshot_; }
  LogIndex durable_index() const { return durable_index_; }
  // The sum of Entry::GetPrefix over all entries, which no eviction frees.
  uint64_t prefix_bytes() const { return prefix_bytes_; }
  uint64_t undurable_bytes() const { return undurable_bytes_; }
  // The highest of any CommitRecord that this log has had, committed or not.
  LogIndex recorded_commit_index() const { return recorded_commit_index_; }
  LogIndex GetSnapshotIndex() const { return snapshot_->last_header.index; }
  LogIndex GetLastIndex() const { return GetSnapshotIndex() + entries_.size(); }
  const EntryHeader& GetLastHeader() const { return GetHeader(GetLastIndex()); }
  // Also valid for the snapshot's index.
  const EntryHeader& GetHeader(LogIndex index) const;
  const Entry& GetEntry(LogIndex index) const;
  bool Contains(LogPosition position) const;
  // The last list at or before `index`. Its revision is 0 only if `index` is 0.
  const wire::LogMembers& GetMembers(LogIndex index) const;
  // These need an `index` from the snapshot's on. The history has no cluster id.
  const wire::Timeline& GetTimeline(LogIndex index) const;
  wire::History GetHistory(LogIndex index) const;
  // The default is the table after the last entry, committed or not.
  const IncarnationTable& GetIncarnations(
      LogIndex index = std::numeric_limits<LogIndex>::max()) const {
    return std::prev(incarnation_tables_.upper_bound(index))->second;
  }

  // Returns the first index after the snapshot whose header satisfies the monotonic `predicate`, or
  // the last index plus 1.
  template <class Predicate>
  LogIndex FindFirstIndex(Predicate predicate) const {
    const auto first = std::ranges::partition_point(
        entries_, [&](const Entry& entry) { return !predicate(entry.header); });
    return GetSnapshotIndex() + 1 + (first - entries_.begin());
  }
  // Returns the highest index at which this log can equal a log that contains `position`.
  LogIndex FindLastPossibleMatch(LogPosition position) const;
  // Returns consecutive entries from `first_index` on: at least one, and about `max_bytes`.
  std::vector<Entry> CopyEntries(LogIndex first_index, size_t max_bytes) const;

  // Replaces the entries from entry.header.index on.
  void Append(Entry entry);
  // They stay on disk until an entry replaces them.
  void RemoveEntriesAfter(LogIndex index);
  // Replaces a durable prefix.
  void Compact(std::shared_ptr<const Snapshot> snapshot);
  // Replaces the whole log.
  void InstallSnapshot(std::shared_ptr<const Snapshot> snapshot);
  // Drops the oldest durable payloads until at most `max_bytes` of them remain, but none after
  // `max_index`.
  void EvictPayloads(uint64_t max_bytes, LogIndex max_index);

  // At most one batch may be outstanding. One that is never marked durable has no effect.
  WriteBatch GetWriteBatch() const;
  void MarkDurable(const WriteBatch& batch);

 private:
  Entry& GetMutableEntry(LogIndex index) { return entries_[index - GetSnapshotIndex() - 1]; }
  void RemoveLastEntry();
  void RecordEntry(const Entry& entry);

  std::shared_ptr<const Snapshot> snapshot_;
  std::shared_ptr<const Snapshot> durable_snapshot_;
  std::deque<Entry> entries_;
  std::map<LogIndex, wire::LogMembers> member_lists_;  // Those in entries_.
  std::map<LogIndex, wire::Timeline> timelines_;       // The same.
  // After each entry that affects the table. The key of the snapshot's table is 0.
  std::map<LogIndex, IncarnationTable> incarnation_tables_;
  LogIndex durable_index_;  // 0 while an installed snapshot is not durable.
  LogIndex evicted_index_;
  uint64_t prefix_bytes_ = 0;
  uint64_t undurable_bytes_ = 0;  // Of the entries after durable_index_.
  uint64_t cached_bytes_ = 0;     // Of the entries in (evicted_index_, durable_index_].
  LogIndex recorded_commit_index_ = 0;
};

}  // namespace spantree
