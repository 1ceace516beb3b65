#include "cluster/gateway/forest_router.h"

#include <algorithm>

#include "cluster/codec/query_codec.h"
#include "cluster/codec/slot_query.h"
#include "cluster/topology/placement.h"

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
  const Duration remaining_time =
      arrival_time + kReplicaTimeout + kSlotRoundTimeout - member_.runtime().GetTime();
  if (remaining_time <= Duration()) {
    return callback(Error{wire::UNAVAILABLE, "the read timed out while it waited for the log"});
  }
  const bool may_need_slots = request.has_analysis() || request.has_link_selection();
  // A batch of 100,000 queries gets about a second more.
  const Duration allowance =
      may_need_slots ? kSlotLookupTimeout : Timeouts::GetTransferTime(request.queries().size() / 2);
  // A hedge would repeat the searches for a tolerance or a what-if.
  const Duration hedge_delay =
      SearchesSlots(request.analysis()) ? remaining_time : kReplicaTimeout + allowance;
  const Duration retry_timeout =
      std::min(kRetryTimeoutPerReplicaTimeout * kReplicaTimeout + allowance, remaining_time);
  const bool is_costly = !request.queries().empty() || may_need_slots;
  CallPolicy policy{.service = kReadService,
                    .list_nodes = [this] { return ListForests(); },
                    .review_reply = std::bind_front(&ForestRouter::ReviewReply, this, is_costly),
                    .hedge_delay = hedge_delay,
                    .timeout = std::min(retry_timeout + hedge_delay, remaining_time),
                    .retry_timeout = retry_timeout};
  balancer_.Call(MakeRequestMessage(std::move(request)), std::move(policy),
                 [callback = std::move(callback)](Result<NodeReply> reply) {
                   if (!reply) return callback(reply.error());
                   callback(ForestReply{reply->node, std::move(*reply->message.mutable_cluster())});
                 });
}

std::vector<NodeId> ForestRouter::ListForests() const {
  // Each gateway starts at a different read replica, which spreads the load.
  const auto& replicas = member_.placement().forest().nodes();
  const NodeId self = member_.node();
  std::vector<NodeId> forests;
  std::ranges::rotate_copy(replicas, replicas.begin() + static_cast<int>(self % replicas.size()),
                           std::back_inserter(forests));
  std::erase_if(forests, [&](NodeId node) { return member_.layout().HasEpochJob(node); });
  if (kMaxNodesPerReadReplica * std::ssize(forests) < member_.placement().nodes_size())
    forests.clear();
  if (FindReplica(member_.placement().forest(), self)) forests.push_back(self);
  std::ranges::copy(member_.ListNearbyForests(kNearbyForestCount), std::back_inserter(forests));
  // In a partition only this node's replica is reachable. Without a read lease it is last.
  const bool has_view = published_view_.GetView(member_.runtime().GetTime()) != nullptr;
  std::ranges::stable_sort(forests, {}, [&](NodeId node) {
    return std::pair((node == self) != has_view, !member_.IsForestServing(node));
  });
  return forests;
}

<<<<<<< HEAD
std::optional<NodeId> ForestRouter::ChooseForest(const std::vector<NodeId>& excluded_nodes) const {
  const TimePoint now = member_.runtime().GetTime();
  // In a partition no other replica is reachable, so this one is first despite any penalty.
  // Without a read lease it is last, because its thread may be too busy to refuse.
  const bool has_serving_replica = published_view_.GetView(now) != nullptr;
  const auto get_penalty = [&](NodeId node) {
    const auto failure = failure_times_.find(node);
    return std::tuple((node == member_.node()) != has_serving_replica,
                      member_.IsForestUnreachable(node),
                      failure != failure_times_.end() && now - failure->second < kFailurePenalty,
                      !member_.IsForestServing(node));
  };
  std::optional<NodeId> best;
  for (const NodeId node : ListForests()) {
    if (std::ranges::count(excluded_nodes, node) > 0) continue;
    if (!best || get_penalty(node) < get_penalty(*best)) best = node;
  }
  return best;
}

void ForestRouter::TryNextForest(const std::shared_ptr<PendingRead>& read) {
  if (!read->callback) return;
  const std::optional<NodeId> node = ChooseForest(read->tried_nodes);
  if (read->error &&
      (member_.runtime().GetTime() >= read->deadline ||
       (!node && EndsAfterOneRound(read->request, *read->error) && !FindPossibleSource(*read)))) {
    return FailRead(*read);
  }
  if (!node) {
    read->tried_nodes.clear();
    return member_.runtime().Schedule(kRoundDelay, [this, read] { TryNextForest(read); });
  }
  read->tried_nodes.push_back(*node);
  const AttemptKey attempt(*node, ++attempt_count_);
  open_attempts_.emplace(attempt, read);
  MonitorAttempt(attempt);
  const Duration remaining_time = read->reply_deadline - member_.runtime().GetTime();
  // A watch has no reply deadline, and the change of one epoch has no size limit.
  ReadAt(*node, read->request, GetAttemptTimeout(read->request, remaining_time),
         std::bind_front(&ForestRouter::HandleReply, this, read, attempt),
         read->request.has_changes_from_version() ? kMaxTransferTimeout : remaining_time);
}

// Each replica has its own history of changes and no-ops. One that has stopped serving will not
// return with its history, but one that this node cannot reach may have it.
std::optional<NodeId> ForestRouter::FindPossibleSource(const PendingRead& read) const {
  const bool reads_history =
      read.request.has_changes_from_version() || read.request.analysis().has_no_ops();
  if (read.error->code != wire::HISTORY_TRUNCATED || !reads_history) return std::nullopt;
  const auto found = std::ranges::find_if(
      read.undecided_nodes, [this](NodeId node) { return member_.IsForestServing(node); });
  return found == read.undecided_nodes.end() ? std::nullopt : std::optional(*found);
}

void ForestRouter::FailRead(PendingRead& read) {
  if (const std::optional<NodeId> source = FindPossibleSource(read)) {
    read.error = Error{
        wire::UNAVAILABLE,
        fmt::format(
            "the forest replica on node {} did not answer, and may retain what another lacks: {}",
            *source, read.error->message)};
  }
  if (read.error->code == wire::UNAVAILABLE && !member_.wait_reason().empty()) {
    read.error->message += "; " + member_.wait_reason();
  }
  std::exchange(read.callback, nullptr)(*read.error);
}

// A tolerance can take seconds, so its replica's node is checked repeatedly.
void ForestRouter::MonitorAttempt(AttemptKey attempt) {
  const auto entry = open_attempts_.find(attempt);
  if (entry == open_attempts_.end()) return;
  silence_detector_.ExpectMessage(attempt.first);
  if (!entry->second->request.analysis().needs_tolerance()) return;
  member_.runtime().Schedule(kLivenessCheckInterval, [this, attempt] { MonitorAttempt(attempt); });
}

void ForestRouter::HandleReply(const std::shared_ptr<PendingRead>& read, AttemptKey attempt,
                               Result<ForestReply> reply) {
  const bool is_latest_attempt = open_attempts_.erase(attempt) > 0;
  if (!read->callback) return;
  if (reply || reply.error().code == wire::TOO_LARGE) {
    return std::exchange(read->callback, nullptr)(std::move(reply));
  }
  if (!is_latest_attempt) return;
  if (reply.error().code == wire::UNAVAILABLE) RecordFailure(attempt.first);
  if (reply.error().code == wire::HISTORY_TRUNCATED) {
    read->undecided_nodes.erase(attempt.first);
  } else {
    read->undecided_nodes.insert(attempt.first);
  }
  if (!read->error || !EndsAfterOneRound(read->request, *read->error)) read->error = reply.error();
  TryNextForest(read);
}

void ForestRouter::RecordFailure(NodeId node) {
  failure_times_[node] = member_.runtime().GetTime();
  member_.ProbeNearbyForests();
}

void ForestRouter::RerouteReads(NodeId node) {
  RecordFailure(node);
  const std::vector attempts(open_attempts_.lower_bound({node, 0}),
                             open_attempts_.upper_bound({node, UINT64_MAX}));
  for (const auto& [attempt, read] : attempts) {
    if (member_.runtime().GetTime() < read->deadline && !ChooseForest(read->tried_nodes)) continue;
    if (!read->error)
      read->error = Error{wire::UNAVAILABLE, fmt::format("node {} does not respond", node)};
    read->undecided_nodes.insert(node);
    open_attempts_.erase(attempt);
    TryNextForest(read);
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
std::optional<NodeId> ForestRouter::ChooseForest(const std::vector<NodeId>& excluded_nodes) const {
  const TimePoint now = member_.runtime().GetTime();
  // In a partition no other replica is reachable, so this one is first despite any penalty.
  // Without a read lease it is last, because its thread may be too busy to refuse.
  const bool has_serving_replica = published_view_.GetView(now) != nullptr;
  const auto get_penalty = [&](NodeId node) {
    const auto failure = failure_times_.find(node);
    return std::tuple((node == member_.node()) != has_serving_replica,
                      failure != failure_times_.end() && now - failure->second < kFailurePenalty,
                      !member_.IsForestServing(node));
  };
  std::optional<NodeId> best;
  for (const NodeId node : ListForests()) {
    if (std::ranges::count(excluded_nodes, node) > 0) continue;
    if (!best || get_penalty(node) < get_penalty(*best)) best = node;
  }
  return best;
}

void ForestRouter::TryNextForest(const std::shared_ptr<PendingRead>& read) {
  if (!read->callback) return;
  const std::optional<NodeId> node = ChooseForest(read->tried_nodes);
  if (read->error && (member_.runtime().GetTime() >= read->deadline ||
                      (!node && EndsAfterOneRound(read->request, *read->error)))) {
    return std::exchange(read->callback, nullptr)(*read->error);
  }
  if (!node) {
    read->tried_nodes.clear();
    return member_.runtime().Schedule(kRoundDelay, [this, read] { TryNextForest(read); });
  }
  read->tried_nodes.push_back(*node);
  const AttemptKey attempt(*node, ++attempt_count_);
  open_attempts_.emplace(attempt, read);
  MonitorAttempt(attempt);
  ReadAt(*node, read->request,
         GetAttemptTimeout(read->request, read->reply_deadline - member_.runtime().GetTime()),
         std::bind_front(&ForestRouter::HandleReply, this, read, attempt));
}

// A tolerance can take seconds, so its replica's node is checked repeatedly.
void ForestRouter::MonitorAttempt(AttemptKey attempt) {
  const auto entry = open_attempts_.find(attempt);
  if (entry == open_attempts_.end()) return;
  silence_detector_.ExpectMessage(attempt.first);
  if (!entry->second->request.analysis().needs_tolerance()) return;
  member_.runtime().Schedule(kLivenessCheckInterval, [this, attempt] { MonitorAttempt(attempt); });
}

void ForestRouter::HandleReply(const std::shared_ptr<PendingRead>& read, AttemptKey attempt,
                               Result<ForestReply> reply) {
  const bool is_latest_attempt = open_attempts_.erase(attempt) > 0;
  if (!read->callback) return;
  if (reply || reply.error().code == wire::TOO_LARGE) {
    return std::exchange(read->callback, nullptr)(std::move(reply));
  }
  if (!is_latest_attempt) return;
  if (reply.error().code == wire::UNAVAILABLE) {
    failure_times_[attempt.first] = member_.runtime().GetTime();
  }
  if (!read->error || !EndsAfterOneRound(read->request, *read->error)) read->error = reply.error();
  TryNextForest(read);
}

void ForestRouter::RerouteReads(NodeId node) {
  failure_times_[node] = member_.runtime().GetTime();
  const std::vector attempts(open_attempts_.lower_bound({node, 0}),
                             open_attempts_.upper_bound({node, UINT64_MAX}));
  for (const auto& [attempt, read] : attempts) {
    if (member_.runtime().GetTime() < read->deadline && !ChooseForest(read->tried_nodes)) continue;
    if (!read->error)
      read->error = Error{wire::UNAVAILABLE, fmt::format("node {} does not respond", node)};
    open_attempts_.erase(attempt);
    TryNextForest(read);
=======
ReplyAction ForestRouter::ReviewReply(bool is_costly, NodeId node,
                                      const Result<wire::Message>& reply) {
  if (reply || reply.error().code == wire::TOO_LARGE) return ReplyAction::kComplete;
  const wire::ErrorCode code = reply.error().code;
  if (code == wire::UNAVAILABLE && node != member_.node()) {
    balancer_.PenalizeNode(node, member_.timeouts().GetBusyTimeout());
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  }
  // A second round cannot help, or would add to the overload.
  const bool is_last_round =
      code == wire::HISTORY_TRUNCATED || (code == wire::OVERLOADED && is_costly);
  return is_last_round ? ReplyAction::kFinishRound : ReplyAction::kRetry;
}

void ForestRouter::ReadAt(NodeId node, wire::ForestRequest request, Duration timeout,
<<<<<<< HEAD
                          Callback<ForestReply> callback, Duration max_timeout) {
  wire::Message message;
  *message.mutable_cluster()->mutable_forest_request() = std::move(request);
  member_.rpc().Call(
      {node, ServiceKind::kForest}, std::move(message), timeout,
      [node, callback = std::move(callback)](Result<wire::Message> reply) {
        if (reply) return callback(ForestReply{node, std::move(*reply->mutable_cluster())});
        Error error = reply.error();
        if (error.code == wire::TIMEOUT) error.code = wire::UNAVAILABLE;
        callback(std::move(error));
      },
      max_timeout);
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
                          Callback<ForestReply> callback) {
  wire::Message message;
  *message.mutable_cluster()->mutable_forest_request() = std::move(request);
  member_.rpc().Call({node, ServiceKind::kForest}, std::move(message), timeout,
                     [node, callback = std::move(callback)](Result<wire::Message> reply) {
                       if (reply)
                         return callback(ForestReply{node, std::move(*reply->mutable_cluster())});
                       Error error = reply.error();
                       if (error.code == wire::TIMEOUT) error.code = wire::UNAVAILABLE;
                       callback(std::move(error));
                     });
=======
                          Callback<ForestReply> callback) {
  member_.rpc().Call({node, kReadService}, MakeRequestMessage(std::move(request)), timeout,
                     [node, callback = std::move(callback)](Result<wire::Message> reply) {
                       if (reply)
                         return callback(ForestReply{node, std::move(*reply->mutable_cluster())});
                       Error error = reply.error();
                       if (error.code == wire::TIMEOUT) error.code = wire::UNAVAILABLE;
                       callback(std::move(error));
                     });
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
}

}  // namespace spantree
