// The tmpfs of a simulated machine: a killed process keeps its resume token, a power loss does not.
#pragma once

#include <map>

#include "raft/resume_token.h"

namespace spantree::sim {

// The key is the machine's count of power losses.
using TokensByBoot = std::map<uint64_t, HostTokens>;

class SimulatedTokenStore : public ResumeTokenStore {
 public:
  SimulatedTokenStore(TokensByBoot& tokens, uint64_t power_loss_count)
      : tokens_(tokens[power_loss_count]) {}

  HostTokens LoadTokens() override { return tokens_; }
  void StoreTokens(const HostTokens& tokens) override { tokens_ = tokens; }

 private:
  HostTokens& tokens_;
};

}  // namespace spantree::sim
