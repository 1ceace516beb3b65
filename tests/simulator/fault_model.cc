#include "simulator/fault_model.h"

#include <algorithm>

namespace spantree::sim {
namespace {

constexpr size_t kReplicasPerSlot = 3;
// By then the status no longer reflects reports from before a restart.
constexpr Duration kMaxStatusAge = std::chrono::seconds(3);

}  // namespace

bool FaultModel::TryBeginDamage(NodeId node, std::span<const ServiceKind> services) {
  if (!damaged_nodes_.empty() && HasRecovered()) {
    damaged_nodes_.clear();
    ++client_.cluster().counters()["fault_model.recovered"];
  }
  auto damaged_nodes = damaged_nodes_;
  for (const ServiceKind service : services) {
    damaged_nodes[service].insert(node);
    if (damaged_nodes[service].size() > GetMaxDamagedNodeCount(service)) return false;
  }
  damaged_nodes_ = std::move(damaged_nodes);
  ++active_damage_count_;
  return true;
}

void FaultModel::EndDamage() {
  --active_damage_count_;
  last_damage_version_ = client_.history().model().GetLastVersion();
  last_damage_time_ = client_.cluster().world().GetTime();
}

size_t FaultModel::GetMaxDamagedNodeCount(ServiceKind service) const {
  const ClusterConfig& config = initial_config_;
  if (service == ServiceKind::kLog) {
    // Automatic roles can reduce the log to three members.
    const size_t max_member_count = config.has_fixed_roles ? SIZE_MAX : 3;
    return (std::min(FindNodes(config, &NodeRoles::log).size(), max_member_count) - 1) / 2;
  }
  if (service == ServiceKind::kShard) {
    // A restored third replica counts once a later truncation proves that it has a checkpoint.
    const std::optional<Version> reduced_version =
        client_.cluster().observer().last_reduced_version();
    const bool is_reduced =
        reduced_version && monitor_.status().bounds.truncated_version <= *reduced_version;
    const size_t replica_count = is_reduced ? kReplicasPerSlot - 1 : kReplicasPerSlot;
    return std::min(FindNodes(config, &NodeRoles::shard).size(), replica_count) - 1;
  }
  return config.nodes.size();
}

bool FaultModel::HasRecovered() const {
  return active_damage_count_ == 0 && monitor_.IsHealthyAfter(last_damage_time_ + kMaxStatusAge) &&
         monitor_.status().bounds.truncated_version > last_damage_version_;
}

}  // namespace spantree::sim
