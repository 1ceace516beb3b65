// Offline recovery: continues one log of a stopped cluster as a new generation, which consists of
// the surviving data directories. docs/log.md describes the mechanism.
//
// All calls block. The caller holds the directory's lock, so no service runs on it. A refusal is an
// InputError that names the cause and the remedy; a disk failure is an IoError.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "io/runtime.h"
#include "wire/recovery.pb.h"

namespace spantree {

// The subdirectories of one data directory.
struct ServiceDirectories {
  FileSystem& gateway;
  FileSystem& log;
  FileSystem& forest;
  FileSystem& shard;
};

struct RecoveryOptions {
  uint64_t generation_id = 0;  // Random and nonzero.
  int64_t unix_time_ms = 0;    // Only determines how many versions are skipped.
  // The survivor whose log continues; the other logs are then renamed. The default is the highest
  // log, which must contain the committed entries of all others, and be of their generation.
  std::optional<NodeId> source_node;
  // Continues an intact log even if the checkpoints of all slots are ahead of it.
  bool prefers_intact_log = false;
  // The operator states that no restore is unfinished, which checkpoints of protocol version 6 do
  // not record.
  bool accepts_checkpoints = false;
  std::map<NodeId, wire::PeerAddress> new_addresses;  // Of the survivors that move.
};

enum class ApplyResult : uint8_t { kApplied, kAlreadyApplied };

// Reads the whole log and every slot checkpoint. It changes no file, except to finish a step that
// a crash has interrupted. Refuses a directory without a membership file, and that of a removed
// node.
wire::DirectorySummary ReadDirectorySummary(const ServiceDirectories& directories);

// A pure function. Refuses summaries of several clusters, two of one node, survivors without a log,
// and a slot without a checkpoint that the log continues. Without options.source_node, it also
// refuses logs that contradict each other, and one that an earlier recovery may have discarded.
wire::RecoveryPlan PlanRecovery(std::span<const wire::DirectorySummary> summaries,
                                const RecoveryOptions& options);

// True if an acknowledged write can be absent from every intact log of the survivors.
bool HasLostLogMajority(const wire::RecoveryPlan& plan);

// True if release 0.2.0 would ignore fields of `plan`, and so apply it wrongly.
inline bool NeedsCurrentRelease(const wire::RecoveryPlan& plan) {
  return plan.has_catalog_version() || plan.rebuilds_forest();
}

// Refuses a directory that `plan` does not list, or that has changed since its summary, unless it
// is already of the plan's generation. `summary` is its current one.
void CheckRecoveryPlan(const wire::DirectorySummary& summary, const wire::RecoveryPlan& plan);

// Calls CheckRecoveryPlan, commits by one rename, and then calls FinishRecovery. A directory that
// is already of the plan's generation stays unchanged, also if its node has run since.
// `before_change` runs once the checks have passed.
ApplyResult ApplyRecoveryPlan(const ServiceDirectories& directories, const wire::RecoveryPlan& plan,
                              const Task& before_change = nullptr);

// Completes an ApplyRecoveryPlan that a crash has interrupted after its commit, if there is one.
// Call it at each start of a node, before any other read of the directories.
void FinishRecovery(const ServiceDirectories& directories);

}  // namespace spantree
