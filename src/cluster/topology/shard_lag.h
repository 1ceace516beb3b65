// The lag from which a cell advances a slot replica. The replica's loader reads the log until then.
#pragma once

#include <cstdint>

namespace spantree {

// A reply with this many updates is small, even if max_epoch_updates is smaller. A loader cannot
// get below the updates of one round trip, so it must not wait for a smaller lag than the cell
// requires.
inline constexpr uint64_t kMinShardLagLimit = 2000;

}  // namespace spantree
