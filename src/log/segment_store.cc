#include "log/segment_store.h"

#include "graph/check.h"
#include "io/temporary_file.h"
#include "log/segment_format.h"

namespace spantree {
namespace {

// The file system allocates whole blocks, and needs some for its own metadata.
constexpr uint64_t kAllocationSlackBytes = 16 << 10;
// Records that are closer than this are read together, so that small ones need few system calls.
constexpr uint64_t kMaxReadGapBytes = 16 << 10;
// An open file's blocks are freed later, on another lane, but each takes a descriptor until then.
constexpr size_t kMaxOpenRemovedFileCount = 32;

uint64_t GetRecordEnd(const Entry& entry) {
  return entry.location.offset + kRecordHeaderBytes + entry.header.payload_bytes;
}

bool CanReadTogether(const Entry& first, const Entry& second) {
  return !second.payload && first.location.segment == second.location.segment &&
         second.location.offset - GetRecordEnd(first) <= kMaxReadGapBytes;
}

bool LoadAdjacentPayloads(FileSystem& file_system, std::span<Entry> entries) {
  const auto [segment, start_offset] = entries.front().location;
  const std::shared_ptr<File> file = file_system.OpenFile(GetSegmentName(segment));
  if (!file) return false;
  const size_t byte_count = GetRecordEnd(entries.back()) - start_offset;
  const std::string bytes = file->Read(start_offset, byte_count);
  if (bytes.size() != byte_count) return false;
  for (Entry& entry : entries) {
    const std::optional<Entry> record = DecodeRecord(
        std::string_view(bytes).substr(entry.location.offset - start_offset), entry.location);
    if (!record || record->header.GetPosition() != entry.header.GetPosition()) return false;
    entry.payload = record->payload;
  }
  return true;
}

}  // namespace

bool SegmentStore::Write(WriteBatch& batch, uint64_t reserved_bytes) {
  if (has_failed_) throw IoError("the log is read-only after a failed write or fsync");
  if (file_system_.GetFreeBytes() < GetRequiredBytes(batch, reserved_bytes)) return false;
  has_failed_ = true;
  WriteFiles(batch);
  has_failed_ = false;
  return true;
}

bool SegmentStore::RewriteMetadata() {
  if (repair_) return true;
  WriteBatch batch{stored_hard_state_, stored_snapshot_};
  // The open file may be truncated or deleted.
  synced_end_writer_.CloseFile();
  return Write(batch, /*reserved_bytes=*/0);
}

uint64_t SegmentStore::GetFirstSegment() const {
  const auto& segments = segment_list_.segments;
  return segments.empty() ? segment_list_.GetNextNumber() : segments.front().number;
}

uint64_t SegmentStore::GetByteCount() const {
  uint64_t byte_count = 0;
  for (const LogSegment& segment : segment_list_.segments) byte_count += segment.byte_count;
  return byte_count;
}

uint64_t SegmentStore::GetRequiredBytes(const WriteBatch& batch, uint64_t reserved_bytes) const {
  uint64_t byte_count = kAllocationSlackBytes;
  if (repair_ && repair_->initial_snapshot) byte_count += repair_->initial_snapshot->encoded.size();
  if (batch.snapshot) byte_count += batch.snapshot->encoded.size();
  if (!batch.entries.empty()) byte_count += reserved_bytes + GetPaddingBytes();
  for (const Entry& entry : batch.entries) {
    byte_count += kRecordHeaderBytes + entry.header.payload_bytes;
  }
  return byte_count;
}

SyncedEnd SegmentStore::GetSyncedEnd() const {
  return {std::max(synced_location_, EntryLocation{segment_list_.first_unsealed_number, 0}),
          repair_ ? std::max(repair_->lost_end.position, last_position_) : last_position_};
}

void SegmentStore::WriteFiles(WriteBatch& batch) {
  if (!is_format_current_) CreateFirstSyncedEnd();
  // An older program reads the term file first, so its version protects the whole directory.
  if (batch.hard_state || !is_format_current_) {
    WriteHardState(batch.hard_state.value_or(stored_hard_state_));
  }
  const bool finishes_repair =
      repair_ && batch.hard_state && batch.hard_state->lost_position == LogPosition();
  if (!batch.ChangesEntries() && !finishes_repair) return;
  if (repair_ && repair_->initial_snapshot) StartRepair();

  const uint64_t previous_segment = segment_list_.GetEndLocation().segment;
  if (batch.snapshot) WriteSnapshot(batch);
  if (!batch.entries.empty()) AppendEntries(batch.entries);
  // A second fsync for each batch would double the commit latency. With other voters, a member
  // whose synced end is outdated after a power loss is no worse than one with an old disk.
  const SyncedEnd end = GetSyncedEnd();
  synced_end_writer_.UpdateSlot(end,
                                batch.is_only_copy || end.location.segment != previous_segment);

  if (finishes_repair) FinishRepair();
  // Recovery ignores the segments that the snapshot omits, so their removal need not be durable.
  if (batch.snapshot || finishes_repair) batch.removed_files = RemoveUnlistedSegments();
}

void SegmentStore::WriteHardState(HardState hard_state) {
  // Only format version 1 has recorded a loss in this file. It stays until the member has rejoined.
  hard_state.lost_position = std::min(hard_state.lost_position, stored_hard_state_.lost_position);
  wire::LogTermFile content;
  content.set_term(hard_state.term);
  *content.mutable_lost_position() = EncodePosition(hard_state.lost_position);
  content.set_has_joined(hard_state.has_joined);
  content.set_recovery_vote_term(hard_state.recovery_vote_term);
  ReplaceFile(file_system_, kTermFileName, EncodeFile(content.SerializeAsString()));
  stored_hard_state_ = hard_state;
  is_format_current_ = true;
}

void SegmentStore::WriteSnapshot(const WriteBatch& batch) {
  const Snapshot& snapshot = *batch.snapshot;
  const EntryLocation retained = batch.first_retained_location;
  auto& [segments, first_unsealed_number] = segment_list_;
  while (!segments.empty() &&
         (batch.discards_entries || segments.front().number < retained.segment ||
          segments.front().max_index <= snapshot.last_header.index)) {
    first_unsealed_number = std::max(first_unsealed_number, segments.front().number + 1);
    segments.pop_front();
  }
  if (batch.discards_entries) last_position_ = snapshot.last_header.GetPosition();
  wire::LogSnapshotFile content;
  if (segments.empty()) {
    last_file_.reset();
  } else {
    if (segments.front().number == retained.segment)
      segments.front().first_offset = retained.offset;
    content.set_first_offset(segments.front().first_offset);
  }
  for (const LogSegment& segment : segments) {
    if (!segment_list_.IsSealed(segment)) break;
    wire::SealedLogSegment& sealed = *content.add_sealed_segments();
    sealed.set_number(segment.number);
    sealed.set_byte_count(segment.byte_count);
  }
  content.set_snapshot(snapshot.encoded);
  content.set_first_segment(first_unsealed_number);
  ReplaceFile(file_system_, repair_ ? kRepairSnapshotFileName : kSnapshotFileName,
              EncodeFile(content.SerializeAsString()));
  stored_snapshot_ = batch.snapshot;
}

std::vector<std::shared_ptr<File>> SegmentStore::RemoveUnlistedSegments() {
  std::vector<std::shared_ptr<File>> files;
  if (repair_) return files;  // The original log stays complete until the repair has finished.
  for (const uint64_t number : ListSegmentNumbers(file_system_)) {
    if (files.size() == kMaxOpenRemovedFileCount) break;
    if (!std::ranges::binary_search(segment_list_.segments, number, {}, &LogSegment::number)) {
      files.push_back(file_system_.OpenFile(GetSegmentName(number)));
      file_system_.RemoveFile(GetSegmentName(number));
    }
  }
  return files;
}

void SegmentStore::RemoveAllUnlistedSegments() {
  while (!RemoveUnlistedSegments().empty()) continue;
}

void SegmentStore::StartSegment() {
  // Only the last segment may have padding or a torn tail.
  if (last_file_) {
    last_file_->Truncate(segment_list_.segments.back().byte_count);
    last_file_->Sync();
  }
  padded_bytes_ = 0;
  const uint64_t number = segment_list_.GetNextNumber();
  last_file_ = file_system_.CreateFile(GetSegmentName(number));
  last_file_->Write(0, EncodeFile(""));
  file_system_.SyncDirectory();
  segment_list_.segments.push_back({number, kFileHeaderBytes});
}

void SegmentStore::AppendEntries(std::span<Entry> entries) {
  if (!last_file_ || segment_list_.segments.back().byte_count >= segment_bytes_ ||
      segment_list_.segments.back().number <= max_closed_number_) {
    StartSegment();
  }
  LogSegment& segment = segment_list_.segments.back();
  std::string bytes;
  for (Entry& entry : entries) {
    // The hash is from the proposing node. A mismatch would make the record unreadable.
    SPANTREE_CHECK(ComputeChecksum(*entry.payload) == entry.header.payload_hash, "index={}",
                   entry.header.index);
    entry.location = {segment.number, segment.byte_count + bytes.size()};
    bytes.append(EncodeRecordHeader(entry.header, entry.location)).append(*entry.payload);
  }
  const uint64_t end_offset = segment.byte_count + bytes.size();
  // An fsync is faster if the file has not grown, so small batches overwrite zeros. For large ones
  // that would only double the bytes written.
  if (end_offset + kRecordHeaderBytes > padded_bytes_ && bytes.size() <= GetPaddingBytes() / 4) {
    bytes.append(GetPaddingBytes(), '\0');
    padded_bytes_ = segment.byte_count + bytes.size();
  }
  last_file_->Write(segment.byte_count, bytes);
  segment.byte_count = end_offset;
  segment.max_index = std::max(segment.max_index, entries.back().header.index);
  last_position_ = entries.back().header.GetPosition();
  synced_location_ = segment_list_.GetEndLocation();
  last_file_->Sync();
  AppendSyncMarker();
}

void SegmentStore::AppendSyncMarker() {
  LogSegment& segment = segment_list_.segments.back();
  last_file_->Write(segment.byte_count,
                    EncodeSyncMarker(last_position_, {segment.number, segment.byte_count},
                                     {owner_, segment_list_.GetSegmentBytes(segment.number - 1)}));
  segment.byte_count += kRecordHeaderBytes;
}

bool LoadPayloads(FileSystem& file_system, std::span<Entry> entries) {
  while (!entries.empty()) {
    size_t count = 1;
    if (!entries.front().payload) {
      while (count < entries.size() && CanReadTogether(entries[count - 1], entries[count])) ++count;
      if (!LoadAdjacentPayloads(file_system, entries.first(count))) return false;
    }
    entries = entries.subspan(count);
  }
  return true;
}

}  // namespace spantree
