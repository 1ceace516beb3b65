// The protocol versions after kFirstNegotiatedProtocol. docs/formats.md lists what each changes.
#pragma once

#include <cstdint>

namespace spantree {

// Release 0.2.0 lacks it. Compare it with ProtocolState::active_version() before a message or a
// file gets a form that 0.2.0 would misread.
inline constexpr uint32_t kProtocolVersion7 = 7;

}  // namespace spantree
