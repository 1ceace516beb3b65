// The most memory that updates or a what-if add to a node. The admission of writes, bulk runs and
// what-ifs, the size of epochs and `spantree plan` all derive from it.
//
// Whether an update hits the tree is unknown when it is stored, so each counts as a cut, up to the
// number of sites, and each put as a new link between two new sites. Each slot counts as the one
// with the most updates.
// tests/regression/test_epoch_memory.py compares the bounds with real peaks, and
// journal/bug-large-write-exceeds-memory.md has the measurements behind them.
#pragma once

#include <algorithm>
#include <map>

#include "graph/update.h"
#include "graph/update_counts.h"
#include "io/runtime.h"
#include "wire/placement.pb.h"

namespace spantree {

// The bounds rest on these limits of the epoch protocol.
// With more cuts, a shard node runs one search at a time.
inline constexpr uint64_t kMaxConcurrentSearchCutCount = 1 << 15;
// With more cuts in all, only one slot of a shard node takes part in a merge among the slots.
inline constexpr uint64_t kMaxMergingCutCount = kUpdatesPerBatch;
// A cell discards a node's certificate while more than this of its earlier ones awaits decoding.
inline constexpr uint64_t kMaxQueuedCertificateBytes = 8 << 20;

// Each thread of a search has an entry per cut. With this many compute threads, those of a batch
// take 6% of `memory_bytes`.
constexpr uint64_t GetMaxComputeThreadCount(uint64_t memory_bytes) {
  return std::max<uint64_t>(memory_bytes / (8 << 20), 1);
}

// What a node does in an epoch.
struct EpochRole {
  bool has_forest = false;
  uint64_t replica_count = 0;  // Its slot replicas.
  uint64_t core_count = 1;
  uint64_t slot_count = 1;  // Of the cluster, as are the next two.
  uint64_t shard_node_count = 1;
  uint64_t cell_count = 1;
  // Only while slots are resized. A replica may then overlap several of the active slots, and two
  // replicas may store the same link.
  uint64_t extra_overlap_count = 0;
  uint64_t copy_count = 1;

  friend auto operator<=>(const EpochRole&, const EpochRole&) = default;
};

// Upper bounds. The defaults hold for any graph.
struct GraphCounts {
  uint64_t site_count = UINT32_MAX;
  uint64_t slot_link_count = UINT32_MAX;  // Of the largest slot.
};

// The role of each node that has a replica.
std::map<NodeId, EpochRole> ListEpochRoles(const wire::Placement& placement);

// What a full node has for an epoch: its reserve, and the margin above the threshold.
uint64_t GetFullNodeEpochBytes(const EpochRole& role, uint64_t memory_bytes);
uint64_t GetEpochReserveBytes(const EpochRole& role, uint64_t memory_bytes);

uint64_t ComputeEpochBytes(const EpochRole& role, const GraphCounts& graph,
                           const UpdateCounts& updates);
// What the puts among `updates` add to the node's replicas and to their reserves.
uint64_t ComputeGrowthBytes(const EpochRole& role, const UpdateCounts& updates);
// The same with the ordinary epochs of those puts, which a bulk run does not have.
uint64_t ComputePendingPutBytes(const EpochRole& role, const UpdateCounts& updates);
// What stored updates still occupy when a later epoch runs, including ComputeGrowthBytes.
uint64_t ComputeBacklogBytes(const EpochRole& role, const UpdateCounts& updates);
// The updates that fit into every node even if it is full. Only a single request, which has been
// admitted by the nodes' reports, may form a larger epoch.
uint64_t FindMaxCombinedUpdateCount(const wire::Placement& placement);
// The updates without an epoch that fit into every forest node even if it is full.
uint64_t FindMaxBacklogUpdateCount(const wire::Placement& placement);

// The parts of a what-if: on the forest node that answers it, in the search of a slot with
// `link_count` links that gets `update_count` of the updates, and in the merge of slots' outputs.
uint64_t ComputeWhatIfBytes(uint64_t update_count);
uint64_t ComputeSearchBytes(uint64_t cut_count, uint64_t update_count, uint64_t link_count,
                            uint64_t core_count);
uint64_t ComputeOutputMergeBytes(uint64_t cut_count, uint64_t output_bytes);

}  // namespace spantree
