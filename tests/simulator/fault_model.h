// Limits the faults that destroy synced data to those that the promises cover.
//
// A directory is damaged once it is emptied or rolled back, has a flipped bit, or caches data whose
// sync failed. Between two recoveries the following may be damaged:
//   - the log directories of a minority of the log members,
//   - the shard directories of fewer nodes than the smallest replica set of a slot has,
//   - all forest directories.
// A recovery is complete when the cluster is healthy and has truncated its log beyond the last
// damage: every replica then has a newer durable checkpoint.
#pragma once

#include <set>

#include "simulator/cluster_monitor.h"

namespace spantree::sim {

class FaultModel {
 public:
  FaultModel(CheckedClient& client, const ClusterMonitor& monitor)
      : client_(client), monitor_(monitor) {}

  // Returns false if the directories of `services` on `node` must not be damaged now. Otherwise
  // call EndDamage once the node has restarted, and so has had a chance to detect the damage.
  bool TryBeginDamage(NodeId node, std::span<const ServiceKind> services);
  void EndDamage();

 private:
  size_t GetMaxDamagedNodeCount(ServiceKind service) const;
  bool HasRecovered() const;

  CheckedClient& client_;
  const ClusterMonitor& monitor_;
  const ClusterConfig initial_config_ = client_.cluster().config();
  std::map<ServiceKind, std::set<NodeId>> damaged_nodes_;
  size_t active_damage_count_ = 0;
  Version last_damage_version_;
  Duration last_damage_time_{};
};

}  // namespace spantree::sim
