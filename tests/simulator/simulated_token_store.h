// The tmpfs of a simulated machine: a killed process keeps its resume token, a power loss does not.
#pragma once

#include <map>

#include "raft/resume_token.h"

namespace spantree::sim {

// The key is the machine's count of power losses.
using TokensByBoot = std::map<uint64_t, std::optional<ResumeToken>>;

class SimulatedTokenStore : public ResumeTokenStore {
 public:
  SimulatedTokenStore(TokensByBoot& tokens, uint64_t power_loss_count)
      : token_(tokens[power_loss_count]) {}

  std::optional<ResumeToken> LoadToken() override { return token_; }
  void StoreToken(const std::optional<ResumeToken>& token) override { token_ = token; }

 private:
  std::optional<ResumeToken>& token_;
};

}  // namespace spantree::sim
