// On the first seed: the nodes that wait for a new cluster, and the conditions for founding it.
#pragma once

#include <map>

#include "cluster/control/join_protocol.h"

namespace spantree {

// The high half of a cluster id is the id of the request that founded the cluster, so every member
// recognizes a retry of that request. The low half is random, so no two foundings share an id.
// Returns `cluster_id` if `request_id` founded it, and otherwise CLUSTER_EXISTS.
Result<uint64_t> CheckFoundingRequestId(uint64_t cluster_id, uint32_t request_id);

class FounderTable {
 public:
  FounderTable(Runtime& runtime, wire::FoundingPlan plan, Duration founding_delay)
      : runtime_(runtime), plan_(std::move(plan)), founding_delay_(founding_delay) {}

  // True if the table has this boot of the sender of `request`, at the same address.
  bool HasFounder(const wire::JoinRequest& request) const;
  // Adds or renews the sender, whose address the caller has verified.
  void AddFounder(const wire::JoinRequest& request);
  void RemoveExpiredFounders();
  // Returns null if no founder has `boot_nonce`.
  const wire::PeerAddress* FindAddress(uint64_t boot_nonce) const;

  // Fails if a founder has evidence of a cluster: with CLUSTER_EXISTS once it has repeated the
  // evidence after the first call with `request_id`, since it may have been emptied just before.
  std::optional<Error> CheckClusterEvidence(uint32_t request_id);
  // Fails with UNAVAILABLE while nodes are missing or the founding delay runs.
  std::optional<Error> CheckFounderCount() const;
  // Fails with INVALID_ARGUMENT if the founders lack a role.
  Result<wire::Placement> CreatePlacement(uint32_t request_id) const;

 private:
  struct Founder {
    wire::JoinRequest request;
    TimePoint request_time;
  };

  Runtime& runtime_;
  const wire::FoundingPlan plan_;
  const Duration founding_delay_;
  std::map<AddressKey, Founder> founders_;
  TimePoint last_arrival_time_;
  std::map<uint32_t, TimePoint> first_refusal_times_;  // By request id.
};

}  // namespace spantree
