#include "log/log_scrubber.h"

#include <ranges>

#include "io/logging.h"
#include "log/segment_format.h"
#include "log/synced_end.h"

namespace spantree {
namespace {

constexpr uint64_t kStepBytes = 1 << 20;

void VerifyWholeFile(FileSystem& files, const std::string& name, bool must_exist) {
  const std::shared_ptr<File> file = files.OpenFile(name);
  if (!file && must_exist) throw CorruptionError(fmt::format("{} is missing", name));
  if (file && !DecodeFile(file->Read(0, file->GetSize()))) {
    throw CorruptionError(fmt::format("{} has a wrong checksum", name));
  }
}

// At most one slot changes at a time, so a concurrent update leaves a valid one.
void VerifySyncedEnd(FileSystem& files) {
  const std::shared_ptr<File> file = files.OpenFile(kSyncedEndFileName);
  if (!file || !DecodeSyncedEnd(file->Read(0, file->GetSize()))) {
    throw CorruptionError(fmt::format("{} is missing or corrupt", kSyncedEndFileName));
  }
}

// Includes the sync markers and replaced entries in the range, since a recovery reads them too.
void VerifyRecords(FileSystem& files, EntryLocation start, uint64_t end_offset) {
  const std::string name = GetSegmentName(start.segment);
  const std::shared_ptr<File> file = files.OpenFile(name);
  if (!file || !DecodeFile(file->Read(0, kFileHeaderBytes))) {
    throw CorruptionError(fmt::format("{} is missing or has a corrupt header", name));
  }
  const std::string bytes = file->Read(start.offset, end_offset - start.offset);
  for (EntryLocation location = start; location.offset < end_offset;) {
    const auto record =
        DecodeRecord(std::string_view(bytes).substr(location.offset - start.offset), location);
    if (!record)
      throw CorruptionError(fmt::format("{} is corrupt at offset {}", name, location.offset));
    location.offset += kRecordHeaderBytes + record->header.payload_bytes;
  }
}

uint64_t GetEndOffset(const Entry& entry) {
  return entry.location.offset + kRecordHeaderBytes + entry.header.payload_bytes;
}

}  // namespace

LogScrubber::LogScrubber(Runtime& runtime, const RaftLog& log, const LogDisk& disk,
                         std::function<bool()> is_active, Duration pass_interval)
    : runtime_(runtime),
      log_(log),
      disk_(disk),
      is_active_(std::move(is_active)),
      pass_interval_(pass_interval) {
  StartScrubber();
}

void LogScrubber::StartScrubber() {
  scrubber_.emplace(
      runtime_, pass_interval_, [this] { return CreateStep(); },
      std::bind_front(&LogScrubber::HandleCorruption, this));
}

Scrubber::Step LogScrubber::CreateStep() {
  if (!is_active_()) return [] { return std::nullopt; };
  FileSystem& files = runtime_.GetFileSystem();
  const LogIndex first_index = std::max(last_step_index_, log_.GetSnapshotIndex()) + 1;
  if (first_index > log_.durable_index()) {
    last_step_index_ = 0;
    // A term is stored before its entries.
    const bool has_term = log_.durable_index() > 0;
    const bool has_snapshot = log_.GetSnapshotIndex() > 0 && !log_.GetWriteBatch().snapshot;
    return [&files, has_term, has_snapshot] {
      VerifyWholeFile(files, kTermFileName, has_term);
      if (has_term) VerifySyncedEnd(files);
      // The end of a repair renames its snapshot, possibly during this step.
      const bool is_repairing = files.OpenFile(kRepairSnapshotFileName) != nullptr;
      VerifyWholeFile(files, kSnapshotFileName, has_snapshot && !is_repairing);
      return std::nullopt;
    };
  }
  EntryLocation start = log_.GetEntry(first_index).location;
  const auto is_in_segment = [&](LogIndex index) {
    return index > log_.GetSnapshotIndex() && index <= log_.durable_index() &&
           log_.GetEntry(index).location.segment == start.segment;
  };
  if (is_in_segment(first_index - 1)) start.offset = GetEndOffset(log_.GetEntry(first_index - 1));
  last_step_index_ = first_index;
  last_step_segment_ = start.segment;
  while (is_in_segment(last_step_index_ + 1) &&
         GetEndOffset(log_.GetEntry(last_step_index_)) < start.offset + kStepBytes) {
    ++last_step_index_;
  }
  uint64_t end_offset = GetEndOffset(log_.GetEntry(last_step_index_));
  // A restart also needs the sync marker that ends a closed segment.
  if (!is_in_segment(last_step_index_ + 1)) {
    end_offset = std::max(end_offset, disk_.GetClosedSegmentBytes(start.segment));
  }
  return [&files, start, end_offset] {
    VerifyRecords(files, start, end_offset);
    return end_offset - start.offset;
  };
}

void LogScrubber::HandleCorruption(const std::string& cause) {
  if (last_step_index_ == 0) {
    damage_.has_corrupt_metadata = true;
    LogWarning(runtime_, "the scrub found that log/{}; rewriting it from memory", cause);
  } else if (last_step_index_ > log_.GetSnapshotIndex()) {
    // Otherwise a compaction may have removed the segment during the step.
    RecordCorruptSegment(last_step_segment_, fmt::format("the scrub found that log/{}", cause));
  }
  StartScrubber();
}

void LogScrubber::RecordCorruptEntry(LogIndex index) {
  const auto [segment, offset] = log_.GetEntry(index).location;
  RecordCorruptSegment(segment, fmt::format("a read found that log/{} is corrupt at offset {}",
                                            GetSegmentName(segment), offset));
}

void LogScrubber::RecordCorruptSegment(uint64_t number, std::string_view cause) {
  if (number <= damage_.corrupt_segment) return;
  damage_.corrupt_segment = number;
  WriteLogLine(Severity::kError, runtime_.GetAddress(),
               fmt::format("{}. Keep this node running until it has fetched the records from the "
                           "leader, or has truncated its log past that file",
                           cause));
}

void LogScrubber::HandleMetadataRewrite() { damage_.has_corrupt_metadata = false; }

void LogScrubber::HandleFirstSegment(uint64_t number) {
  if (damage_.corrupt_segment == 0 || number <= damage_.corrupt_segment) return;
  damage_.corrupt_segment = 0;
  LogInfo(runtime_, "the log is truncated past its corrupt records");
}

LogIndex LogScrubber::FindLastCorruptIndex() const {
  const LogIndex first_index = log_.GetSnapshotIndex() + 1;
  if (damage_.corrupt_segment == 0 || log_.durable_index() < first_index) return 0;
  const auto indexes = std::views::iota(first_index, log_.durable_index() + 1);
  const auto end = std::ranges::partition_point(indexes, [this](LogIndex index) {
    return log_.GetEntry(index).location.segment <= damage_.corrupt_segment;
  });
  return end == indexes.begin() ? 0 : *(end - 1);
}

}  // namespace spantree
