#include "log/log_disk.h"

namespace spantree {
namespace {

constexpr Duration kFullDiskRetryDelay = std::chrono::milliseconds(100);

}  // namespace

LogDisk::LogDisk(Runtime& runtime, const LogOptions& options, uint64_t cluster_id)
    : runtime_(runtime),
      // Entries leave room for the snapshot that lets their segments be removed.
      reserved_bytes_(options.min_free_disk_bytes / 16),
      owner_{cluster_id, runtime.GetAddress().node},
      store_(
          std::make_shared<SegmentStore>(runtime.GetFileSystem(), options.segment_bytes, owner_)) {}

void LogDisk::Recover(bool erases_log, std::function<void(StoredLog)> callback) {
  const auto log = std::make_shared<StoredLog>();
  runtime_.RunInBackground(
      Lane::kUrgentDisk,
      [store = store_, log, erases_log] { *log = erases_log ? store->Erase() : store->Recover(); },
      lifetime_.Guard([this, log, callback = std::move(callback)] {
        CopyStoreState();
        callback(std::move(*log));
      }));
}

void LogDisk::Write(WriteBatch batch, LogDamage damage,
                    std::function<void(const WriteBatch*)> callback) {
  struct Job {
    WriteBatch batch;
    bool is_written = false;
  };
  const auto job = std::make_shared<Job>(std::move(batch));
  is_writing_ = true;
  runtime_.RunInBackground(
      Lane::kUrgentDisk,
      [store = store_, job, damage, reserved_bytes = reserved_bytes_] {
        try {
          store->CloseSegmentsThrough(damage.corrupt_segment);
          job->is_written = (!damage.has_corrupt_metadata || store->RewriteMetadata()) &&
                            store->Write(job->batch, reserved_bytes);
        } catch (const IoError& error) {
          throw IoError(fmt::format(
              "the log stops because it cannot tell what is durable after this failure: {}",
              error.what()));
        }
      },
      lifetime_.Guard([this, job, callback = std::move(callback)] {
        CopyStoreState();
        CloseRemovedFiles(std::move(job->batch.removed_files));
        if (job->is_written) {
          is_writing_ = false;
        } else {
          runtime_.Schedule(kFullDiskRetryDelay, lifetime_.Guard([this] { is_writing_ = false; }));
        }
        callback(job->is_written ? &job->batch : nullptr);
      }));
}

void LogDisk::CopyStoreState() {
  byte_count_ = store_->GetByteCount();
  first_segment_ = store_->GetFirstSegment();
  segment_list_ = store_->segment_list();
}

// Only the lane of the appends removes names, since a later log can reuse the segment numbers.
void LogDisk::CloseRemovedFiles(FileList files) {
  if (files.empty()) return;
  const auto remove_next_files = [this] {
    const auto next_files = std::make_shared<FileList>();
    runtime_.RunInBackground(
        Lane::kUrgentDisk,
        [store = store_, next_files] { *next_files = store->RemoveUnlistedSegments(); },
        lifetime_.Guard([this, next_files] { CloseRemovedFiles(std::move(*next_files)); }));
  };
  runtime_.RunInBackground(
      Lane::kCompute, [files = std::move(files)]() mutable { files.clear(); },
      lifetime_.Guard(remove_next_files));
}

void LogDisk::Load(std::vector<Entry> entries, std::function<void(std::vector<Entry>)> callback) {
  const auto loaded = std::make_shared<std::vector<Entry>>(std::move(entries));
  runtime_.RunInBackground(
      Lane::kBulkDisk,
      [&file_system = runtime_.GetFileSystem(), loaded] { LoadPayloads(file_system, *loaded); },
      lifetime_.Guard([loaded, callback = std::move(callback)] { callback(std::move(*loaded)); }));
}

}  // namespace spantree
