#include "cluster/topology/sizing.h"

#include <algorithm>

#include "cluster/topology/config.h"
#include "cluster/topology/placement.h"
#include "graph/check.h"

namespace spantree {
namespace {

constexpr uint64_t kProcessMemoryBytes = 256 << 20;
constexpr uint64_t kLogMemoryBytes = 256 << 20;
// With slack for the history, and for the layers that accumulate under overload.
constexpr uint64_t kPeakMemoryBytesPerSite = kMemoryBytesPerSite + 56;
// The checkpoint and its successor.
constexpr uint64_t kDiskBytesPerSite = 2 * kCheckpointBytesPerSite;
// Two of the longest checkpoint intervals, of 32 million updates each, and the reserve.
constexpr uint64_t kLogDiskBytes = uint64_t{3} << 30;
// An epoch may then take a sixteenth of a node, and one request more, at 1,000 bytes per update.
constexpr uint64_t kForestNodeBytesPerEpochUpdate = 16'000;
// A slot needs less per update. From 3 GiB on, a shard node permits the largest default epoch.
constexpr uint64_t kShardNodeBytesPerEpochUpdate = 4'000;
constexpr uint64_t kMinEpochUpdateCount = 10'000;

std::vector<NodeGroup> SizeGroups(const SizingRequest& request, size_t node_count) {
  const std::vector<NodeRoles> nodes = ChooseRoles(node_count, request.core_count);
  const size_t slot_count = std::ranges::count(nodes, true, &NodeRoles::shard);
  const uint64_t slot_link_count = (request.link_count + slot_count - 1) / slot_count;
  // Includes one replica of a failed node.
  const size_t replica_count = std::min(kReplicaCount + 1, slot_count);
  std::vector<NodeGroup> groups;
  for (const NodeRoles& roles : nodes) {
    if (groups.empty() || groups.back().roles != roles) {
      const uint64_t used_bytes =
          kProcessMemoryBytes + roles.log * kLogMemoryBytes +
          roles.forest * request.site_count * kPeakMemoryBytesPerSite +
          roles.shard * replica_count * slot_link_count * kMemoryBytesPerLink;
      groups.push_back({roles, 0,
                        static_cast<uint64_t>(used_bytes / ClusterOptions().max_memory_utilization),
                        (roles.log ? kLogDiskBytes : LogOptions().min_free_disk_bytes) +
                            roles.forest * request.site_count * kDiskBytesPerSite +
                            roles.shard * (replica_count + 1) * slot_link_count * sizeof(Link)});
    }
    ++groups.back().node_count;
  }
  return groups;
}

}  // namespace

uint64_t GetMaxEpochUpdateCount(const wire::Placement& placement) {
  uint64_t update_count = UINT64_MAX;
  VisitReplicaSets(placement, [&](const wire::ReplicaSet& replicas, ServiceKind service, Slot) {
    const uint64_t bytes_per_update = service == ServiceKind::kForest
                                          ? kForestNodeBytesPerEpochUpdate
                                          : kShardNodeBytesPerEpochUpdate;
    for (const NodeId node : replicas.nodes()) {
      update_count =
          std::min(update_count, FindNode(placement, node)->memory_bytes() / bytes_per_update);
    }
  });
  return std::max(update_count, kMinEpochUpdateCount);
}

std::vector<NodeGroup> SizeCluster(const SizingRequest& request) {
  // The steps grow by 1%, because each takes time proportional to the node count.
  for (size_t count = request.node_count.value_or(kReplicaCount);;
       count = std::min(count + 1 + count / 100, kMaxNodeCount)) {
    std::vector<NodeGroup> groups = SizeGroups(request, count);
    const auto excess = std::ranges::find_if(groups, [&](const NodeGroup& group) {
      return group.memory_bytes > request.memory_bytes && group.roles != NodeRoles{.forest = true};
    });
    if (excess == groups.end()) return groups;
    if (request.node_count || count == kMaxNodeCount) {
      throw InputError(fmt::format("with {} nodes a {} node needs {} MiB, but --memory is {} MiB",
                                   count, FormatRoles(excess->roles), excess->memory_bytes >> 20,
                                   request.memory_bytes >> 20));
    }
  }
}

}  // namespace spantree
