// The neighbors of one node in the routing tree (rpc/routing_tree.h).
#pragma once

#include <vector>

#include "io/runtime.h"

namespace spantree {

struct TreePosition {
  std::vector<NodeId> parents;  // In order of preference. After them the node sends to the root.
  // An election or a takeover needs the paths to these nodes at once, so they get keep-alives.
  std::vector<NodeId> standby_peers;
};

}  // namespace spantree
