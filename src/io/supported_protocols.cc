// A file of its own, which tests/next_release replaces.
#include "io/protocol_version.h"

namespace spantree {

ProtocolRange GetSupportedProtocols() { return {.min_version = 6, .max_version = 6}; }

}  // namespace spantree
