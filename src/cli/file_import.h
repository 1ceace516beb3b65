// Stores the rows of a CSV file or pipe in order and exactly once, across interruptions.
//
// No row is sent before it and all earlier rows are validated; a file is validated completely
// first. Files and pipes accept the same inputs, except that a pipe must end with a line end.
#pragma once

#include "cli/client_command.h"
#include "cli/import_options.h"

namespace spantree {

// Prints the tree's summary once all rows are visible and the cluster accepts writes. Otherwise
// throws a std::runtime_error that says which rows were stored.
void ImportFile(ClientCommand& command, const ImportOptions& options);

}  // namespace spantree
