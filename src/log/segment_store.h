// The log's files: the term, the snapshot, append-only segments, and their synced end. An entry
// with a lower index than its predecessor in the segments replaces that suffix, so synced bytes are
// never modified.
//
// A repair builds a replacement log beside the corrupt one: a second snapshot file, which refers to
// the valid prefix of the original segments and to new ones. A rename of that file finishes it.
//
// All calls block and throw IoError. One thread at a time may use a store.
#pragma once

#include <span>

#include "log/segment_replay.h"
#include "log/synced_end.h"

namespace spantree {

// What a running member has found in its files.
struct LogDamage {
  bool has_corrupt_metadata = false;  // The term file, the snapshot file or the synced end.
  uint64_t corrupt_segment = 0;       // The highest number of such a segment, or 0.

  friend bool operator==(const LogDamage&, const LogDamage&) = default;
};

class SegmentStore {
 public:
  SegmentStore(FileSystem& file_system, uint64_t segment_bytes, const LogOwner& owner = {})
      : file_system_(file_system), segment_bytes_(segment_bytes), owner_(owner) {}

  // Call it first. Removes a torn tail. If synced bytes are corrupt or missing, it modifies no
  // file, and returns the entries before them, with the log's former end in
  // hard_state.lost_position. Until a write clears lost_position, restoring those bytes makes all
  // records readable again.
  StoredLog Recover();
  // Returns what Recover would, but modifies no file. The store must not be used afterwards.
  StoredLog ReadLog();
  // Like Recover, but discards everything if there is space to record that.
  StoredLog Erase();

  // Makes `batch` durable and sets the locations of its entries. Returns false, without writing, if
  // its entries would leave less than `reserved_bytes` free. After an exception the store refuses
  // all writes, because the kernel may have dropped pages that a later fsync would not report.
  bool Write(WriteBatch& batch, uint64_t reserved_bytes);

  // Removes a bounded number of the segments that a snapshot has made obsolete, and returns them
  // still open. Write does that once. Repeat it after closing them, until the result is empty.
  std::vector<std::shared_ptr<File>> RemoveUnlistedSegments();

  // Replaces the term file, the snapshot file and the synced end with their state in memory. It
  // fails like Write. A repair replaces those files itself, so this has no effect during one.
  bool RewriteMetadata();

  // Later entries go to a segment above `number`, so that a compaction can remove that one.
  void CloseSegmentsThrough(uint64_t number) { max_closed_number_ = number; }

  const SegmentList& segment_list() const { return segment_list_; }
  uint64_t GetByteCount() const;
  // A restart reads no segment with a lower number.
  uint64_t GetFirstSegment() const;

 private:
  struct Repair {
    SyncedEnd lost_end;                                // Of the corrupt log.
    std::shared_ptr<const Snapshot> initial_snapshot;  // Null once the replacement log exists.
  };

  // segment_store.cc
  uint64_t GetPaddingBytes() const { return segment_bytes_ / 256; }
  uint64_t GetRequiredBytes(const WriteBatch& batch, uint64_t reserved_bytes) const;
  SyncedEnd GetSyncedEnd() const;
  void WriteFiles(WriteBatch& batch);
  void WriteHardState(HardState hard_state);
  void WriteSnapshot(const WriteBatch& batch);
  void RemoveAllUnlistedSegments();
  void StartSegment();
  void AppendEntries(std::span<Entry> entries);
  void AppendSyncMarker();

  // segment_recovery.cc
  void RecoverHardState();
  void CreateFirstSyncedEnd();
  SyncedEnd FindLostEnd(const std::optional<SyncedEnd>& synced_end);
  void StartRepair();
  void FinishRepair();
  void RemoveTornTail();
  // Also syncs the last segment. Returns false if it ends with a sync marker.
  bool RewriteUnmarkedRecords();

  FileSystem& file_system_;
  const uint64_t segment_bytes_;
  const LogOwner owner_;
  SyncedEndWriter synced_end_writer_{file_system_};
  HardState stored_hard_state_;
  std::shared_ptr<const Snapshot> stored_snapshot_;
  bool is_format_current_ = false;  // Of the term file.
  SegmentList segment_list_;
  LogPosition last_position_;
  EntryLocation synced_location_;    // It excludes a sync marker that is not yet durable.
  std::shared_ptr<File> last_file_;  // Null if there is no unsealed segment.
  uint64_t padded_bytes_ = 0;        // Where the zeros after the records of last_file_ end.
  uint64_t max_closed_number_ = 0;
  std::optional<Repair> repair_;
  bool has_failed_ = false;
};

// Reads the evicted payloads of `entries`. Returns false if a record is missing or corrupt. Safe
// concurrently with a SegmentStore's writes.
bool LoadPayloads(FileSystem& file_system, std::span<Entry> entries);

}  // namespace spantree
