// Keeps `spantree recover` from starting a second cluster beside one that still serves.
#pragma once

#include "wire/recovery.pb.h"

namespace spantree {

// Throws InputError if a node that `plan` removes answers as a ready node of the plan's cluster, in
// another generation. A plan that gives all survivors new addresses makes a copy, and is exempt.
void CheckOmittedNodesAreStopped(const wire::RecoveryPlan& plan);

}  // namespace spantree
