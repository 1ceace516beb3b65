#include "cluster/topology/cluster_map.h"

#include <algorithm>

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

bool NodeContext::IsUnconfirmedCopy() const {
  if (!is_restored_copy || witness.is_confirmed()) return false;
  const int64_t first_start_unix_time_ms = copy_first_start_unix_time_ms;
  const wire::History history = witness.GetHistory();
  const uint64_t forced_count = GetLastTimeline(history).forced_count();
  if (first_start_unix_time_ms == 0 || forced_count == 0) return true;
  const auto forced_timeline =
      std::ranges::find(history.timelines(), forced_count, &wire::Timeline::forced_count);
  return forced_timeline->start_unix_time_ms() <= first_start_unix_time_ms;
}

}  // namespace spantree
