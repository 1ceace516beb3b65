#include <malloc.h>
#include <sys/resource.h>

#include <set>

#include "cli/commands.h"
#include "cli/node_flags.h"
#include "client/endpoint.h"
#include "graph/check.h"
#include "graph/parallel_for.h"
#include "io/logging.h"
#include "server/role_list.h"
#include "server/signals.h"

namespace spantree {
namespace {

struct NodeArguments {
  NodeServerOptions options;
  std::string peer_list;
  std::optional<std::string> role_list;
};

std::vector<HostPort> ParsePeers(std::string_view peer_list) {
  std::vector<HostPort> peers;
  std::set<HostPort> distinct_peers;
  for (const Endpoint& endpoint : ParseEndpoints(peer_list)) {
    peers.push_back({endpoint.host, endpoint.port});
    if (!distinct_peers.insert(peers.back()).second) {
      throw InputError(fmt::format("--peers lists {} twice", endpoint.ToString()));
    }
  }
  return peers;
}

// After a failed sync or a violated invariant nothing more may be acknowledged, so no destructor
// runs and no other thread is awaited.
[[noreturn]] void ExitAfterUncaughtException() {
  try {
    if (const std::exception_ptr error = std::current_exception()) std::rethrow_exception(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    std::_Exit(EXIT_FAILURE);
  }
  std::abort();
}

void ConfigureProcess() {
  std::set_terminate(ExitAfterUncaughtException);
  // A closed log pipe or a file size limit must appear as an error of that write.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  // The usual soft limit of 1024 descriptors is below the number of client connections.
  rlimit descriptor_limit = {};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptor_limit);
  // Each large epoch frees and reallocates the same temporary arrays. By default glibc returns them
  // to the kernel in between (journal/large-epochs.md).
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 256 << 20);
  // Each arena keeps its own peak, and one core has no lock contention to avoid.
  if (GetCoreCount() == 1) mallopt(M_ARENA_MAX, 1);
}

[[noreturn]] void RunNode(const NodeArguments& arguments) {
  NodeServerOptions options = arguments.options;
  options.peers = ParsePeers(arguments.peer_list);
  options.roles =
      arguments.role_list ? ParseRoleList(*arguments.role_list) : ChooseRoles(options.peers.size());
  ConfigureProcess();
  const SignalWaiter signals{SIGINT, SIGTERM};
  NodeServer server(options);

  const Address address{options.runtime.node, ServiceKind::kGateway};
  WriteLogLine(
      Severity::kInfo, address,
      fmt::format("started as {}; listening on {}, HTTP port {}, peer port {}",
                  FormatRoleList({options.roles[address.node]}), options.runtime.listen_address,
                  server.GetHttpPort(), options.peers[address.node].port));
  WriteLogLine(Severity::kInfo, address,
               fmt::format("stopping on signal {}", signals.WaitForSignal()));
  server.PrepareForExit();
  // Everything acknowledged is durable, so there is no reason to wait for background work.
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace

void AddNodeCommand(CLI::App& app) {
  const auto arguments = std::make_shared<NodeArguments>();
  NodeServerOptions& options = arguments->options;
  CLI::App& command = *app.add_subcommand("node", "Run one node of a cluster");
  command.add_option("--id", options.runtime.node, "This node's index in --peers, from 0")
      ->required();
  command.add_option("--data-dir", options.runtime.data_directory, "Created if it does not exist")
      ->required();
  command
      .add_option("--peers", arguments->peer_list,
                  "host:port of the peer port of every node, this one included, comma-separated")
      ->required();
  command.add_option("--http-port", options.http_port, "Port of the HTTP API")
      ->capture_default_str();
  command
      .add_option("--listen", options.runtime.listen_address,
                  "IP address of both ports; any but loopback needs --security-dir or --insecure")
      ->capture_default_str();
  command.add_option("--roles", arguments->role_list, kRolesHelp);
  command
      .add_option("--cluster-name", options.cluster_name,
                  "Nodes and data directories with another name are refused")
      ->capture_default_str();
  command.add_flag("--force-log-recovery", options.cluster.log.force_recovery,
                   "Form a log without the members that are gone for good. Loses every "
                   "acknowledged write that only they held; use it for one start");
  CLI::App& security_flags = AddSecurityFlags(command, options.security);
  security_flags
      .add_flag("--insecure", options.security.is_insecure,
                "Listen on any address without TLS or tokens; for a trusted network only")
      ->excludes("--security-dir");
  AddTuningFlags(command, options);
  command.callback([arguments] { RunNode(*arguments); });
}

}  // namespace spantree
