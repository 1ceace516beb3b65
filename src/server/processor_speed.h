// Compares the processors of different machines, for the choice of the coordinator and the cells.
#pragma once

#include <cstdint>

namespace spantree {

// Returns the random keys that this thread sorts per millisecond of its CPU time, so other load on
// the machine hardly changes it. Takes about 50 ms.
uint32_t MeasureProcessorSpeed();

}  // namespace spantree
