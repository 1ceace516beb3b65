#include "cluster/bulk/bulk_committer.h"

namespace spantree {
namespace {

constexpr Duration kRequestInterval = std::chrono::milliseconds(50);

}  // namespace

BulkCommitter::BulkCommitter(Member& member, wire::StagingRequest request, DeltaRecord delta)
    : member_(member), request_(std::move(request)), delta_(std::move(delta)) {
  const std::vector<NodeId>& order = member.layout().takeover_order();
  const auto rank = std::ranges::find(order, member.node()) - order.begin();
  member.runtime().Schedule(member.timeouts().GetBulkCommitDelayPerRank() * rank,
                            lifetime_.Guard([this] { SendDueRequests(); }));
}

void BulkCommitter::SendDueRequests() {
  const TimePoint now = member_.runtime().GetTime();
  if (!staged_slots_) {
    staged_slots_.emplace(ScatterGather::Timing{.min_hedge_delay = kRequestInterval,
                                                .retry_interval = kRequestInterval},
                          now);
    SendRequests();
  } else if (staged_slots_->IsComplete()) {
    return;
  } else if (staged_slots_->TakeDueRequest(member_.slots(), now)) {
    SendRequests();
  }
  // A timer fires before the deadline if the clock has slowed down, and then finds no request due.
  member_.runtime().Schedule(staged_slots_->GetDeadline() - now,
                             lifetime_.Guard([this] { SendDueRequests(); }));
}

void BulkCommitter::SendRequests() {
  wire::Message message;
  *message.mutable_cluster()->mutable_staging_request() = request_;
  for (const NodeId node : member_.placement().forest().nodes()) {
    member_.rpc().Call({node, ServiceKind::kForest}, message,
                       member_.timeouts().GetStagingReplyTimeout(),
                       lifetime_.Guard(std::bind_front(&BulkCommitter::HandleReply, this)));
  }
}

void BulkCommitter::HandleReply(const Result<wire::Message>& reply) {
  if (!reply || staged_slots_->IsComplete()) return;
  for (const wire::StagingReply::Slot& staged : reply->cluster().staging_reply().slots()) {
    if (staged.version() < request_.version()) continue;
    staged_slots_->AddResult(Slot(staged.slot()), ReplicaRole::kPrimary,
                             member_.runtime().GetTime());
  }
  if (staged_slots_->IsComplete()) CommitDelta();
}

void BulkCommitter::CommitDelta() {
  member_.log().CommitDelta(delta_, [](const Result<Epoch>&) {});
  member_.runtime().Schedule(member_.timeouts().GetRecoveryRetryDelay(),
                             lifetime_.Guard([this] { CommitDelta(); }));
}

}  // namespace spantree
