// Estimates the nodes that a graph needs, from the peaks in docs/performance.md.
#pragma once

#include <algorithm>
#include <optional>

#include "cluster/topology/measured_rates.h"
#include "cluster/topology/roles.h"
#include "graph/update.h"

namespace spantree {

// What a replica reports as its memory, which a node must have free to receive it.
inline constexpr uint64_t kMemoryBytesPerSite = 150;  // Without the history.
// A site that a put adds is in a layer, and during the next rebuild also in the base.
inline constexpr uint64_t kMemoryBytesPerNewSite = 200;
inline constexpr uint64_t kMemoryBytesPerLink = 100;
// The large arrays of an indexed link store with its pending splices, and what its compaction adds.
inline constexpr uint64_t kArrayBytesPerLink = 74;
inline constexpr uint64_t kCompactionBytesPerLink = 54;
inline constexpr uint64_t kCheckpointBytesPerSite = 64;
// What a forest node needs during an ordinary epoch, for each put between two new sites.
inline constexpr uint64_t kEpochBytesPerPut = 600;
// What a node with all roles needs for a batch of such puts.
inline constexpr uint64_t kMaxRequestMemoryBytes =
    kUpdatesPerBatch *
    (kEpochBytesPerPut + 2 * kMemoryBytesPerNewSite + kArrayBytesPerLink + kCompactionBytesPerLink);

// Updates other than puts are never refused for memory, so what they need follows a node's limit.
// These bound the default history, the log's cached end, and the reserve for an epoch.
constexpr uint64_t GetMaxHistoryBytes(uint64_t memory_bytes) { return memory_bytes / 16; }
constexpr uint64_t GetMaxLogCacheBytes(uint64_t memory_bytes) { return memory_bytes / 32; }
constexpr uint64_t GetEpochReserveBytes(ServiceKind service, uint64_t memory_bytes) {
  return std::min<uint64_t>(memory_bytes / 4, (service == ServiceKind::kForest ? 192 : 128) << 20);
}
// The chunk cache of a service of `node`. There is no bound for a node that `placement` lacks.
uint64_t GetMaxChunkCacheBytes(const wire::Placement& placement, NodeId node);
// The size at which an epoch takes no further request, for the smallest node with a replica.
uint64_t GetMaxEpochUpdateCount(const wire::Placement& placement);
// The most that one put adds to the checkpoints of any log member, on average over the slots.
uint64_t GetCheckpointBytesPerPut(const wire::Placement& placement);

struct SizingRequest {
  uint64_t site_count = 0;
  uint64_t link_count = 0;
  uint32_t core_count = 1;
  uint64_t memory_bytes = uint64_t{4} << 30;
  std::optional<size_t> node_count;  // By default the fewest that suffice.
  uint64_t updates_per_second = 0;
  bool has_only_tree_hits = false;
};

// The nodes with one combination of roles, and what each of them needs.
struct NodeGroup {
  NodeRoles roles;
  size_t node_count = 0;
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;
};

// The run with the highest rate per node, among those that reached request.updates_per_second with
// no more cores, no easier workload and no smaller graph. The largest measured graph stands for
// larger ones. Throws InputError if there is none.
MeasuredRate FindRateBasis(const SizingRequest& request);

// A node with only the forest role may need more than request.memory_bytes, since the forest is not
// partitioned. Throws InputError if any other node would, or if the nodes are too few for the rate.
std::vector<NodeGroup> SizeCluster(const SizingRequest& request);

}  // namespace spantree
