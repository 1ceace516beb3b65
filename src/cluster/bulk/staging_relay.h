// In a large cluster, passes the staging requests of a bulk run on to the shard nodes that use this
// forest replica, and answers with what they have staged so far.
#pragma once

#include <map>

#include "cluster/member/member.h"

namespace spantree {

// The services to which `member`, a forest replica, sends its staging requests.
std::vector<Address> ListStagingTargets(const Member& member);

class StagingRelay {
 public:
  explicit StagingRelay(Member& member)
      : member_(member), next_request_time_(member.runtime().GetTime()) {}

  void RecordShardRequest(NodeId node) { request_times_[node] = member_.runtime().GetTime(); }
  void HandleRequest(const Caller& caller, const wire::StagingRequest& request);

 private:
  void ForwardRequest();

  Member& member_;
  std::map<NodeId, TimePoint> request_times_;  // Of each shard node's last request.
  wire::StagingRequest request_;               // With the highest version of the current run.
  std::map<Slot, uint64_t> staged_versions_;   // In that run: the highest of each slot's replicas.
  TimePoint next_request_time_;
  Lifetime lifetime_;
};

}  // namespace spantree
