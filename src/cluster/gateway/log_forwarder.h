// Passes requests on to a log member, and its replies back. It runs in the gateway.
//
// It acts like a part of the network: it never retries, alters or refuses a request. A proposal
// keeps its sender's id and number, so the log still admits it at most once. Equal read-only
// requests share one that is sent after all of them have arrived, so a read index stays
// linearizable.
#pragma once

#include <map>

#include "io/rpc.h"

namespace spantree {

class LogForwarder {
 public:
  explicit LogForwarder(Rpc& rpc) : rpc_(rpc), next_flush_time_(rpc.runtime().GetTime()) {}

  // `request` has forward_to set.
  void ForwardRequest(const Caller& caller, wire::Message request);
  // Passes the first hint of each term, here from `member`, on to the callers that await a reply. A
  // new leader announces itself only to the hubs.
  void AnnounceLeader(NodeId member, const wire::LeaderHint& hint);

 private:
  struct QueuedRequest {
    wire::Message request;
    std::vector<Caller> callers;
  };

  void FlushQueue();
  void SendReplies(NodeId member, const std::vector<Caller>& callers, Result<wire::Message> reply);

  Rpc& rpc_;
  std::vector<QueuedRequest> queue_;
  std::map<std::string, size_t> shared_indexes_;  // Into `queue_`, by serialized request.
  size_t open_count_ = 0;
  std::map<Address, size_t> open_counts_by_caller_;
  uint64_t announced_term_ = 0;
  TimePoint next_flush_time_;
};

}  // namespace spantree
