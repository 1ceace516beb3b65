// An operator who adds, drains and removes nodes and sets their roles at random times, without
// waiting for earlier changes or for faults to end. The cluster must refuse what is unsafe.
#pragma once

#include "simulator/cluster_monitor.h"

namespace spantree::sim {

class Resizer {
 public:
  // `on_new_machine` gets the id of each node that is started.
  Resizer(SimulatedCluster& cluster, const ClusterMonitor& monitor,
          std::function<void(NodeId)> on_new_machine)
      : cluster_(cluster), monitor_(monitor), on_new_machine_(std::move(on_new_machine)) {}

  void Start();
  void Stop() { is_stopped_ = true; }
  bool IsIdle() const { return open_request_count_ == 0 && !cluster_.IsNodeJoining(); }

 private:
  void ScheduleNextChange();
  std::optional<NodeRoles> DrawFixedRoles();
  void AddNode();
  void ChangeNodes(wire::AdminRequest::Action action);

  SimulatedCluster& cluster_;
  Random& random_ = cluster_.random();
  const ClusterMonitor& monitor_;
  const std::function<void(NodeId)> on_new_machine_;
  Duration max_interval_{};
  double addition_probability_ = 0;
  double fixed_roles_probability_ = 0;
  size_t open_request_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace spantree::sim
