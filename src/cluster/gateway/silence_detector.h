// Notices within 250 ms that a node on which a client's request waits is dead, paused or cut off.
//
// A slow reply proves nothing, since reads wait for their version and acknowledgements can be
// withheld. So the node's gateway is probed, which has its own thread and answers at once.
#pragma once

#include <map>

#include "io/lifetime.h"
#include "io/rpc.h"

namespace spantree {

class SilenceDetector {
 public:
  SilenceDetector(Rpc& rpc, std::function<void(NodeId)> on_silence)
      : rpc_(rpc), on_silence_(std::move(on_silence)) {}

  // `on_silence` runs unless RecordMessage(node) is called in time.
  void ExpectMessage(NodeId node);
  // Must be called for every message that the gateway receives.
  void RecordMessage(NodeId node) { expectations_.erase(node); }

 private:
  void ProbeNode(NodeId node);

  Rpc& rpc_;
  const std::function<void(NodeId)> on_silence_;
  std::map<NodeId, Lifetime> expectations_;
};

}  // namespace spantree
