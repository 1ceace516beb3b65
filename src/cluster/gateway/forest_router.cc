#include "cluster/gateway/forest_router.h"

#include <algorithm>

#include "cluster/codec/query_codec.h"
#include "cluster/codec/slot_query.h"
#include "cluster/topology/placement.h"
#include "graph/analysis.h"

namespace spantree {
namespace {

constexpr ServiceKind kReadService = ServiceKind::kQuery;
// A replica refuses a read whose version it has not reached within kMaxReadWait.
constexpr Duration kReplicaTimeout = kMaxReadWait * 10 / 7;
constexpr int kRetryTimeoutPerReplicaTimeout = 3;
constexpr size_t kNearbyForestCount = 3;
// With fewer read replicas, each node reads from its own cell, so that all have few peers.
constexpr int kMaxNodesPerReadReplica = 8;

wire::Message MakeRequestMessage(wire::ForestRequest request) {
  wire::Message message;
  *message.mutable_cluster()->mutable_forest_request() = std::move(request);
  return message;
}

}  // namespace

void ForestRouter::Read(wire::ForestRequest request, TimePoint arrival_time,
                        Callback<ForestReply> callback) {
  const Duration remaining_time = arrival_time + kReplicaTimeout +
                                  GetSlotRoundTimeout(request.analysis()) -
                                  service_.runtime().GetTime();
  if (remaining_time <= Duration()) {
    return callback(Error{wire::UNAVAILABLE, "the read timed out while it waited for the log"});
  }
  const bool may_need_slots = request.has_analysis() || request.has_link_selection();
  // A batch of 100,000 queries gets about a second more.
  const Duration allowance =
      may_need_slots ? kSlotLookupTimeout : Timeouts::GetTransferTime(request.queries().size() / 2);
  // A hedge would repeat the searches for a tolerance, a what-if or a large connecting subtree.
  const bool is_long = SearchesSlots(request.analysis()) ||
                       request.analysis().connecting_subtree().max_link_count() > kMaxPathLinkCount;
  const Duration hedge_delay = is_long ? remaining_time : kReplicaTimeout + allowance;
  const Duration retry_timeout =
      std::min(kRetryTimeoutPerReplicaTimeout * kReplicaTimeout + allowance, remaining_time);
  const bool is_costly = !request.queries().empty() || may_need_slots;
  const bool reads_history = request.has_changes_from_version() || request.analysis().has_no_ops();
  const auto read = std::make_shared<OpenRead>(OpenRead{is_costly, reads_history});
  CallPolicy policy{.service = kReadService,
                    .list_nodes = [this] { return ListForests(); },
                    .review_reply = std::bind_front(&ForestRouter::ReviewReply, this, read),
                    .hedge_delay = hedge_delay,
                    .timeout = std::min(retry_timeout + hedge_delay, remaining_time),
                    .retry_timeout = retry_timeout,
                    // A watch has no reply deadline, and the change of one epoch has no size limit.
                    .transfer_timeout =
                        request.has_changes_from_version() ? kMaxTransferTimeout : remaining_time};
  balancer_.Call(MakeRequestMessage(std::move(request)), std::move(policy),
                 [this, read, callback = std::move(callback)](Result<NodeReply> reply) {
                   if (!reply) return callback(ExplainFailure(*read, reply.error()));
                   callback(ForestReply{reply->node, std::move(*reply->message.mutable_cluster())});
                 });
}

std::vector<NodeId> ForestRouter::ListForests() const {
  // Each gateway starts at a different read replica, which spreads the load.
  const auto& replicas = service_.placement().forest().nodes();
  const NodeId self = service_.node();
  std::vector<NodeId> forests;
  std::ranges::rotate_copy(replicas, replicas.begin() + static_cast<int>(self % replicas.size()),
                           std::back_inserter(forests));
  std::erase_if(forests, [&](NodeId node) {
    return service_.layout().HasEpochJob(node) || service_.IsSlow(node);
  });
  if (kMaxNodesPerReadReplica * std::ssize(forests) < service_.placement().nodes_size())
    forests.clear();
  if (FindReplica(service_.placement().forest(), self)) forests.push_back(self);
  // Failed replicas do not count, so the search widens during a partial partition.
  size_t nearby_count = 0;
  for (const NodeId node : service_.ListNearbyForests(SIZE_MAX)) {
    if (nearby_count >= kNearbyForestCount) break;
    forests.push_back(node);
    if (!service_.IsForestServing(node) || !service_.failure_monitor().IsFailed(node))
      ++nearby_count;
  }
  // In a partition only this node's replica is reachable. Without a read lease it is last.
  const bool has_view = published_view_.GetView(service_.runtime().GetTime()) != nullptr;
  std::ranges::stable_sort(forests, {}, [&](NodeId node) {
    return std::pair((node == self) != has_view, !service_.IsForestServing(node));
  });
  return forests;
}

ReplyAction ForestRouter::ReviewReply(const std::shared_ptr<OpenRead>& read, NodeId node,
                                      const Result<wire::Message>& reply) {
  if (reply || reply.error().code == wire::TOO_LARGE) return ReplyAction::kComplete;
  const wire::ErrorCode code = reply.error().code;
  if (code == wire::UNAVAILABLE && node != service_.node()) {
    balancer_.PenalizeNode(node, service_.timeouts().GetBusyTimeout());
  }
  if (code == wire::SNAPSHOT_EXPIRED || (code == wire::HISTORY_TRUNCATED && read->reads_history)) {
    read->truncation = reply.error();
    read->truncated_nodes.insert(node);
    if (FindPossibleSource(*read)) return ReplyAction::kRetry;
  }
  // A second round cannot help, or would add to the overload.
  const bool is_last_round = code == wire::HISTORY_TRUNCATED || code == wire::SNAPSHOT_EXPIRED ||
                             (code == wire::OVERLOADED && read->is_costly);
  return is_last_round ? ReplyAction::kFinishRound : ReplyAction::kRetry;
}

// Each replica has its own history of changes and no-ops, and its own snapshots. One that has
// stopped serving will not return with them, but one that this node cannot reach may have them.
std::optional<NodeId> ForestRouter::FindPossibleSource(const OpenRead& read) const {
  for (const NodeId node : ListForests()) {
    if (service_.IsForestServing(node) && !read.truncated_nodes.contains(node)) return node;
  }
  return std::nullopt;
}

Error ForestRouter::ExplainFailure(const OpenRead& read, Error error) const {
  if (read.truncation) {
    const std::optional<NodeId> source = FindPossibleSource(read);
    if (!source) return *read.truncation;
    error = {
        wire::UNAVAILABLE,
        fmt::format(
            "the forest replica on node {} did not answer, and may retain what another lacks: {}",
            *source, read.truncation->message)};
  }
  if (error.code == wire::UNAVAILABLE && !service_.wait_reason().empty()) {
    error.message += "; " + service_.wait_reason();
  }
  return error;
}

void ForestRouter::ReadAt(NodeId node, wire::ForestRequest request, Duration timeout,
                          Callback<ForestReply> callback) {
  service_.rpc().Call({node, kReadService}, MakeRequestMessage(std::move(request)), timeout,
                      [node, callback = std::move(callback)](Result<wire::Message> reply) {
                        if (reply)
                          return callback(ForestReply{node, std::move(*reply->mutable_cluster())});
                        Error error = reply.error();
                        if (error.code == wire::TIMEOUT) error.code = wire::UNAVAILABLE;
                        callback(std::move(error));
                      });
}

}  // namespace spantree
