// What joining nodes and members share: messages to addresses, and the checks of a join request.
#pragma once

#include "cluster/topology/node_table.h"
#include "io/rpc.h"

namespace spantree {

inline constexpr Duration kJoinCallTimeout = std::chrono::milliseconds(1500);
// The first seed forgets a waiting node after this long without a request.
inline constexpr Duration kFounderTimeout = std::chrono::seconds(10);

inline wire::MembershipMessage& AddMembership(wire::Message& message) {
  return *message.mutable_cluster()->mutable_membership();
}

NodeId GetTemporaryId(const wire::PeerAddress& own_address);
// Returns the gateway of whichever node listens at `address`.
Address RegisterAlias(Runtime& runtime, const wire::PeerAddress& address);
// The id that RegisterAlias assigns to `address`.
NodeId GetAliasId(const wire::PeerAddress& address);

// Replies with an error and returns false if `request` names another cluster than `own_request`.
bool CheckClusterName(Rpc& rpc, const Caller& caller, const wire::JoinRequest& request,
                      const wire::JoinRequest& own_request);

// An address identifies a node, so no two processes may get to use the same one. Runs `on_verified`
// if the address in `request` leads to its sender, and otherwise replies with an error.
void VerifyAddress(Rpc& rpc, const Caller& caller, const wire::JoinRequest& request,
                   Task on_verified);

}  // namespace spantree
