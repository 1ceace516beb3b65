// What the load generator learns from GET /v1/status.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/endpoint.h"
#include "graph/ids.h"

namespace spantree::bench {

using Metrics = std::map<std::string, uint64_t>;

inline bool IsCounter(std::string_view name) { return name.ends_with("_total"); }

struct ClusterProbe {
  // All endpoints: the log leader, the other log nodes, the rest, and last those that did not
  // answer.
  std::vector<Endpoint> write_endpoints;
  // The forest nodes; all endpoints if none of them is known to be one.
  std::vector<Endpoint> read_endpoints;
  // The first of them lead no cell, and so do not delay epochs when they answer queries. All of
  // them count if most forest nodes lead a cell.
  size_t preferred_read_endpoint_count = 0;
  Version version;
  Epoch epoch;
  std::map<std::string, std::map<uint64_t, Metrics>> metrics;  // By role and node.
};

// Asks every endpoint, because only a node itself tells which endpoint is its own. Returns nullopt
// if none answers within a few seconds. The counters include the work for all updates that were
// stored before the call.
std::optional<ClusterProbe> ProbeCluster(const std::vector<Endpoint>& endpoints);

}  // namespace spantree::bench
