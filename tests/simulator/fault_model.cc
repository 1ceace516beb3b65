#include "simulator/fault_model.h"

#include <algorithm>

#include "raft/members.h"

namespace spantree::sim {
namespace {

constexpr size_t kReplicasPerSlot = 3;
// By then the status no longer reflects reports from before a restart.
constexpr Duration kMaxStatusAge = std::chrono::seconds(3);

}  // namespace

std::optional<wire::Placement> ReadStoredMap(const DiskImage& image) {
  Disk disk(/*seed=*/0);
  disk.Restore(image);
  const auto membership = ReadMembership(*disk.OpenDirectory(ServiceKind::kGateway));
  return membership ? std::optional(membership->placement) : std::nullopt;
}

bool IsMinorityOfVoters(const std::set<NodeId>& nodes, const wire::LogMembers& members) {
  const auto member_count =
      std::ranges::count_if(nodes, [&](NodeId node) { return IsLogMember(members, node); });
  return 2 * member_count < std::min(members.voters_size(), GetFinalVoters(members).size()) &&
         std::cmp_less_equal(member_count, GetMaxLostDiskCount(members));
}

bool IsOldCopyCountCovered(SimulatedCluster& cluster, const wire::Placement& old_map,
                           size_t old_copy_count) {
  for (const wire::NodeInfo& node : old_map.nodes()) {
    if (FindNode(cluster.GetPlacement(), node.id())) continue;
    const auto map = ReadStoredMap(cluster.GetMachine(node.id()).disk().TakeSnapshot());
    old_copy_count += map && FindNode(*map, node.id());
  }
  return old_copy_count <= GetMaxLostDiskCount(old_map.log_members());
}

bool FaultModel::TryBeginDamage(NodeId node, std::span<const ServiceKind> services) {
  return TryAcceptDamage(ExtendDamage(node, services));
}

bool FaultModel::TryBeginLatentDamage(NodeId node, std::span<const ServiceKind> services) {
  Damage damage = ExtendDamage(node, services);
  damage.has_latent_log_damage |= std::ranges::count(services, ServiceKind::kLog) > 0;
  return TryAcceptDamage(std::move(damage));
}

bool FaultModel::TryBeginRollback(NodeId node, std::span<const ServiceKind> services,
                                  const DiskImage& image) {
  Damage damage = ExtendDamage(node, services);
  const std::optional<wire::Placement> map = ReadStoredMap(image);
  if (map && std::ranges::count(services, ServiceKind::kGateway) > 0) damage.old_maps[node] = *map;
  return TryAcceptDamage(std::move(damage));
}

FaultModel::Damage FaultModel::ExtendDamage(NodeId node, std::span<const ServiceKind> services) {
  if (!damage_.nodes.empty() && HasRecovered()) {
    damage_ = {};
    ++cluster_.counters()["fault_model.recovered"];
  }
  Damage damage = damage_;
  for (const ServiceKind service : services) damage.nodes[service].insert(node);
  return damage;
}

bool FaultModel::TryAcceptDamage(Damage damage) {
  if (!IsLogDamageCovered(damage.nodes[ServiceKind::kLog], damage.has_latent_log_damage) ||
      damage.nodes[ServiceKind::kShard].size() > GetMaxDamagedShardCount()) {
    return false;
  }
  // A node without a map needs a seed that has one.
  const std::set<NodeId>& damaged_gateways = damage.nodes[ServiceKind::kGateway];
  if (!damaged_gateways.empty() && !HasInformedNode(cluster_.GetPlacement(), damaged_gateways)) {
    return false;
  }
  for (const auto& [node, map] : damage.old_maps) {
    // Fixed roles keep the member list, so an old map cannot name former voters.
    if (cluster_.config().has_fixed_roles) continue;
    if (!IsOldCopyCountCovered(cluster_, map, damage.old_maps.size()) ||
        !HasInformedNode(map, damaged_gateways)) {
      return false;
    }
  }
  damage_ = std::move(damage);
  ++active_damage_count_;
  return true;
}

void FaultModel::EndDamage() {
  --active_damage_count_;
  last_damage_version_ = client_.history().model().GetLastVersion();
  last_damage_time_ = client_.cluster().world().GetTime();
}

bool FaultModel::IsLogDamageCovered(const std::set<NodeId>& nodes, bool is_latent) const {
  const wire::LogMembers& committed = std::ranges::max(cluster_.GetPlacement().log_members(),
                                                       cluster_.observer().committed_log_members(),
                                                       {}, &wire::LogMembers::revision);
  const wire::LogMembers& proposed = cluster_.observer().log_members();
  // Automatic roles can make any node a voter, and reduce the log to three.
  if (is_latent && !cluster_.config().has_fixed_roles &&
      (nodes.size() > 1 || committed.voters_size() < 3)) {
    return false;
  }
  return IsMinorityOfVoters(nodes, committed) &&
         (proposed.revision() == 0 || IsMinorityOfVoters(nodes, proposed));
}

// A replica that is added counts once a later truncation proves that it has a checkpoint.
size_t FaultModel::GetMaxDamagedShardCount() const {
  const Version truncated_version = monitor_.status().bounds.truncated_version;
  return std::min(cluster_.observer().GetMinReplicaCountSince(truncated_version),
                  kReplicasPerSlot) -
         1;
}

// If all nodes of `old_map` are outdated, they cannot tell that from an ordinary restart.
bool FaultModel::HasInformedNode(const wire::Placement& old_map,
                                 const std::set<NodeId>& damaged_nodes) const {
  const uint64_t members_revision = cluster_.GetPlacement().log_members().revision();
  return std::ranges::any_of(old_map.nodes(), [&](const wire::NodeInfo& node) {
    if (damaged_nodes.contains(node.id())) return false;
    const auto map = ReadStoredMap(cluster_.GetMachine(node.id()).disk().TakeSnapshot());
    return map && map->log_members().revision() >= members_revision;
  });
}

bool FaultModel::HasRecovered() const {
  return active_damage_count_ == 0 && monitor_.IsHealthyAfter(last_damage_time_ + kMaxStatusAge) &&
         monitor_.status().bounds.truncated_version > last_damage_version_;
}

}  // namespace spantree::sim
