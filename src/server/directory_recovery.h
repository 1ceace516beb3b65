// Offline recovery (recovery/recovery.h) of a data directory on the local file system.
#pragma once

#include <filesystem>

#include "recovery/recovery.h"

namespace spantree {

// With a new generation id and the current time.
RecoveryOptions CreateRecoveryOptions();

// These lock `directory`, and throw InputError or IoError with its path.
wire::DirectorySummary SummarizeDataDirectory(const std::filesystem::path& directory);
void CheckDataDirectory(const std::filesystem::path& directory, const wire::RecoveryPlan& plan);
// After an interruption, a second call completes the first.
ApplyResult RecoverDataDirectory(const std::filesystem::path& directory,
                                 const wire::RecoveryPlan& plan);

// For a starting node, which holds the lock.
void FinishInterruptedRecovery(const std::filesystem::path& directory);

}  // namespace spantree
