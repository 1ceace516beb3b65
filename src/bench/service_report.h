// What the services did during a run, from their metrics before and after it.
#pragma once

#include <boost/json/object.hpp>
#include <string>

#include "bench/cluster_probe.h"

namespace spantree::bench {

// Returns {"updates", "epochs", "roles": {role: {metric: {"nodes", "sum", "mean", "max",
// "max_node"}}}}. The value of a counter, whose name ends in "_total", is its increase, and that of
// a gauge is the one in `after`. A node whose counter is new or has decreased is left out of that
// metric.
boost::json::object BuildServiceReport(const ClusterProbe& before, const ClusterProbe& after);

// `statistic` is a field of a metric's object. Returns nullopt if no node reported the metric.
std::optional<double> FindStatistic(const boost::json::object& report, std::string_view role,
                                    std::string_view metric, std::string_view statistic);

// A table of the counters that increased, then a few lines per role.
std::string FormatServiceReport(const boost::json::object& report, double duration_s);

}  // namespace spantree::bench
