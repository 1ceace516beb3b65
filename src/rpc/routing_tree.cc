#include "rpc/routing_tree.h"

#include <ranges>

namespace spantree {
namespace {

// The requests of one flush share their packets.
constexpr Duration kMinFlushInterval = std::chrono::milliseconds(4);
// The senders of one batch get their replies together, so their next requests arrive within this.
constexpr Duration kMinBatchDelay = std::chrono::milliseconds(10);
constexpr size_t kMaxOpenRequests = 65'536;
constexpr size_t kMinFailuresForConcurrentProbes = 2;

bool IsShareable(const wire::Message& request) {
  return request.log().has_bounds_request() || request.log().has_leader_query() ||
         request.cluster().has_status_request() || request.cluster().has_boot_probe();
}

}  // namespace

RoutingTree::RoutingTree(Rpc& rpc, FailureMonitor& monitor, const TreePosition& position,
                         RootCaller call_root)
    : rpc_(rpc), monitor_(monitor), position_(position), call_root_(std::move(call_root)) {
  const Duration phase(runtime_.GetRandom() % timeouts_.GetKeepAliveInterval().count());
  runtime_.Schedule(phase, [this] { SendKeepAlives(); });
}

// A network may take seconds to set up an unused path, so each further parent gets longer for
// its first reply.
bool RoutingTree::IsParentFailed(size_t index) const {
  const NodeId parent = position_.parents[index];
  return monitor_.IsFailed(parent) &&
         (replying_parents_.contains(parent) ||
          monitor_.GetSilence(parent) >= static_cast<int64_t>(index) * timeouts_.failure_timeout);
}

std::optional<Address> RoutingTree::ChooseParent() const {
  const std::vector<NodeId>& parents = position_.parents;
  if (runtime_.GetTime() < parent_role_end_time_ || bypasses_parents_) return std::nullopt;
  const auto second_parent = std::ranges::find(parents, second_parent_);
  const size_t first_index = second_parent == parents.end() ? 0 : second_parent - parents.begin();
  size_t failed_count = 0;
  for (size_t index = first_index; index < parents.size(); ++index) {
    if (parents[index] == avoided_parent_) continue;
    if (IsParentFailed(index)) {
      ++failed_count;
      continue;
    }
    // The cause may affect all parents, so the timeouts of the remaining ones run concurrently.
    if (failed_count >= kMinFailuresForConcurrentProbes &&
        monitor_.GetSilence(parents[index]) > 2 * timeouts_.probe_interval) {
      for (const NodeId node : parents | std::views::drop(index + 1)) monitor_.ExpectReply(node);
    }
    return Address{parents[index], ServiceKind::kGateway};
  }
  return std::nullopt;
}

bool RoutingTree::HandleMessage(Address sender, wire::Message& message) {
  if (message.has_forwarded_from()) replying_parents_.insert(sender.node);
  if (message.log().has_leader_hint()) {
    AnnounceLeader(message.has_forwarded_from() ? message.forwarded_from() : sender.node,
                   message.log().leader_hint());
  }
  if (sender.node != runtime_.GetAddress().node &&
      (message.has_forward_to() || message.cluster().has_report_batch())) {
    parent_role_end_time_ = runtime_.GetTime() + timeouts_.call_timeout;
  }
  if (!message.has_forward_to()) return false;
  const Caller caller{sender, message.request_id()};
  QueueRequest(caller, std::move(message));
  return true;
}

void RoutingTree::QueueRequest(const Caller& caller, wire::Message request) {
  if (open_count_ >= kMaxOpenRequests) return;
  ++open_count_;
  ++open_counts_by_caller_[caller.address];
  if (queue_.empty()) {
    runtime_.Schedule(std::max(next_flush_time_ - runtime_.GetTime(), Duration(0)),
                      [this] { FlushQueue(); });
  }
  request.clear_request_id();
  request.clear_stamp();  // It differs between the callers, and is replaced by this node's.
  size_t index = queue_.size();
  if (IsShareable(request)) {
    index = shared_indexes_.try_emplace(request.SerializeAsString(), index).first->second;
  }
  if (index == queue_.size()) queue_.push_back({std::move(request)});
  queue_[index].callers.push_back(caller);
}

void RoutingTree::FlushQueue() {
  next_flush_time_ = runtime_.GetTime() + kMinFlushInterval;
  shared_indexes_.clear();
  for (auto& [request, callers] : std::exchange(queue_, {})) {
    const NodeId member = request.forward_to();
    request.clear_forward_to();
    const Duration timeout = timeouts_.GetLogCallTimeout(request.log().proposal());
    rpc_.Call({member, ServiceKind::kLog}, std::move(request), timeout,
              std::bind_front(&RoutingTree::SendReplies, this, member, std::move(callers)));
  }
}

void RoutingTree::SendReplies(NodeId member, const std::vector<Caller>& callers,
                              Result<wire::Message> reply) {
  open_count_ -= callers.size();
  if (reply) reply->set_forwarded_from(member);
  for (const Caller& caller : callers) {
    if (--open_counts_by_caller_[caller.address] == 0) open_counts_by_caller_.erase(caller.address);
    if (reply) {
      rpc_.Reply(caller, *reply);
    } else if (reply.error().code != wire::TIMEOUT) {
      rpc_.ReplyWithError(caller, reply.error());
    }
  }
}

// A new leader tells the root's children, and each tells the callers that await a reply.
void RoutingTree::AnnounceLeader(NodeId member, const wire::LeaderHint& hint) {
  if (hint.term() <= announced_term_) return;
  announced_term_ = hint.term();
  wire::Message message;
  *message.mutable_log()->mutable_leader_hint() = hint;
  message.set_forwarded_from(member);
  for (const auto& [caller, count] : open_counts_by_caller_) runtime_.Send(caller, message);
}

void RoutingTree::AddToBatch(const wire::Message& request, Duration interval,
                             BatchCallback callback) {
  batch_.MergeFrom(request);
  batch_callbacks_.push_back(std::move(callback));
  const Duration delay =
      last_batch_time_ ? *last_batch_time_ + interval - runtime_.GetTime() : Duration(0);
  runtime_.Schedule(std::max(delay, kMinBatchDelay),
                    batch_lifetime_.Guard([this] { SendBatch(); }));
}

void RoutingTree::SendBatch() {
  batch_lifetime_.Renew();
  last_batch_time_ = runtime_.GetTime();
  // Only a copy of the batch shows that a parent reaches the leader again.
  if (avoided_parent_ && std::ranges::count(position_.parents, *avoided_parent_) == 0)
    ResetFallback();
  if (const std::optional<NodeId> node = avoided_parent_) {
    rpc_.Call({*node, ServiceKind::kGateway}, batch_, timeouts_.GetBusyTimeout(),
              [this, node](const Result<wire::Message>& reply) {
                if (reply && avoided_parent_ == node) ResetFallback();
              });
  }
  const std::optional<Address> parent = ChooseParent();
  auto handle_reply = [this, parent, send_time = runtime_.GetTime(),
                       callbacks =
                           std::exchange(batch_callbacks_, {})](Result<wire::Message> reply) {
    RecordBatchOutcome(parent, send_time, reply.has_value());
    for (const BatchCallback& callback : std::views::reverse(callbacks)) callback(reply);
  };
  if (!parent) return call_root_(std::exchange(batch_, {}), std::move(handle_reply));
  rpc_.Call(*parent, std::exchange(batch_, {}), timeouts_.GetBusyTimeout(),
            std::move(handle_reply));
}

// A route is left only after GetBusyTimeout without a reply of the leader, which outlasts an
// election.
void RoutingTree::RecordBatchOutcome(std::optional<Address> parent, TimePoint send_time,
                                     bool has_reached_leader) {
  if (parent != ChooseParent()) return;
  if (has_reached_leader || (!parent && !avoided_parent_)) return route_failure_.reset();
  if (!route_failure_ || route_failure_->parent != parent) route_failure_ = {parent, send_time};
  if (runtime_.GetTime() - route_failure_->start_time < timeouts_.GetBusyTimeout()) return;
  route_failure_.reset();
  if (!parent) {
    ResetFallback();
    ++fallback_count_;
  } else if (avoided_parent_) {
    bypasses_parents_ = true;
  } else {
    avoided_parent_ = parent->node;
    std::vector<NodeId> others = position_.parents;
    std::erase(others, parent->node);
    if (!others.empty()) second_parent_ = others[fallback_count_ % others.size()];
  }
}

void RoutingTree::ResetFallback() {
  avoided_parent_.reset();
  second_parent_.reset();
  bypasses_parents_ = false;
}

// The request has no reply, so the failure monitor probes the peer over its own connection too.
void RoutingTree::SendKeepAlives() {
  runtime_.Schedule(timeouts_.GetKeepAliveInterval(), [this] { SendKeepAlives(); });
  for (const NodeId peer : position_.standby_peers) {
    rpc_.Call({peer, ServiceKind::kGateway}, {}, timeouts_.failure_timeout,
              [](const Result<wire::Message>& /*timeout*/) {});
  }
}

}  // namespace spantree
