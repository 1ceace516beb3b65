// Backup and restore of a running cluster (docs/recovery.md). Both block, and throw
// std::runtime_error.
#pragma once

#include "backup/backup_reader.h"
#include "client/client_options.h"

namespace spantree {

// Gets the number of links and updates so far. Calls come from any thread, but do not overlap.
using ProgressCallback = std::function<void(uint64_t)>;

inline int64_t GetUnixTimeMs() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

// `directory` must be absent or empty.
BackupManifest CreateBackup(const ClientOptions& options, const std::filesystem::path& directory,
                            const ProgressCallback& on_progress);

// Returns a version above all that the source of the backup, or a cluster restored earlier, can
// have reached by `unix_time_ms`.
Version ChooseBaseVersion(const BackupManifest& manifest, int64_t unix_time_ms);

// Starts the restore at `requested_base_version`, which defaults to ChooseBaseVersion, or resumes
// it at the base version that it has. That may not be below a requested one. Returns the response
// of GET /v1/tree once the graph is complete.
boost::json::object RestoreBackup(const ClientOptions& options, BackupReader& backup,
                                  std::optional<Version> requested_base_version,
                                  const ProgressCallback& on_progress);

}  // namespace spantree
