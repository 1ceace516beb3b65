#include "log/subscriber_table.h"

#include "log/payload_relay.h"

namespace spantree {
namespace {

constexpr Duration kSubscriptionTimeout = std::chrono::seconds(1);
// With fewer relays than this, the subscribers that an epoch waits for relay too.
constexpr size_t kMinRelayCount = 8;

}  // namespace

void SubscriberTable::RenewSubscription(const wire::Subscription& subscription, TimePoint now) {
  if (subscribers_.insert_or_assign(subscription.node(), Subscriber{subscription, now}).second) {
    RemoveExpired(now);
  }
}

void SubscriberTable::RemoveExpired(TimePoint now) {
  std::erase_if(subscribers_, [=](const auto& entry) {
    return now - entry.second.renewal_time >= kSubscriptionTimeout;
  });
}

void SubscriberTable::TakeRenewals(wire::LogMessage& message) {
  for (auto& [node, subscriber] : subscribers_) {
    if (std::exchange(subscriber.is_reported, true)) continue;
    *message.add_subscriptions() = subscriber.subscription;
  }
}

bool SubscriberTable::IsAnyBehind(TimePoint now) {
  RemoveExpired(now);
  return std::ranges::any_of(
      subscribers_, [](const auto& entry) { return entry.second.subscription.is_behind(); });
}

std::vector<NodeId> SubscriberTable::ListSubscribersBefore(uint64_t version, TimePoint now) {
  RemoveExpired(now);
  std::vector<NodeId> nodes;
  for (const auto& [node, subscriber] : subscribers_) {
    const wire::Subscription& subscription = subscriber.subscription;
    if (!subscription.is_behind() && subscription.version() < version) nodes.push_back(node);
  }
  return nodes;
}

wire::RelayGroup SubscriberTable::MakeGroup(TimePoint now) {
  RemoveExpired(now);
  std::vector<NodeId> nodes;
  for (const auto& [node, subscriber] : subscribers_) {
    if (!subscriber.subscription.is_behind()) nodes.push_back(node);
  }
  const auto busy_nodes = std::ranges::stable_partition(
      nodes, [this](NodeId node) { return !subscribers_.at(node).subscription.is_busy(); });
  const size_t relay_count =
      std::max(nodes.size() - busy_nodes.size(), std::min(nodes.size(), kMinRelayCount));
  return MakeRelayGroup(ServiceKind::kGateway, nodes, relay_count);
}

}  // namespace spantree
