#include "cluster/member/status_bounds.h"

#include "io/struct_codec.h"

namespace spantree {
namespace {

struct EncodedBounds {
  Version truncated_version;
  Epoch truncated_epoch;
  Version last_version;
  Epoch last_epoch;
  Version last_epoch_version;
  Version observable_version;
  uint64_t forced_recovery_count = 0;
  Version base_version;
  Version restored_version;
  Epoch base_epoch;
  std::array<std::array<uint64_t, 2>, 8> lost_ranges{};
  uint64_t lost_range_count = 0;
  Epoch first_release_recovery_epoch;
  Version first_release_recovery_version;
  uint64_t placement_revision = 0;
  uint64_t origin_cluster_id = 0;  // Release 0.2.0 omits it.
};
static_assert(offsetof(EncodedBounds, origin_cluster_id) == 240);

}  // namespace

std::string EncodeStatusBounds(const LogBounds& bounds) {
  EncodedBounds encoded{.truncated_version = bounds.truncated_version,
                        .truncated_epoch = bounds.truncated_epoch,
                        .last_version = bounds.last_version,
                        .last_epoch = bounds.last_epoch,
                        .last_epoch_version = bounds.last_epoch_version,
                        .observable_version = bounds.observable_version,
                        .forced_recovery_count = bounds.forced_recovery_count,
                        .base_version = bounds.base_version,
                        .restored_version = bounds.restored_version,
                        .base_epoch = bounds.base_epoch,
                        .first_release_recovery_epoch = bounds.first_release_recovery_epoch,
                        .first_release_recovery_version = bounds.first_release_recovery_version,
                        .placement_revision = bounds.placement_revision,
                        .origin_cluster_id = bounds.lost_versions.origin_cluster_id()};
  const wire::LostVersions lost_versions = bounds.lost_versions.EncodeRanges();
  for (const wire::VersionRange& range : lost_versions.ranges()) {
    encoded.lost_ranges.at(encoded.lost_range_count++) = {range.first(), range.last()};
  }
  return std::string(GetStructBytes(encoded));
}

LogBounds DecodeStatusBounds(std::string bytes) {
  bytes.resize(sizeof(EncodedBounds));
  const auto encoded = DecodeStruct<EncodedBounds>(bytes);
  wire::LostVersions lost_versions;
  lost_versions.set_origin_cluster_id(encoded.origin_cluster_id);
  for (size_t index = 0; index < encoded.lost_range_count; ++index) {
    wire::VersionRange& range = *lost_versions.add_ranges();
    range.set_first(encoded.lost_ranges.at(index)[0]);
    range.set_last(encoded.lost_ranges.at(index)[1]);
  }
  return {.truncated_version = encoded.truncated_version,
          .truncated_epoch = encoded.truncated_epoch,
          .last_version = encoded.last_version,
          .last_epoch = encoded.last_epoch,
          .last_epoch_version = encoded.last_epoch_version,
          .observable_version = encoded.observable_version,
          .forced_recovery_count = encoded.forced_recovery_count,
          .base_version = encoded.base_version,
          .restored_version = encoded.restored_version,
          .base_epoch = encoded.base_epoch,
          .lost_versions = LostVersions(lost_versions),
          .first_release_recovery_epoch = encoded.first_release_recovery_epoch,
          .first_release_recovery_version = encoded.first_release_recovery_version,
          .placement_revision = encoded.placement_revision};
}

}  // namespace spantree
