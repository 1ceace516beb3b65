#pragma once

#include <cstdint>
#include <limits>

namespace spantree {

// Orders the last copy of a data directory among the forced recoveries. The default value is that
// of a directory that was never copied.
struct CopyRecord {
  static constexpr uint64_t kUnconfirmed = std::numeric_limits<uint64_t>::max();

  bool IsUnconfirmed() const { return forced_count == kUnconfirmed; }

  // The witness's count of forced recoveries when a leader confirmed the copy, or kUnconfirmed.
  uint64_t forced_count = 0;
  // Of the first start from an unconfirmed copy, and otherwise 0. No timeline that the copy itself
  // contained starts later, whatever the node's clock showed.
  int64_t first_start_unix_time_ms = 0;
};

}  // namespace spantree
