// A removed node counts toward the majority for member changes until a leader has its confirmation
// (cluster/history/witness_table.h). It may have exited before that, so each start repeats it.
#pragma once

#include "cluster/control/membership_file.h"
#include "net/node_runtime.h"

namespace spantree {

// `membership` is durable, and its map lacks its node. Blocks until a voter of that map has
// committed the confirmation, or for at most 2 s. The node answers no message meanwhile.
void RepeatRemovalConfirmation(NodeRuntimeOptions options, const Membership& membership);

}  // namespace spantree
