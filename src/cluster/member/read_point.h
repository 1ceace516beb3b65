#pragma once

#include <optional>

#include "graph/ids.h"

namespace spantree {

// Selects the version at which a read is answered. By default the read is linearizable.
struct ReadPoint {
  ReadPoint() = default;
  // NOLINTBEGIN(google-explicit-constructor): a version alone is the lower bound of a local read.
  ReadPoint(std::nullopt_t) {}
  ReadPoint(std::optional<Version> min_version) : local_version(min_version) {}
  ReadPoint(Version min_version) : local_version(min_version) {}
  // NOLINTEND(google-explicit-constructor)

  static ReadPoint SelectSnapshot(Version version) {
    ReadPoint point(version);
    point.is_snapshot = true;
    return point;
  }

  // If set, any forest replica answers at this version or later, without the log.
  std::optional<Version> local_version;
  bool is_snapshot = false;  // The answer is at exactly local_version, or SNAPSHOT_EXPIRED.
};

}  // namespace spantree
