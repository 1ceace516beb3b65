// Runs a SegmentStore in the background: writes on Lane::kUrgentDisk, reads on Lane::kBulkDisk.
// After its destruction no callback runs, and a successor's Recover follows its last write.
#pragma once

#include "io/lifetime.h"
#include "log/log_options.h"
#include "log/segment_store.h"

namespace spantree {

class LogDisk {
 public:
  LogDisk(Runtime& runtime, const LogOptions& options, uint64_t cluster_id);

  void Recover(bool erases_log, std::function<void(StoredLog)> callback);

  // False during a write, and for a moment after one that found no space.
  bool CanWrite() const { return !is_writing_; }
  // `callback` gets null if there was no space. A failed write or fsync terminates the node.
  // It first rewrites corrupt metadata, and appends to no corrupt segment.
  void Write(WriteBatch batch, LogDamage damage, std::function<void(const WriteBatch*)> callback);

  // Reads the evicted payloads, up to the first record that is missing or corrupt.
  void Load(std::vector<Entry> entries, std::function<void(std::vector<Entry>)> callback);

  uint64_t byte_count() const { return byte_count_; }
  // As SegmentStore::GetFirstSegment after the last write.
  uint64_t first_segment() const { return first_segment_; }
  // What a restart reads, likewise.
  const SegmentList& segment_list() const { return segment_list_; }
  const LogOwner& owner() const { return owner_; }

 private:
  using FileList = std::vector<std::shared_ptr<File>>;

  // No write may be in progress.
  void CopyStoreState();
  // Frees their blocks without delaying an append, and then those of all other obsolete segments.
  void CloseRemovedFiles(FileList files);

  Runtime& runtime_;
  const uint64_t reserved_bytes_;
  const LogOwner owner_;
  const std::shared_ptr<SegmentStore> store_;  // Used on Lane::kUrgentDisk only.
  bool is_writing_ = false;
  uint64_t byte_count_ = 0;
  uint64_t first_segment_ = 0;
  SegmentList segment_list_;
  Lifetime lifetime_;
};

}  // namespace spantree
