// One running node: its data directory, its services and its HTTP server.
#pragma once

#include "cluster/node.h"
#include "http/http_server.h"
#include "io/file_descriptor.h"
#include "net/node_runtime.h"
#include "security/node_security.h"

namespace spantree {

struct NodeServerOptions {
  std::string cluster_name = "spantree";
  ClusterOptions cluster;
  std::vector<HostPort> peers;
  std::vector<NodeRoles> roles;
  NodeRuntimeOptions runtime;  // Its cluster_id is derived from the cluster's name and roles.
  SecurityOptions security;
  uint16_t http_port = 8000;
  size_t http_thread_count = 0;     // 0 selects a count from the number of cores.
  size_t compute_thread_count = 0;  // 0 selects the number of cores.
};

class NodeServer {
 public:
  // Returns once both ports accept connections. Throws if the options are inconsistent, or a port
  // or the data directory cannot be used.
  explicit NodeServer(const NodeServerOptions& options);

  uint16_t GetHttpPort() const { return http_server_.GetPort(); }
  // Finishes the requests in progress, within a bounded time. The process may then exit.
  void PrepareForExit();

 private:
  Api& WaitForApi();

  // Each member uses those above it.
  const NodeCredentials credentials_;
  FileDescriptor directory_lock_;
  Node node_;
  NodeRuntime runtime_;
  HttpServer http_server_;
};

}  // namespace spantree
