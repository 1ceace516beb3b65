#include <exception>

#include "cli/commands.h"
#include "io/logging.h"

namespace spantree {
namespace {

int RunCommandLine(int argc, char** argv) {
  CLI::App app("A replicated service that maintains the minimum spanning forest of a graph.",
               "spantree");
  app.set_version_flag("--version", SPANTREE_VERSION);
  app.require_subcommand(1);

  // Running nodes.
  AddClusterCommand(app);
  AddNodeCommand(app);
  AddNodesCommand(app);
  AddPlanCommand(app);
  AddSecurityCommand(app);

  // Updates and queries.
  AddUpdateCommands(app);
  AddQueryCommands(app);
  AddStreamCommands(app);
  AddBackupCommands(app);

  // Workloads and verification.
  AddGenerateCommand(app);
  AddBenchCommand(app);
  AddVerifyCommand(app);

  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace
}  // namespace spantree

int main(int argc, char** argv) {
  try {
    return spantree::RunCommandLine(argc, argv);
  } catch (const std::exception& error) {
    spantree::WriteExitMessage("error", error.what());
    return 1;
  }
}
