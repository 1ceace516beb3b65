#include "cluster/reconciler.h"

#include "io/logging.h"

namespace spantree {

void Reconciler::Reconcile(const wire::Placement& placement, const ConditionSource& get_condition) {
  wire::Placement next = placement;
  PlanReplicaSets(next, get_condition);
  if (next.SerializeAsString() == placement.SerializeAsString()) return;
  next.set_revision(placement.revision() + 1);
  LogInfo(rpc_.runtime(), "proposing revision {} of the cluster map", next.revision());
  log_.ProposePlacement(std::move(next));
}

}  // namespace spantree
