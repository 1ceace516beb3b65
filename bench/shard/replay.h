#pragma once

#include "trace.h"

namespace spantree {

struct ReplayOptions {
  SearchMode mode = SearchMode::kAutomatic;
  // Stores search in every n-th epoch only, like replicas that are not primary.
  size_t search_interval = 1;
  // A compaction finishes after as many epochs as its CPU time takes at half a core.
  double epoch_period_ms = 10;
};

// Replays `trace` like a one-core shard node: three slots, two background threads. Prints the
// CPU time per store and epoch, and the memory per link.
void ReplayTrace(const Trace& trace, const ReplayOptions& options);

}  // namespace spantree
