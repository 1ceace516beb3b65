// What the reports say about the whole cluster, and the status that an operator gets from that, as
// pure functions.
#pragma once

#include "cluster/control/report_table.h"

namespace spantree {

struct ReplicaSetId {
  ServiceKind service;
  Slot slot;  // Slot() for the forest.
};

// "the forest" or "slot INDEX".
std::string DescribeSet(ReplicaSetId set);

struct HealthSummary {
  std::vector<ReplicaSetId> unserved_sets;
  bool awaits_first_report = false;  // Of a replica whose set has no serving one so far.
  bool is_healthy = true;            // Apart from the log.
  std::string wait_reason;           // Of the first unserved set for which a replica reports one.
  std::optional<NodeId> coordinator;
  // Of each service that is assigned replicas: whether all of them serve.
  std::map<Address, bool> is_serving;
  std::vector<std::string> problems;  // With their remedies. Begins with those of `unserved_sets`.
};

HealthSummary SummarizeHealth(const ControlContext& context, const ReportTable& reports);

// `own_status` is that of this node's log service.
wire::StatusReply MakeStatusReply(const ControlContext& context, const ReportTable& reports,
                                  const HealthSummary& health, const wire::StatusRequest& request,
                                  const wire::StatusReply::Service& own_status);

}  // namespace spantree
