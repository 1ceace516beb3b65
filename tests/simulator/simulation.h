// One random run of a whole cluster: a pure function of its seed.
#pragma once

#include "simulator/simulated_cluster.h"

namespace spantree::sim {

struct SimulationMode {
  bool has_bulk_writes = false;
  bool resizes_cluster = false;
  bool returns_old_disks = false;
  bool has_competing_deltas = false;
  bool deposes_leaders = false;
};

struct SimulationResult {
  std::optional<std::string> failure;
  uint64_t trace_hash = 0;
  Counters counters;
};

class TestBed;

// Runs `steps` on `bed`. An exception becomes the result's failure.
SimulationResult RunSteps(TestBed& bed, const Task& steps);

// With `is_verbose`, writes the configuration, faults and operations to standard error.
SimulationResult RunSimulation(uint64_t seed, bool is_verbose = false, SimulationMode mode = {});

}  // namespace spantree::sim
