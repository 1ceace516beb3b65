// The flags that `spantree node` and `spantree cluster up` share.
#pragma once

#include <CLI/CLI.hpp>

#include "server/node_server.h"

namespace spantree {

// Both add flags that store into `options`, and return their group.
CLI::App& AddTuningFlags(CLI::App& command, NodeServerOptions& options);
CLI::App& AddSecurityFlags(CLI::App& command, SecurityOptions& options);

// The flags of `group` that the command line contained, as arguments for another process.
std::vector<std::string> GetGivenFlags(const CLI::App& group);

inline constexpr const char* kRolesHelp =
    "Roles of all nodes in order, such as log+forest,log:2,shard:8 (:N repeats an entry); "
    "chosen from the node count by default";

}  // namespace spantree
