// The shard nodes that have polled a cell during its current or its previous attempt. The cell
// involves only those in exchanges that wait for every participant.
#pragma once

#include <map>
#include <vector>

#include "graph/ids.h"
#include "io/runtime.h"

namespace spantree {

class RecentPollers {
 public:
  void RecordPoll(NodeId node, const wire::WorkRequest& request) {
    Poller& poller = pollers_[node];
    poller.has_polled = true;
    poller.primary_slots.clear();
    for (const wire::WorkRequest::Slot& replica : request.slots()) {
      if (!replica.is_secondary()) poller.primary_slots.push_back(replica.slot());
    }
  }

  void StartAttempt() {
    std::erase_if(pollers_, [](const auto& entry) { return !entry.second.has_polled; });
    for (auto& [node, poller] : pollers_) poller.has_polled = false;
  }

  std::vector<NodeId> ListNodes() const {
    std::vector<NodeId> nodes;
    nodes.reserve(pollers_.size());
    for (const auto& [node, poller] : pollers_) nodes.push_back(node);
    return nodes;
  }

  std::map<Slot, NodeId> ListPrimaries() const {
    std::map<Slot, NodeId> primaries;
    for (const auto& [node, poller] : pollers_) {
      for (const Slot slot : poller.primary_slots) primaries[slot] = node;
    }
    return primaries;
  }

 private:
  struct Poller {
    bool has_polled = false;  // During the current attempt.
    std::vector<Slot> primary_slots;
  };

  std::map<NodeId, Poller> pollers_;
};

}  // namespace spantree
