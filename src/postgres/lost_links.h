// A database that loses transactions also loses their rows of the link registry. The service still
// has their links, but does not record which writer has put a link.
#pragma once

#include "postgres/sync_options.h"
#include "postgres/sync_state.h"

namespace spantree::postgres {

// Finds the service's links within `link_ids` that the registry lacks, and records them as
// deleted. The registry must have the table's current rows, and the source must be fenced.
// If another writer may have put them, it lists them in the table `unknown_links` instead, and
// throws InputError until the operator has set `is_lost` for each. It omits the links of other
// connectors with the same database and role.
void RecordLostLinks(Connection& connection, const SyncOptions& options, const IdRange& link_ids);

}  // namespace spantree::postgres
