#include "cluster/topology/epoch_memory.h"

#include <ranges>

#include "cluster/topology/cell_layout.h"
#include "cluster/topology/placement.h"
#include "cluster/topology/sizing.h"
#include "forest/certificate_limit.h"

namespace spantree {
namespace {

// A forest replica: the updates in its history and in the shards' messages, and the changed links.
constexpr uint64_t kForestBytesPerUpdate = 350;
// The plan, the delta, the splice and the new layer. Merging certificates precedes them.
constexpr uint64_t kForestBytesPerCut = 550;
// A what-if builds no layer and no splice.
constexpr uint64_t kWhatIfBytesPerUpdate = 500;

// Every shard node gets all cuts: the fragments, the dearer links, their tables, and the splice.
constexpr uint64_t kSearchBytesPerCut = 110;
// The union-find structure of each thread of a scan.
constexpr uint64_t kSearchBytesPerCutAndCore = 5;
// A certificate while it is merged among the slots, labelled and encoded.
constexpr uint64_t kSearchBytesPerCertificateLink = 125;
// The decoded updates of the searched slot, and their net changes.
constexpr uint64_t kSearchBytesPerUpdate = 200;
// The updates of each slot replica in its messages and in its new tier.
constexpr uint64_t kReplicaBytesPerUpdate = 120;

// A certificate link in a message, and while certificates are merged.
constexpr uint64_t kEncodedLinkBytes = 24;
constexpr uint64_t kMergedLinkBytes = 72;
// A node's queue for one peer (net/).
constexpr uint64_t kMaxSendQueueBytes = 128 << 20;

// The history and the layers of a forest replica, and the pending splices of a shard node.
constexpr uint64_t kForestBacklogBytesPerUpdate = 150;
constexpr uint64_t kShardBacklogBytesPerUpdate = 50;

uint64_t DivideRoundingUp(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

uint64_t ComputeShardBytes(const EpochRole& role, uint64_t cut_count, uint64_t update_count,
                           uint64_t slot_link_count) {
  const auto compute_search_bytes = [&](uint64_t slot_update_count) {
    const auto compute_bytes = [&](uint64_t search_cut_count) {
      return ComputeSearchBytes(search_cut_count, slot_update_count, slot_link_count,
                                role.core_count);
    };
    const uint64_t concurrent_bytes =
        role.replica_count > 1
            ? 2 * compute_bytes(std::min(cut_count, kMaxConcurrentSearchCutCount))
            : 0;
    return std::max(compute_bytes(cut_count), concurrent_bytes);
  };
  const uint64_t mean_update_count = DivideRoundingUp(update_count, role.slot_count);
  const uint64_t uniform_bytes = compute_search_bytes(mean_update_count) +
                                 role.replica_count * mean_update_count * kReplicaBytesPerUpdate;
  // All updates may belong to one slot. Those that are no cuts may add links, for which CheckPuts
  // has charged only the mean. A node that admits puts has its margin for the links of a batch.
  const uint64_t growth_bytes =
      update_count * kReplicaBytesPerUpdate + (update_count - cut_count) * kMemoryBytesPerLink;
  const uint64_t single_slot_bytes = compute_search_bytes(/*slot_update_count=*/0) +
                                     update_count * kSearchBytesPerUpdate +
                                     (update_count > kUpdatesPerBatch ? growth_bytes : 0);
  // The certificates of its other primaries may not have been sent yet.
  const uint64_t queued_link_count =
      (DivideRoundingUp(role.slot_count, role.shard_node_count) - 1) *
      std::min(cut_count, slot_link_count);
  return std::max(uniform_bytes, single_slot_bytes) +
         std::min(queued_link_count * kEncodedLinkBytes, kMaxSendQueueBytes);
}

// The certificates that a cell has received, also from the shard nodes of one failed cell.
uint64_t ComputeReceivedBytes(const EpochRole& role, uint64_t certificate_link_count) {
  const uint64_t sender_count =
      std::min(role.shard_node_count, 2 * DivideRoundingUp(role.shard_node_count, role.cell_count));
  const uint64_t certificate_bytes = certificate_link_count * kEncodedLinkBytes;
  return sender_count *
         std::min(DivideRoundingUp(role.slot_count, role.shard_node_count) * certificate_bytes,
                  kMaxQueuedCertificateBytes + 2 * certificate_bytes);
}

}  // namespace

std::map<NodeId, EpochRole> ListEpochRoles(const wire::Placement& placement) {
  std::map<NodeId, EpochRole> roles;
  uint64_t shard_node_count = 0;
  VisitReplicaSets(placement, [&](const wire::ReplicaSet& replicas, ServiceKind service, Slot) {
    for (const NodeId node : replicas.nodes()) {
      if (service == ServiceKind::kForest) {
        roles[node].has_forest = true;
      } else if (roles[node].replica_count++ == 0) {
        ++shard_node_count;
      }
    }
  });
  const uint64_t cell_count = CountCells(placement, ClusterOptions());
  for (auto& [node, role] : roles) {
    const wire::NodeInfo& info = *FindNode(placement, node);
    role.core_count =
        std::min<uint64_t>(info.core_count(), GetMaxComputeThreadCount(info.memory_bytes()));
    role.slot_count = std::max(placement.slots_size(), 1);
    role.shard_node_count = std::max<uint64_t>(shard_node_count, 1);
    role.cell_count = std::max<uint64_t>(cell_count, 1);
  }
  return roles;
}

uint64_t GetEpochReserveBytes(const EpochRole& role, uint64_t memory_bytes) {
  return GetEpochReserveBytes(role.has_forest ? ServiceKind::kForest : ServiceKind::kShard,
                              memory_bytes);
}

uint64_t GetFullNodeEpochBytes(const EpochRole& role, uint64_t memory_bytes) {
  const double margin_bytes = (1 - ClusterOptions().max_memory_utilization) * memory_bytes;
  return GetEpochReserveBytes(role, memory_bytes) + static_cast<uint64_t>(margin_bytes);
}

uint64_t ComputeEpochBytes(const EpochRole& role, const GraphCounts& graph, uint64_t update_count) {
  const uint64_t cut_count = std::min(update_count, graph.site_count);
  const uint64_t slot_link_count = DivideRoundingUp(graph.link_count, role.slot_count);
  uint64_t byte_count = 0;
  if (role.has_forest) {
    byte_count += update_count * kForestBytesPerUpdate + cut_count * kForestBytesPerCut +
                  ComputeReceivedBytes(role, std::min(cut_count, slot_link_count));
  }
  if (role.replica_count > 0) {
    const uint64_t shard_bytes = ComputeShardBytes(role, cut_count, update_count, slot_link_count);
    // The searches end before the plan starts, so only the slots' next epoch adds to its peak.
    byte_count += role.has_forest ? shard_bytes / 2 : shard_bytes;
  }
  return byte_count;
}

uint64_t ComputeBacklogBytes(const EpochRole& role, uint64_t update_count) {
  return update_count * ((role.has_forest ? kForestBacklogBytesPerUpdate : 0) +
                         (role.replica_count > 0 ? kShardBacklogBytesPerUpdate : 0));
}

uint64_t FindMaxEpochUpdateCount(const EpochRole& role, const GraphCounts& graph,
                                 uint64_t byte_count, uint64_t max_update_count) {
  const auto fits = [&](uint64_t update_count) {
    return ComputeEpochBytes(role, graph, update_count) <= byte_count;
  };
  if (fits(max_update_count)) return max_update_count;
  return *std::ranges::partition_point(std::views::iota(uint64_t{1}, max_update_count + 1), fits) -
         1;
}

uint64_t FindMaxCombinedUpdateCount(const wire::Placement& placement) {
  uint64_t update_count = UINT32_MAX;
  for (const auto& [node, role] : ListEpochRoles(placement)) {
    const uint64_t free_bytes =
        GetFullNodeEpochBytes(role, FindNode(placement, node)->memory_bytes());
    update_count = FindMaxEpochUpdateCount(role, GraphCounts(), free_bytes, update_count);
  }
  return std::max<uint64_t>(update_count, 1);
}

uint64_t ComputeWhatIfBytes(uint64_t update_count) { return update_count * kWhatIfBytesPerUpdate; }

uint64_t ComputeSearchBytes(uint64_t cut_count, uint64_t update_count, uint64_t link_count,
                            uint64_t core_count) {
  return cut_count * (kSearchBytesPerCut + core_count * kSearchBytesPerCutAndCore) +
         std::min(cut_count, link_count) * kSearchBytesPerCertificateLink +
         update_count * kSearchBytesPerUpdate;
}

uint64_t ComputeOutputMergeBytes(uint64_t cut_count, uint64_t output_bytes) {
  // Small ids and costs take a third of kEncodedLinkBytes.
  const uint64_t link_count = std::min(3 * output_bytes / kEncodedLinkBytes,
                                       GetMaxUnmergedLinkCount(cut_count) + cut_count);
  return cut_count * kSearchBytesPerCut + link_count * kMergedLinkBytes;
}

}  // namespace spantree
