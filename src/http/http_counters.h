// What the connections of one server count. Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <string_view>
#include <vector>

#include "http/reservation.h"
#include "io/latency_histogram.h"

namespace spantree {

struct RouteName {
  std::string_view method;
  std::string_view path;
};

// Defined in router.cc.
std::vector<RouteName> ListRoutes();

struct HttpCounters : ResourceGauges {
  using Histograms = std::vector<LatencyHistogram<std::atomic<uint64_t>>>;

  std::atomic<uint64_t> active_request_count = 0;
  std::atomic<uint64_t> active_export_count = 0;      // Includes diffs.
  std::atomic<uint64_t> excess_connection_count = 0;  // Open only to be told of the limit.
  std::atomic<uint64_t> acknowledged_update_count = 0;
  std::atomic<uint64_t> local_query_count = 0;
  std::atomic<uint64_t> forwarded_query_count = 0;
  std::array<std::atomic<uint64_t>, 600> response_counts{};  // Indexed by status code.
  Histograms request_durations = Histograms(ListRoutes().size());
};

}  // namespace spantree
