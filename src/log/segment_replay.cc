#include "log/segment_replay.h"

#include <ranges>

namespace spantree {
namespace {

// Returns false if `entry` leaves a gap.
bool ReplayEntry(Entry entry, StoredLog& log) {
  const LogIndex snapshot_index = log.snapshot->last_header.index;
  const LogIndex index = entry.header.index;
  if (index > snapshot_index + log.entries.size() + 1) return false;
  log.entries.resize(index > snapshot_index ? index - snapshot_index - 1 : 0);
  entry.ReleasePayload();
  if (index > snapshot_index) log.entries.push_back(std::move(entry));
  return true;
}

// Returns the offset at which the valid records end, or 0 if the segment's start is invalid.
uint64_t ReplaySegment(std::string_view bytes, EntryLocation start, ReplayedLog& replayed) {
  if (start.offset > bytes.size()) return 0;
  if (start.offset == 0 && !DecodeFile(bytes.substr(0, kFileHeaderBytes))) return 0;
  LogSegment& segment = replayed.segment_list.segments.emplace_back(
      LogSegment{.number = start.segment,
                 .byte_count = std::max(start.offset, kFileHeaderBytes),
                 .first_offset = start.offset});
  while (const std::optional<Entry> record =
             DecodeRecord(bytes.substr(segment.byte_count), {segment.number, segment.byte_count})) {
    if (record->header.kind != kSyncMarkerEntry) {
      if (!ReplayEntry(*record, replayed.log)) break;
      segment.max_index = std::max(segment.max_index, record->header.index);
    } else if (!DecodeSegmentOrigin(record->header)) {
      replayed.log.has_records_without_origin = true;
    }
    segment.byte_count += kRecordHeaderBytes + record->header.payload_bytes;
  }
  return segment.byte_count;
}

// Returns why the segment `number` does not continue `segment_list`, or an empty string.
std::string CheckSegmentOrigin(std::string_view bytes, uint64_t number,
                               const SegmentList& segment_list,
                               const std::optional<LogOwner>& owner) {
  const std::optional<Entry> marker = FindLastSyncMarker(bytes, number);
  const std::optional<SegmentOrigin> origin =
      marker ? DecodeSegmentOrigin(marker->header) : std::nullopt;
  if (!origin) return "";
  if (owner && origin->owner.cluster_id != owner->cluster_id) {
    throw IoError(
        fmt::format("the directory log is of cluster {:016x}, at least its file {}, but this node "
                    "is in cluster {:016x}; restore the right files, or rename the data directory "
                    "and start with a new one",
                    origin->owner.cluster_id, GetSegmentName(number), owner->cluster_id));
  }
  if (owner && origin->owner.node != owner->node) {
    return fmt::format("{} was written by node {}", GetSegmentName(number), origin->owner.node);
  }
  const uint64_t previous_bytes = segment_list.GetSegmentBytes(number - 1);
  if (previous_bytes == 0 || origin->previous_segment_bytes == 0 ||
      previous_bytes == origin->previous_segment_bytes)
    return "";
  return fmt::format("{} is truncated or corrupt at offset {}, but had {} bytes",
                     GetSegmentName(number - 1), previous_bytes, origin->previous_segment_bytes);
}

// If synced bytes follow the valid prefix, returns a description of where it ends.
std::string ReplaySegments(FileSystem& file_system, const wire::LogSnapshotFile& snapshot_file,
                           const std::optional<LogOwner>& owner, ReplayedLog& replayed) {
  uint64_t first_offset = snapshot_file.first_offset();
  for (const wire::SealedLogSegment& sealed : snapshot_file.sealed_segments()) {
    const std::string name = GetSegmentName(sealed.number());
    const std::optional<std::string> bytes = ReadLogFile(file_system, name, sealed.byte_count());
    if (!bytes) return fmt::format("{} is missing", name);
    std::string mismatch =
        CheckSegmentOrigin(*bytes, sealed.number(), replayed.segment_list, owner);
    if (!mismatch.empty()) return mismatch;
    const uint64_t end_offset =
        ReplaySegment(*bytes, {sealed.number(), std::exchange(first_offset, 0)}, replayed);
    if (end_offset < sealed.byte_count()) {
      return fmt::format("{} is corrupt at offset {}", name, end_offset);
    }
  }
  const std::vector<uint64_t> numbers = ListSegmentNumbers(file_system);
  const uint64_t last_number = std::max(numbers.empty() ? 0 : numbers.back(),
                                        first_offset == 0 ? 0 : snapshot_file.first_segment());
  for (uint64_t number = snapshot_file.first_segment(); number <= last_number; ++number) {
    const std::string name = GetSegmentName(number);
    const std::optional<std::string> bytes = ReadLogFile(file_system, name);
    if (!bytes) return fmt::format("{} is missing", name);
    std::string mismatch = CheckSegmentOrigin(*bytes, number, replayed.segment_list, owner);
    if (!mismatch.empty()) return mismatch;
    const EntryLocation start = {number, std::exchange(first_offset, 0)};
    const uint64_t end_offset = ReplaySegment(*bytes, start, replayed);
    if (end_offset > 0 && end_offset == bytes->size()) continue;
    const std::optional<Entry> marker = FindLastSyncMarker(*bytes, number);
    if (number < last_number || start.offset > bytes->size() ||
        (marker && marker->location.offset > end_offset)) {
      return fmt::format("{} is corrupt at offset {}", name, end_offset);
    }
  }
  return "";
}

}  // namespace

ReplayedLog ReplayLog(FileSystem& file_system, const std::string& snapshot_name,
                      const std::optional<LogOwner>& owner) {
  ReplayedLog replayed;
  wire::LogSnapshotFile snapshot_file;
  snapshot_file.set_first_segment(1);
  if (const std::optional<std::string> bytes = ReadLogFile(file_system, snapshot_name)) {
    if (!ParseFile(*bytes, snapshot_file)) {
      replayed.log.corruption = fmt::format("{} has a checksum mismatch", snapshot_name);
      return replayed;
    }
    replayed.log.snapshot = DecodeSnapshot(std::move(*snapshot_file.mutable_snapshot()));
  }
  replayed.segment_list.first_unsealed_number = snapshot_file.first_segment();
  replayed.log.corruption = ReplaySegments(file_system, snapshot_file, owner, replayed);
  return replayed;
}

LogPosition FindLastReadablePosition(FileSystem& file_system, uint64_t first_number) {
  for (const uint64_t number : ListSegmentNumbers(file_system) | std::views::reverse) {
    if (number < first_number) break;
    const std::string bytes = ReadLogFile(file_system, GetSegmentName(number)).value_or("");
    if (bytes.size() <= kFileHeaderBytes) continue;
    // Records after the last marker count: a power loss can drop the marker of a finished fsync.
    const std::optional<Entry> marker = FindLastSyncMarker(bytes, number);
    uint64_t offset = marker ? marker->location.offset : kFileHeaderBytes;
    std::optional<LogPosition> position;
    while (const std::optional<Entry> record =
               DecodeRecord(std::string_view(bytes).substr(offset), {number, offset})) {
      offset += kRecordHeaderBytes + record->header.payload_bytes;
      position = record->header.GetPosition();
    }
    if (position) return *position;
  }
  return {};
}

std::optional<std::string> ReadLogFile(FileSystem& file_system, const std::string& name,
                                       uint64_t max_bytes) {
  try {
    const std::shared_ptr<File> file = file_system.OpenFile(name);
    if (!file) return std::nullopt;
    return file->Read(0, std::min(file->GetSize(), max_bytes));
  } catch (const IoError& error) {
    throw IoError(fmt::format(
        "{}. Make the file readable and restart; after a failed sync, that can require remounting "
        "the file system. If that is impossible, rename this node's data directory and start it "
        "with a new one, or restore a backup if no other log member is intact",
        error.what()));
  }
}

std::vector<uint64_t> ListSegmentNumbers(FileSystem& file_system) {
  std::vector<uint64_t> numbers;
  for (const std::string& name : file_system.ListFiles()) {
    if (const std::optional<uint64_t> number = ParseSegmentName(name)) numbers.push_back(*number);
  }
  return numbers;
}

}  // namespace spantree
