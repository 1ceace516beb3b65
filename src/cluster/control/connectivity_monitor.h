// Moves the log's leadership to a voter that reaches more of the cluster. Raft keeps a leader that
// reaches a majority of the voters, even if it reaches no forest replica, shard or gateway.
//
// The leader probes the nodes that send to it directly. A probe is a round trip, so it also fails
// if only one direction is blocked. While a node does not answer, the other voters probe the same
// nodes. A transfer needs a strictly higher rank, so leadership cannot cycle while the network
// stays the same, and a node that is down lowers every voter's rank equally.
#pragma once

#include <map>

#include "cluster/topology/cluster_map.h"
#include "log/log_service.h"

namespace spantree {

class ConnectivityMonitor {
 public:
  ConnectivityMonitor(Rpc& rpc, LogService& log, const NodeContext& context);

  void HandleSurvey(const Caller& caller, const wire::ConnectivitySurvey& request);

 private:
  struct Rank {
    bool reaches_every_replica_set = false;
    int reached_node_count = 0;

    auto operator<=>(const Rank&) const = default;
  };

  TimePoint GetTime() const { return rpc_.runtime().GetTime(); }
  void RunPeriodicTasks();
  bool IsProbed(const wire::Placement& placement, NodeId node) const;
  void SendProbes(const wire::ConnectivitySurvey& request);
  wire::ConnectivitySurvey ListReachedNodes(const wire::ConnectivitySurvey& request) const;
  Rank ComputeRank(const wire::ConnectivitySurvey& reached) const;
  bool CanWinElection(const wire::ConnectivitySurvey& reached) const;
  void HandleSurveyReply(NodeId voter, const wire::ConnectivitySurvey& request,
                         const Result<wire::Message>& reply);

  Rpc& rpc_;
  LogService& log_;
  const NodeContext& context_;
  std::map<NodeId, TimePoint> reply_times_;  // Of each node's last reply to a probe.
  // Since when each reply of a voter has outranked this leader.
  std::map<NodeId, TimePoint> outranking_start_times_;
};

}  // namespace spantree
