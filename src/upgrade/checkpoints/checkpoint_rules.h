// What a replica may do with a checkpoint that an earlier release has written. Thread-safe.
//
// The node's Witness has the count of first-release recoveries (upgrade/forced_recovery.h) once it
// has heard from a leader, or from a node that has.
#pragma once

#include "cluster/topology/cluster_map.h"
#include "io/checkpoint_file.h"
#include "log/log_client.h"

namespace spantree {

// Why a slot's file needs a CheckpointComparison.
enum class ComparisonCause : uint8_t {
  kEmptyFile,
  kForcedRecovery,
  kForcedRecoveryAfterMap,  // The cluster map that release 0.1.0 left on this node predates it.
};

// True if a file with the history `origin` may be another slot's, or contain links that a forced
// recovery of `history` has discarded. It must not be loaded.
bool IsUnverifiedCheckpoint(const wire::History& history, const wire::History& origin,
                            bool is_unnamed_and_empty);
bool IsUnverifiedCheckpoint(const NodeContext& context, const CheckpointReader& checkpoint);
// For an unverified checkpoint.
ComparisonCause GetComparisonCause(const NodeContext& context, const CheckpointReader& checkpoint,
                                   const LogBounds& bounds);
// True if the files of `node` prove that a forced recovery has discarded `checkpoint`.
bool IsDiscardedCheckpoint(const NodeContext& context, NodeId node,
                           const CheckpointReader& checkpoint, const LogBounds& bounds);
// True if a slot with discarded links may have caused a wrong delta. The log's updates are valid.
bool HasUnverifiedDeltas(const NodeContext& context, const LogBounds& bounds);

}  // namespace spantree
