// Carries Raft messages between members, so that no large payload delays a heartbeat or a
// confirmation round.
//
// Recent payloads travel as streams, and a request that refers to them waits at the follower until
// they are complete. Older ones, and snapshots, are inside the request, and a large request travels
// in fragments. Each waiting request, fragment and chunk from the leader counts as a heartbeat.
#pragma once

#include <map>

#include "log/payload_distributor.h"

namespace spantree {

// Stands for the heartbeats of the leader of `term` that are queued behind a large request. It has
// no sequence, so the leader does not consider the overtaken requests lost.
wire::RaftMessage MakeHeartbeat(Term term, bool needs_response);

class PeerTransport {
 public:
  using Receiver = std::function<void(NodeId sender, wire::RaftMessage)>;

  PeerTransport(Runtime& runtime, PayloadDistributor& distributor, Receiver receive)
      : runtime_(runtime), distributor_(distributor), receive_(std::move(receive)) {}

  void Send(NodeId destination, wire::RaftMessage message);
  // Returns false, and leaves `message` unchanged, if it is a client's request.
  bool HandleMessage(const Caller& caller, wire::LogMessage& message);

 private:
  // Makes `message` a duplicate of the last one to `destination`, if that has the same snapshot.
  void RepeatSnapshotRequest(NodeId destination, wire::RaftMessage& message);
  void ReceiveMessage(NodeId sender, wire::RaftMessage message);
  void ReceiveFragment(NodeId sender, wire::RaftFragment fragment);

  Runtime& runtime_;
  PayloadDistributor& distributor_;
  const Receiver receive_;
  // The last of each destination, without its snapshot.
  std::map<NodeId, wire::RaftMessage> snapshot_requests_;
  // The latest incomplete message, by offset. Only one member leads, so one is enough.
  std::pair<uint64_t, uint64_t> term_and_sequence_;
  std::map<uint64_t, std::string> fragments_;
  uint64_t received_bytes_ = 0;
};

}  // namespace spantree
