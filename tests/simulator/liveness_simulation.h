// A random run in which failed nodes stay dead, hung or full. Each incident stays within what
// docs/guarantees.md says is enough, and a write and a linearizable read must complete after it.
#pragma once

#include "simulator/simulation.h"

namespace spantree::sim {

// A pure function of `seed`. With `is_verbose`, writes the incidents to standard error.
SimulationResult RunLivenessSimulation(uint64_t seed, bool is_verbose = false);

}  // namespace spantree::sim
