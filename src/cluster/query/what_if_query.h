#pragma once

#include "cluster/query/snapshot_query.h"

namespace spantree {

// Its shared input is the fragments, and a slot's input is its updates.
extern const SlotFunction kWhatIfFunction;  // NOLINT(readability-identifier-naming)

// Runs the steps of what_if_attempt.h with one task.
std::unique_ptr<SnapshotQuery> CreateWhatIfQuery(WhatIfQuery query);

}  // namespace spantree
