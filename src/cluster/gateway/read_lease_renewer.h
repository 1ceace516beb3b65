// Keeps this node's forest replica from answering without an update that was acknowledged 2 s ago.
//
// A read index covers every write that was acknowledged before its request was sent. A view at that
// version is therefore fresh for 2 s from the request, by the local clock alone. This runs in the
// gateway, because a busy forest thread cannot tell that it is behind. See journal/read-leases.md.
#pragma once

#include "cluster/member/published_view.h"
#include "cluster/topology/service_context.h"

namespace spantree {

class ReadLeaseRenewer {
 public:
  ReadLeaseRenewer(ServiceContext& service, PublishedView& published_view);

  // True while a lease for any version is valid. The cluster must not count as healthy then.
  bool PermitsStaleReads() const { return service_.runtime().GetTime() < partition_lease_end_; }

 private:
  // Repeats itself periodically.
  void RequestLease();
  void AwaitLateReply();

  ServiceContext& service_;
  PublishedView& published_view_;
  uint64_t reply_count_ = 0;
  TimePoint partition_lease_end_ = TimePoint::min();
};

}  // namespace spantree
