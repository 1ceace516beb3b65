#include "cluster/control/report_relay.h"

namespace spantree {
namespace {

// The senders of one batch get their replies together, so their next reports arrive within this.
constexpr Duration kCollectionDelay = std::chrono::milliseconds(10);
constexpr Duration kMinHubTimeout = std::chrono::seconds(1);

}  // namespace

ReportRelay::ReportRelay(Member& member, ClusterMap& map, HubSelector& hubs)
    : member_(member), map_transfer_(map), hubs_(hubs) {}

void ReportRelay::HandleBatch(const Caller& caller, wire::ReportBatch batch) {
  const Duration interval = GetReportInterval(member_.placement());
  Duration delay = kCollectionDelay;
  if (last_send_time_) {
    const TimePoint send_time = *last_send_time_ + (batch.is_idle() ? 2 * interval : interval / 2);
    delay = std::max(delay, send_time - member_.runtime().GetTime());
  }
  waiting_inputs_[caller.address] = {caller, std::move(batch)};
  member_.runtime().Schedule(delay, timer_lifetime_.Guard([this] { SendBatch(); }));
}

void ReportRelay::SendBatch() {
  timer_lifetime_.Renew();
  last_send_time_ = member_.runtime().GetTime();
  wire::Message request;
  wire::ReportBatch& batch = *request.mutable_cluster()->mutable_report_batch();
  Inputs& inputs = open_batches_[++last_batch_id_] = std::exchange(waiting_inputs_, {});
  for (auto& [sender, input] : inputs) {
    for (wire::ServiceReport& report : *input.batch.mutable_reports()) {
      *batch.add_reports() = std::move(report);
    }
  }

  const std::optional<Address> hub = hubs_.UseHub();
  auto handle_reply = [this, hub, batch_id = last_batch_id_,
                       placement = map_transfer_.FillBatch(batch)](Result<wire::Message> reply) {
    if (reply) {
      map_transfer_.TakeMap(member_.runtime(), *placement,
                            *reply->mutable_cluster()->mutable_report_reply());
    }
    hubs_.RecordOutcome(hub, reply.has_value());
    CompleteBatch(batch_id, reply);
  };
  if (!hub) return member_.log().CallLeader(std::move(request), std::move(handle_reply));
  const Duration timeout = std::max(kMinHubTimeout, 2 * GetReportInterval(member_.placement()));
  member_.rpc().Call(*hub, std::move(request), timeout, std::move(handle_reply));
}

void ReportRelay::CompleteBatch(uint64_t batch_id, const Result<wire::Message>& reply) {
  const auto open_batch = open_batches_.extract(batch_id);
  if (!open_batch) return;
  for (const auto& [sender, input] : open_batch.mapped()) {
    if (!reply) {
      member_.rpc().ReplyWithError(input.caller, reply.error());
      continue;
    }
    wire::Message message = *reply;
    if (sender.node != member_.node()) {
      map_transfer_.FillReply(input.batch, *message.mutable_cluster()->mutable_report_reply());
    }
    member_.rpc().Reply(input.caller, std::move(message));
  }
}

void ReportRelay::FailOpenBatches() {
  while (!open_batches_.empty()) {
    CompleteBatch(open_batches_.begin()->first, Error{wire::UNAVAILABLE, "the hub is silent"});
  }
}

}  // namespace spantree
