// A random run in which failed nodes stay dead, hung or full. Each incident stays within what
// docs/guarantees.md says is enough, and a write and a linearizable read must complete after it.
#pragma once

#include "simulator/simulation.h"

namespace spantree::sim {

// Until the disk's options are reset, another program takes all space that is freed, apart from
// that for small files.
void FillDisk(SimulatedCluster& cluster, NodeId node);

// A pure function of `seed`. With `is_verbose`, writes the incidents to standard error.
SimulationResult RunLivenessSimulation(uint64_t seed, bool is_verbose = false);

}  // namespace spantree::sim
