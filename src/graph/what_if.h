// The effect that a request of updates would have on the tree, without storing it.
#pragma once

#include <vector>

#include "graph/query.h"
#include "graph/update.h"

namespace spantree {

struct WhatIfQuery {
  std::vector<Update> updates;  // From 1 to kMaxUpdatesPerRequest.
};

struct WhatIfResult {
  TreeSummary before;
  TreeSummary after;
  // Both its versions are the base version. Each list of SplitByKind is ordered by link id.
  TreeChange change;
  std::vector<uint32_t> no_op_indexes;  // Into WhatIfQuery::updates; ascending.

  friend bool operator==(const WhatIfResult&, const WhatIfResult&) = default;
};

}  // namespace spantree
