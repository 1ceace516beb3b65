// The Balancer policy of a gateway's reads at the forest replicas.
#pragma once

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
              Callback<ForestReply> callback);
  // Has the failure monitor check the node that would get the next read.
  void MonitorPreferredForest() { member_.failure_monitor().ExpectReply(ListForests().front()); }

 private:
  // The replicas that this node reads from, in order of preference.
  std::vector<NodeId> ListForests() const;
  ReplyAction ReviewReply(bool is_costly, NodeId node, const Result<wire::Message>& reply);

  Member& member_;
  const PublishedView& published_view_;
  Balancer balancer_{member_.rpc(), member_.failure_monitor()};
};

}  // namespace spantree
