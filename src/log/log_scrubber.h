// Verifies a log member's files in the background, and remembers the damage until it is removed.
//
// The metadata (the files term, snapshot and end) is also in memory, so the member rewrites it. A
// record is only on disk: a repair from the leader replaces it, or a compaction drops it.
#pragma once

#include "io/scrubber.h"
#include "raft/raft_log.h"

namespace spantree {

class LogScrubber {
 public:
  // `is_active` is false while the member rejoins, which may include a repair of its files.
  LogScrubber(Runtime& runtime, const RaftLog& log, std::function<bool()> is_active,
              Duration pass_interval);

  // A read has failed for the entry at `index`.
  void RecordCorruptEntry(LogIndex index);
  void HandleMetadataRewrite();
  // A snapshot through `index` is durable, so a restart reads no earlier record.
  void HandleDurableSnapshot(LogIndex index);

  bool has_corrupt_metadata() const { return has_corrupt_metadata_; }
  // A snapshot through this index drops all known corrupt records. 0 if there is none.
  LogIndex corrupt_index() const { return corrupt_index_; }

 private:
  void StartScrubber();
  Scrubber::Step CreateStep();
  void HandleCorruption(const std::string& cause);
  void RecordCorruptRecords(LogIndex last_index, std::string_view cause);

  Runtime& runtime_;
  const RaftLog& log_;
  const std::function<bool()> is_active_;
  const Duration pass_interval_;
  LogIndex last_step_index_ = 0;  // Of the last entry of the last step; 0 between passes.
  bool has_corrupt_metadata_ = false;
  LogIndex corrupt_index_ = 0;
  std::optional<Scrubber> scrubber_;
};

}  // namespace spantree
