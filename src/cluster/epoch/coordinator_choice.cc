#include "cluster/epoch/coordinator_choice.h"

#include "cluster/member/metrics.h"

namespace spantree {

bool CoordinatorChoice::ShouldStartAttempt(Epoch base_epoch, uint64_t update_count) {
  if (is_active_) return true;
  const TimePoint now = context_.now;
  if (!wait_ || wait_->base_epoch != base_epoch) {
    wait_ = {base_epoch, now, now, update_count};
  }
  wait_->check_time = now + context_.options.timeouts.GetTakeoverCheckInterval();

  const auto rank = static_cast<int>(context_.topology.GetRank(context_.node));
  if (context_.topology.revision >= max_map_revision_ &&
      std::ranges::none_of(ListWatchedNodes(), context_.is_available)) {
    if (rank > 0) ++failure_takeover_count_;
  } else if (now - wait_->start_time >=
             std::max(rank, 1) *
                 context_.options.timeouts.GetEpochStallTimeout(wait_->update_count)) {
    ++stall_takeover_count_;
  } else {
    return false;
  }
  wait_.reset();
  is_active_ = true;
  return true;
}

void CoordinatorChoice::HandleRequest(NodeId coordinator, const wire::EpochRequest& request) {
  const EpochTopology& topology = context_.topology;
  max_map_revision_ = std::max(max_map_revision_, request.map_revision());
  if (wait_)
    wait_->update_count = std::max(wait_->update_count, context_.CountUpdates(request.attempt()));
  // Neither a retry nor a request on an old epoch shows that its sender can finish an epoch.
  if (!request.missing_slots().empty() ||
      Epoch(request.attempt().base_epoch()) < context_.forest.view->GetEpoch()) {
    return;
  }
  const bool has_precedence = request.map_revision() == topology.revision
                                  ? topology.GetRank(coordinator) < topology.GetRank(context_.node)
                                  : request.map_revision() > topology.revision;
  if (has_precedence && std::exchange(is_active_, false)) ++handover_count_;
}

std::vector<NodeId> CoordinatorChoice::ListWatchedNodes() const {
  std::vector<NodeId> nodes;
  int available_count = 0;  // With two, adjacent nodes that fail together cost one timeout.
  for (size_t rank = context_.topology.GetRank(context_.node); rank-- > 0;) {
    nodes.push_back(context_.topology.takeover_order[rank]);
    if (context_.is_available(nodes.back()) && ++available_count == 2) break;
  }
  return nodes;
}

void CoordinatorChoice::FillReport(wire::ServiceReport& report) const {
  auto& metrics = *report.mutable_metrics();
  AddMetric(metrics, "handovers_total", handover_count_);
  AddMetric(metrics, "failure_takeovers_total", failure_takeover_count_);
  AddMetric(metrics, "stall_takeovers_total", stall_takeover_count_);
}

}  // namespace spantree
