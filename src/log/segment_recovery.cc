// Reading the log's files after a restart. Every step can be interrupted and repeated.
#include <limits>

#include "log/segment_format.h"
#include "log/segment_store.h"

namespace spantree {
namespace {

template <class Message>
bool ParseFile(std::string_view bytes, Message& message) {
  const std::optional<std::string_view> content = DecodeFile(bytes);
  return content && message.ParseFromArray(content->data(), static_cast<int>(content->size()));
}

// Returns false if `entry` leaves a gap.
bool ReplayEntry(Entry entry, StoredLog& log) {
  const LogIndex snapshot_index = log.snapshot->last_header.index;
  const LogIndex index = entry.header.index;
  if (index > snapshot_index + log.entries.size() + 1) return false;
  log.entries.resize(index > snapshot_index ? index - snapshot_index - 1 : 0);
  if (entry.header.kind != EntryKind::kCommand) entry.payload.reset();
  if (index > snapshot_index) log.entries.push_back(std::move(entry));
  return true;
}

// Returns the position at the end of a segment with corrupt bytes, unless they follow the last sync
// marker. Records after that marker count: a power loss can take the marker of a finished fsync.
std::optional<LogPosition> FindLastPosition(std::string_view bytes, uint64_t segment) {
  const std::optional<Entry> marker = FindLastSyncMarker(bytes, segment);
  uint64_t offset = marker ? marker->location.offset : kFileHeaderBytes;
  while (const std::optional<Entry> record =
             DecodeRecord(bytes.substr(offset), {segment, offset})) {
    offset += kRecordHeaderBytes + record->header.payload_bytes;
    const bool is_last = bytes.find_first_not_of('\0', offset) == std::string_view::npos;
    if (is_last) return record->header.GetPosition();
  }
  return std::nullopt;
}

}  // namespace

StoredLog SegmentStore::Recover() {
  // A killed process leaves renames that are visible but not durable.
  file_system_.SyncDirectory();
  StoredLog log;
  RecoverHardState(log);
  const bool is_snapshot_intact = RecoverSnapshot(log);
  if (!is_snapshot_intact || !RecoverSegments(log)) RecordLostEntries(log);
  RemoveUnlistedSegments();
  if (!is_snapshot_intact) file_system_.RemoveFile(kSnapshotFileName);
  file_system_.SyncDirectory();
  if (!segments_.empty()) ReopenLastSegment(log);
  return log;
}

StoredLog SegmentStore::Erase() {
  StoredLog log = Recover();
  WriteBatch batch{HardState(), StoredLog().snapshot, /*discards_entries=*/true};
  if (Write(batch, /*reserved_bytes=*/0)) log = {};
  return log;
}

std::optional<std::string> SegmentStore::ReadFile(const std::string& name) {
  const std::shared_ptr<File> file = file_system_.OpenFile(name);
  if (!file) return std::nullopt;
  return file->Read(0, file->GetSize());
}

std::vector<uint64_t> SegmentStore::ListSegments() {
  std::vector<uint64_t> numbers;
  for (const std::string& name : file_system_.ListFiles()) {
    if (const std::optional<uint64_t> number = ParseSegmentName(name)) numbers.push_back(*number);
  }
  return numbers;
}

// A corrupt term is no worse than an old one, which rejoining allows for.
void SegmentStore::RecoverHardState(StoredLog& log) {
  wire::LogTermFile content;
  if (!ParseFile(ReadFile(kTermFileName).value_or(""), content)) return;
  log.hard_state = {content.term(), DecodePosition(content.lost_position()), content.has_joined()};
}

bool SegmentStore::RecoverSnapshot(StoredLog& log) {
  const std::optional<std::string> bytes = ReadFile(kSnapshotFileName);
  if (!bytes) return true;
  wire::LogSnapshotFile content;
  if (!ParseFile(*bytes, content)) return false;
  log.snapshot = DecodeSnapshot(std::move(*content.mutable_snapshot()));
  first_segment_ = content.first_segment();
  return true;
}

// Replays the valid prefix of the segments. Returns false if synced bytes follow it.
bool SegmentStore::RecoverSegments(StoredLog& log) {
  const std::vector<uint64_t> numbers = ListSegments();
  for (const uint64_t number : numbers) {
    if (number < first_segment_) continue;
    if (number != GetNextSegmentNumber()) return false;
    const std::string bytes = ReadFile(GetSegmentName(number)).value_or("");
    Segment segment{number};
    ReplaySegment(bytes, segment, log);
    if (segment.byte_count > 0) segments_.push_back(segment);
    if (segment.byte_count == bytes.size()) continue;
    const std::optional<Entry> marker = FindLastSyncMarker(bytes, number);
    return number == numbers.back() && !(marker && marker->location.offset > segment.byte_count);
  }
  return true;
}

void SegmentStore::ReplaySegment(std::string_view bytes, Segment& segment, StoredLog& log) {
  if (!DecodeFile(bytes.substr(0, kFileHeaderBytes))) return;
  segment.byte_count = kFileHeaderBytes;
  while (const std::optional<Entry> record =
             DecodeRecord(bytes.substr(segment.byte_count), {segment.number, segment.byte_count})) {
    if (record->header.kind != EntryKind::kSyncMarker) {
      if (!ReplayEntry(*record, log)) return;
      segment.max_index = std::max(segment.max_index, record->header.index);
    }
    segment.byte_count += kRecordHeaderBytes + record->header.payload_bytes;
  }
}

// Runs before anything is removed, so that the shortened log can never pass for a complete one.
void SegmentStore::RecordLostEntries(StoredLog& log) {
  std::optional<LogPosition> last_position;
  std::vector<uint64_t> numbers = ListSegments();
  for (; !numbers.empty() && numbers.back() >= first_segment_; numbers.pop_back()) {
    const std::string bytes = ReadFile(GetSegmentName(numbers.back())).value_or("");
    if (bytes.size() <= kFileHeaderBytes) continue;
    last_position = FindLastPosition(bytes, numbers.back());
    break;
  }
  // If its end is unreadable too, the log can have ended anywhere in the current term.
  const Term term = std::max(log.hard_state.term, log.GetLastHeader().term);
  const LogPosition position =
      last_position.value_or(LogPosition{term, std::numeric_limits<LogIndex>::max()});
  log.hard_state.lost_position = std::max(log.hard_state.lost_position, position);
  WriteHardState(log.hard_state);
}

void SegmentStore::ReopenLastSegment(const StoredLog& log) {
  const Segment& segment = segments_.back();
  last_file_ = file_system_.OpenFile(GetSegmentName(segment.number));
  last_file_->Truncate(segment.byte_count);
  // After a failed fsync the page cache can hold bytes that the disk does not, marked as clean.
  // Writing again what no marker covers makes the next fsync store it.
  const std::string bytes = last_file_->Read(0, segment.byte_count);
  const std::optional<Entry> marker = FindLastSyncMarker(bytes, segment.number);
  const uint64_t offset = marker ? marker->location.offset : 0;
  last_file_->Write(offset, std::string_view(bytes).substr(offset));
  if (marker && offset + kRecordHeaderBytes == bytes.size()) {
    last_file_->Sync();
  } else {
    SyncAndMark(log.GetLastHeader().GetPosition());
  }
}

}  // namespace spantree
