#include "cluster/gateway/silence_detector.h"

#include "cluster/member/member.h"

namespace spantree {
namespace {

constexpr Duration kProbeDelay = std::chrono::milliseconds(50);
constexpr Duration kProbeTimeout = std::chrono::milliseconds(200);

}  // namespace

void SilenceDetector::ExpectMessage(NodeId node) {
  if (node == rpc_.runtime().GetAddress().node || expectations_.contains(node)) return;
  rpc_.runtime().Schedule(kProbeDelay,
                          expectations_[node].Guard([this, node] { ProbeNode(node); }));
}

// A reply cancels the callback, in RecordMessage.
void SilenceDetector::ProbeNode(NodeId node) {
  rpc_.Call({node, ServiceKind::kGateway}, MakeBootProbe(), kProbeTimeout,
            expectations_[node].Guard([this, node](const Result<wire::Message>& /*timeout*/) {
              expectations_.erase(node);
              on_silence_(node);
            }));
}

}  // namespace spantree
