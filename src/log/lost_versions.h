// The versions that earlier clusters may have assigned after the backups from which this one
// descends: one range for each restore. A client that has seen such a version may have seen updates
// that this cluster lacks, so no answer satisfies it as a min_version.
#pragma once

#include <array>
#include <optional>

#include "graph/ids.h"
#include "io/result.h"
#include "wire/log.pb.h"

namespace spantree {

// Trivially copyable, as a part of LogBounds.
class LostVersions {
 public:
  static constexpr int kMaxRangeCount = 8;

  LostVersions() = default;
  // `encoded` has at most kMaxRangeCount ranges.
  explicit LostVersions(const wire::LostVersions& encoded);

  wire::LostVersions EncodeRanges() const;
  // Fails with HISTORY_TRUNCATED if `version` is lost.
  std::optional<Error> CheckVersion(Version version) const;
  // As in wire::LostVersions. EncodeRanges omits these.
  uint64_t origin_cluster_id() const { return origin_cluster_id_; }
  uint64_t clock_offset() const { return clock_offset_; }

 private:
  struct Range {
    Version first;
    Version last;
  };

  std::array<Range, kMaxRangeCount> ranges_;
  size_t range_count_ = 0;
  uint64_t origin_cluster_id_ = 0;
  uint64_t clock_offset_ = 0;
};

// Adds the versions above `backup_version` and below `base_version`. Beyond kMaxRangeCount it
// merges the two oldest ranges, which refuses more versions and never fewer.
void AddLostVersions(wire::LostVersions& lost_versions, Version backup_version,
                     Version base_version);

// True if there are at most kMaxRangeCount ranges, in ascending order, above 0 and below
// `base_version`.
bool AreLostVersionsValid(const wire::LostVersions& lost_versions, Version base_version);

}  // namespace spantree
