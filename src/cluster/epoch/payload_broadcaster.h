// Keeps a cell from sending the same large splice or fragments to each of its shard nodes. The
// first reply that has such a payload starts a broadcast, and all replies name it by its checksum.
// A node that misses the broadcast polls again, and gets the bytes.
#pragma once

#include <deque>

#include "cluster/epoch/epoch_context.h"
#include "cluster/epoch/recent_pollers.h"
#include "cluster/epoch/work_order.h"

namespace spantree {

class PayloadBroadcaster {
 public:
  PayloadBroadcaster(EpochContext& context, const RecentPollers& pollers)
      : context_(context), pollers_(pollers) {}

  void OmitPayloads(WorkOrder& order);
  // `node` has missed a broadcast. Later epochs can have the same payload, and must not omit it.
  void RemoveReceiver(NodeId node);
  // Repeats the broadcasts in which `node` had to forward a stripe, without that node.
  void HandleNodeFailure(NodeId node);

 private:
  struct SentPayload {
    uint64_t checksum = 0;
    std::vector<NodeId> receivers;  // In ascending order.
    std::weak_ptr<const SharedPayload> payload;
  };

  // Returns null if `payload` has not been broadcast, and is not worth that.
  const SentPayload* BroadcastOnce(const std::shared_ptr<const SharedPayload>& payload);
  void BroadcastPayload(const SharedPayload& payload, std::vector<NodeId> receivers);

  EpochContext& context_;
  const RecentPollers& pollers_;
  std::deque<SentPayload> sent_payloads_;
};

}  // namespace spantree
