// The text output of the analysis commands, from the JSON bodies of their responses.
#pragma once

#include <boost/json/value.hpp>
#include <string>

namespace spantree {

// The fields, then one line per link.
std::string FormatPathText(const boost::json::value& path);
std::string FormatToleranceText(const boost::json::value& tolerance);

}  // namespace spantree
