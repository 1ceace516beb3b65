// A node without the log can take a forced history before it hears that its former one continues.
// The checkpoints that it has renamed can then be the only copies of that history's slots.
#pragma once

#include "io/checkpoint_file.h"
#include "log/witness.h"

namespace spantree {

inline bool IsAtLeast(const CheckpointHeader& header, const CheckpointHeader& minimum) {
  return header.version >= minimum.version && header.epoch >= minimum.epoch;
}

// True if `history` has a forced recovery that the writer of `checkpoint` had not heard of. The
// file is then also of the history that the recovery gave up, which can continue.
bool PrecedesForcedRecovery(const CheckpointReader& checkpoint, const wire::History& history);

// Adds a diverged name to the file `name` if it is intact and PrecedesForcedRecovery. It keeps
// `name` too, so it is loaded after a crash before its replacement. Blocking and durable.
void KeepCheckpointBeforeForcedRecovery(FileSystem& file_system, const std::string& name,
                                        const wire::History& history);

// Gives `name` back to a diverged checkpoint that was written in a prefix of the history of
// `witness`, and reaches `minimum`. An existing file `name` becomes a diverged one. Returns false
// if there is no such checkpoint. Blocking and durable.
bool RestoreDivergedCheckpoint(FileSystem& file_system, const std::string& name,
                               const Witness& witness, const CheckpointHeader& minimum);

}  // namespace spantree
