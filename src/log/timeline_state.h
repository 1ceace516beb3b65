// The epoch and version at which each timeline starts, which tell whether a history contains a
// checkpoint.
#pragma once

#include "graph/ids.h"
#include "raft/history.h"

namespace spantree {

// Records the epoch and version of `base`, the last entry before `timeline`.
void AnnotateTimeline(const EntryHeader& base, wire::Timeline& timeline);
// True if `history` contains the state at `epoch` and `version` of the history `origin`.
bool ContainsState(const wire::History& history, const wire::History& origin, Epoch epoch,
                   Version version);

}  // namespace spantree
