// Limits the faults that destroy synced data to those that the promises cover.
//
// A directory is damaged once it is emptied or rolled back, has a flipped bit, or caches data whose
// sync failed. Between two recoveries the following may be damaged:
//   - the log directories of a minority of the current voters, and of all other nodes,
//   - the gateway directories of all nodes but one; with automatic roles, one or two old copies,
//   - the shard directories of fewer nodes than the smallest replica set of a slot has,
//   - all forest directories.
// A recovery is complete when the cluster is healthy and has truncated its log beyond the last
// damage: every replica then has a newer durable checkpoint.
#pragma once

#include <set>

#include "simulator/cluster_monitor.h"

namespace spantree::sim {

// Returns nullopt if a node would join as an empty one with `image`.
std::optional<wire::Placement> ReadStoredMap(const DiskImage& image);
// During a member change, true only if it holds for every intermediate list. False if `nodes` has
// more members than the list tolerates lost disks.
bool IsMinorityOfVoters(const std::set<NodeId>& nodes, const wire::LogMembers& members);
// True if the census of `old_map` allows for `old_copy_count` old copies, besides the disks of the
// nodes that have been removed without storing that.
bool IsOldCopyCountCovered(SimulatedCluster& cluster, const wire::Placement& old_map,
                           size_t old_copy_count);

class FaultModel {
 public:
  FaultModel(CheckedClient& client, const ClusterMonitor& monitor)
      : client_(client), monitor_(monitor) {}

  // Returns false if the directories of `services` on `node` must not be damaged now. Otherwise
  // call EndDamage once the node has restarted, and so has had a chance to detect the damage.
  bool TryBeginDamage(NodeId node, std::span<const ServiceKind> services);
  // The same for damage that a running node does not notice, so that it can become a voter.
  bool TryBeginLatentDamage(NodeId node, std::span<const ServiceKind> services);
  // The same for directories that are taken from `image`.
  bool TryBeginRollback(NodeId node, std::span<const ServiceKind> services, const DiskImage& image);
  void EndDamage();

 private:
  // Since the last recovery.
  struct Damage {
    std::map<ServiceKind, std::set<NodeId>> nodes;
    bool has_latent_log_damage = false;
    std::map<NodeId, wire::Placement> old_maps;  // Of the nodes that run from old copies.
  };

  // Returns the damage so far, plus that of `services` on `node`.
  Damage ExtendDamage(NodeId node, std::span<const ServiceKind> services);
  bool TryAcceptDamage(Damage damage);
  bool IsLogDamageCovered(const std::set<NodeId>& nodes, bool is_latent) const;
  size_t GetMaxDamagedShardCount() const;
  bool HasInformedNode(const wire::Placement& old_map, const std::set<NodeId>& damaged_nodes) const;
  bool HasRecovered() const;

  CheckedClient& client_;
  const ClusterMonitor& monitor_;
  SimulatedCluster& cluster_ = client_.cluster();
  Damage damage_;
  size_t active_damage_count_ = 0;
  Version last_damage_version_;
  Duration last_damage_time_{};
};

}  // namespace spantree::sim
