// Commits the delta of a bulk run once staged replicas cover every slot.
//
// Every forest replica has one as soon as it has built the run's forest. They start in takeover
// order. Competing deltas are harmless: the log commits one per epoch.
#pragma once

#include "cluster/topology/service_context.h"
#include "rpc/scatter_gather.h"

namespace spantree {

// It repeats the commit until it is destroyed, since only the log's next delta ends the run.
class BulkCommitter {
 public:
  BulkCommitter(ServiceContext& service, wire::StagingRequest request, DeltaRecord delta);

  Version version() const { return delta_.version; }

 private:
  void SendDueRequests();
  void SendRequests();
  void HandleReply(const Result<wire::Message>& reply);
  void CommitDelta();

  ServiceContext& service_;
  const wire::StagingRequest request_;
  const DeltaRecord delta_;
  std::optional<ScatterGather> staged_slots_;  // Absent before this replica's turn.
  Lifetime lifetime_;
};

}  // namespace spantree
