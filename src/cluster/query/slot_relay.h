// Passes an origin's SlotRequest on to the shard nodes of its targets, and combines their replies.
// The origin thus has one peer per cell, and receives one output and one heartbeat from each.
#pragma once

#include "cluster/query/slot_call.h"

namespace spantree {

class SlotRelay {
 public:
  explicit SlotRelay(QueryContext& context) : context_(context) {}

  void HandleRequest(NodeId origin, wire::SlotRequest request);
  void HandleReply(wire::SlotReply reply);

 private:
  // A replica whose final reply has not been forwarded.
  struct OpenReplica {
    std::unique_ptr<NodeWatch> watch;  // Null once that reply has arrived.
    TimePoint contact_time;
  };
  struct RelayedCall {
    NodeId origin = 0;
    std::shared_ptr<const wire::SlotRequest> request;  // Without targets.
    GatherRelay gather;
    std::map<ReplicaKey, OpenReplica> open_replicas;
    std::vector<wire::SlotReply> waiting_replies;
  };

  void ForwardReplies(uint64_t call_id);
  void SendFinalReply(NodeId origin, wire::SlotReply reply);
  // Reports each open replica of a task as pending or lost, and closes the lost ones.
  void SendHeartbeat(RelayedCall& call);
  void ScheduleHeartbeats();

  QueryContext& context_;
  std::map<uint64_t, RelayedCall> calls_;
  bool is_heartbeat_scheduled_ = false;
};

}  // namespace spantree
