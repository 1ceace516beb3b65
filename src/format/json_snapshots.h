// The JSON bodies of the routes under /v1/snapshots. A parser
// throws an exception derived from std::exception for a malformed value.
#pragma once

#include <boost/json/value.hpp>
#include <optional>
#include <span>

#include "graph/tree_snapshot.h"

namespace spantree {

// Reads `ttl_s` from a body that may be empty. Throws InputError.
std::optional<uint64_t> ParseSnapshotRequest(std::string_view json);

boost::json::value FormatSnapshot(const SnapshotInfo& snapshot);
SnapshotInfo ParseSnapshot(const boost::json::value& value);
// {"snapshots": [...]}
boost::json::value FormatSnapshots(std::span<const SnapshotInfo> snapshots);
std::vector<SnapshotInfo> ParseSnapshots(const boost::json::value& document);

}  // namespace spantree
