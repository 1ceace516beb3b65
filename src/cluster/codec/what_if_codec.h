#pragma once

#include <string>
#include <string_view>

#include "graph/what_if.h"

namespace spantree {

// A default-constructed result is the empty string.
std::string EncodeWhatIfResult(const WhatIfResult& result);
WhatIfResult DecodeWhatIfResult(std::string_view encoded);

}  // namespace spantree
