// The steps of `spantree recover` on simulated disks. A refusal throws InputError.
#pragma once

#include "recovery/recovery.h"
#include "simulator/simulated_cluster.h"

namespace spantree::sim {

// Part of the error of a node that has met a successor of its generation.
inline constexpr const char* kSuccessorRefusal = "has been recovered as generation";

wire::DirectorySummary ReadDiskSummary(Disk& disk);
// The `survivors` must be down. It draws options.generation_id. The default of options.unix_time_ms
// is the true time.
wire::RecoveryPlan CreateRecoveryPlan(SimulatedCluster& cluster, const std::set<NodeId>& survivors,
                                      RecoveryOptions options = {});
// Returns the id of the survivor whose log has every acknowledged write of the `survivors`.
NodeId FindSourceNode(SimulatedCluster& cluster, const std::set<NodeId>& survivors);
ApplyResult ApplyPlanToDisk(Disk& disk, const wire::RecoveryPlan& plan);
void FinishDiskRecovery(Disk& disk);
// Cuts the power of the `survivors`, applies a new plan to them, and starts them.
wire::RecoveryPlan RecoverNodes(SimulatedCluster& cluster, const std::set<NodeId>& survivors,
                                const RecoveryOptions& options = {});

}  // namespace spantree::sim
