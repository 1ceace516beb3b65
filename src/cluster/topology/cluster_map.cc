#include "cluster/topology/cluster_map.h"

#include "cluster/topology/protocol_upgrade.h"

namespace spantree {

ClusterMap::ClusterMap(wire::Placement placement, std::shared_ptr<ProtocolState> protocol)
    : protocol_(std::move(protocol)),
      placement_(std::make_shared<const wire::Placement>(std::move(placement))) {
  protocol_->RaiseVersion(GetProtocolVersion(*placement_));
}

std::shared_ptr<const wire::Placement> ClusterMap::GetPlacement() const {
  const std::lock_guard lock(mutex_);
  return placement_;
}

void ClusterMap::Update(Runtime& runtime, const wire::Placement& placement) {
  protocol_->RaiseVersion(GetProtocolVersion(placement));
  const std::lock_guard lock(mutex_);
  if (placement.revision() <= placement_->revision()) return;
  for (const wire::NodeInfo& node : placement.nodes()) {
    if (!FindNode(*placement_, node.id())) runtime.SetPeerAddress(node.id(), node.address());
  }
  placement_ = std::make_shared<const wire::Placement>(placement);
}

}  // namespace spantree
