#include "cluster/topology/cluster_map.h"

#include "cluster/topology/slot_table.h"

namespace spantree {
namespace {

std::shared_ptr<const wire::Placement> UpgradePlacement(wire::Placement placement) {
  UpgradeSlots(placement);
  return std::make_shared<const wire::Placement>(std::move(placement));
}

}  // namespace

ClusterMap::ClusterMap(wire::Placement placement)
    : placement_(UpgradePlacement(std::move(placement))) {}

std::shared_ptr<const wire::Placement> ClusterMap::GetPlacement() const {
  const std::lock_guard lock(mutex_);
  return placement_;
}

void ClusterMap::Update(Runtime& runtime, const wire::Placement& placement) {
  const std::lock_guard lock(mutex_);
  if (placement.revision() <= placement_->revision()) return;
  for (const wire::NodeInfo& node : placement.nodes()) {
    if (!FindNode(*placement_, node.id())) runtime.SetPeerAddress(node.id(), node.address());
  }
  placement_ = UpgradePlacement(placement);
}

}  // namespace spantree
