// A slot's output grows with the number of cuts, and is as large as the combined output of many
// slots. So a task with many cuts travels down a tree of shard nodes below each cell, and these
// combine the outputs. The cell, for which every epoch waits, then transfers one request and one
// output. See journal/what-if.md.
#pragma once

#include <map>

#include "io/runtime.h"

namespace spantree {

// Of SlotRequest::shared_input: the fragments of about 3,000 cuts.
inline constexpr size_t kMinRelayTreeInputBytes = 8 << 10;

// Maps the node of each target of `request` to the node to which `relay` sends that target. Only a
// node without a forest replica becomes a further relay, so no node relays one call twice.
std::map<NodeId, NodeId> ChooseNextHops(const wire::Placement& placement, NodeId relay,
                                        const wire::SlotRequest& request);

}  // namespace spantree
