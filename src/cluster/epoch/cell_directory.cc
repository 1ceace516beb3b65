#include "cluster/epoch/cell_directory.h"

namespace spantree {
namespace {

// Coordinating slows a node down, so a faster successor may soon appear slower than this node.
constexpr Duration kMinTenure = std::chrono::seconds(3);
constexpr double kHandoverSpeedup = 1.4;
constexpr uint64_t kEpochsPerAnnouncement = 32;

}  // namespace

void CellDirectory::RecordResult(NodeId node, const wire::CellResult& result) {
  last_results_[node] = {Epoch(result.attempt().base_epoch()), !result.slots().empty()};
}

bool CellDirectory::NeedsRequest(NodeId node, Epoch base_epoch) const {
  const auto entry = last_results_.find(node);
  return member_.layout().IsCell(node) ||
         (entry != last_results_.end() && entry->second.has_slots &&
          entry->second.base_epoch + 1 >= base_epoch);
}

NodeId CellDirectory::ChooseSuccessor(Epoch base_epoch) {
  const TimePoint now = member_.runtime().GetTime();
  if (std::exchange(next_base_epoch_, base_epoch + 1) != base_epoch) tenure_start_time_ = now;
  NodeId successor = member_.node();
  if (now - tenure_start_time_ < kMinTenure) return successor;

  // A candidate of unknown speed succeeds only a node that is no candidate.
  std::optional<double> limit;
  if (member_.layout().IsCandidate(successor)) {
    limit = member_.GetApplyDuration(successor) / kHandoverSpeedup;
  }
  for (const auto& [node, result] : last_results_) {
    if (result.base_epoch != base_epoch || !member_.layout().IsCandidate(node)) continue;
    const double duration = member_.GetApplyDuration(node);
    if (!limit || (duration > 0 && duration < *limit)) {
      limit = duration;
      successor = node;
    }
  }
  return successor;
}

void CellDirectory::AnnounceCandidate(NodeId coordinator, Epoch epoch, uint64_t tour_hash) const {
  const CellLayout& layout = member_.layout();
  const NodeId self = member_.node();
  const bool is_due = epoch.value % kEpochsPerAnnouncement == 0 || !layout.IsCandidate(coordinator);
  if (!is_due || coordinator == self || layout.IsCell(self) || !layout.IsCandidate(self)) return;
  wire::Message message;
  wire::AttemptId& attempt = *message.mutable_cluster()->mutable_cell_result()->mutable_attempt();
  attempt.set_base_epoch(epoch.value);
  attempt.set_tour_hash(tour_hash);
  member_.runtime().Send({coordinator, ServiceKind::kForest}, std::move(message));
}

}  // namespace spantree
