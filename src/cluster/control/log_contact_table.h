// On the log leader: when each node with the log role last responded. Such a node may send no
// reports, and a learner is not an active member, so the leader probes them.
#pragma once

#include "cluster/control/control_context.h"
#include "cluster/control/outage_table.h"
#include "cluster/topology/roles.h"

namespace spantree {

class LogContactTable {
 public:
  LogContactTable(ControlContext& context, const OutageTable& outages)
      : context_(context), outages_(outages) {}

  void StartTerm() { contacts_.clear(); }
  // Call it once per report interval.
  void ProbeNodes(const wire::Placement& placement);
  void RecordContact(NodeId node, bool is_responding);
  // Excludes `duration` from the time since each node last responded.
  void ShortenOutages(Duration duration);

  // Returns nullopt for a node that is not probed.
  std::optional<NodeHealth> FindHealth(NodeId node) const;
  std::vector<NodeId> ListRespondingNodes() const;
  OutageTable::Outages ListOutages() const;

 private:
  struct Contact {
    TimePoint time;                     // Of the last reply to any leader, or of the first probe.
    std::optional<bool> is_responding;  // Absent until the first probe of this term is complete.
  };

  ControlContext& context_;
  const OutageTable& outages_;
  std::map<NodeId, Contact> contacts_;
};

}  // namespace spantree
