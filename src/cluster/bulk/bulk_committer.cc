#include "cluster/bulk/bulk_committer.h"

namespace spantree {
namespace {

constexpr Duration kRequestInterval = std::chrono::milliseconds(50);

}  // namespace

BulkCommitter::BulkCommitter(ServiceContext& service, wire::StagingRequest request,
                             DeltaRecord delta)
    : service_(service), request_(std::move(request)), delta_(std::move(delta)) {
  const std::vector<NodeId>& order = service.layout().takeover_order();
  const auto rank = std::ranges::find(order, service.node()) - order.begin();
  service.runtime().Schedule(service.timeouts().GetBulkCommitDelayPerRank() * rank,
                             lifetime_.Guard([this] { SendDueRequests(); }));
}

void BulkCommitter::SendDueRequests() {
  const TimePoint now = service_.runtime().GetTime();
  if (!staged_slots_) {
    staged_slots_.emplace(ScatterGather::Timing{.min_hedge_delay = kRequestInterval,
                                                .retry_interval = kRequestInterval},
                          now);
    SendRequests();
  } else if (staged_slots_->IsComplete()) {
    return;
  } else if (staged_slots_->TakeDueRequest(service_.slots(), now)) {
    SendRequests();
  }
  // A timer fires before the deadline if the clock has slowed down, and then finds no request due.
  service_.runtime().Schedule(staged_slots_->GetDeadline() - now,
                              lifetime_.Guard([this] { SendDueRequests(); }));
}

void BulkCommitter::SendRequests() {
  wire::Message message;
  *message.mutable_cluster()->mutable_staging_request() = request_;
  for (const NodeId node : service_.placement().forest().nodes()) {
    service_.rpc().Call({node, ServiceKind::kForest}, message,
                        service_.timeouts().GetStagingReplyTimeout(),
                        lifetime_.Guard(std::bind_front(&BulkCommitter::HandleReply, this)));
  }
}

void BulkCommitter::HandleReply(const Result<wire::Message>& reply) {
  if (!reply || staged_slots_->IsComplete()) return;
  for (const wire::StagingReply::Slot& staged : reply->cluster().staging_reply().slots()) {
    if (staged.version() < request_.version()) continue;
    staged_slots_->AddResult(Slot(staged.slot()), ReplicaRole::kPrimary,
                             service_.runtime().GetTime());
  }
  if (staged_slots_->IsComplete()) CommitDelta();
}

void BulkCommitter::CommitDelta() {
  service_.log().CommitDelta(delta_, [](const Result<Epoch>&) {});
  service_.runtime().Schedule(service_.timeouts().GetRecoveryRetryDelay(),
                              lifetime_.Guard([this] { CommitDelta(); }));
}

}  // namespace spantree
