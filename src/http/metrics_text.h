// The body of GET /metrics, in the Prometheus text format. docs/monitoring.md explains the metrics.
#pragma once

#include "cluster/gateway/api.h"
#include "http/http_counters.h"
#include "io/protocol_version.h"
#include "security/tls_context.h"

namespace spantree {

// `tls` is null for plain HTTP, and `cluster` if no log leader is reachable.
std::string FormatMetrics(const HttpCounters& counters, uint64_t change_bytes,
                          const TlsContext& tls, const ProtocolState& protocol,
                          const NodeStatus& node, const ClusterStatus* cluster,
                          const TreeSummary* tree);

}  // namespace spantree
