// Flags from a TOML file.
#pragma once

#include <CLI/CLI.hpp>

namespace spantree {

// Adds --config. A key is the name of a flag without its dashes, and applies unless the command
// line has that flag. Call it before adding the other flags, which are processed in that order.
void AddConfigFlag(CLI::App& command);

}  // namespace spantree
