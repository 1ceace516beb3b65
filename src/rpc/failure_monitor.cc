#include "rpc/failure_monitor.h"

#include <algorithm>

#include "io/logging.h"

namespace spantree {
namespace {

// In failure timeouts: the age up to which a message is recent, and an unused peer is kept.
constexpr int64_t kRecentTimeoutCount = 4;
constexpr int64_t kRetentionTimeoutCount = 40;
constexpr size_t kMaxRelayProbesPerTick = 4;
// The timer lateness is a moving average over this many ticks. Each counts with at most a multiple
// of that average, so a few pauses have no effect, and frequent ones raise it exponentially.
constexpr double kLatenessTickCount = 64;
constexpr double kMaxLatenessGrowth = 32;
constexpr Duration kMinLatenessLimit = std::chrono::milliseconds(5);

void EncodeAddress(Address address, wire::Route::Address& encoded) {
  encoded.set_node(address.node);
  encoded.set_service(static_cast<uint32_t>(address.service));
}

Address DecodeAddress(const wire::Route::Address& encoded) {
  return {encoded.node(), static_cast<ServiceKind>(encoded.service())};
}

void SendThroughRelay(Runtime& runtime, Address destination, std::optional<NodeId> relay,
                      wire::Message message) {
  if (relay) {
    EncodeAddress(runtime.GetAddress(), *message.mutable_route()->mutable_source());
    EncodeAddress(destination, *message.mutable_route()->mutable_destination());
    destination = {*relay, message.has_probe() ? ServiceKind::kMonitor : ServiceKind::kGateway};
  }
  runtime.Send(destination, std::move(message));
}

}  // namespace

class FailureMonitor::MonitorService : public Service {
 public:
  MonitorService(FailureMonitor& monitor, Runtime& runtime) : monitor_(monitor), runtime_(runtime) {
    UpdatePeers([&] { monitor.boot_id_ = runtime.GetRandom() | 1; });
    HandleTick();
  }

  void HandleMessage(Address last_hop, wire::Message message) override {
    if (message.has_route() && !AcceptsProbeFor(message.route().destination().node())) return;
    const std::optional<Address> sender = monitor_.ReceiveMessage(runtime_, last_hop, message);
    if (!sender) return;
    Probe probe{sender->node, {}, message.probe().confirms_relay(), message.probe().is_reply()};
    if (sender != last_hop) probe.relay = last_hop.node;
    UpdatePeers([&] { probe.is_reply ? HandleProbeReply(probe) : HandleProbe(probe); });
  }

 private:
  struct Probe {
    NodeId node = 0;
    std::optional<NodeId> relay;
    bool confirms_relay = false;
    bool is_reply = false;
  };

  // Runs `update` under the mutex, which the system calls that send its probes must not hold.
  void UpdatePeers(const Task& update) {
    std::unique_lock lock(monitor_.mutex_);
    update();
    lock.unlock();
    for (const Probe& probe : std::exchange(unsent_probes_, {})) {
      wire::Message message;
      monitor_.SetSenderState(message);
      message.mutable_probe()->set_confirms_relay(probe.confirms_relay);
      message.mutable_probe()->set_is_reply(probe.is_reply);
      SendThroughRelay(runtime_, {probe.node, ServiceKind::kMonitor}, probe.relay,
                       std::move(message));
    }
  }

  bool AcceptsProbeFor(NodeId node) const {
    const std::lock_guard lock(monitor_.mutex_);
    return node == monitor_.self_ ||
           monitor_.IsRecent(monitor_.GetPeer(node).direct_message_tick) ||
           (monitor_.permits_all_paths_ && std::ranges::count(monitor_.cluster_nodes_, node) > 0);
  }

  void MeasureTimerLateness() {
    const TimePoint now = runtime_.GetTime();
    const Timeouts& timeouts = monitor_.timeouts_;
    const Duration lateness = now - std::exchange(due_time_, now + timeouts.GetTickInterval());
    const Duration max_lateness =
        std::min(duration_cast<Duration>(kMaxLatenessGrowth * timer_lateness_) + kMinLatenessLimit,
                 timeouts.failure_timeout);
    timer_lateness_ +=
        (std::clamp(lateness, {}, max_lateness) - timer_lateness_) / kLatenessTickCount;
    monitor_.timer_lateness_ = duration_cast<Duration>(timer_lateness_);
  }

  void HandleTick() {
    MeasureTimerLateness();
    runtime_.Schedule(monitor_.timeouts_.GetTickInterval(), [this] { HandleTick(); });
    confirmed_nodes_.clear();
    UpdatePeers([this] {
      const int64_t min_tick = ++monitor_.tick_ - kRetentionTimeoutCount * monitor_.failure_ticks_;
      std::erase_if(monitor_.peers_, [&](const auto& entry) {
        return entry.second.watch_count == 0 && entry.second.use_tick < min_tick;
      });
      for (auto& [node, peer] : monitor_.peers_) {
        if (peer.watch_count > 0 || peer.awaits_reply || peer.relay || monitor_.IsFailed(peer)) {
          MonitorPeer(node, peer);
        } else {
          peer.silent_ticks = 0;
        }
      }
    });
  }

  void MonitorPeer(NodeId node, Peer& peer) {
    if (++peer.silent_ticks == monitor_.failure_ticks_) {
      ++peer.failure_count;
      peer.relay.reset();
    }
    const bool is_periodic = monitor_.tick_ % monitor_.failure_ticks_ == 0;
    if (peer.silent_ticks >= 2 * monitor_.failure_ticks_ && !is_periodic) return;
    if (monitor_.IsFailed(peer)) return SearchForPath(node, peer);
    // The first tick follows a reply at any distance, so the third is a probe interval later.
    if ((peer.silent_ticks > 1 && peer.silent_ticks % 2 == 1) || (peer.relay && is_periodic)) {
      unsent_probes_.push_back({node});
      if (peer.relay) unsent_probes_.push_back({node, peer.relay, /*confirms_relay=*/true});
    }
  }

  void SearchForPath(NodeId node, Peer& peer) {
    unsent_probes_.push_back({node});
    const std::vector<NodeId> candidates = monitor_.ListRelayCandidates();
    for (size_t count = std::min(candidates.size(), kMaxRelayProbesPerTick); count > 0; --count) {
      unsent_probes_.push_back({node, candidates[peer.next_candidate_index++ % candidates.size()]});
    }
    // New connections wait until the failover has ended, unless there is no other way.
    const bool may_connect =
        candidates.empty() ||
        (monitor_.permits_all_paths_ && peer.silent_ticks >= 2 * monitor_.failure_ticks_);
    if (!may_connect) return;
    const std::vector<NodeId>& nodes = monitor_.cluster_nodes_;
    for (size_t count = 0; count < nodes.size(); ++count) {
      const NodeId relay = nodes[(monitor_.self_ + peer.next_cluster_node_index++) % nodes.size()];
      if (relay == monitor_.self_ || monitor_.IsFailed(monitor_.GetPeer(relay)) ||
          monitor_.GetPeer(relay).relay || std::ranges::count(candidates, relay) > 0) {
        continue;
      }
      return unsent_probes_.push_back({node, relay});
    }
  }

  void HandleProbe(Probe probe) {
    if (probe.relay && probe.confirms_relay) {
      Peer& peer = monitor_.UsePeer(probe.node);
      // The peer has noticed the loss of messages first.
      if (monitor_.FindRelay(peer) != probe.relay && !peer.relay && !monitor_.IsFailed(peer)) {
        ++peer.failure_count;
      }
      peer.requested_relay = *probe.relay;
      peer.request_tick = monitor_.tick_;
    }
    probe.is_reply = true;
    unsent_probes_.push_back(probe);
  }

  // The peer stays failed until it has confirmed the relay, since its replies would be lost.
  void HandleProbeReply(const Probe& reply) {
    Peer& peer = monitor_.UsePeer(reply.node);
    if (peer.IsExiting()) return;
    if (reply.relay && !reply.confirms_relay) {
      // One confirmation at a time makes both nodes choose the same relay.
      if (!monitor_.IsFailed(peer) || !confirmed_nodes_.insert(reply.node).second) return;
      return unsent_probes_.push_back({reply.node, reply.relay, /*confirms_relay=*/true});
    }
    if (reply.relay && monitor_.IsFailed(peer)) {
      runtime_.Schedule({}, [this, node = reply.node, relay = *reply.relay] {
        LogWarning(runtime_, "node {} is unreachable directly; sending through node {}", node,
                   relay);
      });
    } else if (reply.relay && reply.relay != peer.relay) {
      return;
    }
    peer.relay = reply.relay;
    peer.awaits_reply = false;
    peer.silent_ticks = 0;
    peer.next_candidate_index = 0;
    peer.reply_tick = monitor_.tick_;
  }

  FailureMonitor& monitor_;
  Runtime& runtime_;
  TimePoint due_time_ = runtime_.GetTime();  // Of the next tick.
  std::chrono::duration<double, std::milli> timer_lateness_{};
  std::vector<Probe> unsent_probes_;
  std::set<NodeId> confirmed_nodes_;  // They have been asked to confirm a relay in this tick.
};

FailureMonitor::FailureMonitor(NodeId self, const Timeouts& timeouts)
    : self_(self),
      timeouts_(timeouts),
      failure_ticks_(timeouts.failure_timeout / timeouts.GetTickInterval()) {}

std::unique_ptr<Service> FailureMonitor::CreateService(Runtime& runtime) {
  return std::make_unique<MonitorService>(*this, runtime);
}

bool FailureMonitor::IsFailed(NodeId node) {
  const std::lock_guard lock(mutex_);
  return peers_.contains(node) && IsFailed(UsePeer(node));
}

bool FailureMonitor::IsReachable(NodeId node) const {
  const std::lock_guard lock(mutex_);
  return node == self_ || tick_ - GetPeer(node).reply_tick < failure_ticks_;
}

Duration FailureMonitor::GetSilence(NodeId node) const {
  const std::lock_guard lock(mutex_);
  return GetPeer(node).silent_ticks * timeouts_.GetTickInterval();
}

bool FailureMonitor::IsSlow(NodeId node) const {
  const std::lock_guard lock(mutex_);
  return slow_nodes_.contains(node);
}

void FailureMonitor::SetSlowNodes(std::set<NodeId> nodes) {
  const std::lock_guard lock(mutex_);
  slow_nodes_ = std::move(nodes);
}

void FailureMonitor::SetClusterNodes(std::vector<NodeId> nodes, bool permits_all_paths) {
  const std::lock_guard lock(mutex_);
  cluster_nodes_ = std::move(nodes);
  permits_all_paths_ = permits_all_paths;
}

bool FailureMonitor::LacksCurrentForest(NodeId node) const {
  const std::lock_guard lock(mutex_);
  return IsRecent(GetPeer(node).stale_forest_tick);
}

bool FailureMonitor::LacksPrimarySlot(NodeId node) const {
  const std::lock_guard lock(mutex_);
  return IsRecent(GetPeer(node).missing_slot_tick);
}

void FailureMonitor::ExpectReply(NodeId node) {
  const std::lock_guard lock(mutex_);
  if (node != self_) UsePeer(node).awaits_reply = true;
}

bool FailureMonitor::IsRelayed(NodeId node) const {
  const std::lock_guard lock(mutex_);
  return FindRelay(GetPeer(node)).has_value();
}

size_t FailureMonitor::CountRelayedPeers() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::count_if(
      peers_, [this](const auto& entry) { return FindRelay(entry.second).has_value(); });
}

void FailureMonitor::SetSenderState(wire::Message& message) const {
  message.set_boot_id(boot_id_);
  message.set_has_current_forest(has_current_forest_);
  message.set_lacks_primary_slot(lacks_primary_slot_);
  message.set_is_exiting(is_exiting_);
}

void FailureMonitor::SendMessage(Runtime& runtime, Address destination, wire::Message message) {
  std::optional<NodeId> relay;
  if (destination.node != self_ && destination.node < kFirstAliasId) {
    const std::lock_guard lock(mutex_);
    Peer& peer = UsePeer(destination.node);
    peer.awaits_reply |= message.request_id() != 0;
    relay = FindRelay(peer);
    SetSenderState(message);
  }
  SendThroughRelay(runtime, destination, relay, std::move(message));
}

std::optional<Address> FailureMonitor::ReceiveMessage(Runtime& runtime, Address last_hop,
                                                      wire::Message& message) {
  if (last_hop.node == self_ || last_hop.node >= kFirstAliasId) return last_hop;
  const Address destination = DecodeAddress(message.route().destination());
  const Address sender = message.has_route() ? DecodeAddress(message.route().source()) : last_hop;
  std::unique_lock lock(mutex_);
  UsePeer(last_hop.node).direct_message_tick = tick_;
  if (message.has_route() && destination.node != self_) {
    lock.unlock();
    runtime.Send(destination, std::move(message));
    return std::nullopt;
  }
  Peer& peer = UsePeer(sender.node);
  if (message.has_transfer_progress()) {
    // TCP delivers no more bytes without a round trip. The report has no state of the sender.
    if (!message.has_route() && !peer.relay && !peer.IsExiting()) {
      peer.silent_ticks = 0;
      peer.reply_tick = tick_;
    }
    return sender;
  }
  if (message.boot_id() != 0 && message.boot_id() != peer.boot_id) {
    // Delayed messages of a former process alternate with those of the current one.
    const bool is_new = std::ranges::count(peer.known_boot_ids, message.boot_id()) == 0;
    if (is_new) {
      std::shift_right(peer.known_boot_ids.begin(), peer.known_boot_ids.end(), 1);
      peer.known_boot_ids.front() = message.boot_id();
    }
    if (std::exchange(peer.boot_id, message.boot_id()) != 0) {
      if (is_new && !IsFailed(peer)) ++peer.failure_count;
      peer.silent_ticks = 0;
    }
  }
  if (message.is_exiting()) peer.exiting_boot_id = message.boot_id();
  if (peer.IsExiting() && !IsFailed(peer)) {
    ++peer.failure_count;
    peer.silent_ticks = failure_ticks_;
    peer.reply_tick = kNever;
  }
  // A node that has stopped receiving still sends the replies that it has held back.
  if (message.reply_to() != 0 && !IsFailed(peer)) {
    peer.awaits_reply = false;
    peer.silent_ticks = 0;
    peer.reply_tick = tick_;
  }
  // A message to an alias has no state of its sender.
  if (message.boot_id() != 0) {
    peer.stale_forest_tick = message.has_current_forest() ? kNever : tick_;
    peer.missing_slot_tick = message.lacks_primary_slot() ? tick_ : kNever;
  }
  message.clear_route();
  message.clear_boot_id();
  return sender;
}

FailureMonitor::Peer& FailureMonitor::UsePeer(NodeId node) {
  Peer& peer = peers_[node];
  peer.use_tick = tick_;
  return peer;
}

const FailureMonitor::Peer& FailureMonitor::GetPeer(NodeId node) const {
  static constexpr Peer kUnknownPeer;
  const auto entry = peers_.find(node);
  return entry == peers_.end() ? kUnknownPeer : entry->second;
}

bool FailureMonitor::IsRecent(int64_t tick) const {
  return tick_ - tick < kRecentTimeoutCount * failure_ticks_;
}

std::optional<NodeId> FailureMonitor::FindRelay(const Peer& peer) const {
  return peer.relay || !IsRecent(peer.request_tick) ? peer.relay : peer.requested_relay;
}

// The most recent round trips come first, since they are the likeliest to postdate the fault.
std::vector<NodeId> FailureMonitor::ListRelayCandidates() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, peer] : peers_) {
    if (IsRecent(peer.direct_message_tick) && !IsFailed(peer) && !peer.relay) nodes.push_back(node);
  }
  std::ranges::stable_sort(nodes, std::greater(), [this](NodeId node) {
    return std::pair(GetPeer(node).reply_tick, GetPeer(node).direct_message_tick);
  });
  return nodes;
}

NodeWatch::NodeWatch(FailureMonitor& monitor, NodeId node) : monitor_(monitor), node_(node) {
  if (node == monitor.self_) return;
  const std::lock_guard lock(monitor.mutex_);
  FailureMonitor::Peer& peer = monitor.UsePeer(node);
  ++peer.watch_count;
  initial_failure_count_ = peer.failure_count - (monitor.IsFailed(peer) ? 1 : 0);
  taken_failure_count_ = initial_failure_count_;
}

NodeWatch::NodeWatch(FailureMonitor& monitor, NodeId node, Runtime& runtime, Task on_failure)
    : NodeWatch(monitor, node) {
  ScheduleCheck(runtime, std::move(on_failure));
}

NodeWatch::~NodeWatch() {
  if (node_ == monitor_.self_) return;
  const std::lock_guard lock(monitor_.mutex_);
  --monitor_.UsePeer(node_).watch_count;
}

uint64_t NodeWatch::GetFailureCount() const {
  const std::lock_guard lock(monitor_.mutex_);
  return monitor_.GetPeer(node_).failure_count;
}

bool NodeWatch::TakeFailure() {
  const uint64_t failure_count = GetFailureCount();
  return std::exchange(taken_failure_count_, failure_count) != failure_count;
}

void NodeWatch::ScheduleCheck(Runtime& runtime, Task on_failure) {
  auto check = [this, &runtime, on_failure = std::move(on_failure)] {
    ScheduleCheck(runtime, on_failure);
    if (TakeFailure()) on_failure();
  };
  runtime.Schedule(monitor_.timeouts_.GetTickInterval(), lifetime_.Guard(std::move(check)));
}

}  // namespace spantree
