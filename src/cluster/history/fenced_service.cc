#include "cluster/history/fenced_service.h"

#include "io/logging.h"

namespace spantree {
namespace {

constexpr Duration kGenerationPollInterval = std::chrono::milliseconds(250);

}  // namespace

FencedService::FencedService(Runtime& runtime, Witness& witness, bool holds_replicas,
                             Factory create_service)
    : runtime_(runtime),
      witness_(witness),
      holds_replicas_(holds_replicas),
      create_service_(std::move(create_service)) {
  RestartService();
}

void FencedService::RestartService() {
  service_.reset();
  lifetime_.Renew();
  generation_ = witness_.generation();
  if (holds_replicas_ && witness_.GetRefusal()) return PollGeneration();
  service_ = create_service_(*this, generation_);
}

// GuardTask compares the generation. Without a service there is no other task.
void FencedService::PollGeneration() {
  runtime_.Schedule(kGenerationPollInterval, GuardTask([this] { PollGeneration(); }));
}

Task FencedService::GuardTask(Task task) {
  if (!holds_replicas_) return task;
  return lifetime_.Guard([this, task = std::move(task)] {
    if (IsOutdated()) return RestartService();
    task();
  });
}

void FencedService::Send(Address destination, wire::Message message) {
  if (destination.node != GetAddress().node) {
    wire::HistoryStamp& stamp = *message.mutable_stamp();
    stamp.Clear();
    witness_.FillStamp(stamp);
    if (destination.node >= kFirstAliasId) stamp.set_cluster_id(witness_.cluster_id());
  }
  // After FillStamp, so that no state of an earlier generation gets a stamp of the current one.
  if (!IsOutdated()) runtime_.Send(destination, std::move(message));
}

void FencedService::HandleMessage(Address sender, wire::Message message) {
  if (message.has_history_exchange()) return HandleExchange(sender, message.history_exchange());
  // Only a node that has not joined sends no stamp.
  const bool is_stamped = sender.node != GetAddress().node && message.has_stamp();
  if (is_stamped && !CheckStamp(sender, message.stamp())) return;
  if (IsOutdated()) RestartService();
  if (service_) service_->HandleMessage(sender, std::move(message));
}

bool FencedService::CheckStamp(Address sender, const wire::HistoryStamp& stamp) {
  // Only the join protocol reaches another cluster, and it reports the difference.
  if (stamp.has_cluster_id() && stamp.cluster_id() != witness_.cluster_id()) return true;
  const StampMatch match = witness_.RecordStamp(stamp);
  if (match != StampMatch::kCurrent) SendHistory(sender, match == StampMatch::kUnknown);
  return match != StampMatch::kUnknown;
}

void FencedService::HandleExchange(Address sender, const wire::HistoryExchange& exchange) {
  const uint64_t previous_generation = witness_.generation();
  witness_.RecordPeerHistory(exchange.history(), GetTime());
  if (exchange.needs_reply()) SendHistory(sender, /*needs_reply=*/false);
  if (witness_.generation() == previous_generation) return;
  if (const std::optional<Error> refusal = witness_.GetRefusal()) {
    WriteLogLine(Severity::kError, GetAddress(), refusal->message);
  } else {
    LogWarning(runtime_, "the history has been replaced; the replicas recover from checkpoints");
  }
}

void FencedService::SendHistory(Address destination, bool needs_reply) {
  wire::Message message;
  *message.mutable_history_exchange()->mutable_history() = witness_.GetHistory();
  message.mutable_history_exchange()->set_needs_reply(needs_reply);
  runtime_.Send(destination, std::move(message));
}

}  // namespace spantree
