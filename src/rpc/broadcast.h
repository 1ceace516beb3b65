// Sends one large message to many nodes, so that no node sends much more than one copy. The sender
// gives each receiver one stripe, which that receiver forwards to all others.
//
// Stripes travel between gateway services, whose threads run no long computation. Delivery is best
// effort: one failed receiver makes all miss the message, so its users need another way to get it.
#pragma once

#include <deque>
#include <map>
#include <span>

#include "io/runtime.h"

namespace spantree {

// The service `service` of each of `nodes` gets `message` from its own node's gateway. Only the
// first `stripe_count` nodes get a stripe, which saves messages. With 0, all get a direct copy.
void Broadcast(Runtime& runtime, std::span<const NodeId> nodes, ServiceKind service,
               const wire::Message& message, size_t stripe_count = SIZE_MAX);

// Runs on the gateway's thread of every node.
class BroadcastRelay {
 public:
  static constexpr size_t kMaxMessageCount = 8;

  explicit BroadcastRelay(Runtime& runtime) : runtime_(runtime) {}

  void HandleStripe(wire::BroadcastStripe stripe);

 private:
  struct PartialMessage {
    uint64_t id = 0;
    std::map<uint32_t, std::string> stripes;  // Emptied, but kept, once the message is delivered.
  };

  PartialMessage& GetMessage(uint64_t id);
  void ForwardStripe(const wire::BroadcastStripe& stripe);

  Runtime& runtime_;
  std::deque<PartialMessage> messages_;  // The most recent ones.
};

}  // namespace spantree
