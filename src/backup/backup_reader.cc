#include "backup/backup_reader.h"

#include "graph/array_codec.h"
#include "io/slot_checkpoint.h"
#include "io/struct_codec.h"

namespace spantree {

BackupReader::BackupReader(std::filesystem::path directory)
    : directory_(std::move(directory)), manifest_(ReadManifest(directory_)), file_(OpenFile(0)) {
  std::vector<uint64_t> checksums;
  for (uint32_t index = 0; index < manifest_.slot_count; ++index) {
    const CheckpointReader links = OpenFile(index);
    slot_versions_.push_back(links.header().version);
    checksums.push_back(ScanBlocks(links, [&](std::string_view block) {
      CheckSlotBlock(Slot(index, manifest_.slot_count), block);
      link_count_ += block.size() / sizeof(Link);
    }));
  }
  update_count_ = link_count_;
  const CheckpointReader updates = OpenFile(manifest_.slot_count);
  Version version = log_version_ = updates.header().version;
  checksums.push_back(ScanBlocks(updates, [&](std::string_view block) {
    update_count_ += SelectUpdates(block, version).size();
  }));
  checksums.push_back(ScanBlocks(OpenBackupFile(directory_ / kBackupSiteNamesName),
                                 [&](std::string_view block) { site_names_ += block; }));
  if (CombineChecksums(checksums) != manifest_.files_checksum) {
    throw CorruptionError(
        fmt::format("the files in {} do not match files_checksum of its manifest; "
                    "one of them belongs to another backup",
                    directory_.native()));
  }
  if (version < manifest_.GetVersion()) {
    throw CorruptionError(fmt::format(
        "the updates in {} end at version {}, before the backup's version {}; an earlier release "
        "has made it across the version gap of a forced recovery",
        directory_.native(), version, manifest_.GetVersion()));
  }
}

CheckpointReader BackupReader::OpenFile(uint32_t index) const {
  return OpenBackupFile(
      directory_ / (index == manifest_.slot_count ? kBackupUpdatesName : GetBackupSlotName(index)));
}

std::vector<Update> BackupReader::SelectUpdates(std::string_view block, Version& version) const {
  if (block.size() == kBackupGapBlockBytes) {
    version = DecodeStruct<Version>(block);
    return {};
  }
  std::vector<Update> selected;
  const Version last_version = manifest_.GetVersion();
  for (const Update& update : DecodeUpdates(block)) {
    version = version + 1;
    const Version slot_version = slot_versions_[GetSlotIndex(update.link.id, manifest_.slot_count)];
    if (version > slot_version && version <= last_version) selected.push_back(update);
  }
  return selected;
}

std::vector<Update> BackupReader::ReadUpdates(size_t count) {
  std::vector<Update> updates;
  updates.reserve(count);
  while (updates.size() < count) {
    if (unread_updates_.empty()) ReadNextBlock();
    const auto next =
        unread_updates_.first(std::min(unread_updates_.size(), count - updates.size()));
    updates.insert(updates.end(), next.begin(), next.end());
    unread_updates_ = unread_updates_.subspan(next.size());
  }
  return updates;
}

void BackupReader::ReadNextBlock() {
  block_.clear();
  const std::optional<std::string> bytes = file_.ReadBlock();
  if (!bytes) {
    file_ = OpenFile(++file_index_);
  } else if (file_index_ == manifest_.slot_count) {
    block_ = SelectUpdates(*bytes, log_version_);
  } else {
    for (const Link& link : DecodeArray<Link>(*bytes)) block_.push_back(Update::MakePut(link));
  }
  unread_updates_ = block_;
}

}  // namespace spantree
