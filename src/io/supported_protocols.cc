// A file of its own, so that the linker can redirect all calls (tests/next_release).
#include "io/supported_protocols.h"

#include "io/protocol_version.h"

namespace spantree {

ProtocolRange GetSupportedProtocols() { return {kFirstNegotiatedProtocol, kProtocolVersion7}; }

}  // namespace spantree
