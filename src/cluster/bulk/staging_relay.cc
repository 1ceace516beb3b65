#include "cluster/bulk/staging_relay.h"

#include <set>

#include "cluster/member/checkpointer.h"

namespace spantree {
namespace {

constexpr Duration kRequestInterval = std::chrono::milliseconds(300);
constexpr Duration kShardTimeout = std::chrono::seconds(10);

}  // namespace

std::vector<Address> ListStagingTargets(const Member& member) {
  if (member.layout().is_large()) {
    return GetAddresses(member.placement().forest(), ServiceKind::kForest);
  }
  std::set<Address> shards;
  for (const wire::ReplicaSet& replicas : member.placement().slots()) {
    for (const NodeId node : replicas.nodes()) shards.insert({node, ServiceKind::kShard});
  }
  return {shards.begin(), shards.end()};
}

void StagingRelay::HandleRequest(const Caller& caller, const wire::StagingRequest& request) {
  member_.RecordStagingRequest();
  if (request.base_version() != request_.base_version()) {
    request_ = request;
    staged_versions_.clear();
    lifetime_.Renew();
  }
  request_.set_version(std::max(request_.version(), request.version()));
  ForwardRequest();

  wire::Message message;
  wire::StagingReply& reply = *message.mutable_cluster()->mutable_staging_reply();
  for (const auto& [slot, version] : staged_versions_) {
    wire::StagingReply::Slot& staged = *reply.add_slots();
    staged.set_slot(slot);
    staged.set_version(version);
  }
  member_.rpc().Reply(caller, std::move(message));
}

void StagingRelay::ForwardRequest() {
  const TimePoint now = member_.runtime().GetTime();
  if (now < next_request_time_) return;
  next_request_time_ = now + kRequestInterval;
  std::erase_if(request_times_,
                [now](const auto& entry) { return now - entry.second > kShardTimeout; });

  wire::Message message;
  *message.mutable_cluster()->mutable_staging_request() = request_;
  const auto record_reply = lifetime_.Guard([this](const Result<wire::Message>& reply) {
    if (!reply) return;
    for (const wire::StagingReply::Slot& slot : reply->cluster().staging_reply().slots()) {
      staged_versions_[slot.slot()] = std::max(staged_versions_[slot.slot()], slot.version());
    }
  });
  for (const auto& [node, request_time] : request_times_) {
    member_.rpc().Call({node, ServiceKind::kShard}, message, kShardTimeout, record_reply);
  }
}

}  // namespace spantree
