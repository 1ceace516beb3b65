// The parts of a WorkReply that are equal for all shards, and that a cell may therefore broadcast.
#pragma once

#include <vector>

#include "io/checksum.h"
#include "wire/cluster.pb.h"

namespace spantree {

struct SharedPayload {
  explicit SharedPayload(std::string content)
      : bytes(std::move(content)), checksum(ComputeChecksum(bytes)) {}

  const std::string bytes;
  const uint64_t checksum;
};

// A cell omits only this many of its last broadcasts from its replies.
inline constexpr size_t kRecentSharedPayloadCount = 3;

inline std::vector<std::string*> ListSharedPayloads(wire::WorkReply& work) {
  std::vector<std::string*> payloads = {work.mutable_fragments()};
  auto& splices = *work.mutable_base()->mutable_splices();
  if (!splices.empty()) payloads.push_back(&*splices.rbegin());
  return payloads;
}

}  // namespace spantree
