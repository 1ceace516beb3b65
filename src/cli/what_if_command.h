#pragma once

#include "cli/client_command.h"
#include "cli/import_options.h"
#include "cli/link_output.h"

namespace spantree {

// Reads the input as `spantree apply` does, and prints the effect that its rows would have.
void PrintWhatIf(ClientCommand& command, const ImportOptions& options, SitesFileFlags sites_file,
                 bool prints_site_ids);

}  // namespace spantree
