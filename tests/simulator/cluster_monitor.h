// Polls the cluster status at random nodes, as an operator's monitoring would.
#pragma once

#include "simulator/checked_client.h"

namespace spantree::sim {

class ClusterMonitor {
 public:
  explicit ClusterMonitor(CheckedClient& client) : client_(client), cluster_(client.cluster()) {}

  void Start() { PollStatus(); }
  void Stop() { is_stopped_ = true; }

  // The response to the latest successful request, and when that request was sent.
  const ClusterStatus& status() const { return status_; }
  Duration status_time() const { return status_time_; }
  // True if a request sent after `time` has found the cluster healthy, and no later one has not.
  bool IsHealthyAfter(Duration time) const { return status_time_ > time && status_.is_healthy; }
  // Empty if the status does not list that service.
  std::string GetServiceState(NodeId node, std::string_view role) const;
  // One line per service, for error messages.
  // Often the leader or the coordinator.
  NodeId DrawTarget() const;
  std::string DescribeStatus() const;

 private:
  void PollStatus();
  void CountMetrics(const ServiceStatus& service);

  CheckedClient& client_;
  SimulatedCluster& cluster_;
  bool is_stopped_ = false;
  ClusterStatus status_;
  Duration status_time_{};
  std::map<std::pair<NodeId, std::string>, Counters> previous_metrics_;  // By node and role.
};

}  // namespace spantree::sim
