// The flags that `spantree node` and `spantree cluster up` share.
#pragma once

#include <CLI/CLI.hpp>

#include "server/node_server.h"

namespace spantree {

CLI::Option* AddSizeFlag(CLI::App& group, const std::string& name, uint64_t& byte_count,
                         const std::string& help);
void AddDurationFlag(CLI::App& group, const std::string& name, Duration& duration,
                     const std::string& help);

// These add flags that store into their second argument, and return their group.
CLI::App& AddTuningFlags(CLI::App& command, NodeServerOptions& options);
CLI::App& AddFoundingFlags(CLI::App& command, wire::ClusterSettings& settings);
CLI::App& AddSecurityFlags(CLI::App& command, SecurityOptions& options);

// The flags of `group` that the command line contained, as arguments for another process.
std::vector<std::string> GetGivenFlags(const CLI::App& group);

}  // namespace spantree
