// The forest replicas that get the updates' chunks ahead of their reads. Each read renews a
// subscription, and a follower passes the renewals on to the leader. Single-threaded.
#pragma once

#include <map>

#include "io/runtime.h"

namespace spantree {

class SubscriberTable {
 public:
  void RenewSubscription(const wire::Subscription& subscription, TimePoint now);
  // Adds to `message` the subscriptions that have been renewed since the last call.
  void TakeRenewals(wire::LogMessage& message);
  // Returns the subscribers' gateways, whose threads run no long computation.
  wire::RelayGroup MakeGroup(TimePoint now);
  bool IsAnyBehind(TimePoint now);
  // Returns the subscribers in the streams that have not read `version`.
  std::vector<NodeId> ListSubscribersBefore(uint64_t version, TimePoint now);

 private:
  struct Subscriber {
    wire::Subscription subscription;
    TimePoint renewal_time;
    bool is_reported = false;
  };

  void RemoveExpired(TimePoint now);

  std::map<NodeId, Subscriber> subscribers_;
};

}  // namespace spantree
