// Runs the services of one node on real threads, sockets and files. Each service gets a thread, a
// Runtime and a subdirectory named after it. An exception that leaves a service or its background
// work calls std::terminate.
#pragma once

#include <filesystem>
#include <map>

#include "io/protocol_version.h"
#include "io/runtime.h"
#include "net/address_book.h"
#include "net/recent_peers.h"
#include "security/tls_context.h"

namespace spantree {

class PeerListener;
class ServiceRuntime;
struct AcceptedConnection;
struct Handshake;

struct NodeRuntimeOptions {
  NodeId node = 0;
  uint64_t cluster_id = 0;  // Connections from nodes with another value are refused.
  NodeId temporary_id = kFirstTemporaryId;  // The sender of this node's messages to an alias.
  std::shared_ptr<AddressBook> peers = std::make_shared<AddressBook>();
  uint16_t peer_port = 7000;
  std::string listen_address = "127.0.0.1";
  std::filesystem::path data_directory;
  // A connection is closed after this long without data. Its peer is recent for half as long.
  Duration idle_timeout = std::chrono::seconds(60);
  std::shared_ptr<RecentPeers> recent_peers = std::make_shared<RecentPeers>();
  uint64_t memory_limit_bytes = 0;  // 0 stands for the limit of the machine or control group.
  TlsContext tls;                   // From LoadPeerTlsContext, or null for plaintext connections.
  // Thread-safe. Its result is compared like cluster_id.
  std::function<uint64_t()> get_generation_id = [] { return 0; };
  // Connections from nodes without a common version are refused, and recorded in it.
  std::shared_ptr<ProtocolState> protocol = std::make_shared<ProtocolState>();
};

using ServiceFactory = std::function<std::unique_ptr<Service>(Runtime&)>;

class NodeRuntime {
 public:
  // Listens on this node's peer port, and calls `create_service` as the first task of each
  // service's thread. Throws std::runtime_error if the port or a directory cannot be used.
  NodeRuntime(NodeRuntimeOptions options, const std::vector<ServiceKind>& kinds,
              const ServiceFactory& create_service);
  ~NodeRuntime();

  // Thread-safe. Runs `task` on the thread of the service `kind`, unless that has stopped.
  void Post(ServiceKind kind, Task task);
  // Joins all threads, then destroys the services.
  void Stop();

  const std::shared_ptr<MemoryAccount>& memory_account() const { return memory_account_; }

 private:
  void HandleConnection(AcceptedConnection connection);
  // Throws ProtocolError.
  void CheckProtocols(const Handshake& handshake, bool is_to_alias);

  NodeRuntimeOptions options_;
  std::shared_ptr<MemoryAccount> memory_account_;
  std::map<ServiceKind, std::unique_ptr<ServiceRuntime>> services_;
  std::unique_ptr<PeerListener> listener_;
};

}  // namespace spantree
