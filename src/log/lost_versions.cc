#include "log/lost_versions.h"

#include <fmt/format.h>

#include <span>

namespace spantree {

LostVersions::LostVersions(const wire::LostVersions& encoded)
    : origin_cluster_id_(encoded.origin_cluster_id()), clock_offset_(encoded.clock_offset()) {
  for (const wire::VersionRange& range : encoded.ranges()) {
    ranges_.at(range_count_++) = {Version(range.first()), Version(range.last())};
  }
}

wire::LostVersions LostVersions::EncodeRanges() const {
  wire::LostVersions encoded;
  for (const auto& [first, last] : std::span(ranges_).first(range_count_)) {
    AddLostVersions(encoded, Version(first.value - 1), last + 1);
  }
  return encoded;
}

std::optional<Error> LostVersions::CheckVersion(Version version) const {
  for (const auto& [first, last] : std::span(ranges_).first(range_count_)) {
    if (version < first || version > last) continue;
    return Error{
        wire::HISTORY_TRUNCATED,
        fmt::format("version {} may include updates that were lost: this cluster was restored from "
                    "a backup or by `spantree recover`, and does not continue versions {} to {}; "
                    "read without min_version or with a new client, and repeat the missing writes",
                    version, first, last)};
  }
  return std::nullopt;
}

void AddLostVersions(wire::LostVersions& lost_versions, Version backup_version,
                     Version base_version) {
  if (base_version <= backup_version + 1) return;
  auto& ranges = *lost_versions.mutable_ranges();
  // A second recovery can precede the first epoch after another.
  if (ranges.empty() || ranges.rbegin()->last() <= backup_version.value) {
    ranges.Add()->set_first(backup_version.value + 1);
  }
  wire::VersionRange& range = *ranges.rbegin();
  range.set_last(base_version.value - 1);
  if (ranges.size() <= LostVersions::kMaxRangeCount) return;
  ranges[1].set_first(ranges[0].first());
  ranges.erase(ranges.begin());
}

bool AreLostVersionsValid(const wire::LostVersions& lost_versions, Version base_version) {
  uint64_t previous_last = 0;
  for (const wire::VersionRange& range : lost_versions.ranges()) {
    if (range.first() <= previous_last || range.last() < range.first()) return false;
    previous_last = range.last();
  }
  return previous_last < base_version.value &&
         lost_versions.ranges_size() <= LostVersions::kMaxRangeCount;
}

}  // namespace spantree
