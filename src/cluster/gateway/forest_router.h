// The Balancer policy of a gateway's reads at the forest replicas.
#pragma once

#include <set>

#include "cluster/member/published_view.h"
#include "cluster/topology/service_context.h"
#include "rpc/balancer.h"

namespace spantree {

struct ForestReply {
  NodeId node = 0;
  wire::ClusterMessage message;
};

class ForestRouter {
 public:
  ForestRouter(ServiceContext& service, const PublishedView& published_view)
      : service_(service), published_view_(published_view) {}

  // Tries the replicas in turn until one answers or the read times out. The gateway received the
  // read at `arrival_time`. SNAPSHOT_EXPIRED holds only for the replicas that were tried.
  void Read(wire::ForestRequest request, TimePoint arrival_time, Callback<ForestReply> callback);
  // Tries only `node`, once. `timeout` is that of Rpc::Call.
  void ReadAt(NodeId node, wire::ForestRequest request, Duration timeout,
              Callback<ForestReply> callback);
  // Has the failure monitor check the node that would get the next read.
  void MonitorPreferredForest() { service_.failure_monitor().ExpectReply(ListForests().front()); }

 private:
  struct OpenRead {
    bool is_costly = false;
    bool reads_history = false;
    // The latest reply of a replica that does not retain the history or the snapshot.
    std::optional<Error> truncation;
    std::set<NodeId> truncated_nodes;
  };

  // The replicas that this node reads from, in order of preference.
  std::vector<NodeId> ListForests() const;
  ReplyAction ReviewReply(const std::shared_ptr<OpenRead>& read, NodeId node,
                          const Result<wire::Message>& reply);
  // A serving replica that has not reported a truncation.
  std::optional<NodeId> FindPossibleSource(const OpenRead& read) const;
  Error ExplainFailure(const OpenRead& read, Error error) const;

  ServiceContext& service_;
  const PublishedView& published_view_;
  Balancer balancer_{service_.rpc(), service_.failure_monitor()};
};

}  // namespace spantree
