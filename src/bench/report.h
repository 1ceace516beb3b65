// The figures of a run, for programs and for people.
#pragma once

#include <boost/json/object.hpp>
#include <string>

#include "bench/load_generator.h"

namespace spantree::bench {

// The content of summary.json.
boost::json::object BuildSummary(const LoadResult& result, const Measurements& measurements);

// The last line is "p99.9 lag: N ms".
std::string FormatSummary(const boost::json::object& summary);

std::string FormatTimeSeries(double start_unix_time, const std::vector<Interval>& intervals);

}  // namespace spantree::bench
