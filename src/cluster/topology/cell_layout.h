// What each forest replica does besides following the log, as a pure function of the cluster map
// and of the slow nodes. It is a preference and not a rule: any replica serves the shards that poll
// it, and any replica can take over as the coordinator.
//
// Jobs follow the order of the forest's home nodes. A spare replica takes the job of a home node
// that has been dropped, so one failure moves only one cell's shards. It also takes that of a slow
// node. Without a spare the other cells share that node's shards.
#pragma once

#include <set>
#include <vector>

#include "cluster/topology/config.h"
#include "rpc/tree_position.h"
#include "wire/placement.pb.h"

namespace spantree {

// A hub is a node with a log or forest replica.
bool IsHub(const wire::Placement& placement, NodeId node);
// Of the routing tree. The log takes all nodes as its children while they fit its fan-out, and
// otherwise the hubs, which are then the parents of their cells' nodes.
int GetTreeDepth(const wire::Placement& placement, const ClusterOptions& options);
bool IsChildOfLog(const wire::Placement& placement, const ClusterOptions& options, NodeId node);
size_t CountCells(const wire::Placement& placement, const ClusterOptions& options);
// The cells and the candidates without shards, which are the first of the forest's home nodes.
size_t CountEpochJobs(const wire::Placement& placement, const ClusterOptions& options);
// Below this many forest replicas, shard nodes substitute. They then slow every epoch, so they do
// not while a read replica remains.
size_t CountRequiredForests(const wire::Placement& placement, const ClusterOptions& options);

class CellLayout {
 public:
  CellLayout(const wire::Placement& placement, const ClusterOptions& options, NodeId self,
             const std::set<NodeId>& slow_nodes = {});

  const TreePosition& tree_position() const { return tree_position_; }
  size_t cell_count() const { return cells_.size(); }
  bool IsCell(NodeId node) const;

  // All forest replicas, with the candidates first. The coordinator is a candidate unless all of
  // them have failed. They are the cells, or, where there are enough replicas, some without shards.
  const std::vector<NodeId>& takeover_order() const { return takeover_order_; }
  bool IsCandidate(NodeId node) const;
  // Whether epochs may wait for `node`. Reads avoid such replicas.
  bool HasEpochJob(NodeId node) const { return IsCell(node) || IsCandidate(node); }

  // All forest replicas in the order in which this node uses them: its home cell, the other cells,
  // then the rest. In a large cluster the rest comes after three cells.
  const std::vector<NodeId>& preferred_forests() const { return preferred_forests_; }
  // The index of this node among the shard nodes, or its id if it is none.
  size_t shard_rank() const { return shard_rank_; }

 private:
  size_t shard_rank_;
  std::vector<NodeId> cells_;
  std::vector<NodeId> takeover_order_;
  size_t candidate_count_ = 0;
  std::vector<NodeId> preferred_forests_;
  TreePosition tree_position_;
};

}  // namespace spantree
