// The protocol versions in the cluster map (io/protocol_version.h): the active one, and the range
// that each node's program supports. A field with 0 stands for kFirstNegotiatedProtocol.
#pragma once

#include "io/protocol_version.h"
#include "io/result.h"
#include "wire/placement.pb.h"

namespace spantree {

uint32_t GetProtocolVersion(const wire::Placement& placement);
ProtocolRange GetProtocols(const wire::NodeInfo& node);
// The lowest max_version of the nodes.
uint32_t FindHighestCommonProtocol(const wire::Placement& placement);

// Has no effect unless `version` is above the active one.
void RaiseProtocolVersion(wire::Placement& placement, uint32_t version);
// Returns `placement` with the active `version`, if that is no decrease and all nodes support it. A
// node that is down counts with the program that it last ran.
Result<wire::Placement> FinalizeUpgrade(wire::Placement placement, uint32_t version);

}  // namespace spantree
