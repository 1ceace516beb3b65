// A file of its own, so that the linker can redirect all calls (tests/next_release).
#include "io/protocol_version.h"

namespace spantree {

ProtocolRange GetSupportedProtocols() { return {.min_version = 6, .max_version = 6}; }

}  // namespace spantree
