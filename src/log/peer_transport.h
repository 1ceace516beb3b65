// Carries Raft messages between members. A 10 MB entry for four followers occupies a slow link for
// longer than an election timeout, with the heartbeats queued behind it. So a large request travels
// in fragments, and each fragment also counts as a heartbeat.
#pragma once

#include <map>

#include "io/runtime.h"

namespace spantree {

// Stands for the heartbeats of the leader of `term` that are queued behind a large request.
wire::RaftMessage MakeHeartbeat(uint64_t term);

class PeerTransport {
 public:
  explicit PeerTransport(Runtime& runtime) : runtime_(runtime) {}

  void Send(NodeId destination, wire::RaftMessage message);
  // Returns the message that `fragment` completes, or else a heartbeat.
  wire::RaftMessage ReceiveFragment(wire::RaftFragment fragment);

 private:
  // Makes `message` a duplicate of the last one to `destination`, if that has the same snapshot.
  void RepeatSnapshotRequest(NodeId destination, wire::RaftMessage& message);

  Runtime& runtime_;
  std::map<NodeId, wire::RaftMessage>
      snapshot_requests_;  // The last of each, without its snapshot.
  // The latest incomplete message, by offset. Only one member leads, so one is enough.
  std::pair<uint64_t, uint64_t> term_and_sequence_;
  std::map<uint64_t, std::string> fragments_;
  uint64_t received_bytes_ = 0;
};

}  // namespace spantree
