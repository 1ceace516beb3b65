// Gives all files of a log the diverged suffix, or removes it, as one step. An empty marker file
// records the step before the first rename, so it also works on a full disk. All calls block and
// throw IoError.
#pragma once

#include "io/file_system.h"
#include "wire/history.pb.h"

namespace spantree {

// All files get the same suffix, which no file of an earlier diverged log has.
void RenameDivergedLog(FileSystem& file_system);

// Completes a step that a crash has interrupted. Call it before any read of the log's files.
void FinishLogRenames(FileSystem& file_system);

// An earlier release renamed an intact log once `witnessed` omitted the timeline of its snapshot.
// Undoes that if no other log has replaced it, and `witnessed` contradicts none of its entries.
// Returns true if it has done so.
bool RestoreMisjudgedLog(FileSystem& file_system, const wire::History& witnessed);

}  // namespace spantree
