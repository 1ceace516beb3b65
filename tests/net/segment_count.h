#pragma once

#include <cstdint>

namespace spantree {

// In a file of its own, because <linux/tcp.h> conflicts with the C library's older tcp_info.
uint32_t CountReceivedDataSegments(int socket);

}  // namespace spantree
