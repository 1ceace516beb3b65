// On the log leader: the other generations that run at this cluster's addresses, or list them. That
// happens if `spantree recover` has omitted nodes that were only cut off.
//
// The earlier generation then stores the contact in its map, and refuses writes. The later one only
// reports it. A copy at other addresses is in neither map, so it has no effect.
#pragma once

#include <map>

#include "cluster/control/control_context.h"

namespace spantree {

class GenerationTable {
 public:
  // A report counts until `expiry_time`.
  void AddReport(const wire::ServiceReport& report, TimePoint expiry_time);
  // Updates Placement::recovered_nodes. An entry stays until its node is removed or is reachable in
  // this generation, so neither an election nor another partition ends the refusal of writes.
  void UpdateMap(wire::Placement& placement, const std::function<bool(NodeId)>& is_reachable,
                 TimePoint now) const;
  // Names a generation that has a leader and lists a node of this one, with the remedy.
  std::optional<std::string> DescribeCompetingGeneration(TimePoint now) const;

 private:
  struct Contact {
    NodeId node = 0;
    uint64_t generation_id = 0;
    TimePoint expiry_time = TimePoint::min();
  };

  std::map<NodeId, Contact> successor_contacts_;
  Contact competing_contact_;
};

}  // namespace spantree
