// The parts of the report protocol that both the services and the controller use.
#pragma once

#include "cluster/member/metrics.h"
#include "graph/slot.h"
#include "io/rpc.h"

namespace spantree {

using ReplicaReports = google::protobuf::RepeatedPtrField<wire::ReplicaReport>;

// Grows with the cluster, from 250 ms to 1 s.
Duration GetReportInterval(const wire::Placement& placement);

void AddResourceMetrics(google::protobuf::RepeatedPtrField<wire::Metric>& metrics,
                        const ResourceUsage& usage);

wire::Message MakeBootProbe();
void ReplyToBootProbe(Rpc& rpc, const Caller& caller, bool is_known_to_leader);

// `replicas` is in ascending order of slot. Returns null if it lacks `slot`.
const wire::ReplicaReport* FindReplicaReport(const ReplicaReports& replicas, Slot slot);

}  // namespace spantree
