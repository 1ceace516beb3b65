#include "log/version_gap.h"

#include <algorithm>

#include "log/log_state.h"

namespace spantree {
namespace {

// If the clock is wrong, or the versions are ahead of it. 50,000 updates per second need 8 months.
constexpr uint64_t kSkippedCountWithoutClock = uint64_t{1} << 40;

}  // namespace

void SkipVersions(EntryHeader& header, int64_t unix_time_ms) {
  const Version clock_version(kVersionsPerMillisecond *
                              std::max<int64_t>(unix_time_ms - kOriginUnixTimeMs, 0));
  const bool is_usable = clock_version > header.version && clock_version.value <= kMaxBaseVersion;
  header.sequence = is_usable ? clock_version - header.version : kSkippedCountWithoutClock;
  header.version = header.version + header.sequence;
}

}  // namespace spantree
