#include "cluster/bulk/bulk_committer.h"

#include "cluster/bulk/staging_relay.h"

namespace spantree {
namespace {

constexpr Duration kMinRequestInterval = std::chrono::milliseconds(200);
constexpr Duration kReplyTimeout = std::chrono::seconds(4);
constexpr Duration kTakeoverTimeout = std::chrono::seconds(2);
constexpr Duration kCommitInterval = std::chrono::milliseconds(500);

}  // namespace

BulkCommitter::BulkCommitter(Member& member, Version base_version)
    : member_(member),
      base_version_(base_version),
      staged_versions_(member.slot_count()),
      next_request_time_(member.runtime().GetTime() + GetRequestInterval() - kMinRequestInterval),
      next_commit_time_(member.runtime().GetTime()) {}

Duration BulkCommitter::GetRequestInterval() const {
  const std::vector<NodeId>& order = member_.layout().takeover_order();
  return kMinRequestInterval * (std::ranges::find(order, member_.node()) - order.begin() + 1);
}

// The candidates may have failed, or may have abandoned a run that this replica continues. Their
// ordinary epochs would then wait for this replica's shards forever.
bool BulkCommitter::ShouldActivate() const {
  if (!member_.layout().is_large() || member_.layout().IsCandidate(member_.node())) return true;
  const TimePoint time =
      std::max(start_time_, member_.staging_request_time().value_or(start_time_));
  return member_.runtime().GetTime() - time > kTakeoverTimeout + 2 * GetRequestInterval();
}

void BulkCommitter::RequestStaging(Version version) {
  is_active_ = is_active_ || ShouldActivate();
  const TimePoint now = member_.runtime().GetTime();
  if (!is_active_ || now < next_request_time_) return;
  next_request_time_ = now + GetRequestInterval();

  wire::Message message;
  wire::StagingRequest& request = *message.mutable_cluster()->mutable_staging_request();
  request.set_base_version(base_version_.value);
  request.set_version(version.value);
  const auto record_reply = lifetime_.Guard([this](const Result<wire::Message>& reply) {
    if (!reply) return;
    for (const wire::StagingReply::Slot& slot : reply->cluster().staging_reply().slots()) {
      Version& staged_version = staged_versions_[slot.slot()];
      staged_version = std::max(staged_version, Version(slot.version()));
    }
  });
  for (const Address target : ListStagingTargets(member_)) {
    member_.rpc().Call(target, message, kReplyTimeout, record_reply);
  }
}

// The outcome is ignored: the run continues until the log delivers a delta.
void BulkCommitter::CommitIfCovered(const DeltaRecord& delta) {
  const TimePoint now = member_.runtime().GetTime();
  next_request_time_ = std::min(next_request_time_, now + kMinRequestInterval);
  if (now < next_commit_time_ || std::ranges::min(staged_versions_) < delta.version) return;
  next_commit_time_ = now + kCommitInterval;
  member_.log().CommitDelta(delta, [](const Result<Epoch>&) {});
}

}  // namespace spantree
