// The Balancer policy of a gateway's reads at the forest replicas.
#pragma once

<<<<<<< HEAD
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "cluster/gateway/silence_detector.h"
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
#include <map>
#include <memory>
#include <vector>

#include "cluster/gateway/silence_detector.h"
=======
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
#include "cluster/member/member.h"
#include "cluster/member/published_view.h"

namespace spantree {

struct ForestReply {
  NodeId node = 0;
  wire::ClusterMessage message;
};

class ForestRouter {
 public:
  ForestRouter(Member& member, const PublishedView& published_view)
      : member_(member), published_view_(published_view) {}

  // Tries the replicas in turn until one answers or the read times out. The gateway received the
  // read at `arrival_time`.
  void Read(wire::ForestRequest request, TimePoint arrival_time, Callback<ForestReply> callback);
  // Tries only `node`, once. The timeouts are those of Rpc::Call.
  void ReadAt(NodeId node, wire::ForestRequest request, Duration timeout,
<<<<<<< HEAD
              Callback<ForestReply> callback, Duration max_timeout = kMaxTransferTimeout);
  // Checks that the node which would get the next read is alive.
  void MonitorPreferredForest();
  // Sends the reads that wait for `node` to the next replica too. The first answer wins.
  void RerouteReads(NodeId node);
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
              Callback<ForestReply> callback);
  // Checks that the node which would get the next read is alive.
  void MonitorPreferredForest();
  // Sends the reads that wait for `node` to the next replica too. The first answer wins.
  void RerouteReads(NodeId node);
=======
              Callback<ForestReply> callback);
  // Has the failure monitor check the node that would get the next read.
  void MonitorPreferredForest() { member_.failure_monitor().ExpectReply(ListForests().front()); }
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)

 private:
<<<<<<< HEAD
  struct PendingRead {
    wire::ForestRequest request;
    Callback<ForestReply> callback;  // Null once the read is complete.
    TimePoint reply_deadline;
    TimePoint deadline;                // For the start of an attempt.
    std::vector<NodeId> tried_nodes;   // In the current round.
    std::optional<Error> error;        // The most informative so far.
    std::set<NodeId> undecided_nodes;  // Their last failure was no truncation.
  };

  using AttemptKey = std::pair<NodeId, uint64_t>;

||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  struct PendingRead {
    wire::ForestRequest request;
    Callback<ForestReply> callback;  // Null once the read is complete.
    TimePoint reply_deadline;
    TimePoint deadline;               // For the start of an attempt.
    std::vector<NodeId> tried_nodes;  // In the current round.
    std::optional<Error> error;       // The most informative so far.
  };

  using AttemptKey = std::pair<NodeId, uint64_t>;

=======
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  // The replicas that this node reads from, in order of preference.
  std::vector<NodeId> ListForests() const;
<<<<<<< HEAD
  std::optional<NodeId> ChooseForest(const std::vector<NodeId>& excluded_nodes) const;
  void TryNextForest(const std::shared_ptr<PendingRead>& read);
  void RecordFailure(NodeId node);
  // A serving replica that may retain the history for which `read` has a truncation.
  std::optional<NodeId> FindPossibleSource(const PendingRead& read) const;
  void FailRead(PendingRead& read);
  void MonitorAttempt(AttemptKey attempt);
  void HandleReply(const std::shared_ptr<PendingRead>& read, AttemptKey attempt,
                   Result<ForestReply> reply);
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  std::optional<NodeId> ChooseForest(const std::vector<NodeId>& excluded_nodes) const;
  void TryNextForest(const std::shared_ptr<PendingRead>& read);
  void MonitorAttempt(AttemptKey attempt);
  void HandleReply(const std::shared_ptr<PendingRead>& read, AttemptKey attempt,
                   Result<ForestReply> reply);
=======
  ReplyAction ReviewReply(bool is_costly, NodeId node, const Result<wire::Message>& reply);
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)

  Member& member_;
  const PublishedView& published_view_;
  Balancer balancer_{member_.rpc(), member_.failure_monitor()};
};

}  // namespace spantree
