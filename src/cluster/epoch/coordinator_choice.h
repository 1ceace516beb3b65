// Whether this node starts epochs. The coordinator is the first available node of the takeover
// order. There is no election: the log commits one delta per base epoch, so two coordinators cost
// duplicate work and nothing else.
//
// A node therefore continues until it sees a request of a node that precedes it, or that has a
// newer cluster map. The jobs overlap for an epoch, and no epoch waits for the change.
#pragma once

#include "cluster/epoch/epoch_context.h"

namespace spantree {

class CoordinatorChoice {
 public:
  explicit CoordinatorChoice(const EpochContext& context) : context_(context) {}

  // Call it while `update_count` updates wait for an attempt of this node on `base_epoch`.
  bool ShouldStartAttempt(Epoch base_epoch, uint64_t update_count);
  // Call it while none do.
  void StopWaiting() { wait_.reset(); }
  TimePoint GetDeadline() const { return wait_ ? wait_->check_time : TimePoint::max(); }
  void HandleRequest(NodeId coordinator, const wire::EpochRequest& request);

  // The nodes whose failure this node must notice: its predecessors, back to the second available
  // one. So each node has two watchers, however many replicas there are.
  std::vector<NodeId> ListWatchedNodes() const;
  void FillReport(wire::ServiceReport& report) const;

 private:
  struct Wait {
    Epoch base_epoch;
    TimePoint start_time;
    TimePoint check_time;
    uint64_t update_count = 0;
  };

  const EpochContext& context_;
  bool is_active_ = false;
  uint64_t max_map_revision_ = 0;  // Of all requests.
  std::optional<Wait> wait_;
  uint64_t handover_count_ = 0;
  uint64_t failure_takeover_count_ = 0;
  uint64_t stall_takeover_count_ = 0;
};

}  // namespace spantree
