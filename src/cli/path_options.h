// Refuses a URL, a remote path or - where an option expects a local path. The file system would
// accept each as a relative path, so a backup to s3://bucket would stay on this machine.
#pragma once

#include <CLI/CLI.hpp>

namespace spantree {

// Validates each option of `command` and its subcommands whose type name is "DIR", "FILE" or
// "FILE|-", or that has the check CLI::ExistingDirectory or CLI::ExistingFile. That includes values
// from the environment and from a configuration file.
void ValidatePathOptions(CLI::App& command);

}  // namespace spantree
