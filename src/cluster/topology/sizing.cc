#include "cluster/topology/sizing.h"

#include <algorithm>
#include <cmath>

#include "cluster/topology/config.h"
#include "cluster/topology/epoch_memory.h"
#include "cluster/topology/placement.h"
#include "graph/check.h"

namespace spantree {
namespace {

constexpr uint64_t kProcessMemoryBytes = 256 << 20;
constexpr uint64_t kLogMemoryBytes = 256 << 20;
// The reserve beside a larger forest node, which most plans have, with slack for the history. It
// also covers the queue of an import into an existing forest.
constexpr uint64_t kPeakMemoryBytesPerSite = kMemoryBytesPerNewSite + 6;
constexpr uint64_t kForestEpochReserveBytes =
    GetEpochReserveBytes(ServiceKind::kForest, UINT64_MAX);
// The checkpoint and its successor.
constexpr uint64_t kDiskBytesPerSite = 2 * kCheckpointBytesPerSite;
// Two of the longest checkpoint intervals, of 32 million updates each, and the reserve.
constexpr uint64_t kLogDiskBytes = uint64_t{3} << 30;
// Under sustained load, epochs overlap with each other and with rebuilds, so they stay smaller than
// a single one could be (journal/bug-reprices-exceed-memory.md).
constexpr uint64_t kForestNodeBytesPerEpochUpdate = 16'000;
// A slot needs less per update. From 3 GiB on, a shard node permits the largest default epoch.
constexpr uint64_t kShardNodeBytesPerEpochUpdate = 4'000;
constexpr uint64_t kMinEpochUpdateCount = 10'000;
// A planned cluster takes this many updates of tree links in one write.
constexpr uint64_t kPlannedBurstUpdateCount = 400'000;

// The limit at which a node that holds its part of the graph admits such a write, with any ids.
uint64_t ComputeBurstMemoryBytes(const SizingRequest& request, const EpochRole& role) {
  const uint64_t slot_link_count = (request.link_count + role.slot_count - 1) / role.slot_count;
  uint64_t byte_count = kProcessMemoryBytes +
                        ComputeEpochBytes(role, {request.site_count, slot_link_count},
                                          UpdateCounts::MakeWorstCase(kPlannedBurstUpdateCount));
  if (role.has_forest) byte_count += request.site_count * kPeakMemoryBytesPerSite;
  if (role.replica_count > 0) {
    byte_count +=
        slot_link_count * (role.replica_count * kArrayBytesPerLink + kCompactionBytesPerLink);
  }
  return byte_count;
}

// The limit at which a node that uses or reserves `used_bytes` is not full, and admits the puts of
// such a write. They may take kMaxRequestMemoryBytes above the threshold, or half of that margin.
uint64_t ComputePutMemoryBytes(uint64_t used_bytes, const EpochRole& role) {
  const double utilization = ClusterOptions().max_memory_utilization;
  const double peak_bytes =
      used_bytes +
      ComputePendingPutBytes(role, UpdateCounts::MakeWorstCase(kPlannedBurstUpdateCount));
  return std::max(used_bytes / utilization,
                  std::min((peak_bytes - kMaxRequestMemoryBytes) / utilization,
                           2 * peak_bytes / (1 + utilization)));
}

std::vector<NodeGroup> SizeGroups(const SizingRequest& request, size_t node_count) {
  const std::vector<NodeRoles> nodes = ChooseRoles(node_count, request.core_count);
  const size_t slot_count = std::ranges::count(nodes, true, &NodeRoles::shard);
  const uint64_t slot_link_count = (request.link_count + slot_count - 1) / slot_count;
  const size_t substitute_count = std::ranges::count_if(
      nodes, [](const NodeRoles& roles) { return roles.shard && !roles.forest; });
  const size_t cell_count = std::min<size_t>(
      std::ranges::count(nodes, true, &NodeRoles::forest),
      std::max<size_t>(slot_count / ClusterOptions().shards_per_cell, kReplicaCount));
  std::vector<NodeGroup> groups;
  for (const NodeRoles& roles : nodes) {
    if (groups.empty() || groups.back().roles != roles) {
      // Includes one replica of a failed node, on a forest node only if no other could take it.
      const bool has_spare = !roles.forest || substitute_count <= kReplicaCount;
      const size_t replica_count = std::min(kReplicaCount + (has_spare ? 1 : 0), slot_count);
      const uint64_t used_bytes =
          kProcessMemoryBytes + roles.log * kLogMemoryBytes +
          roles.forest * (request.site_count * kPeakMemoryBytesPerSite + kForestEpochReserveBytes) +
          roles.shard * replica_count * slot_link_count * kMemoryBytesPerLink;
      const EpochRole role{roles.forest,       roles.shard * replica_count,
                           request.core_count, slot_count,
                           slot_count,         cell_count};
      const uint64_t burst_bytes =
          roles.log * kLogMemoryBytes + ComputeBurstMemoryBytes(request, role);
      groups.push_back({roles, 0, std::max(ComputePutMemoryBytes(used_bytes, role), burst_bytes),
                        (roles.log ? kLogDiskBytes : LogOptions().min_free_disk_bytes) +
                            roles.forest * request.site_count * kDiskBytesPerSite +
                            roles.shard * (replica_count + 1) * slot_link_count * sizeof(Link)});
    }
    ++groups.back().node_count;
  }
  return groups;
}

// Larger clusters sustain less per node, so fewer nodes than measured get at least their share.
size_t CountNodesForRate(const SizingRequest& request) {
  if (request.updates_per_second == 0) return 0;
  const MeasuredRate basis = FindRateBasis(request);
  return (basis.node_count * request.updates_per_second - 1) / basis.GetSustainedRate() + 1;
}

}  // namespace

uint64_t GetMaxChunkCacheBytes(const wire::Placement& placement, NodeId node) {
  constexpr uint64_t kMinByteCount = 4 << 20;
  const wire::NodeInfo* info = FindNode(placement, node);
  return info ? std::max(kMinByteCount, GetMaxLogCacheBytes(info->memory_bytes()) / 2) : UINT64_MAX;
}

uint64_t GetCheckpointBytesPerPut(const wire::Placement& placement) {
  uint64_t max_bytes = 0;
  for (const NodeId node : placement.log_members().voters()) {
    double bytes = 0;
    VisitReplicaSets(placement, [&](const auto& replicas, ServiceKind service, Slot slot) {
      if (!FindReplica(replicas, node)) return;
      bytes += service == ServiceKind::kForest ? kCheckpointBytesPerSite
                                               : static_cast<double>(sizeof(Link)) / slot.count();
    });
    max_bytes = std::max(max_bytes, static_cast<uint64_t>(std::ceil(bytes)));
  }
  return max_bytes;
}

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

MeasuredRate FindRateBasis(const SizingRequest& request) {
  const uint64_t min_site_count =
      std::min(request.site_count,
               std::ranges::max(kMeasuredRates, {}, &MeasuredRate::site_count).site_count);
  std::vector<MeasuredRate> runs;
  uint64_t max_rate = 0;
  for (const MeasuredRate& run : kMeasuredRates) {
    if (run.core_count > request.core_count || run.site_count < min_site_count ||
        (request.has_only_tree_hits && !run.has_only_tree_hits)) {
      continue;
    }
    max_rate = std::max(max_rate, run.GetSustainedRate());
    if (run.GetSustainedRate() >= request.updates_per_second) runs.push_back(run);
  }
  if (runs.empty()) {
    throw InputError(
        fmt::format("--update-rate {} exceeds the highest measured rate, {} updates/s, for {} "
                    "sites and --cores {}; lower the rate or raise --cores",
                    request.updates_per_second, max_rate, request.site_count, request.core_count));
  }
  return std::ranges::max(
      runs, {}, [](const MeasuredRate& run) { return run.GetSustainedRate() / run.node_count; });
}

std::vector<NodeGroup> SizeCluster(const SizingRequest& request) {
  const size_t min_count = CountNodesForRate(request);
  if (request.node_count && *request.node_count < min_count) {
    throw InputError(fmt::format("--update-rate {} needs {} nodes, but --nodes is {}",
                                 request.updates_per_second, min_count, *request.node_count));
  }
  // The steps grow by 1%, because each takes time proportional to the node count.
  for (size_t count = request.node_count.value_or(std::max(min_count, kReplicaCount));;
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
