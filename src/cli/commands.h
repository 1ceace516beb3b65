// The subcommands of `spantree`. Each function registers options and a callback that runs the
// command. A command reports failure by throwing: main prints the message and exits with status 1.
#pragma once

#include <CLI/CLI.hpp>

namespace spantree {

// Running nodes.
void AddClusterCommand(CLI::App& app);
void AddNodeCommand(CLI::App& app);
void AddNodesCommand(CLI::App& app);
void AddPlanCommand(CLI::App& app);
void AddRecoverCommand(CLI::App& app);
void AddSecurityCommand(CLI::App& app);

// Updates and queries.
void AddUpdateCommands(CLI::App& app);
void AddQueryCommands(CLI::App& app);
void AddSubtreeCommands(CLI::App& app);
void AddStreamCommands(CLI::App& app);
// Also adds --at-version to the commands that read the tree, so it follows them.
void AddSnapshotsCommand(CLI::App& app);
void AddDiffCommand(CLI::App& app);
void AddSourcesCommand(CLI::App& app);
void AddBackupCommands(CLI::App& app);
void AddSyncCommand(CLI::App& app);

// Workloads and verification.
void AddGenerateCommand(CLI::App& app);
void AddBenchCommand(CLI::App& app);
void AddVerifyCommand(CLI::App& app);

}  // namespace spantree
