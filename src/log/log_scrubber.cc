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
// `file_bytes` is the size that the file must have, if later bytes are no torn tail.
void VerifyRecords(FileSystem& files, const LogOwner& owner, EntryLocation start,
                   uint64_t end_offset, std::optional<uint64_t> file_bytes) {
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
    const auto origin = record->header.kind == kSyncMarkerEntry
                            ? DecodeSegmentOrigin(record->header)
                            : std::nullopt;
    if (origin &&
        (origin->owner.node != owner.node || origin->owner.cluster_id != owner.cluster_id)) {
      throw CorruptionError(fmt::format("{} was written by node {} of cluster {:016x}", name,
                                        origin->owner.node, origin->owner.cluster_id));
    }
    location.offset += kRecordHeaderBytes + record->header.payload_bytes;
  }
  if (file_bytes && file->GetSize() != *file_bytes) {
    throw CorruptionError(fmt::format("{} is corrupt at offset {}", name, *file_bytes));
  }
}

// Returns the first durable entry that is stored at or after `location`, or the index after them.
LogIndex FindFirstIndexAt(const RaftLog& log, EntryLocation location) {
  const LogIndex first_index = log.GetSnapshotIndex() + 1;
  const auto indexes =
      std::views::iota(first_index, std::max(first_index, log.durable_index() + 1));
  const auto is_before = [&](LogIndex index) { return log.GetEntry(index).location < location; };
  return first_index + (std::ranges::partition_point(indexes, is_before) - indexes.begin());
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
  const SegmentList& list = disk_.segment_list();
  const auto segment = std::ranges::partition_point(list.segments, [this](const LogSegment& other) {
    return EntryLocation{other.number, other.byte_count} <= next_start_;
  });
  if (segment == list.segments.end()) {
    step_start_ = next_start_ = {};
    return CreateMetadataStep();
  }
  step_start_ = std::max(
      next_start_, {segment->number, std::max<uint64_t>(segment->first_offset, kFileHeaderBytes)});
  const uint64_t end_offset = ChooseStepEnd(*segment, step_start_.offset);
  next_start_ = {segment->number, end_offset};
  const bool is_closed = !list.IsSealed(*segment) && segment + 1 != list.segments.end();
  return [&files = runtime_.GetFileSystem(), owner = disk_.owner(), start = step_start_, end_offset,
          file_bytes = is_closed ? std::optional(segment->byte_count) : std::nullopt] {
    VerifyRecords(files, owner, start, end_offset, file_bytes);
    return end_offset - start.offset;
  };
}

Scrubber::Step LogScrubber::CreateMetadataStep() const {
  // A term is stored before its entries.
  const bool has_term = log_.durable_index() > 0;
  const bool has_snapshot = log_.GetSnapshotIndex() > 0 && !log_.GetWriteBatch().snapshot;
  return [&files = runtime_.GetFileSystem(), has_term, has_snapshot] {
    VerifyWholeFile(files, kTermFileName, has_term);
    if (has_term) VerifySyncedEnd(files);
    // The end of a repair renames its snapshot, possibly during this step.
    const bool is_repairing = files.OpenFile(kRepairSnapshotFileName) != nullptr;
    VerifyWholeFile(files, kSnapshotFileName, has_snapshot && !is_repairing);
    return std::nullopt;
  };
}

// A step ends between two records, and only the locations of the retained entries are in memory.
uint64_t LogScrubber::ChooseStepEnd(const LogSegment& segment, uint64_t start_offset) const {
  const LogIndex index = FindFirstIndexAt(log_, {segment.number, start_offset + kStepBytes});
  const bool is_in_segment =
      index <= log_.durable_index() && log_.GetEntry(index).location.segment == segment.number;
  return is_in_segment ? log_.GetEntry(index).location.offset : segment.byte_count;
}

void LogScrubber::HandleCorruption(const std::string& cause) {
  if (step_start_.segment == 0) {
    damage_.has_corrupt_metadata = true;
    LogWarning(runtime_, "the scrub found that log/{}; rewriting it from memory", cause);
  } else if (log_.GetWriteBatch().snapshot) {
    next_start_ = step_start_;  // The compaction in progress may have removed the segment.
  } else if (step_start_.segment >= disk_.first_segment()) {
    RecordCorruptSegment(step_start_.segment, fmt::format("the scrub found that log/{}", cause));
    next_start_ = {step_start_.segment + 1, 0};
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
  // Any compaction removes a segment that has only replaced entries.
  return std::max(first_index, FindFirstIndexAt(log_, {damage_.corrupt_segment + 1, 0}) - 1);
}

}  // namespace spantree
