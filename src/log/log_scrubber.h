// Verifies in the background every byte of a log member's files that a restart reads, and remembers
// the damage until it is removed.
//
// The metadata (the files term, snapshot and end) is also in memory, so the member rewrites it. A
// record is only on disk: a repair from the leader replaces it, or a compaction removes its
// whole segment, since the damage can also be the loss of that file.
#pragma once

#include "io/scrubber.h"
#include "log/log_disk.h"

namespace spantree {

class LogScrubber {
 public:
  // `is_active` is false while the member rejoins, which may include a repair of its files.
  LogScrubber(Runtime& runtime, const RaftLog& log, const LogDisk& disk,
              std::function<bool()> is_active, Duration pass_interval);

  // A read has failed for the entry at `index`.
  void RecordCorruptEntry(LogIndex index);
  void HandleMetadataRewrite();
  // A restart reads no segment below `number`.
  void HandleFirstSegment(uint64_t number);

  const LogDamage& damage() const { return damage_; }
  // Returns the lowest index through which a compaction removes all corrupt segments, or 0.
  LogIndex FindLastCorruptIndex() const;

 private:
  void StartScrubber();
  Scrubber::Step CreateStep();
  Scrubber::Step CreateMetadataStep() const;
  uint64_t ChooseStepEnd(const LogSegment& segment, uint64_t start_offset) const;
  void HandleCorruption(const std::string& cause);
  void RecordCorruptSegment(uint64_t number, std::string_view cause);

  Runtime& runtime_;
  const RaftLog& log_;
  const LogDisk& disk_;
  const std::function<bool()> is_active_;
  const Duration pass_interval_;
  EntryLocation step_start_;  // Of the last step; in segment 0 if that has verified the metadata.
  EntryLocation next_start_;
  LogDamage damage_;
  std::optional<Scrubber> scrubber_;
};

}  // namespace spantree
