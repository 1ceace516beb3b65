#include "cluster/gateway/forest_router.h"

#include <algorithm>
#include <tuple>

#include "cluster/codec/query_codec.h"
#include "cluster/codec/slot_query.h"
#include "cluster/topology/placement.h"

namespace spantree {
namespace {

constexpr Duration kReadTimeout = std::chrono::milliseconds(1500);
constexpr Duration kReplicaTimeout = kMaxReadWait + std::chrono::milliseconds(150);
// From the arrival of a read, so it includes the wait for the log's version.
constexpr Duration kReplyTimeout = kReplicaTimeout + kSlotRoundTimeout;
constexpr Duration kRoundDelay = std::chrono::milliseconds(50);
constexpr Duration kLivenessCheckInterval = std::chrono::milliseconds(300);
// A replica that failed a read is tried last for this long.
constexpr Duration kFailurePenalty = std::chrono::seconds(2);
constexpr size_t kLargeClusterForestCount = 3;

// A batch of 100,000 queries gets about a second more.
Duration GetBatchAllowance(const wire::ForestRequest& request) {
  if (request.has_analysis()) return kSlotLookupTimeout;
  return Duration(request.queries().size() / 2);
}

// A second attempt would repeat the searches for a tolerance, so the first gets all the time.
Duration GetAttemptTimeout(const wire::ForestRequest& request, Duration remaining_time) {
  if (request.analysis().needs_tolerance()) return remaining_time;
  return std::min(kReplicaTimeout + GetBatchAllowance(request), remaining_time);
}

// True if a second round over the replicas cannot help, or would only add to their overload.
bool EndsAfterOneRound(const wire::ForestRequest& request, const Error& error) {
  return error.code == wire::HISTORY_TRUNCATED ||
         (error.code == wire::OVERLOADED && (!request.queries().empty() || request.has_analysis()));
}

}  // namespace

void ForestRouter::Read(wire::ForestRequest request, TimePoint arrival_time,
                        Callback<ForestReply> callback) {
  const TimePoint reply_deadline = arrival_time + kReplyTimeout;
  if (member_.runtime().GetTime() >= reply_deadline) {
    return callback(Error{wire::UNAVAILABLE, "the read timed out while it waited for the log"});
  }
  const TimePoint deadline = std::min(
      member_.runtime().GetTime() + kReadTimeout + GetBatchAllowance(request), reply_deadline);
  TryNextForest(std::make_shared<PendingRead>(
      PendingRead{std::move(request), std::move(callback), reply_deadline, deadline}));
}

void ForestRouter::MonitorPreferredForest() {
  if (const std::optional<NodeId> node = ChooseForest({})) silence_detector_.ExpectMessage(*node);
}

std::vector<NodeId> ForestRouter::ListForests() const {
  const wire::ReplicaSet& replicas = member_.placement().forest();
  std::vector<NodeId> forests;
  if (member_.layout().is_large()) {
    forests = member_.ListNearbyForests(kLargeClusterForestCount);
    if (FindReplica(replicas, member_.node())) forests.push_back(member_.node());
    return forests;
  }
  // Each gateway starts at a different replica, which spreads the load.
  const auto first =
      replicas.nodes().begin() + static_cast<int>(member_.node() % replicas.nodes_size());
  std::ranges::rotate_copy(replicas.nodes(), first, std::back_inserter(forests));
  std::ranges::stable_partition(forests,
                                [&](NodeId node) { return !member_.layout().HasEpochJob(node); });
  return forests;
}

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
  }
}

void ForestRouter::ReadAt(NodeId node, wire::ForestRequest request, Duration timeout,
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
}

}  // namespace spantree
