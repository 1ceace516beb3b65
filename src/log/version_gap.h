// The first entry of a generation skips the versions that the lost history may have assigned.
// Readers get it as a request without updates that takes those versions.
#pragma once

#include "log/log_header.h"
#include "wire/log.pb.h"

namespace spantree {

struct LogBounds;

// No cluster sustains 4 million updates per second. At that rate from 2026 on, base versions stay
// below kMaxBaseVersion until 2088.
inline constexpr int64_t kVersionsPerMillisecond = 4000;
inline constexpr int64_t kOriginUnixTimeMs = 1'767'225'600'000;

// Returns an upper bound of the versions at `unix_time_ms`. `clock_offset` is that of the cluster's
// wire::LostVersions, so the bound also holds for every cluster that descends from the same state.
Version GetClockVersion(int64_t unix_time_ms, uint64_t clock_offset);
// Returns the version after a gap: GetClockVersion if that is above `max_seen_version`, and
// otherwise one far above `max_seen_version`.
Version ChooseGapEnd(Version max_seen_version, int64_t unix_time_ms, uint64_t clock_offset = 0);
// Raises the version of a command to `gap_end`.
void SkipVersions(LogHeader& header, Version gap_end);

// A command has no session, so the count takes the place of its sequence.
inline uint64_t CountSkippedVersions(const LogHeader& header) {
  return header.kind == EntryKind::kCommand ? header.sequence : 0;
}

inline Version GetPreviousVersion(const LogHeader& header) {
  return Version(header.version.value - header.update_count - CountSkippedVersions(header));
}

// Returns the version after the last gap or restore, or 0.
inline Version GetGapEnd(const wire::LostVersions& lost_versions) {
  const auto& ranges = lost_versions.ranges();
  return Version(ranges.empty() ? 0 : ranges.rbegin()->last() + 1);
}

// Returns `last_epoch_version`, or the version before its range if it is lost. That is the case
// between the epoch of a bulk run that precedes a recovery and the epoch of the gap.
Version GetVisibleVersion(const LogBounds& bounds);

}  // namespace spantree
