// The files of a backup directory (docs/formats.md). The manifest is written last, and its checksum
// covers every byte of every file. All functions block and throw IoError.
#pragma once

#include <boost/json/object.hpp>
#include <filesystem>
#include <span>

#include "graph/source.h"
#include "io/checkpoint_file.h"
#include "io/protocol_version.h"
#include "log/lost_versions.h"

namespace spantree {

inline constexpr const char* kBackupUpdatesName = "updates";
inline constexpr const char* kBackupSiteNamesName = "site-names";
// A block of the updates file with this size holds no update, but the version after a version gap.
inline constexpr size_t kBackupGapBlockBytes = sizeof(Version);
std::string GetBackupSlotName(uint32_t slot_index);

struct BackupManifest {
  Version GetVersion() const { return Version(tree.at("version").to_number<uint64_t>()); }

  boost::json::object tree;  // The response of GET /v1/tree at the backup's version.
  int64_t unix_time_ms = 0;
  uint32_t slot_count = 0;
  uint64_t files_checksum = 0;       // A result of CombineChecksums.
  wire::LostVersions lost_versions;  // Of the restores and forced recoveries before the backup.
  bool has_version_gap = false;  // The updates file has a gap block. ReadManifest does not set it.
  std::vector<SourceState> sources;  // At the backup's version, without their sessions.
  uint32_t protocol_version = kFirstNegotiatedProtocol;  // No file has a later format.
  uint64_t cluster_id = 0;  // Of the source. Releases through 0.2.0 do not store it.
};

// `checksums` are those of the slot files in slot order, then of the updates and the site names.
uint64_t CombineChecksums(std::span<const uint64_t> checksums);

void WriteManifest(FileSystem& files, const BackupManifest& manifest);
BackupManifest ReadManifest(const std::filesystem::path& directory);

CheckpointReader OpenBackupFile(const std::filesystem::path& path);
// Verifies the remaining blocks, passes them to `sink` unless it is null, and returns the file's
// checksum.
uint64_t ScanBlocks(CheckpointReader reader, const BlockSink& sink = nullptr);

}  // namespace spantree
