// Queries and their results between a gateway and a forest replica.
#pragma once

#include <span>
#include <string>

#include "graph/query.h"
#include "io/runtime.h"
#include "wire/cluster.pb.h"

namespace spantree {

// A read waits this long for its min_version before the gateway tries another replica.
// It exceeds a failover, during which another replica would be no further ahead, or dead.
inline constexpr Duration kMaxReadWait = std::chrono::milliseconds(350);
// At 24 bytes per query: a batch of 256 or more would delay a service thread, so it runs on a lane.
inline constexpr size_t kMinBulkQueryBytes = 6 << 10;

std::string EncodeQueries(std::span<const Query> queries);
std::vector<Query> DecodeQueries(std::string_view encoded);

wire::QueryReply EncodeQueryResults(const QueryResults& results);
QueryResults DecodeQueryResults(const wire::QueryReply& reply);

}  // namespace spantree
