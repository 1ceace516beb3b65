#include "cluster/gateway/read_lease_renewer.h"

#include "cluster/topology/placement.h"

namespace spantree {
namespace {

constexpr Duration kRenewalInterval = std::chrono::milliseconds(250);
// The rest of the promised 2 s is left for the answer to reach its client.
constexpr Duration kLeaseDuration = std::chrono::milliseconds(1750);
// A node that gets no read index at all for this long is in a partition, and answers at any
// version.
constexpr Duration kPartitionTimeout = std::chrono::milliseconds(1250);
static_assert(kPartitionTimeout + kRenewalInterval < kLeaseDuration,
              "consecutive leases must overlap in a partition");

}  // namespace

ReadLeaseRenewer::ReadLeaseRenewer(ServiceContext& service, PublishedView& published_view)
    : service_(service), published_view_(published_view) {
  RequestLease();
}

void ReadLeaseRenewer::RequestLease() {
  Runtime& runtime = service_.runtime();
  runtime.Schedule(kRenewalInterval, [this] { RequestLease(); });
  if (!FindReplica(service_.placement().forest(), service_.node())) return;

  const TimePoint expiry_time = runtime.GetTime() + kLeaseDuration;
  const auto add_lease = [this, expiry_time](Version version) {
    published_view_.AddLease({version, expiry_time}, service_.runtime().GetTime());
  };
  const auto has_reply = std::make_shared<bool>();
  service_.log().ReadBounds([this, add_lease, has_reply](const Result<LogBounds>& bounds) {
    *has_reply = bounds || bounds.error().code == wire::OVERLOADED;
    if (*has_reply) ++reply_count_;
    if (bounds) add_lease(bounds->last_epoch_version);
  });
  runtime.Schedule(kRenewalInterval, [this, has_reply] {
    if (!*has_reply) AwaitLateReply();
  });
  // A late reply to an earlier request shows that the link is slow, and that this is no partition.
  runtime.Schedule(kPartitionTimeout, [this, add_lease, expiry_time, reply_count = reply_count_] {
    if (reply_count_ != reply_count) return;
    partition_lease_end_ = expiry_time;
    add_lease(Version(0));
  });
}

// ReadBounds gives up on a leader whose round trip exceeds the failure timeout.
void ReadLeaseRenewer::AwaitLateReply() {
  const std::optional<NodeId> leader = service_.log().leader();
  if (!leader) return;
  wire::Message request;
  request.mutable_log()->mutable_bounds_request();
  service_.rpc().Call({*leader, ServiceKind::kLog}, std::move(request),
                      service_.timeouts().call_timeout, [this](const Result<wire::Message>& reply) {
                        if (reply && reply->log().has_bounds()) ++reply_count_;
                      });
}

}  // namespace spantree
