#pragma once

#include <chrono>
#include <cstdint>

namespace spantree {

// What the peer of a TCP socket has acknowledged. A completed write shows nothing of that, because
// the send buffer holds megabytes.
struct UploadProgress {
  uint64_t byte_count = 0;
  std::chrono::milliseconds acknowledgement_age{};
};

// The byte count of a closed socket is 0.
UploadProgress GetUploadProgress(int socket);

}  // namespace spantree
