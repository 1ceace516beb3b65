// A backup as the updates that rebuild its graph: a put per link of each slot file, then the logged
// updates that their slot's file lacks. Blocking; throws IoError.
//
// The slot files are of different versions, so together they can have more links and sites than the
// graph ever had. A put or reprice is therefore omitted if a later logged update puts or deletes
// its link. Besides one block, the reader holds the ids of those updates in memory.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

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

  bool omits_updates() const { return update_count_ < full_update_count_; }
  // Omits nothing, like release 0.2.0. Call it before ReadUpdates.
  void IncludeReplacedUpdates();

  // Returns the next `count` updates, which must exist.
  std::vector<Update> ReadUpdates(size_t count);

 private:
  // `index` is a slot, or the slot count for the updates.
  CheckpointReader OpenFile(uint32_t index) const;
  // Calls visit(update, its version) for each update of `block` that its slot's file lacks.
  // `version` is that of the update before `block`, and is advanced past it.
  template <class Visit>
  void VisitUpdates(std::string_view block, Version& version, const Visit& visit) const;
  // These two return the updates that are not omitted.
  std::vector<Update> SelectLinks(std::string_view block) const;
  std::vector<Update> SelectUpdates(std::string_view block, Version& version) const;
  void ReadNextBlock();

  const std::filesystem::path directory_;
  const BackupManifest manifest_;
  std::vector<Version> slot_versions_;
  std::string site_names_;
  uint64_t link_count_ = 0;
  uint64_t update_count_ = 0;
  uint64_t full_link_count_ = 0;  // These two include the omitted ones.
  uint64_t full_update_count_ = 0;
  // The last logged put or delete of each link.
  boost::unordered_flat_map<LinkId, Version> replacement_versions_;

  uint32_t file_index_ = 0;
  CheckpointReader file_;
  Version log_version_;
  std::vector<Update> block_;
  std::span<const Update> unread_updates_;  // A suffix of block_.
};

}  // namespace spantree
