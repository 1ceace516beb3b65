#include "cli/commands.h"
#include "cli/config_file.h"
#include "cli/node_flags.h"
#include "cli/node_process.h"
#include "format/fields.h"
#include "graph/check.h"
#include "graph/parallel_for.h"
#include "server/peer_address.h"

namespace spantree {
namespace {

struct NodeArguments {
  NodeServerOptions options;
  std::string cluster_name = "spantree";
  std::string seed_list;
  std::string advertised_address;
  std::vector<std::string> redirections;
  std::vector<std::string> url_replacements;
  std::string zone;
  std::string role = "auto";
  uint32_t expected_node_count = 0;
  uint32_t core_count = GetCoreCount();
};

NodeServerOptions ParseOptions(const NodeArguments& arguments) {
  NodeServerOptions options = arguments.options;
  const uint16_t port = options.runtime.peer_port;
  CheckName("--cluster-name", arguments.cluster_name);
  CheckName("--zone", arguments.zone);
  options.identity.set_cluster_name(arguments.cluster_name);
  options.identity.mutable_plan()->set_expected_node_count(arguments.expected_node_count);
  ParseSeeds(arguments.seed_list, port, *options.identity.mutable_plan());

  wire::NodeInfo& node = *options.identity.mutable_node();
  node.mutable_address()->set_host(GetDefaultHost(options.runtime.listen_address));
  node.mutable_address()->set_port(port);
  if (!arguments.advertised_address.empty()) {
    *node.mutable_address() = ParseAddress("--advertise", arguments.advertised_address, port);
  }
  node.set_core_count(arguments.core_count);
  node.set_software_version(SPANTREE_VERSION);
  node.set_zone(arguments.zone);
  node.set_has_fixed_roles(arguments.role != "auto");
  if (node.has_fixed_roles()) SetRoles(node, ParseRoles(arguments.role));

  std::map<HostPort, HostPort> redirections;
  for (const std::string_view text : arguments.redirections) {
    const auto [advertised, actual] = SplitPair("--connect-to", text, "ADDRESS=ADDRESS");
    redirections[ToHostPort(ParseAddress("--connect-to", advertised, port))] =
        ToHostPort(ParseAddress("--connect-to", actual, port));
  }
  for (const std::string_view text : arguments.url_replacements) {
    const auto [id_text, urls] = SplitPair("--replace-url", text, "ID=URL=URL");
    const auto [old_url, new_url] = SplitPair("--replace-url", urls, "URL=URL");
    const auto id = static_cast<NodeId>(ParseUnsigned("the node id of --replace-url", id_text));
    options.url_replacements.emplace(NodeUrl(id, old_url), new_url);
  }
  options.runtime.peers = std::make_shared<AddressBook>(std::move(redirections));
  return options;
}

[[noreturn]] void RefuseForceFlag() {
  throw InputError(
      "force-log-recovery no longer exists; remove it from the flags and the configuration file. "
      "To continue without a log majority, or after a move, stop the nodes and run `spantree "
      "recover plan` and `spantree recover apply`");
}

void AddJoinFlags(CLI::App& command, NodeArguments& arguments) {
  command
      .add_option("--seeds", arguments.seed_list,
                  "host:port of a few nodes, comma-separated: the founders of a new cluster, or "
                  "any running members")
      ->required();
  command.add_option("--advertise", arguments.advertised_address,
                     "host or host:port at which the others reach this node; by default the "
                     "--listen address, or the host name for 0.0.0.0");
  command
      .add_option("--peer-port", arguments.options.runtime.peer_port, "Port for the other nodes")
      ->check(CLI::Range(1, UINT16_MAX))
      ->capture_default_str();
  command.add_option("--cores", arguments.core_count, "Cores that the choice of roles assumes")
      ->check(CLI::Range(1, 4096))
      ->capture_default_str();
  command.add_option("--zone", arguments.zone, "Failure zone; replicas go to different zones");
  command
      .add_option("--role", arguments.role,
                  "Roles with which this node joins: auto, gateway, or like log+shard")
      ->capture_default_str();
  command
      .add_option("--connect-to", arguments.redirections,
                  "ADVERTISED=ACTUAL: reach a node through another address, such as a proxy")
      ->delimiter(',');
  command
      .add_option("--replace-url", arguments.url_replacements,
                  "ID=OLD=NEW: list the HTTP URL of node ID as NEW while the cluster map has OLD")
      ->delimiter(',');
  CLI::App& founding_flags =
      AddFoundingFlags(command, *arguments.options.identity.mutable_plan()->mutable_settings());
  AddDurationFlag(
      founding_flags, "--founding-delay", arguments.options.founding_delay,
      "The seeds wait this long for further nodes, and for a cluster that already runs");
  founding_flags
      .add_option("--expect-nodes", arguments.expected_node_count,
                  "Wait for this many nodes; only for the seeds by default")
      ->check(CLI::Range(size_t{1}, kMaxNodeCount));
}

}  // namespace

void AddNodeCommand(CLI::App& app) {
  const auto arguments = std::make_shared<NodeArguments>();
  NodeServerOptions& options = arguments->options;
  CLI::App& command = *app.add_subcommand("node", "Run one node of a cluster");
  AddConfigFlag(command);
  command.add_option("--data-dir", options.runtime.data_directory, "Created if it does not exist")
      ->type_name("DIR")
      ->required();
  AddJoinFlags(command, *arguments);
  command.add_option("--http-port", options.http_port, "Port of the HTTP API")
      ->capture_default_str();
  command
      .add_option("--listen", options.runtime.listen_address,
                  "IP address of both ports; any but loopback needs --security-dir or --insecure")
      ->capture_default_str();
  command
      .add_option("--cluster-name", arguments->cluster_name,
                  "Nodes and data directories with another name are refused")
      ->capture_default_str();
  // The empty group hides it from --help.
  command.add_flag_callback("--force-log-recovery", RefuseForceFlag)->group("");
  CLI::App& security_flags = AddSecurityFlags(command, options.security);
  security_flags
      .add_flag("--insecure", options.security.is_insecure,
                "Listen on any address without TLS or tokens; for a trusted network only")
      ->excludes("--security-dir");
  AddTuningFlags(command, options);
  command.callback([arguments] { RunNode(ParseOptions(*arguments)); });
}

}  // namespace spantree
