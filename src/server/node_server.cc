#include "server/node_server.h"

#include <algorithm>
#include <future>

#include "cluster/placement.h"
#include "graph/check.h"
#include "graph/parallel_for.h"
#include "io/checksum.h"
#include "server/data_directory.h"
#include "server/role_list.h"

namespace spantree {
namespace {

constexpr Duration kLockTimeout = std::chrono::seconds(3);
constexpr Duration kDrainTimeout = std::chrono::seconds(5);
constexpr size_t kMaxHttpThreadCount = 8;

FileDescriptor OpenDataDirectory(const NodeServerOptions& options) {
  const NodeRuntimeOptions& runtime = options.runtime;
  if (options.peers.size() != options.roles.size()) {
    throw InputError(fmt::format("there are {} peers, but roles for {} nodes", options.peers.size(),
                                 options.roles.size()));
  }
  if (runtime.node >= options.peers.size()) {
    throw InputError(fmt::format("node id {} is not an index into the list of {} peers",
                                 runtime.node, options.peers.size()));
  }
  FileDescriptor lock = LockDirectory(runtime.data_directory, kLockTimeout);
  VerifyIdentity(runtime.data_directory,
                 {options.cluster_name, FormatRoleList(options.roles), runtime.node});
  return lock;
}

NodeRuntimeOptions GetRuntimeOptions(const NodeServerOptions& options,
                                     const NodeCredentials& credentials) {
  NodeRuntimeOptions runtime = options.runtime;
  runtime.tls = credentials.peer_tls;
  runtime.cluster_id =
      ComputeChecksum(FormatRoleList(options.roles), ComputeChecksum(options.cluster_name));
  runtime.peer_port = options.peers[runtime.node].port;
  for (NodeId node = 0; node < options.peers.size(); ++node) {
    runtime.peers->AddAddress(node, options.peers[node]);
  }
  return runtime;
}

wire::Placement CreatePlacement(const NodeServerOptions& options) {
  wire::Placement placement;
  for (const NodeRoles& roles : options.roles) SetRoles(*placement.add_nodes(), roles);
  InitializePlacement(placement);
  return placement;
}

// These threads answer the queries, so their count bounds the cores that reads can use.
size_t ChooseHttpThreadCount() { return std::min(GetCoreCount(), kMaxHttpThreadCount); }

HttpServerOptions GetHttpOptions(const NodeServerOptions& options,
                                 const NodeCredentials& credentials) {
  return {.listen_address = options.runtime.listen_address,
          .port = options.http_port,
          .thread_count =
              options.http_thread_count > 0 ? options.http_thread_count : ChooseHttpThreadCount(),
          .node = options.runtime.node,
          .tls = credentials.https_tls,
          .tokens = credentials.tokens,
          .allowed_hosts = options.security.allowed_hosts};
}

}  // namespace

NodeServer::NodeServer(const NodeServerOptions& options)
    : credentials_(LoadNodeCredentials(options.security, options.runtime.listen_address)),
      directory_lock_(OpenDataDirectory(options)),
      node_(options.cluster, CreatePlacement(options)),
      runtime_(GetRuntimeOptions(options, credentials_), kServiceKinds,
               [this](Runtime& runtime) { return node_.CreateService(runtime); }),
      http_server_(
          GetHttpOptions(options, credentials_), WaitForApi(),
          [this](Task task) { runtime_.Post(ServiceKind::kGateway, std::move(task)); },
          [this](std::span<const Query> queries, Version min_version) {
            return node_.TryAnswerQueries(queries, min_version);
          }) {
  SetComputeThreadCount(options.compute_thread_count > 0 ? options.compute_thread_count
                                                         : GetCoreCount());
}

void NodeServer::PrepareForExit() { http_server_.Drain(kDrainTimeout); }

Api& NodeServer::WaitForApi() {
  const auto api = std::make_shared<std::promise<Api&>>();
  std::future<Api&> future = api->get_future();
  runtime_.Post(ServiceKind::kGateway, [this, api] { api->set_value(node_.GetApi()); });
  return future.get();
}

}  // namespace spantree
