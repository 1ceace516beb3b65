// Sends a gateway's reads to a forest replica that can answer them.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "cluster/gateway/silence_detector.h"
#include "cluster/member/member.h"
#include "cluster/member/published_view.h"

namespace spantree {

struct ForestReply {
  NodeId node = 0;
  wire::ClusterMessage message;
};

class ForestRouter {
 public:
  ForestRouter(Member& member, const PublishedView& published_view,
               SilenceDetector& silence_detector)
      : member_(member), published_view_(published_view), silence_detector_(silence_detector) {}

  // Tries the replicas in turn until one answers or the read times out. The gateway received the
  // read at `arrival_time`.
  void Read(wire::ForestRequest request, TimePoint arrival_time, Callback<ForestReply> callback);
  // Tries only `node`, once. The timeouts are those of Rpc::Call.
  void ReadAt(NodeId node, wire::ForestRequest request, Duration timeout,
              Callback<ForestReply> callback, Duration max_timeout = kMaxTransferTimeout);
  // Checks that the node which would get the next read is alive.
  void MonitorPreferredForest();
  // Sends the reads that wait for `node` to the next replica too. The first answer wins.
  void RerouteReads(NodeId node);

 private:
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

  // The replicas that this node reads from, in order of preference.
  std::vector<NodeId> ListForests() const;
  std::optional<NodeId> ChooseForest(const std::vector<NodeId>& excluded_nodes) const;
  void TryNextForest(const std::shared_ptr<PendingRead>& read);
  void RecordFailure(NodeId node);
  // A serving replica that may retain the history for which `read` has a truncation.
  std::optional<NodeId> FindPossibleSource(const PendingRead& read) const;
  void FailRead(PendingRead& read);
  void MonitorAttempt(AttemptKey attempt);
  void HandleReply(const std::shared_ptr<PendingRead>& read, AttemptKey attempt,
                   Result<ForestReply> reply);

  Member& member_;
  const PublishedView& published_view_;
  SilenceDetector& silence_detector_;
  // By replica, the reads whose latest attempt awaits it.
  std::map<AttemptKey, std::shared_ptr<PendingRead>> open_attempts_;
  uint64_t attempt_count_ = 0;
  std::map<NodeId, TimePoint> failure_times_;
};

}  // namespace spantree
