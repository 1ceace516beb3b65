#include "net/node_runtime.h"

#include "io/logging.h"
#include "net/memory_usage.h"
#include "net/service_runtime.h"

namespace spantree {

NodeRuntime::NodeRuntime(NodeRuntimeOptions options, const std::vector<ServiceKind>& kinds,
                         const ServiceFactory& create_service)
    : options_(std::move(options)) {
  if (options_.memory_limit_bytes == 0) options_.memory_limit_bytes = GetMemoryLimitBytes();
  memory_account_ = CreateMemoryAccount(options_.memory_limit_bytes);
  listener_ = std::make_unique<PeerListener>(
      options_.node, HostPort{options_.listen_address, options_.peer_port}, options_.tls,
      [this](AcceptedConnection connection) { HandleConnection(std::move(connection)); });
  for (const ServiceKind kind : kinds) {
    services_[kind] = std::make_unique<ServiceRuntime>(options_, kind, services_, memory_account_,
                                                       create_service);
  }
  for (const auto& [kind, service] : services_) service->Start();
  listener_->Start();
}

NodeRuntime::~NodeRuntime() { Stop(); }

void NodeRuntime::Post(ServiceKind kind, Task task) { services_.at(kind)->Post(std::move(task)); }

void NodeRuntime::Stop() {
  listener_->Stop();
  for (const auto& [kind, service] : services_) service->StopThreads();
  for (const auto& [kind, service] : services_) service->DestroyService();
}

void NodeRuntime::CheckProtocols(const Handshake& handshake, bool is_to_alias) {
  ProtocolState& protocol = *options_.protocol;
  if (handshake.protocols.Overlaps(protocol.supported())) return;
  // All negotiated versions share the join protocol, which reports the difference to the sender.
  if (is_to_alias && handshake.protocols.min_version >= kFirstNegotiatedProtocol) return;
  protocol.RecordMismatch(
      is_to_alias ? "another node" : fmt::format("node {}", handshake.source.node),
      handshake.protocols);
  throw ProtocolError(protocol.DescribeMismatch().value_or(""));
}

void NodeRuntime::HandleConnection(AcceptedConnection connection) {
  const Handshake& handshake = connection.handshake;
  // The join protocol compares the cluster names itself, and reports a difference to the sender.
  const bool is_to_alias = handshake.source.node >= kFirstTemporaryId &&
                           handshake.destination.service == ServiceKind::kGateway;
  if (!is_to_alias && options_.node >= kFirstTemporaryId) return;  // This node is still joining.
  // Two generations can use one node id, and a connection replaces the previous one of that id.
  const bool is_expected =
      is_to_alias || handshake.cluster_id == (options_.cluster_id ^ options_.get_generation_id());
  // The handshakes of releases before 0.2.0 have no generation id.
  if (is_expected || handshake.cluster_id == options_.cluster_id) {
    CheckProtocols(handshake, is_to_alias);
  }
  if (!is_expected) {
    throw ProtocolError(
        fmt::format("its node {} belongs to another cluster or generation", handshake.source.node));
  }
  const auto entry = services_.find(handshake.destination.service);
  if ((!is_to_alias && handshake.destination.node != options_.node) || entry == services_.end()) {
    throw ProtocolError(fmt::format(
        "node {} expected the {} service of node {} at this address", handshake.source.node,
        GetServiceName(handshake.destination.service), handshake.destination.node));
  }
  entry->second->PostConnection(std::move(connection));
}

}  // namespace spantree
