#include "cluster/member/reports.h"

#include <algorithm>

namespace spantree {

using std::chrono_literals::operator""ms;

Duration GetReportInterval(const wire::Placement& placement) {
  const int node_count = placement.nodes_size();
  return std::clamp<Duration>(2ms * node_count, std::clamp(8ms * node_count, 250ms, 500ms), 1000ms);
}

void AddResourceMetrics(google::protobuf::RepeatedPtrField<wire::Metric>& metrics,
                        const ResourceUsage& usage) {
  AddMetric(metrics, "process_cpu_microseconds_total", usage.process_cpu_time.count());
  AddMetric(metrics, "peak_resident_bytes", usage.peak_resident_bytes);
  AddMetric(metrics, "recent_peers", usage.recent_peer_count);
  AddMetric(metrics, "network_sent_bytes_total", usage.network.sent_bytes);
  AddMetric(metrics, "network_received_bytes_total", usage.network.received_bytes);
  AddMetric(metrics, "network_sent_messages_total", usage.network.sent_messages);
}

wire::Message MakeBootProbe() {
  wire::Message probe;
  probe.mutable_cluster()->mutable_boot_probe();
  return probe;
}

void ReplyToBootProbe(Rpc& rpc, const Caller& caller, bool is_known_to_leader) {
  if (is_known_to_leader) return rpc.Reply(caller, {});
  rpc.ReplyWithError(caller, {wire::UNAVAILABLE, "the service is starting"});
}

const wire::ReplicaReport* FindReplicaReport(const ReplicaReports& replicas, Slot slot) {
  const auto found =
      std::partition_point(replicas.begin(), replicas.end(),
                           [slot](const auto& each) { return Slot(each.slot()) < slot; });
  return found != replicas.end() && Slot(found->slot()) == slot ? &*found : nullptr;
}

}  // namespace spantree
