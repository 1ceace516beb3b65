// Asks nodes whether they run and have caught up now. A report can be seconds old, and an operator
// who stops or empties the next node on that basis can destroy the last copy of a slot.
#pragma once

#include <map>
#include <set>

#include "io/rpc.h"

namespace spantree {

struct ProbeTargets {
  std::set<Address> services;                      // Gateways and log services, probed directly.
  std::map<NodeId, std::set<NodeId>> hub_clients;  // Nodes whose gateways their hub probes.
};

using ProbeCallback = std::function<void(const wire::HealthReply&)>;

// Calls `callback` once every target has answered or timed out.
void ProbeHealth(Rpc& rpc, const ProbeTargets& targets, ProbeCallback callback);

// Runs one round of probes at a time, which all requests that arrived before its start share.
class HealthProber {
 public:
  HealthProber(Rpc& rpc, std::function<ProbeTargets()> get_targets)
      : rpc_(rpc), get_targets_(std::move(get_targets)) {}

  // Callbacks run in the order of these calls.
  void RequestRound(ProbeCallback callback);

 private:
  void StartRound();

  Rpc& rpc_;
  const std::function<ProbeTargets()> get_targets_;
  std::vector<ProbeCallback> waiting_callbacks_;
  bool is_probing_ = false;
};

}  // namespace spantree
