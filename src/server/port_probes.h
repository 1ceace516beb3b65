// Blocking checks of ports on the loopback interface.
#pragma once

#include <cstdint>

#include "security/tls_context.h"

namespace spantree {

inline constexpr const char* kLoopbackAddress = "127.0.0.1";

// Throws InputError unless a server could listen on `port`.
void CheckPortIsFree(uint16_t port);

// True if GET /healthz succeeds within a second. `tls` is null for plain HTTP.
bool IsNodeReady(uint16_t http_port, const TlsContext& tls);

}  // namespace spantree
