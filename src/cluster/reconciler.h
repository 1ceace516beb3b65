// Proposes the next cluster map on the log leader.
#pragma once

#include "cluster/placement.h"
#include "log/log_service.h"

namespace spantree {

class Reconciler {
 public:
  Reconciler(Rpc& rpc, LogService& log) : rpc_(rpc), log_(log) {}

  // Call it periodically on the serving leader. `placement` is the committed one.
  void Reconcile(const wire::Placement& placement, const ConditionSource& get_condition);

 private:
  Rpc& rpc_;
  LogService& log_;
};

}  // namespace spantree
