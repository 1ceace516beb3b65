// How a node combines the histories that it hears of, as pure functions. Raft knows none of this.
#pragma once

#include "raft/history.h"

namespace spantree {

// True if `other` is a later generation that descends from the generation of `history`.
bool IsSuccessor(const wire::History& other, const wire::History& history);

// Extends `history` to `other`. If they have diverged, sets superseded_by unless `history` outranks
// `other`. Ignores another generation.
void MergeHistory(wire::History& history, const wire::History& other);
// The same for two of a node's own files: its membership, its history file and its log. They are
// written at different times, so the one with the later generation replaces the other.
void MergeOwnHistory(wire::History& history, const wire::History& other);

}  // namespace spantree
