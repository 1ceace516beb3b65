// The shard nodes that have polled a cell during its current or its previous attempt. The cell
// involves only those in exchanges that wait for every participant.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "graph/slot.h"
#include "io/runtime.h"

namespace spantree {

class RecentPollers {
 public:
  void RecordPoll(NodeId node, const wire::WorkRequest& request) {
    Poller& poller = pollers_[node];
    poller.has_polled = true;
    poller.is_busy = false;
    poller.primary_slots.clear();
    poller.slots_without_primary.clear();
    for (const wire::WorkRequest::Slot& replica : request.slots()) {
      if (!replica.is_secondary()) poller.primary_slots.emplace_back(replica.slot());
      if (replica.lacks_primary()) poller.slots_without_primary.emplace_back(replica.slot());
    }
  }

  // Returns the slots of which `node` was the primary.
  std::vector<Slot> RemoveNode(NodeId node) {
    const auto entry = pollers_.extract(node);
    return entry ? std::move(entry.mapped().primary_slots) : std::vector<Slot>();
  }

  // Until its next poll, `node` has work that the next attempt does not need.
  void MarkBusy(NodeId node) {
    if (pollers_.contains(node)) pollers_.at(node).is_busy = true;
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

  std::vector<Slot> ListSlotsWithoutPrimary() const {
    std::vector<Slot> slots;
    for (const auto& [node, poller] : pollers_) {
      std::ranges::copy(poller.slots_without_primary, std::back_inserter(slots));
    }
    return slots;
  }

  // Omits the busy nodes, for which all others would wait, unless they are more than a quarter.
  std::map<Slot, NodeId> ListPrimaries() const {
    const size_t busy_count =
        std::ranges::count_if(pollers_, [](const auto& entry) { return entry.second.is_busy; });
    std::map<Slot, NodeId> primaries;
    for (const auto& [node, poller] : pollers_) {
      if (poller.is_busy && 4 * busy_count <= pollers_.size()) continue;
      for (const Slot slot : poller.primary_slots) primaries[slot] = node;
    }
    return primaries;
  }

 private:
  struct Poller {
    bool has_polled = false;  // During the current attempt.
    bool is_busy = false;
    std::vector<Slot> primary_slots;
    std::vector<Slot> slots_without_primary;
  };

  std::map<NodeId, Poller> pollers_;
};

}  // namespace spantree
