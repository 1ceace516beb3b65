// A backup as the updates that rebuild its graph: a put per link of each slot file, then the logged
// updates that their slot's file lacks. It holds one block in memory. Blocking; throws IoError.
#pragma once

#include "backup/backup_files.h"
#include "graph/update.h"

namespace spantree {

class BackupReader {
 public:
  // Reads and verifies the whole backup.
  explicit BackupReader(std::filesystem::path directory);

  const BackupManifest& manifest() const { return manifest_; }
  const std::string& site_names() const { return site_names_; }
  // The first `link_count` of the `update_count` updates are the puts of the slot files.
  uint64_t link_count() const { return link_count_; }
  uint64_t update_count() const { return update_count_; }

  // Returns the next `count` updates, which must exist.
  std::vector<Update> ReadUpdates(size_t count);

 private:
  // `index` is a slot, or the slot count for the updates.
  CheckpointReader OpenFile(uint32_t index) const;
  // `version` is that of the update before `block`, and is advanced past it.
  std::vector<Update> SelectUpdates(std::string_view block, Version& version) const;
  void ReadNextBlock();

  const std::filesystem::path directory_;
  const BackupManifest manifest_;
  std::vector<Version> slot_versions_;
  std::string site_names_;
  uint64_t link_count_ = 0;
  uint64_t update_count_ = 0;

  uint32_t file_index_ = 0;
  CheckpointReader file_;
  Version log_version_;
  std::vector<Update> block_;
  std::span<const Update> unread_updates_;  // A suffix of block_.
};

}  // namespace spantree
