#include "server/local_cluster.h"
#include "io/logging.h"

#include <sys/wait.h>

#include <deque>
#include <fstream>
#include <iostream>
#include <random>
#include <set>
#include <span>

#include "cluster/gateway/api.h"
#include "cluster/topology/node_table.h"
#include "graph/check.h"
#include "graph/parallel_for.h"
#include "server/child_process.h"
#include "server/cluster_file.h"
#include "server/copied_cluster.h"
#include "server/data_directory.h"
#include "server/founding_client.h"
#include "server/membership_loader.h"
#include "server/port_probes.h"
#include "server/role_list.h"
#include "server/signals.h"

namespace spantree {
namespace {

constexpr size_t kDefaultNodeCount = 3;
constexpr Duration kLockTimeout = std::chrono::seconds(1);
constexpr Duration kPollInterval = std::chrono::milliseconds(20);
constexpr Duration kWaitReportInterval = std::chrono::seconds(5);

size_t GetCoresPerNode(size_t node_count) {
  return std::max<size_t>(GetCoreCount() / node_count, 1);
}

ClusterIdentity CreateIdentity(const LocalClusterOptions& options) {
  const size_t node_count = options.node_count.value_or(kDefaultNodeCount);
  // A random name keeps apart two clusters that use the same ports one after the other.
  return {fmt::format("local-{:08x}", std::random_device()()),
          options.role_list
              ? ParseRoleList(*options.role_list)
              : ChooseRoles(node_count, GetCoresPerNode(node_count), options.settings),
          options.role_list.has_value(), options.base_port};
}

ClusterIdentity ChooseIdentity(const LocalClusterOptions& options) {
  const std::optional<ClusterIdentity> existing = ReadClusterFile(options.directory);
  ClusterIdentity identity = existing ? *existing : CreateIdentity(options);
  const std::string origin = existing ? "the cluster in " + options.directory.native() : "--roles";
  if (options.node_count && *options.node_count != identity.nodes.size()) {
    throw InputError(fmt::format("--nodes is {}, but {} has {} nodes", *options.node_count, origin,
                                 identity.nodes.size()));
  }
  if (options.role_list && ParseRoleList(*options.role_list) != identity.nodes) {
    throw InputError(fmt::format("--roles is {}, but {} has {}", *options.role_list, origin,
                                 FormatRoleList(identity.nodes)));
  }
  return identity;
}

void CheckPorts(uint16_t base_port, size_t port_count) {
  if (base_port + port_count - 1 > UINT16_MAX) {
    throw InputError(fmt::format("--base-port {} is too high for {} ports", base_port, port_count));
  }
  for (size_t index = 0; index < port_count; ++index) CheckPortIsFree(base_port + index);
}

// Returns the ids and URLs that the membership files have for each of `nodes`, whose advertised
// addresses are `peers`.
std::vector<std::set<NodeUrl>> ReadStoredUrls(std::span<const std::string> peers,
                                              std::span<const LocalNode> nodes) {
  std::vector<std::set<NodeUrl>> urls(nodes.size());
  for (const LocalNode& node : nodes) {
    const std::optional<Membership> membership = ReadStoredMembership(node.data_directory);
    if (!membership) continue;
    for (const wire::NodeInfo& stored : membership->placement.nodes()) {
      const auto peer = std::ranges::find(peers, FormatAddress(stored.address()));
      if (peer != peers.end()) urls[peer - peers.begin()].emplace(stored.id(), stored.http_url());
    }
  }
  return urls;
}

// The log may have any URL of `history` from the first stored one on, because a short run can
// commit its URLs without updating a membership file.
std::vector<std::string> SelectFormerUrls(std::vector<std::string> history,
                                          const std::set<NodeUrl>& stored_urls,
                                          std::string_view current_url) {
  auto first = history.end();
  for (const auto& [id, stored_url] : stored_urls) {
    // A stored_url outside `history` may precede all of it.
    const auto position = std::ranges::find(history, stored_url);
    first = position == history.end() ? history.begin() : std::min(first, position);
  }
  history.erase(history.begin(), first);
  if (!history.empty() && history.back() == current_url) history.pop_back();
  return history;
}

// Each node corrects its own URL in the cluster map, once there is a leader. Until then the map has
// those of an earlier base port, where the original of a copied directory may serve with the same
// cluster id.
void AddUrlReplacements(std::span<const std::string> peers, const ClusterIdentity& identity,
                        std::span<LocalNode> nodes) {
  const std::vector<std::set<NodeUrl>> stored_urls = ReadStoredUrls(peers, nodes);
  std::set<std::string> replacements;
  for (size_t index = 0; index < nodes.size(); ++index) {
    LocalNode& node = nodes[index];
    if (index < identity.http_url_histories.size()) {
      node.former_http_urls =
          SelectFormerUrls(identity.http_url_histories[index], stored_urls[index], node.http_url);
    }
    const auto add_replacement = [&](NodeId id, std::string_view old_url) {
      if (old_url != node.http_url)
        replacements.insert(fmt::format("{}={}={}", id, old_url, node.http_url));
    };
    for (const auto& [id, stored_url] : stored_urls[index]) {
      add_replacement(id, stored_url);
      for (const std::string& url : node.former_http_urls) add_replacement(id, url);
    }
  }
  // One flag each, because the kernel limits a single argument to 128 KiB.
  for (LocalNode& node : nodes) {
    for (const std::string& replacement : replacements)
      node.command.insert(node.command.end(), {"--replace-url", replacement});
  }
}

std::vector<LocalNode> DescribeNodes(const LocalClusterOptions& options,
                                     const ClusterIdentity& identity) {
  const size_t node_count = identity.nodes.size();
  const std::vector<std::string> peers = GetPeerAddresses(identity);
  std::string redirections;
  for (size_t id = 0; id < node_count; ++id) {
    redirections +=
        fmt::format(",{}={}:{}", peers[id], kLoopbackAddress, options.base_port + node_count + id);
  }
  const auto seeds = std::span(peers).first(std::min(node_count, kReplicaCount));
  const std::filesystem::path directory = std::filesystem::canonical(options.directory);
  std::vector<LocalNode> nodes(node_count);
  for (size_t id = 0; id < node_count; ++id) {
    LocalNode& node = nodes[id];
    node.http_url = fmt::format("{}://{}:{}", options.security_directory.empty() ? "http" : "https",
                                kLoopbackAddress, options.base_port + id);
    node.data_directory = GetNodeDirectory(directory, id);
    node.log_path = directory / fmt::format("node-{}.log", id);
    // clang-format off
    node.command = {std::filesystem::read_symlink("/proc/self/exe"), "node",
                    "--data-dir", node.data_directory,
                    "--http-port", std::to_string(options.base_port + id),
                    "--peer-port", std::to_string(options.base_port + node_count + id),
                    "--advertise", peers[id],
                    "--seeds", fmt::to_string(fmt::join(seeds, ",")),
                    "--expect-nodes", std::to_string(node_count),
                    "--founding-delay", "0.001",
                    "--role", identity.has_fixed_roles ? FormatRoles(identity.nodes[id]) : "auto",
                    "--cores", std::to_string(GetCoresPerNode(node_count)),
                    "--cluster-name", identity.name};
    // clang-format on
    if (options.base_port != identity.first_base_port) {
      node.command.insert(node.command.end(), {"--connect-to", redirections.substr(1)});
    }
    node.command.insert(node.command.end(), options.node_flags.begin(), options.node_flags.end());
  }
  AddUrlReplacements(peers, identity, nodes);
  return nodes;
}

// Returns the last line that contains `text`.
std::string FindLastLine(const std::filesystem::path& path, std::string_view text = "") {
  std::ifstream file(path);
  std::string last_line = "none";
  for (std::string line; std::getline(file, line);) {
    if (line.find(text) != line.npos) last_line = line;
  }
  return last_line;
}

class Supervisor {
 public:
  Supervisor(const LocalClusterOptions& options, const ClusterIdentity& identity)
      : directory_(options.directory),
        identity_(identity),
        base_port_(options.base_port),
        nodes_(DescribeNodes(options, identity)) {
    const bool has_data = std::ranges::any_of(nodes_, HasClusterData, &LocalNode::data_directory);
    if (identity.is_founded && !has_data) {
      throw InputError(fmt::format(
          "the cluster in {} was founded, but no node directory holds its data; put the node "
          "directories back, or choose an empty --data-dir for a new cluster",
          directory_.native()));
    }
    identity_.is_founded = has_data;
    if (!options.security_directory.empty()) {
      tls_ = LoadClientTlsContext(options.security_directory / kCaCertificateFileName);
      init_token_ = GenerateToken();
      setenv(kInitTokenVariable, init_token_.c_str(), /*replace=*/1);
    }
    // The name must be durable before any node records it.
    if (!ReadClusterFile(directory_)) WriteClusterFile(directory_, identity_, {});
    for (LocalNode& node : nodes_) {
      node.pid = processes_.emplace_back(node.command, node.log_path).pid();
    }
    WriteClusterFile(directory_, identity_, nodes_);
  }

  // Signals all nodes before it waits for the first.
  ~Supervisor() {
    for (const ChildProcess& process : processes_) process.Terminate();
  }

  // Returns false if a stop signal arrives first.
  bool WaitUntilReady(const SignalWaiter& signals) {
    auto report_time = std::chrono::steady_clock::now() + kWaitReportInterval;
    for (size_t id = 0; id < nodes_.size();) {
      if (!identity_.is_founded) TryFoundCluster();
      const bool is_ready = identity_.is_founded &&
                            (removed_nodes_.contains(id) || IsNodeReady(base_port_ + id, tls_));
      const auto signal_number = signals.WaitForSignal(is_ready ? Duration::zero() : kPollInterval);
      if (signal_number && !HandleSignal(*signal_number)) return false;
      if (const auto message = PollExits()) throw std::runtime_error(*message);
      if (is_ready) {
        ++id;
      } else if (const auto now = std::chrono::steady_clock::now(); now >= report_time) {
        report_time = now + kWaitReportInterval;
        std::cerr << fmt::format("waiting for node {}; the last warning in {} is: {}\n", id,
                                 nodes_[id].log_path.native(),
                                 FindLastLine(nodes_[id].log_path, "warning"));
      }
    }
    return true;
  }

  void ReportExitsUntilStopped(const SignalWaiter& signals) {
    while (HandleSignal(signals.WaitForSignal())) {
      while (const auto message = PollExits()) std::cerr << *message << '\n';
    }
  }

  std::string FormatEndpoints() const {
    std::string endpoints;
    for (size_t id = 0; id < nodes_.size(); ++id) {
      if (!removed_nodes_.contains(id)) endpoints += "," + nodes_[id].http_url;
    }
    return endpoints.erase(0, 1);
  }

 private:
  void TryFoundCluster() {
    const auto result =
        founding_client_.RequestFounding({kLoopbackAddress, base_port_, tls_, init_token_});
    // A member refuses `init_token_`, so its directory decides, and not `result`.
    identity_.is_founded = HasClusterData(nodes_[0].data_directory);
    if (identity_.is_founded) return WriteClusterFile(directory_, identity_, nodes_);
    if (!result && result.error().code != wire::UNAVAILABLE)
      throw InputError(result.error().message);
  }

  // Returns false for a stop signal.
  bool HandleSignal(int signal_number) const {
    if (signal_number == SIGHUP) {
      for (const ChildProcess& process : processes_) process.SendSignal(SIGHUP);
      std::cerr << "forwarded SIGHUP to the nodes; their logs have the result of the reload\n";
    }
    return signal_number != SIGINT && signal_number != SIGTERM;
  }

  // Reaps at most one node, and describes its end.
  std::optional<std::string> PollExits() {
    for (size_t id = 0; id < nodes_.size(); ++id) {
      const std::optional<int> wait_status = processes_[id].PollExit();
      if (!wait_status) continue;
      if (WIFSIGNALED(*wait_status)) {
        return fmt::format("node {} was killed by signal {}", id, WTERMSIG(*wait_status));
      }
      if (WEXITSTATUS(*wait_status) == kRemovedExitStatus) {
        removed_nodes_.insert(id);
        std::cerr << fmt::format("node {} has been removed from the cluster\n", id);
        continue;
      }
      return fmt::format("node {} exited with status {}; {} ends with: {}", id,
                         WEXITSTATUS(*wait_status), nodes_[id].log_path.native(),
                         FindLastLine(nodes_[id].log_path));
    }
    return std::nullopt;
  }

  const std::filesystem::path directory_;
  ClusterIdentity identity_;
  const uint16_t base_port_;
  TlsContext tls_;          // Null unless the nodes serve HTTPS.
  std::string init_token_;  // Empty unless the nodes check tokens.
  const FoundingClient founding_client_;
  std::vector<LocalNode> nodes_;
  std::set<size_t> removed_nodes_;
  std::deque<ChildProcess> processes_;  // Indexed by NodeId.
};

}  // namespace

void RunLocalCluster(const LocalClusterOptions& options) {
  LogFatalSignals();
  const SignalWaiter signals{SIGINT, SIGTERM, SIGCHLD, SIGHUP, SIGUSR1, SIGUSR2};
  // A reader that closes the pipe after the "ready" line must not end the cluster.
  std::signal(SIGPIPE, SIG_IGN);
  const FileDescriptor lock = LockDirectory(options.directory, kLockTimeout);
  ClusterIdentity identity = ChooseIdentity(options);
  CheckPorts(options.base_port, 2 * identity.nodes.size());
  RecoverCopiedCluster(options.directory, options.base_port, identity);

  Supervisor supervisor(options, identity);
  if (!supervisor.WaitUntilReady(signals)) return;
  std::cout << "ready " << supervisor.FormatEndpoints() << '\n' << std::flush;
  supervisor.ReportExitsUntilStopped(signals);
}

}  // namespace spantree
