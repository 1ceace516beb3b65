#include "log/version_gap.h"

#include <algorithm>

#include "log/log_client.h"
#include "log/log_state.h"

namespace spantree {
namespace {

// If the clock is wrong, or the versions are ahead of it by an unknown offset. 50,000 updates per
// second need 8 months.
constexpr uint64_t kSkippedCountWithoutClock = uint64_t{1} << 40;

}  // namespace

Version GetClockVersion(int64_t unix_time_ms, uint64_t clock_offset) {
  return Version(clock_offset +
                 kVersionsPerMillisecond * std::max<int64_t>(unix_time_ms - kOriginUnixTimeMs, 0));
}

Version ChooseGapEnd(Version max_seen_version, int64_t unix_time_ms, uint64_t clock_offset) {
  const Version clock_version = GetClockVersion(unix_time_ms, clock_offset);
  const bool is_usable = clock_version > max_seen_version && clock_version.value <= kMaxBaseVersion;
  return is_usable ? clock_version : max_seen_version + kSkippedCountWithoutClock;
}

void SkipVersions(LogHeader& header, Version gap_end) {
  header.sequence = gap_end - header.version;
  header.version = gap_end;
}

Version GetVisibleVersion(const LogBounds& bounds) {
  const uint64_t version = bounds.last_epoch_version.value;
  const wire::LostVersions lost_versions = bounds.lost_versions.EncodeRanges();
  for (const wire::VersionRange& range : lost_versions.ranges()) {
    if (range.first() <= version && version <= range.last()) return Version(range.first() - 1);
  }
  return bounds.last_epoch_version;
}

}  // namespace spantree
