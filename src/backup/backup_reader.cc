#include "backup/backup_reader.h"

#include "graph/array_codec.h"
#include "io/slot_checkpoint.h"
#include "io/struct_codec.h"

namespace spantree {
namespace {

// Their table takes about 270 MB. The updates of further links are not omitted.
constexpr size_t kMaxReplacedLinkCount = 13'000'000;

}  // namespace

template <class Visit>
void BackupReader::VisitUpdates(std::string_view block, Version& version,
                                const Visit& visit) const {
  if (block.size() == kBackupGapBlockBytes) {
    version = DecodeStruct<Version>(block);
    return;
  }
  const Version last_version = manifest_.GetVersion();
  for (const Update& update : DecodeUpdates(block)) {
    version = version + 1;
    const Version slot_version = slot_versions_[GetSlotIndex(update.link.id, manifest_.slot_count)];
    if (version > slot_version && version <= last_version) visit(update, version);
  }
}

BackupReader::BackupReader(std::filesystem::path directory)
    : directory_(std::move(directory)), manifest_(ReadManifest(directory_)), file_(OpenFile(0)) {
  for (uint32_t index = 0; index < manifest_.slot_count; ++index) {
    slot_versions_.push_back(OpenFile(index).header().version);
  }
  const CheckpointReader updates = OpenFile(manifest_.slot_count);
  Version version = log_version_ = updates.header().version;
  ScanBlocks(updates, [&](std::string_view block) {
    VisitUpdates(block, version, [&](const Update& update, Version update_version) {
      ++full_update_count_;
      if (update.operation == Operation::kReprice) return;
      if (replacement_versions_.size() < kMaxReplacedLinkCount ||
          replacement_versions_.contains(update.link.id)) {
        replacement_versions_[update.link.id] = update_version;
      }
    });
  });

  std::vector<uint64_t> checksums;
  checksums.reserve(manifest_.slot_count + 2);
  for (uint32_t index = 0; index < manifest_.slot_count; ++index) {
    checksums.push_back(ScanBlocks(OpenFile(index), [&](std::string_view block) {
      CheckSlotBlock(Slot(index, manifest_.slot_count), block);
      full_link_count_ += block.size() / sizeof(Link);
      link_count_ += SelectLinks(block).size();
    }));
  }
  full_update_count_ += full_link_count_;
  update_count_ = link_count_;
  version = log_version_;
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

void BackupReader::IncludeReplacedUpdates() {
  replacement_versions_ = {};
  link_count_ = full_link_count_;
  update_count_ = full_update_count_;
}

std::vector<Update> BackupReader::SelectLinks(std::string_view block) const {
  std::vector<Update> selected;
  selected.reserve(block.size() / sizeof(Link));
  for (const Link& link : DecodeArray<Link>(block)) {
    if (!replacement_versions_.contains(link.id)) selected.push_back(Update::MakePut(link));
  }
  return selected;
}

std::vector<Update> BackupReader::SelectUpdates(std::string_view block, Version& version) const {
  std::vector<Update> selected;
  VisitUpdates(block, version, [&](const Update& update, Version update_version) {
    const auto entry = replacement_versions_.find(update.link.id);
    // A link whose last such update is a delete has never been restored.
    if (entry == replacement_versions_.end() ||
        (entry->second <= update_version && update.operation != Operation::kDelete)) {
      selected.push_back(update);
    }
  });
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
    block_ = SelectLinks(*bytes);
  }
  unread_updates_ = block_;
}

}  // namespace spantree
