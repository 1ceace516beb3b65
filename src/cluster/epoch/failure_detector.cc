#include "cluster/epoch/failure_detector.h"

#include <algorithm>

namespace spantree {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(5);
// Enough for replies that overtake each other, and too few for a takeover.
constexpr int kMaxRefusalCount = 2;
// A replica sends only the last probes before its turn, so that dozens of replicas do not add to
// the load of a coordinator whose epoch is slow.
constexpr int kDecisiveProbeCount = 5;

}  // namespace

void FailureDetector::SetTarget(NodeId target) {
  target_ = target;
  missed_count_ = 0;
  refusal_count_ = 0;
  lifetime_.Renew();
}

int FailureDetector::GetMissedLimit() const {
  return 4 * member_.layout().GetTakeoverRank(target_) + 1;
}

void FailureDetector::SendProbe() {
  ++missed_count_;
  if (missed_count_ + kDecisiveProbeCount <= GetMissedLimit()) return;
  wire::Message probe = MakeBootProbe();
  member_.rpc().Call({target_, ServiceKind::kGateway}, probe, kProbeTimeout,
                     lifetime_.Guard([this](const Result<wire::Message>& reply) {
                       if (!reply) return;
                       if (refusal_count_ > 0) {
                         --refusal_count_;
                       } else {
                         missed_count_ = 0;
                       }
                     }));
  probe.mutable_cluster()->mutable_work_request();
  member_.rpc().Call({target_, ServiceKind::kForest}, probe, kProbeTimeout,
                     lifetime_.Guard([this](const Result<wire::Message>& reply) {
                       const bool is_refused = !reply && reply.error().code == wire::UNAVAILABLE;
                       refusal_count_ =
                           is_refused ? std::min(refusal_count_ + 1, kMaxRefusalCount) : 0;
                     }));
}

}  // namespace spantree
