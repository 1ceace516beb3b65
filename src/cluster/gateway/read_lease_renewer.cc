#include "cluster/gateway/read_lease_renewer.h"

#include "cluster/topology/placement.h"

namespace spantree {
namespace {

constexpr Duration kRenewalInterval = std::chrono::milliseconds(250);
// The rest of the promised 2 s is left for the answer to reach its client.
constexpr Duration kLeaseDuration = std::chrono::milliseconds(1750);
// A node that gets no read index within this time is in a partition, and answers at any version.
constexpr Duration kPartitionTimeout = std::chrono::milliseconds(1250);
static_assert(kPartitionTimeout + kRenewalInterval < kLeaseDuration,
              "consecutive leases must overlap in a partition");

}  // namespace

ReadLeaseRenewer::ReadLeaseRenewer(Member& member, PublishedView& published_view)
    : member_(member), published_view_(published_view) {
  RequestLease();
}

void ReadLeaseRenewer::RequestLease() {
  Runtime& runtime = member_.runtime();
  runtime.Schedule(kRenewalInterval, [this] { RequestLease(); });
  if (!FindReplica(member_.placement().forest(), member_.node())) return;

  const auto add_lease = [this, expiry_time = runtime.GetTime() + kLeaseDuration](Version version) {
    published_view_.AddLease({version, expiry_time}, member_.runtime().GetTime());
  };
  const auto is_log_reachable = std::make_shared<bool>(false);
  member_.log().ReadBounds([add_lease, is_log_reachable](const Result<LogBounds>& bounds) {
    *is_log_reachable = bounds || bounds.error().code == wire::OVERLOADED;
    if (bounds) add_lease(bounds->last_epoch_version);
  });
  runtime.Schedule(kPartitionTimeout, [add_lease, is_log_reachable] {
    if (!*is_log_reachable) add_lease(Version(0));
  });
}

}  // namespace spantree
