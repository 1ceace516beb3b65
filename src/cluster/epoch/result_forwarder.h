// Sends a cell's results to the coordinators that asked for them. A message has the slots that were
// covered since the previous message to that coordinator.
#pragma once

#include <map>

#include "cluster/epoch/attempt.h"
#include "cluster/member/member.h"
#include "rpc/critical_path.h"

namespace spantree {

class ResultForwarder {
 public:
  explicit ResultForwarder(Member& member) : member_(member) {}

  // Returns false if `coordinator` has asked for a later epoch. With `resends_results`, it gets the
  // results on `base_epoch` again.
  bool AddSubscriber(NodeId coordinator, Epoch base_epoch, bool resends_results);
  // `coordinator` is a subscriber, and gets the results of request.missing_slots() again.
  void RewindSubscriber(NodeId coordinator, const wire::EpochRequest& request,
                        const Attempt& attempt);
  // For a new attempt.
  void RewindAllSubscribers();
  // `path` leads to the last result.
  void ForwardResults(const Attempt& attempt, CriticalPath path);

  void FillReport(wire::ServiceReport& report) const;

 private:
  struct Subscriber {
    Epoch base_epoch;
    size_t sent_slot_count = 0;
  };

  Member& member_;
  std::map<NodeId, Subscriber> subscribers_;
  Duration forward_duration_{};
  uint64_t message_count_ = 0;
  uint64_t byte_count_ = 0;
};

}  // namespace spantree
