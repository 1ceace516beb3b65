// Slots record no-ops by index (slot/no_op_log.h); only a forest's history knows their versions.
#pragma once

#include "cluster/epoch/epoch_history.h"

namespace spantree {

struct NoOpVersions {
  Version first_version;          // `versions` is complete from here on.
  std::vector<Version> versions;  // Ascending.
  // The history has neither end of a batch yet, so no index can be converted.
  bool is_history_behind = false;
};

// Converts the indexes of the no-ops up to `last_version`, which `history` must have reached, into
// versions. `result` has every slot, in slot order.
NoOpVersions FindNoOpVersions(const wire::SlotQueryResult& result, const EpochHistory& history,
                              Version last_version);

}  // namespace spantree
