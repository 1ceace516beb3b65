#include "cli/commands.h"
#include "cli/config_file.h"
#include "cli/node_flags.h"
#include "server/local_cluster.h"
#include "server/role_list.h"

namespace spantree {
namespace {

struct ClusterArguments {
  LocalClusterOptions options;
  NodeServerOptions node_options;  // Only validated here; each node parses the flags again.
};

}  // namespace

void AddClusterCommand(CLI::App& app) {
  const auto arguments = std::make_shared<ClusterArguments>();
  LocalClusterOptions& options = arguments->options;
  CLI::App& command =
      *app.add_subcommand("cluster", "Run a cluster on this machine")
           ->require_subcommand(1)
           ->add_subcommand("up", "Run one process per node until SIGINT or SIGTERM");
  AddConfigFlag(command);
  command.add_option("--data-dir", options.directory, "An existing cluster in it is reopened")
      ->required();
  command.add_option("--nodes", options.node_count, "Number of nodes; 3 for a new cluster")
      ->check(CLI::Range(size_t{1}, kMaxNodeCount));
  command
      .add_option("--base-port", options.base_port,
                  "Node i serves HTTP on this port plus i; the peer ports follow")
      ->check(CLI::Range(1, UINT16_MAX))
      ->capture_default_str();
  command.add_option("--roles", options.role_list,
                     "Roles of all nodes in order, such as log+forest,log:2,shard:8 (:N repeats an "
                     "entry); automatic by default");
  const CLI::App& security_flags = AddSecurityFlags(command, arguments->node_options.security);
  const CLI::App& tuning_flags = AddTuningFlags(command, arguments->node_options);
  const CLI::App& founding_flags = AddFoundingFlags(command, options.settings);
  command.callback([arguments,
                    groups = std::array{&founding_flags, &tuning_flags, &security_flags}] {
    for (const CLI::App* group : groups) {
      std::ranges::copy(GetGivenFlags(*group), std::back_inserter(arguments->options.node_flags));
    }
    arguments->options.security_directory = arguments->node_options.security.directory;
    RunLocalCluster(arguments->options);
  });
}

}  // namespace spantree
