// Gives loading slot replicas the tour positions of their sites in the committed view. The lookups
// have their own executor, so that a load delays no epoch.
#pragma once

#include "cluster/epoch/forest_state.h"
#include "io/lifetime.h"

namespace spantree {

class LabelServer {
 public:
  LabelServer(Rpc& rpc, const ForestState& forest) : rpc_(rpc), forest_(forest) {}

  void HandleRequest(const Caller& caller, wire::LabelRequest request);

 private:
  std::optional<Error> CheckRequest(const wire::LabelRequest& request) const;

  Rpc& rpc_;
  const ForestState& forest_;
  size_t pending_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace spantree
