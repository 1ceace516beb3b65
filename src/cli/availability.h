#pragma once

#include "cli/client_command.h"

namespace spantree {

// A bulk run is visible before the slots have reloaded, and no write is accepted until then. Throws
// if the cluster is still unavailable after --timeout.
void WaitUntilAvailable(ClientCommand& command);

}  // namespace spantree
