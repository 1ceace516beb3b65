// Keeps a cell from sending the same large splice or fragments to each of its shard nodes. The
// first reply that has such a payload starts a broadcast, and all replies name it by its checksum.
// A node that misses the broadcast polls again, and gets the bytes.
#pragma once

#include <deque>

#include "cluster/epoch/recent_pollers.h"
#include "cluster/member/member.h"

namespace spantree {

class PayloadBroadcaster {
 public:
  PayloadBroadcaster(Member& member, const RecentPollers& pollers)
      : member_(member), pollers_(pollers) {}

  void OmitPayloads(NodeId receiver, wire::WorkReply& work);

 private:
  struct SentPayload {
    uint64_t checksum = 0;
    std::vector<NodeId> receivers;  // In ascending order.
  };

  // Returns null if `payload` has not been broadcast, and is not worth that.
  const SentPayload* BroadcastOnce(const std::string& payload);

  Member& member_;
  const RecentPollers& pollers_;
  std::deque<SentPayload> sent_payloads_;
};

}  // namespace spantree
