// Opening the log's files after a restart, and repairing them. Every step can be interrupted and
// repeated.
#include <limits>

#include "log/segment_format.h"
#include "log/segment_store.h"

namespace spantree {
namespace {

// Format version 1 has no synced end. Later versions create that file before any other.
bool RequiresSyncedEnd(FileSystem& file_system) {
  return std::ranges::any_of(file_system.ListFiles(), [&](const std::string& name) {
    return (name == kTermFileName || name == kSnapshotFileName || ParseSegmentName(name)) &&
           ReadFormatVersion(ReadLogFile(file_system, name, kFileHeaderBytes).value_or("")) >= 2;
  });
}

// Returns an empty string if the replayed segments reach `synced_end`.
std::string DescribeMissingSuffix(FileSystem& file_system, const SegmentList& segment_list,
                                  const std::optional<SyncedEnd>& synced_end) {
  if (!synced_end) {
    const bool is_lost = file_system.OpenFile(kSyncedEndFileName) || RequiresSyncedEnd(file_system);
    return is_lost ? fmt::format("{} is missing or corrupt", kSyncedEndFileName) : "";
  }
  const EntryLocation replayed_end = segment_list.GetEndLocation();
  if (replayed_end >= synced_end->location) return "";
  const auto [number, synced_offset] = synced_end->location;
  if (synced_offset == 0) return fmt::format("{} is missing or outdated", kSnapshotFileName);
  const std::string name = GetSegmentName(number);
  if (!file_system.OpenFile(name)) return fmt::format("{} is missing", name);
  return fmt::format("{} is truncated or corrupt at offset {}, but was synced up to offset {}",
                     name, replayed_end.segment == number ? replayed_end.offset : 0, synced_offset);
}

void SyncFileIfPresent(FileSystem& file_system, const std::string& name) {
  if (const std::shared_ptr<File> file = file_system.OpenFile(name)) file->Sync();
}

// True if `bytes` has valid records from `offset`, which is 0 or that of a record, to the end of
// `segment`.
bool HasValidSuffix(std::string_view bytes, const LogSegment& segment, uint64_t offset) {
  if (bytes.size() != segment.byte_count) return false;
  if (offset == 0 && !DecodeFile(bytes.substr(0, kFileHeaderBytes))) return false;
  for (offset = std::max(offset, kFileHeaderBytes); offset < bytes.size();) {
    const auto record = DecodeRecord(bytes.substr(offset), {segment.number, offset});
    if (!record) return false;
    offset += kRecordHeaderBytes + record->header.payload_bytes;
  }
  return true;
}

}  // namespace

StoredLog SegmentStore::Recover() {
  StoredLog log = ReadLog();
  if (!repair_) {
    RemoveTornTail();
  } else if (!segment_list_.segments.empty()) {
    RewriteUnmarkedRecords();
  }
  return log;
}

StoredLog SegmentStore::ReadLog() {
  // A killed process leaves renames that are visible but not durable.
  file_system_.SyncDirectory();
  RecoverHardState();
  const std::optional<SyncedEnd> synced_end =
      DecodeSyncedEnd(ReadLogFile(file_system_, kSyncedEndFileName).value_or(""));
  ReplayedLog replayed = ReplayLog(file_system_, kSnapshotFileName, owner_);
  std::string corruption = replayed.log.corruption;
  if (corruption.empty()) {
    corruption = DescribeMissingSuffix(file_system_, replayed.segment_list, synced_end);
  }
  const bool was_repairing = file_system_.OpenFile(kRepairSnapshotFileName) != nullptr;
  if (was_repairing) {
    // The original log is the longer one if its damaged bytes have been restored.
    ReplayedLog replacement = ReplayLog(file_system_, kRepairSnapshotFileName, owner_);
    if (replacement.GetLastPosition() >= replayed.GetLastPosition()) {
      replayed = std::move(replacement);
    }
  }
  last_position_ = replayed.GetLastPosition();
  segment_list_ = std::move(replayed.segment_list);
  synced_location_ = segment_list_.GetEndLocation();
  StoredLog log = std::move(replayed.log);
  log.hard_state = stored_hard_state_;
  stored_snapshot_ = log.snapshot;
  if (corruption.empty() && !was_repairing) return log;
  repair_ = {FindLostEnd(synced_end), log.snapshot};
  log.hard_state.lost_position = std::max(log.hard_state.lost_position, repair_->lost_end.position);
  const bool is_complete = was_repairing && last_position_ >= repair_->lost_end.position;
  log.corruption = is_complete ? "" : corruption;
  log.has_damaged_entry_files =
      !ListSegmentNumbers(file_system_).empty() || file_system_.OpenFile(kSnapshotFileName);
  return log;
}

StoredLog SegmentStore::Erase() {
  StoredLog log = Recover();
  WriteBatch batch{HardState(), StoredLog().snapshot, /*discards_entries=*/true};
  if (!Write(batch, /*reserved_bytes=*/0)) return log;
  RemoveAllUnlistedSegments();
  return {};
}

// A corrupt term is no worse than an old one, which rejoining allows for.
void SegmentStore::RecoverHardState() {
  const std::string bytes = ReadLogFile(file_system_, kTermFileName).value_or("");
  wire::LogTermFile content;
  if (!ParseFile(bytes, content)) return;
  stored_hard_state_ = {content.term(), DecodePosition(content.lost_position()),
                        content.has_joined(), content.recovery_vote_term()};
  is_format_current_ = ReadFormatVersion(bytes) == kLogFormatVersion;
}

// Only a repair may replace a synced end that is lost or corrupt.
void SegmentStore::CreateFirstSyncedEnd() {
  if (file_system_.OpenFile(kSyncedEndFileName) || RequiresSyncedEnd(file_system_)) return;
  synced_end_writer_.ReplaceSlots(GetSyncedEnd());
}

SyncedEnd SegmentStore::FindLostEnd(const std::optional<SyncedEnd>& synced_end) {
  const std::vector<uint64_t> numbers = ListSegmentNumbers(file_system_);
  const uint64_t last_number = numbers.empty() ? 0 : numbers.back();
  // If a power loss dropped this evidence, the corruption could pass for a torn tail.
  SyncFileIfPresent(file_system_, GetSegmentName(last_number));
  SyncFileIfPresent(file_system_, kSyncedEndFileName);

  const LogPosition readable_position = std::max(
      last_position_, FindLastReadablePosition(file_system_, segment_list_.first_unsealed_number));
  // Without a record of its end, the log can have ended anywhere in the current term.
  const Term term = std::max(stored_hard_state_.term, readable_position.term);
  const SyncedEnd end = synced_end.value_or(SyncedEnd{.position = {term, kUnknownLostIndex}});
  return {std::max({end.location, synced_location_, EntryLocation{last_number, 0}}),
          std::max(end.position, readable_position)};
}

void SegmentStore::StartRepair() {
  // The unused number ends the replay of the original log before the segments of its replacement.
  segment_list_.first_unsealed_number = repair_->lost_end.location.segment + 2;
  // The loss is recorded first, so that the shortened log can never pass for a complete one.
  synced_end_writer_.ReplaceSlots(GetSyncedEnd());
  WriteSnapshot({.snapshot = std::exchange(repair_->initial_snapshot, nullptr)});
}

void SegmentStore::FinishRepair() {
  file_system_.RenameFile(kRepairSnapshotFileName, kSnapshotFileName);
  file_system_.SyncDirectory();
  repair_.reset();
  synced_end_writer_.ReplaceSlots(GetSyncedEnd());
}

void SegmentStore::RemoveTornTail() {
  RemoveAllUnlistedSegments();
  file_system_.SyncDirectory();
  if (!segment_list_.HasUnsealedSegment()) return;
  const LogSegment& segment = segment_list_.segments.back();
  last_file_ = file_system_.OpenFile(GetSegmentName(segment.number));
  last_file_->Truncate(segment.byte_count);
  if (RewriteUnmarkedRecords()) AppendSyncMarker();
}

// After a failed fsync the page cache can hold bytes that the disk does not, marked as clean.
// Writing again what no marker covers makes the next fsync store it.
bool SegmentStore::RewriteUnmarkedRecords() {
  const LogSegment& segment = segment_list_.segments.back();
  const std::shared_ptr<File> file = file_system_.OpenFile(GetSegmentName(segment.number));
  const std::string bytes = file->Read(0, segment.byte_count);
  const std::optional<Entry> marker = FindLastSyncMarker(bytes, segment.number);
  const uint64_t offset = marker ? marker->location.offset : 0;
  // The kernel may have evicted such bytes since the replay.
  if (!HasValidSuffix(bytes, segment, std::max(offset, segment.first_offset))) {
    throw IoError(fmt::format(
        "{} has changed after offset {} during its recovery, as it can after a failed sync; start "
        "the node again",
        GetSegmentName(segment.number), offset));
  }
  file->Write(offset, std::string_view(bytes).substr(offset));
  file->Sync();
  return !marker || offset + kRecordHeaderBytes < bytes.size();
}

}  // namespace spantree
