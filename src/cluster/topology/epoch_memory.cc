#include "cluster/topology/epoch_memory.h"

#include <set>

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
// The part of it for the dearer link, which a delete does not have.
constexpr uint64_t kSearchBytesPerCostIncrease = 40;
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
// An encoded update has up to 33 bytes, so a backlog takes at most 3.3% of a forest node.
constexpr uint64_t kNodeBytesPerBacklogUpdate = 1024;

uint64_t DivideRoundingUp(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

// How many of `count` updates the node's slots get, if no slot has more than `slot_update_count`.
uint64_t CountNodeUpdates(const EpochRole& role, uint64_t count, uint64_t slot_update_count) {
  return std::min(role.copy_count * count,
                  (role.replica_count + role.extra_overlap_count) * slot_update_count);
}

uint64_t ComputeLinkBytes(const EpochRole& role, const UpdateCounts& updates) {
  if (role.replica_count == 0) return 0;
  const uint64_t link_count = CountNodeUpdates(role, updates.put_count, updates.slot_put_count);
  return std::max(
      link_count * kMemoryBytesPerLink,
      link_count * kArrayBytesPerLink + updates.slot_put_count * kCompactionBytesPerLink);
}

uint64_t ComputeShardBytes(const EpochRole& role, uint64_t cut_count, const UpdateCounts& updates,
                           uint64_t slot_link_count) {
  const auto compute_search_bytes = [&](uint64_t search_cut_count) {
    const uint64_t cost_increased_count =
        std::min(search_cut_count, updates.update_count - updates.delete_count);
    return ComputeSearchBytes(search_cut_count, updates.slot_update_count, slot_link_count,
                              role.core_count) -
           (search_cut_count - cost_increased_count) * kSearchBytesPerCostIncrease;
  };
  const uint64_t concurrent_bytes =
      role.replica_count > 1
          ? 2 * compute_search_bytes(std::min(cut_count, kMaxConcurrentSearchCutCount))
          : 0;
  const uint64_t update_bytes =
      CountNodeUpdates(role, updates.update_count, updates.slot_update_count) *
      kReplicaBytesPerUpdate;
  // A node that admits puts has its margin for the links of a batch.
  const uint64_t link_bytes =
      updates.update_count > kUpdatesPerBatch ? ComputeLinkBytes(role, updates) : 0;
  // The certificates of its other primaries may not have been sent yet.
  const uint64_t queued_link_count =
      (DivideRoundingUp(role.slot_count, role.shard_node_count) - 1) *
      std::min(cut_count, slot_link_count);
  return std::max(compute_search_bytes(cut_count), concurrent_bytes) + update_bytes + link_bytes +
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
  const uint32_t slot_count = std::max(placement.slots_size(), 1);
  std::map<NodeId, std::set<uint32_t>> slot_counts;
  VisitReplicaSets(
      placement, [&](const wire::ReplicaSet& replicas, ServiceKind service, Slot slot) {
        for (const NodeId node : replicas.nodes()) {
          EpochRole& role = roles[node];
          if (service == ServiceKind::kForest) {
            role.has_forest = true;
            continue;
          }
          ++role.replica_count;
          slot_counts[node].insert(slot.count());
          role.copy_count = slot_counts[node].size();
          if (slot.count() != slot_count)
            role.extra_overlap_count += ListOverlappingSlots(slot, slot_count).size() - 1;
        }
      });
  const uint64_t cell_count = CountCells(placement, ClusterOptions());
  for (auto& [node, role] : roles) {
    const wire::NodeInfo& info = *FindNode(placement, node);
    role.core_count =
        std::min<uint64_t>(info.core_count(), GetMaxComputeThreadCount(info.memory_bytes()));
    role.slot_count = slot_count;
    role.shard_node_count = std::max<uint64_t>(slot_counts.size(), 1);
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

uint64_t ComputeEpochBytes(const EpochRole& role, const GraphCounts& graph,
                           const UpdateCounts& updates) {
  const uint64_t cut_count = std::min(updates.update_count, graph.site_count);
  uint64_t byte_count = 0;
  if (role.has_forest) {
    byte_count += updates.update_count * kForestBytesPerUpdate + cut_count * kForestBytesPerCut +
                  ComputeReceivedBytes(role, std::min(cut_count, graph.slot_link_count));
  }
  if (role.replica_count > 0) {
    const uint64_t shard_bytes = ComputeShardBytes(role, cut_count, updates, graph.slot_link_count);
    // The searches end before the plan starts, so only the slots' next epoch adds to its peak.
    byte_count += role.has_forest ? shard_bytes / 2 : shard_bytes;
  }
  return byte_count;
}

uint64_t ComputeGrowthBytes(const EpochRole& role, const UpdateCounts& updates) {
  return (role.has_forest ? 2 * updates.put_count * kMemoryBytesPerNewSite : 0) +
         ComputeLinkBytes(role, updates);
}

uint64_t ComputePendingPutBytes(const EpochRole& role, const UpdateCounts& updates) {
  return ComputeGrowthBytes(role, updates) +
         (role.has_forest ? updates.put_count * kEpochBytesPerPut : 0);
}

uint64_t ComputeBacklogBytes(const EpochRole& role, const UpdateCounts& updates) {
  return ComputeGrowthBytes(role, updates) +
         updates.update_count * ((role.has_forest ? kForestBacklogBytesPerUpdate : 0) +
                                 (role.replica_count > 0 ? kShardBacklogBytesPerUpdate : 0));
}

uint64_t FindMaxCombinedUpdateCount(const wire::Placement& placement) {
  uint64_t update_count = UINT32_MAX;
  for (const auto& [node, role] : ListEpochRoles(placement)) {
    const uint64_t free_bytes =
        GetFullNodeEpochBytes(role, FindNode(placement, node)->memory_bytes());
    // The reports or ComputeBacklogBytes have allowed for the links of all stored puts.
    const UpdateCounts updates{.update_count = update_count, .slot_update_count = update_count};
    update_count = FindMaxUpdateCount(updates, [&](const UpdateCounts& scaled) {
      return ComputeEpochBytes(role, GraphCounts(), scaled) <= free_bytes;
    });
  }
  return std::max<uint64_t>(update_count, 1);
}

uint64_t FindMaxBacklogUpdateCount(const wire::Placement& placement) {
  uint64_t update_count = UINT64_MAX;
  for (const NodeId node : placement.forest().nodes()) {
    update_count = std::min(update_count,
                            FindNode(placement, node)->memory_bytes() / kNodeBytesPerBacklogUpdate);
  }
  return update_count;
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
