// A later recovery can return to the history of a diverged checkpoint, which may be the only copy
// of its slot. Earlier releases also renamed checkpoints for a forced recovery that was then
// superseded.
#pragma once

#include "io/checkpoint_file.h"
#include "log/witness.h"

namespace spantree {

inline bool IsAtLeast(const CheckpointHeader& header, const CheckpointHeader& minimum) {
  return header.version >= minimum.version && header.epoch >= minimum.epoch;
}

// True if a diverged checkpoint with `origin` and `header` was written in a prefix of `history`.
bool CanRestoreCheckpoint(const wire::History& history, const wire::History& origin,
                          const CheckpointHeader& header);

// Gives `name` back to a diverged checkpoint that was written in a prefix of the history of
// `witness`, and reaches `minimum`. An existing file `name` becomes a diverged one. Returns false
// if there is no such checkpoint. Blocking and durable.
bool RestoreDivergedCheckpoint(FileSystem& file_system, const std::string& name,
                               const Witness& witness, const CheckpointHeader& minimum);

}  // namespace spantree
