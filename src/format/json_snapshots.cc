#include "format/json_snapshots.h"

#include <algorithm>

#include "format/fields.h"
#include "format/json_table.h"

namespace spantree {

std::optional<uint64_t> ParseSnapshotRequest(std::string_view json) {
  if (json.empty()) return std::nullopt;
  constexpr std::array<std::string_view, 1> kScalarNames = {"ttl_s"};
  const std::string ttl = ParseJsonTable(json, {kScalarNames}, nullptr)[0];
  return ttl.empty() ? std::nullopt : std::optional(ParseUnsigned("ttl_s", ttl));
}

boost::json::value FormatSnapshot(const SnapshotInfo& snapshot) {
  return boost::json::object{{"version", snapshot.version.value},
                             {"ttl_s", snapshot.ttl.count()},
                             {"snapshot_id", std::to_string(snapshot.snapshot_id)},
                             {"replica_count", snapshot.replica_count}};
}

SnapshotInfo ParseSnapshot(const boost::json::value& value) {
  return {Version(value.at("version").to_number<uint64_t>()),
          ParseUnsigned("snapshot_id", value.at("snapshot_id").as_string()),
          std::chrono::seconds(value.at("ttl_s").to_number<int64_t>()),
          value.at("replica_count").to_number<uint64_t>()};
}

boost::json::value FormatSnapshots(std::span<const SnapshotInfo> snapshots) {
  boost::json::object document;
  boost::json::array& array = document["snapshots"].emplace_array();
  for (const SnapshotInfo& snapshot : snapshots) array.push_back(FormatSnapshot(snapshot));
  return document;
}

std::vector<SnapshotInfo> ParseSnapshots(const boost::json::value& document) {
  const boost::json::array& array = document.at("snapshots").as_array();
  std::vector<SnapshotInfo> snapshots(array.size());
  std::ranges::transform(array, snapshots.begin(), ParseSnapshot);
  return snapshots;
}

}  // namespace spantree
