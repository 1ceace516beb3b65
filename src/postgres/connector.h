// `spantree sync postgres`; see docs/postgres.md.
#pragma once

#include "postgres/sync_options.h"

namespace spantree::postgres {

// Runs until an error that reconnecting cannot overcome, and then ends the process with
// status 1. The process may end at any time without losing or repeating a change.
[[noreturn]] void RunConnector(SyncOptions options);

}  // namespace spantree::postgres
