// Reads a snapshot file and the segments that it refers to. It modifies no file.
#pragma once

#include <deque>

#include "io/file_system.h"
#include "log/segment_format.h"
#include "raft/raft_log.h"

namespace spantree {

struct LogSegment {
  uint64_t number = 0;
  uint64_t byte_count = 0;
  LogIndex max_index = 0;
  uint64_t first_offset = 0;  // The snapshot supersedes the bytes before it.
};

// The segments of a log, in ascending order. Those from first_unsealed_number on are numbered
// consecutively. The others are *sealed*: they hold the valid prefix that a repair has kept, and
// the snapshot file lists their byte counts, because their files may continue with invalid bytes.
struct SegmentList {
  std::deque<LogSegment> segments;
  uint64_t first_unsealed_number = 1;

  bool IsSealed(const LogSegment& segment) const { return segment.number < first_unsealed_number; }
  bool HasUnsealedSegment() const { return !segments.empty() && !IsSealed(segments.back()); }
  uint64_t GetNextNumber() const {
    return HasUnsealedSegment() ? segments.back().number + 1 : first_unsealed_number;
  }
  // Returns 0 if there is no such segment.
  uint64_t GetSegmentBytes(uint64_t number) const {
    const auto found = std::ranges::lower_bound(segments, number, {}, &LogSegment::number);
    return found != segments.end() && found->number == number ? found->byte_count : 0;
  }
  EntryLocation GetEndLocation() const {
    if (!HasUnsealedSegment()) return {first_unsealed_number, 0};
    return {segments.back().number, segments.back().byte_count};
  }
};

// The longest valid prefix. log.corruption is set if the segments show that synced bytes follow it.
struct ReplayedLog {
  StoredLog log;
  SegmentList segment_list;

  LogPosition GetLastPosition() const { return log.GetLastHeader().GetPosition(); }
};

// A segment of another node than `owner` is corrupt. Throws IoError for one of another cluster.
ReplayedLog ReplayLog(FileSystem& file_system, const std::string& snapshot_name,
                      const std::optional<LogOwner>& owner);

// Returns the position of the last readable record in the segments from `first_number` on, even if
// it follows corrupt bytes.
LogPosition FindLastReadablePosition(FileSystem& file_system, uint64_t first_number);

// Returns at most `max_bytes`, or nullopt if the file does not exist. An IoError names the remedy.
std::optional<std::string> ReadLogFile(FileSystem& file_system, const std::string& name,
                                       uint64_t max_bytes = UINT64_MAX);
std::vector<uint64_t> ListSegmentNumbers(FileSystem& file_system);

}  // namespace spantree
