// A damaged or lagging log can end before the slot checkpoints, which then hold the only copy of
// the links. If all slots have one of the same version, the generation continues that state. The
// readable part of the log supplies the rest: the catalog, with the site names and the offsets of
// sources and jobs.
#pragma once

#include "recovery/survivor_map.h"

namespace spantree {

// Returns the summary of a log that ends at the newest such state after the log of `source`, or
// nullopt if there is none. A state of a later leader follows that log's uncommitted entries,
// whatever their versions. So does every state after `max_log_version`.
std::optional<wire::StoredLogSummary> FindCheckpointBase(const wire::DirectorySummary& source,
                                                         const Survivors& survivors,
                                                         uint64_t max_log_version);

// Throws InputError if a restore can have started after the end of the log of `source`, and
// checkpoints of the active protocol version would not show that it is unfinished.
void CheckRestoreWouldBeRecorded(const wire::DirectorySummary& source);

// Returns the last version of `log` whose writes `base`, a result of FindCheckpointBase, contains.
uint64_t FindCatalogVersion(const wire::StoredLogSummary& log, const wire::StoredLogSummary& base);

// Throws InputError if the log of `source` has no readable entry, or if a checkpoint follows its
// end and the operator has not chosen that log.
void CheckLogReachesCheckpoints(const wire::DirectorySummary& source, const Survivors& survivors,
                                bool is_chosen);

// Returns `stored_offset`, unless `plan` continues checkpoints whose version shows that the damage
// hides a larger clock offset. It then returns an upper bound of that offset.
uint64_t EstimateClockOffset(const wire::RecoveryPlan& plan, uint64_t stored_offset);

// Returns the wire::LogSnapshot that replaces the log in `files`. `plan` has a catalog_version.
std::string CreateBaseSnapshot(FileSystem& files, const wire::RecoveryPlan& plan);

}  // namespace spantree
