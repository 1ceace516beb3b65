#include "cluster/history/fenced_service.h"

#include "io/logging.h"
#include "log/history_merge.h"

namespace spantree {
namespace {

constexpr Duration kResetPollInterval = std::chrono::milliseconds(250);

}  // namespace

FencedService::FencedService(Runtime& runtime, Witness& witness, ProtocolState& protocol,
                             FailureMonitor& failure_monitor, NodeStatusStore& status,
                             bool holds_replicas, Factory create_service)
    : runtime_(runtime),
      witness_(witness),
      protocol_(protocol),
      failure_monitor_(failure_monitor),
      status_(status),
      holds_replicas_(holds_replicas),
      create_service_(std::move(create_service)) {
  RestartService();
}

void FencedService::RestartService() {
  service_.reset();
  lifetime_.Renew();
  reset_count_ = witness_.reset_count();
  if (holds_replicas_ && witness_.IsStopped()) return PollResetCount();
  service_ = create_service_(*this, reset_count_);
}

// GuardTask compares the reset_count. Without a service there is no other task.
void FencedService::PollResetCount() {
  runtime_.Schedule(kResetPollInterval, GuardTask([this] { PollResetCount(); }));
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
    if (const uint32_t version = protocol_.active_version(); version > kFirstNegotiatedProtocol) {
      stamp.set_protocol_version(version);
    }
    if (destination.node >= kFirstAliasId) stamp.set_cluster_id(witness_.cluster_id());
  }
  // After FillStamp, so that no state from before a reset gets a stamp from after it.
  if (!IsOutdated()) failure_monitor_.SendMessage(runtime_, destination, std::move(message));
}

void FencedService::HandleMessage(Address last_hop, wire::Message message) {
  const std::optional<Address> source =
      failure_monitor_.ReceiveMessage(runtime_, last_hop, message);
  if (!source) return;
  const Address sender = *source;
  if (message.has_history_exchange()) return HandleExchange(sender, message.history_exchange());
  // Only a node that has not joined sends no stamp. Another generation can use this node's id.
  const bool is_stamped =
      message.has_stamp() && (sender.node != GetAddress().node ||
                              message.stamp().generation_id() != witness_.generation_id());
  if (is_stamped && !CheckStamp(sender, message.stamp())) {
    const wire::ClusterNotice& notice = message.cluster().membership().cluster_notice();
    const uint64_t generation_id = message.stamp().generation_id();
    if (generation_id != witness_.generation_id() && notice.has_leader() &&
        notice.lists_receiver()) {
      status_.RecordCompetingGeneration(generation_id, GetTime());
    }
    return;
  }
  if (IsOutdated()) RestartService();
  if (service_) service_->HandleMessage(sender, std::move(message));
}

bool FencedService::CheckStamp(Address sender, const wire::HistoryStamp& stamp) {
  // Only the join protocol reaches another cluster, and it reports the difference.
  if (stamp.has_cluster_id() && stamp.cluster_id() != witness_.cluster_id()) return true;
  if (stamp.is_superseded()) status_.RecordSupersededPeer(sender.node, GetTime());
  const StampMatch match = witness_.RecordStamp(stamp);
  if (match != StampMatch::kCurrent) SendHistory(sender, match == StampMatch::kUnknown);
  if (match == StampMatch::kUnknown) return false;
  protocol_.RaiseVersion(stamp.protocol_version());
  return true;
}

void FencedService::HandleExchange(Address sender, const wire::HistoryExchange& exchange) {
  const uint64_t previous_reset_count = witness_.reset_count();
  const bool had_successor = witness_.has_successor();
  witness_.RecordPeerHistory(exchange.history(), GetTime());
  const uint64_t generation_id = GetGenerationId(exchange.history());
  if (generation_id != witness_.generation_id() &&
      !std::exchange(has_met_other_generation_, true)) {
    WriteLogLine(Severity::kWarning, GetAddress(),
                 fmt::format("ignoring node {} of generation {}; this node is of generation {}",
                             sender.node, generation_id, witness_.generation_id()));
  }
  if (generation_id != witness_.generation_id() &&
      exchange.history().cluster_id() == witness_.cluster_id() &&
      IsSuccessor(exchange.history(), witness_.GetHistory())) {
    status_.RecordSuccessorPeer(sender.node, generation_id, GetTime());
  }
  if (exchange.needs_reply()) SendHistory(sender, /*needs_reply=*/false);
  const bool has_new_successor = !had_successor && witness_.has_successor();
  if (witness_.reset_count() == previous_reset_count && !has_new_successor) return;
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
  failure_monitor_.SendMessage(runtime_, destination, std::move(message));
}

}  // namespace spantree
