// The fields and the JSON of sources. The checks throw InputError, and the parsers the exceptions
// of Boost.JSON.
#pragma once

#include <boost/json/value.hpp>
#include <vector>

#include "graph/source.h"

namespace spantree {

// A valid name needs no escaping in a URL.
void CheckSourceName(std::string_view name);
void CheckSourceOffset(std::string_view offset);

boost::json::object FormatSource(const SourceState& source);
boost::json::array FormatSources(const std::vector<SourceState>& sources);
SourceState ParseSource(const boost::json::value& fields);
// Reads the field `sources` of `document`.
std::vector<SourceState> ParseSources(const boost::json::value& document);

}  // namespace spantree
