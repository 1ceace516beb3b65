// What a survivor's files prove about the log that a recovery continues, the source. Pure
// functions.
#pragma once

#include "wire/recovery.pb.h"

namespace spantree {

// These two return the highest count in any file of the survivor.
uint64_t FindMaxForcedCount(const wire::DirectorySummary& survivor);
uint64_t FindMaxFirstReleaseRecoveryCount(const wire::DirectorySummary& survivor);

// False also if a forced recovery of release 0.1.0 in `source` has discarded `history`.
bool IsPrefixOfSource(const wire::History& history, const wire::History& source);

// True if `log` has committed entries that `source` lacks, and that no recovery has discarded.
bool HasOwnCommittedEntries(const wire::StoredLogSummary& log,
                            const wire::StoredLogSummary& source);

// True if `survivor` has evidence of a commit that `source` lacks.
bool HasSeenLostEntries(const wire::DirectorySummary& survivor,
                        const wire::StoredLogSummary& source);

// True if `survivor` has evidence of an earlier recovery that may have discarded entries of
// `source`. The two histories can then have different writes at any version.
bool HasSeenDiscardingRecovery(const wire::DirectorySummary& survivor,
                               const wire::StoredLogSummary& source);

// True if `committed` shows a later election in the generation of `log`, and does not show that it
// has kept all entries of `log`. Only the start of a timeline records the entries that were kept.
bool MayHaveReplacedEntries(const wire::History& committed, const wire::History& log);

// True if the files of `survivor` prove that all entries of `source` are committed.
bool HasSeenCommitOfLog(const wire::DirectorySummary& survivor,
                        const wire::StoredLogSummary& source);

}  // namespace spantree
