// The text output of `spantree watch` and `spantree what-if`.
#pragma once

#include <string>

#include "graph/change_kinds.h"
#include "graph/site_names.h"

namespace spantree {

// For example "1 entered, 1 left, 20 repriced".
std::string FormatChangeCounts(const ChangeKinds& kinds);
// One line per link: "- ROW", "+ ROW" or "~ ROW (was OLD_COST)", with rows of graph.csv.
std::string FormatChangeLines(const ChangeKinds& kinds, const SiteNameTable& names);

}  // namespace spantree
