// One running node: its data directory, its services and its HTTP server.
#pragma once

#include "cluster/node.h"
#include "http/http_server.h"
#include "io/file_descriptor.h"
#include "net/node_runtime.h"
#include "security/node_security.h"
#include "server/membership_loader.h"

namespace spantree {

struct NodeServerOptions {
  // The cluster name, the founding plan, and the node's address, zone and roles.
  wire::JoinRequest identity;
  Duration founding_delay = std::chrono::seconds(3);
  ClusterOptions cluster;
  NodeRuntimeOptions runtime;  // Without `protocol`, and the ids that the cluster assigns.
  SecurityOptions security;
  uint16_t http_port = 8000;
  UrlReplacements url_replacements;
  size_t http_thread_count = 0;     // 0 selects a count from the number of cores.
  size_t compute_thread_count = 0;  // 0 selects the number of cores.
};

class NodeServer {
 public:
  // Returns once the node has joined and both ports accept connections; `on_wait` runs many times a
  // second until it has joined. Throws if the cluster refuses the node, or if a port or the data
  // directory cannot be used.
  NodeServer(const NodeServerOptions& options, NodeCredentials credentials, const Task& on_wait);

  NodeId GetNodeId() const { return membership_.node; }
  // True if the id is from a seed's map, which may be old, and no leader has confirmed it.
  bool HasProvisionalId() const {
    return !membership_.is_confirmed && !node_.witness().is_confirmed();
  }
  // Throws RemovedError if the cluster has removed this node.
  NodeRoles GetCurrentRoles() const;
  uint16_t GetHttpPort() const { return http_server_.GetPort(); }
  // Finishes the requests in progress, within a bounded time. The process may then exit.
  void PrepareForExit();
  // Returns false once the exit would neither cut off an export nor end a snapshot. Blocks for a
  // bounded time.
  bool HandOverReads();
  // Spares the cluster an election timeout. Returns true if this node led the log and no longer
  // does.
  bool HandOverLog();
  // Spares the cluster a failure timeout: the other nodes take over this one's remaining jobs.
  void AnnounceExit();
  // Stores what the node has heard of the log, within a bounded time.
  void StoreEvidence();

 private:
  Api& WaitForApi();

  // Each member uses those above it.
  const NodeCredentials credentials_;
  FileDescriptor directory_lock_;
  const NodeServerOptions options_;
  const wire::JoinRequest identity_;
  const Membership membership_;
  Node node_;
  NodeRuntime runtime_;
  HttpServer http_server_;
};

}  // namespace spantree
