#include "cluster/gateway/log_forwarder.h"

#include "log/messages.h"

namespace spantree {
namespace {

// The requests of one flush share their packets.
constexpr Duration kMinFlushInterval = std::chrono::milliseconds(4);
constexpr size_t kMaxOpenRequests = 65'536;

bool IsShareable(const wire::Message& request) {
  return request.log().has_bounds_request() || request.log().has_leader_query() ||
         request.cluster().has_status_request() || request.cluster().has_boot_probe();
}

}  // namespace

void LogForwarder::ForwardRequest(const Caller& caller, wire::Message request) {
  if (open_count_ >= kMaxOpenRequests) return;
  ++open_count_;
  ++open_counts_by_caller_[caller.address];
  if (queue_.empty()) {
    const Duration delay = std::max(next_flush_time_ - rpc_.runtime().GetTime(), Duration(0));
    rpc_.runtime().Schedule(delay, [this] { FlushQueue(); });
  }
  request.clear_request_id();
  size_t index = queue_.size();
  if (IsShareable(request)) {
    index = shared_indexes_.try_emplace(request.SerializeAsString(), index).first->second;
  }
  if (index == queue_.size()) queue_.push_back({std::move(request)});
  queue_[index].callers.push_back(caller);
}

void LogForwarder::AnnounceLeader(NodeId member, const wire::LeaderHint& hint) {
  if (hint.term() <= announced_term_) return;
  announced_term_ = hint.term();
  wire::Message message = MakeHintMessage(hint);
  message.set_forwarded_from(member);
  for (const auto& [caller, count] : open_counts_by_caller_) rpc_.runtime().Send(caller, message);
}

void LogForwarder::FlushQueue() {
  next_flush_time_ = rpc_.runtime().GetTime() + kMinFlushInterval;
  shared_indexes_.clear();
  for (auto& [request, callers] : std::exchange(queue_, {})) {
    const NodeId member = request.forward_to();
    request.clear_forward_to();
    rpc_.Call({member, ServiceKind::kLog}, std::move(request), kLeaderCallTimeout,
              std::bind_front(&LogForwarder::SendReplies, this, member, std::move(callers)));
  }
}

void LogForwarder::SendReplies(NodeId member, const std::vector<Caller>& callers,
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

}  // namespace spantree
