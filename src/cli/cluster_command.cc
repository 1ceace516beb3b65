#include <boost/json/serialize.hpp>
#include <set>
#include <thread>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "cli/config_file.h"
#include "cli/node_flags.h"
#include "format/json_responses.h"
#include "server/founding_client.h"
#include "server/local_cluster.h"
#include "server/role_list.h"

namespace spantree {
namespace {

constexpr std::chrono::seconds kInitTimeout(300);
constexpr std::chrono::seconds kFinalizeTimeout(60);
constexpr Duration kInitPollInterval = std::chrono::milliseconds(50);
constexpr Duration kInitReportInterval = std::chrono::seconds(1);

struct ClusterArguments {
  LocalClusterOptions options;
  NodeServerOptions node_options;  // Only validated here; each node parses the flags again.
};

// A message that has not been printed before counts as progress, and restarts --timeout.
void RunInitCommand(const ClientCommand& command) {
  const ClientOptions& options = command.options();
  const FoundingClient client;
  std::set<std::string> printed_messages;
  auto progress_time = std::chrono::steady_clock::now();
  for (size_t attempt_index = 0;; ++attempt_index) {
    const auto result =
        client.RequestFounding(options.endpoints[attempt_index % options.endpoints.size()]);
    if (result) return PrintObject(command, serialize(*result) + '\n');
    const Error& error = result.error();
    const auto now = std::chrono::steady_clock::now();
    if (error.code != wire::UNAVAILABLE || now - progress_time >= options.retry_timeout) {
      throw std::runtime_error(fmt::format("{}: {}", GetErrorCodeName(error.code), error.message));
    }
    if (now - progress_time >= kInitReportInterval &&
        printed_messages.insert(error.message).second) {
      fmt::print(stderr, "not finished: {}\n", error.message);
      progress_time = now;
    }
    std::this_thread::sleep_for(kInitPollInterval);
  }
}

// Asks for the highest version of any node, so that the error names the nodes that lack it.
void RunFinalizeCommand(ClientCommand& command) {
  const boost::json::value list = command.SendRequest("GET", "/v1/admin/nodes");
  const auto* previous_version = list.as_object().if_contains("protocol_version");
  if (previous_version == nullptr) throw InputError("the cluster runs a release before 0.2.0");
  auto version = previous_version->to_number<uint32_t>();
  for (const boost::json::value& node : list.at("nodes").as_array()) {
    version = std::max(version, node.at("max_protocol_version").to_number<uint32_t>());
  }
  const boost::json::value result =
      command.ChangeCluster(fmt::format("/v1/admin/finalize-upgrade?protocol_version={}", version));
  const boost::json::object versions = {{"previous_protocol_version", *previous_version},
                                        {"protocol_version", result.at("protocol_version")}};
  PrintObject(command, serialize(versions) + '\n');
}

void AddUpCommand(CLI::App& cluster_command) {
  const auto arguments = std::make_shared<ClusterArguments>();
  LocalClusterOptions& options = arguments->options;
  CLI::App& command = *cluster_command.add_subcommand(
      "up", "Run one process per node on this machine until SIGINT or SIGTERM");
  AddConfigFlag(command);
  command.add_option("--data-dir", options.directory, "An existing cluster in it is reopened")
      ->type_name("DIR")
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

}  // namespace

void AddClusterCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("cluster", "Found or upgrade a cluster, or run one on this machine")
           ->require_subcommand(1);
  AddClientCommand(command, "init", "Found a new, empty cluster of the waiting nodes, once",
                   kInitTimeout, RunInitCommand);
  AddClientCommand(
      command, "finalize-upgrade",
      "Activate the protocol version of the upgraded nodes; no rollback is possible afterwards",
      kFinalizeTimeout, RunFinalizeCommand);
  AddUpCommand(command);
}

}  // namespace spantree
