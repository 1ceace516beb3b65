// Chooses the roles of the nodes.
#pragma once

#include "cluster/node_table.h"

namespace spantree {

// The default roles for a cluster of `node_count` equal one-core nodes.
std::vector<NodeRoles> ChooseRoles(size_t node_count);

}  // namespace spantree
