#include "cluster/epoch/result_forwarder.h"

#include "cluster/member/stage_timer.h"

namespace spantree {

bool ResultForwarder::AddSubscriber(NodeId coordinator, Epoch base_epoch, bool resends_results) {
  Subscriber& subscriber = subscribers_[coordinator];
  if (base_epoch < subscriber.base_epoch) return false;
  if (base_epoch > subscriber.base_epoch || resends_results) subscriber = {base_epoch, 0};
  return true;
}

void ResultForwarder::RewindSubscriber(NodeId coordinator, const wire::EpochRequest& request,
                                       const Attempt& attempt) {
  const std::vector<Slot> missing_slots(request.missing_slots().begin(),
                                        request.missing_slots().end());
  size_t& sent_slot_count = subscribers_.at(coordinator).sent_slot_count;
  // A coordinator on a lower version has none of this attempt's results.
  sent_slot_count = attempt.version() == Version(request.attempt().version())
                        ? std::min(sent_slot_count, attempt.CountSlotsCoveredBefore(missing_slots))
                        : 0;
}

void ResultForwarder::RewindAllSubscribers() {
  for (auto& [node, subscriber] : subscribers_) subscriber.sent_slot_count = 0;
}

void ResultForwarder::ForwardResults(const Attempt& attempt, CriticalPath path) {
  for (auto& [node, subscriber] : subscribers_) {
    if (subscriber.base_epoch != attempt.base_epoch()) continue;
    if (subscriber.sent_slot_count == attempt.GetCoveredCount()) continue;
    const StageTimer timer(member_.runtime(), forward_duration_);
    wire::Message message;
    *message.mutable_cluster()->mutable_cell_result() =
        attempt.MergeResults(std::exchange(subscriber.sent_slot_count, attempt.GetCoveredCount()));
    path.EndStage(PathStage::kCellMerge, member_.runtime().GetTime());
    path.Encode(*message.mutable_cluster()->mutable_cell_result()->mutable_path());
    ++message_count_;
    byte_count_ += message.ByteSizeLong();
    member_.rpc().Send({node, ServiceKind::kForest}, std::move(message));
  }
}

void ResultForwarder::FillReport(wire::ServiceReport& report) const {
  auto& metrics = *report.mutable_metrics();
  AddMetric(metrics, "forward_microseconds_total", forward_duration_.count());
  AddMetric(metrics, "forwarded_messages_total", message_count_);
  AddMetric(metrics, "forwarded_bytes_total", byte_count_);
}

}  // namespace spantree
