// The largest loads that nodes have served, by memory limit. The log leader keeps them after such a
// node has failed or has been drained, which is when an equal node must take its replicas.
#pragma once

#include <map>
#include <span>

#include "cluster/topology/placement.h"
#include "wire/cluster.pb.h"

namespace spantree {

// The replicas that a node serves, with the estimates of ReplicaReport::memory_bytes.
struct NodeLoad {
  uint64_t limit_bytes = 0;
  uint64_t forest_bytes = 0;  // 0 without a forest replica.
  uint64_t slot_bytes = 0;    // Of all slots.
  int slot_count = 0;
};

class CapacityTable {
 public:
  // `loads` has the current load of each node. Forgets the loads that the graph has outgrown.
  void RecordLoads(std::span<const NodeLoad> loads);
  ProvenCapacity GetCapacity(uint64_t limit_bytes) const;

  // The leader sends the table to the other log members, so that its successor has it.
  void FillNotice(wire::OutageNotice& notice);
  // Takes effect in the next RecordLoads, which compares the entries with the graph's size.
  void HandleNotice(const wire::OutageNotice& notice);
  // Adds the entries of the last sent or received notice, for a restart of all log members. The
  // sizes are rounded down by less than 0.2%, so that few updates of the graph change them.
  void FillStoredNotice(wire::OutageNotice& notice) const;
  // The notices have ended, so no node lacks memory and nothing needs to be stored.
  void ExpireNotice() { notice_sizes_.clear(); }

 private:
  struct LoadKey {
    uint64_t limit_bytes;
    bool has_forest;
    int slot_count;
    auto operator<=>(const LoadKey&) const = default;
  };
  struct GraphSize {
    uint64_t forest_bytes = 0;
    uint64_t mean_slot_bytes = 0;
  };

  static void AddServedLoad(const LoadKey& key, const GraphSize& size, wire::OutageNotice& notice);

  std::map<LoadKey, GraphSize> notice_sizes_;      // As in the last sent or received notice.
  std::map<LoadKey, GraphSize> served_sizes_;      // When a node last served that load.
  std::map<uint64_t, ProvenCapacity> capacities_;  // By limit_bytes; includes the lower limits.
};

}  // namespace spantree
