// The effect that a request of updates would have on the tree, without storing it.
#pragma once

#include <vector>

#include "graph/query.h"
#include "graph/update.h"

namespace spantree {

struct WhatIfQuery {
  uint32_t update_count = 0;  // From 1 to kMaxUpdatesPerRequest.
  // As from EncodeUpdates. Only a background lane decodes them.
  std::string encoded_updates;
  uint64_t gateway_bytes = 0;  // Reserved for it on the node that has received it.
};

struct WhatIfResult {
  TreeSummary before;
  TreeSummary after;
  // Both its versions are the base version. Each list of SplitByKind is ordered by link id.
  TreeChange change;
  std::vector<uint32_t> no_op_indexes;  // Into the updates; ascending.

  friend bool operator==(const WhatIfResult&, const WhatIfResult&) = default;
};

}  // namespace spantree
