#include "cluster/topology/cluster_map.h"

namespace spantree {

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
  placement_ = std::make_shared<const wire::Placement>(placement);
}

}  // namespace spantree
