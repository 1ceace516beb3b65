// What the reports say about the whole cluster, and the status that an operator gets from that, as
// pure functions.
#pragma once

#include "cluster/control/log_contact_table.h"
#include "cluster/control/problem_list.h"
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
  std::string wait_reason;           // Of the first unserved set for which a replica reports one.
  std::optional<NodeId> coordinator;
  // Of each service that is assigned replicas: whether all of them serve.
  std::map<Address, bool> is_serving;
  std::set<NodeId> unreachable_nodes;  // Those that `problems` names as such, or as superseded.
  // Its outages are those of `unserved_sets`. MakeStatusReply adds the problems of the log.
  ProblemList problems;
};

HealthSummary SummarizeHealth(const ControlContext& context, const ReportTable& reports,
                              const LogContactTable& log_contacts);

// Adds the problems that a round of probes has found, and that the reports do not show yet.
// `probes` is as for ControlProtocol::HandleStatusRequest.
void AddProbeProblems(const ControlContext& context, const HealthSummary& health,
                      const std::optional<wire::HealthReply>& probes, ProblemList& problems);

// `problems` includes those of `health`. `own_status` is that of this node's log service.
wire::StatusReply MakeStatusReply(const ControlContext& context, const ReportTable& reports,
                                  const HealthSummary& health, ProblemList problems,
                                  const wire::StatusRequest& request,
                                  const wire::StatusReply::Service& own_status);

}  // namespace spantree
