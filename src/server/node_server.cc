#include "server/node_server.h"

#include <algorithm>
#include <future>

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
  if (runtime.peers.size() != options.config.nodes.size()) {
    throw InputError(fmt::format("there are {} peers, but roles for {} nodes", runtime.peers.size(),
                                 options.config.nodes.size()));
  }
  if (runtime.node >= runtime.peers.size()) {
    throw InputError(fmt::format("node id {} is not an index into the list of {} peers",
                                 runtime.node, runtime.peers.size()));
  }
  FileDescriptor lock = LockDirectory(runtime.data_directory, kLockTimeout);
  VerifyIdentity(runtime.data_directory,
                 {options.cluster_name, FormatRoleList(options.config.nodes), runtime.node});
  return lock;
}

NodeRuntimeOptions GetRuntimeOptions(const NodeServerOptions& options,
                                     const NodeCredentials& credentials) {
  NodeRuntimeOptions runtime = options.runtime;
  runtime.tls = credentials.peer_tls;
  runtime.cluster_id =
      ComputeChecksum(FormatRoleList(options.config.nodes), ComputeChecksum(options.cluster_name));
  return runtime;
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
      node_(options.config),
      runtime_(GetRuntimeOptions(options, credentials_),
               GetServiceKinds(options.config, options.runtime.node),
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
