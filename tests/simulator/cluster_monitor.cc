#include "simulator/cluster_monitor.h"

#include <fmt/ranges.h>

namespace spantree::sim {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(300);

}  // namespace

std::string ClusterMonitor::GetServiceState(NodeId node, std::string_view role) const {
  for (const ServiceStatus& service : status_.services) {
    if (service.node == node && service.role == role) return service.state;
  }
  return {};
}

NodeId ClusterMonitor::DrawTarget() const {
  const NodeId any_node = cluster_.DrawNode();
  return cluster_.random().DrawElement(
      {status_.leader, status_.coordinator.value_or(any_node), any_node, any_node});
}

std::string ClusterMonitor::DescribeStatus() const {
  const LogBounds& bounds = status_.bounds;
  std::string text = fmt::format(
      "status at time_us={}: leader={} is_available={} is_healthy={} truncated_version={} "
      "last_epoch_version={} last_version={}",
      status_time_.count(), status_.leader, status_.is_available, status_.is_healthy,
      bounds.truncated_version, bounds.last_epoch_version, bounds.last_version);
  for (const ServiceStatus& service : status_.services) {
    text += fmt::format("\n  node {} {}: {} {}", service.node, service.role, service.state,
                        service.metrics);
  }
  return text;
}

void ClusterMonitor::PollStatus() {
  if (is_stopped_) return;
  const Duration request_time = cluster_.world().GetTime();
  client_.GetStatus(cluster_.DrawNode(), [this, request_time](Result<ClusterStatus> status) {
    if (!status || request_time < status_time_) return;
    if (status->leader != status_.leader) ++cluster_.counters()["status.leader_changed"];
    if (status_.coordinator && status->coordinator != status_.coordinator) {
      ++cluster_.counters()["status.coordinator_changed"];
    }
    status_ = std::move(*status);
    status_time_ = request_time;
    for (const ServiceStatus& service : status_.services) CountMetrics(service);
  });
  cluster_.world().Schedule(kPollInterval, [this] { PollStatus(); });
}

void ClusterMonitor::CountMetrics(const ServiceStatus& service) {
  Counters& previous_values = previous_metrics_[{service.node, service.role}];
  for (const auto& [name, value] : service.metrics) {
    if (!name.ends_with("_total")) continue;
    const uint64_t previous_value = std::exchange(previous_values[name], value);
    if (value == previous_value) continue;
    // A restart resets a counter.
    cluster_.counters()[service.role + "." + name] +=
        value > previous_value ? value - previous_value : value;
  }
}

}  // namespace spantree::sim
