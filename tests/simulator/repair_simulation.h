// A random run in which nodes fail for good, and the cluster must replace them. Failures overlap
// large epochs, slot splits and the rise of the protocol version, and stay within
// docs/guarantees.md. Writes, reads, repairs, the log's truncation and removals must complete.
#pragma once

#include "simulator/simulation.h"

namespace spantree::sim {

// A pure function of `seed`. With `is_verbose`, writes the incidents to standard error.
SimulationResult RunRepairSimulation(uint64_t seed, bool is_verbose = false);

}  // namespace spantree::sim
