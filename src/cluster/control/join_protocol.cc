#include "cluster/control/join_protocol.h"

#include "graph/check.h"
#include "io/checksum.h"

namespace spantree {
namespace {

constexpr Duration kAddressProbeTimeout = std::chrono::seconds(1);

NodeId HashAddress(const wire::PeerAddress& address) {
  return ComputeChecksum(FormatAddress(address)) % (kFirstTemporaryId - kFirstAliasId);
}

}  // namespace

NodeId GetTemporaryId(const wire::PeerAddress& own_address) {
  return kFirstTemporaryId + HashAddress(own_address);
}

NodeId GetAliasId(const wire::PeerAddress& address) { return kFirstAliasId + HashAddress(address); }

Address RegisterAlias(Runtime& runtime, const wire::PeerAddress& address) {
  const NodeId alias = GetAliasId(address);
  runtime.SetPeerAddress(alias, address);
  return {alias, ServiceKind::kGateway};
}

bool CheckClusterName(Rpc& rpc, const Caller& caller, const wire::JoinRequest& request,
                      const wire::JoinRequest& own_request) {
  if (request.cluster_name() == own_request.cluster_name()) return true;
  rpc.ReplyWithError(
      caller, {wire::INVALID_ARGUMENT,
               fmt::format("the node at {} has cluster name {}, but this node has {}",
                           FormatAddress(own_request.node().address()), own_request.cluster_name(),
                           request.cluster_name())});
  return false;
}

void VerifyAddress(Rpc& rpc, const Caller& caller, const wire::JoinRequest& request,
                   Task on_verified) {
  wire::Message probe;
  AddMembership(probe).mutable_address_probe();
  const wire::PeerAddress& address = request.node().address();
  rpc.Call(RegisterAlias(rpc.runtime(), address), std::move(probe), kAddressProbeTimeout,
           [&rpc, caller, address, nonce = request.boot_nonce(),
            on_verified = std::move(on_verified)](const Result<wire::Message>& reply) {
             if (reply && reply->cluster().membership().join_reply().boot_nonce() == nonce) {
               return on_verified();
             }
             rpc.ReplyWithError(
                 caller, {wire::UNAVAILABLE,
                          fmt::format("it reaches {} process at {}; check --advertise and --listen",
                                      reply ? "another" : "no", FormatAddress(address))});
           });
}

}  // namespace spantree
