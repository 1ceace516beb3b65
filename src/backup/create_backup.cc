// A backup is what a replica recovers from: a checkpoint of each slot, and the log from before the
// oldest of them. The cluster retains nothing for it, so one thread follows the log throughout.
#include <future>

#include "backup/backup.h"
#include "backup/slot_copier.h"
#include "io/posix_file_system.h"

namespace spantree {
namespace {

constexpr size_t kDownloadThreadCount = 4;
constexpr int kMaxBackupAttempts = 20;
constexpr Duration kPollInterval = std::chrono::milliseconds(100);

class BackupAttempt {
 public:
  BackupAttempt(const ClientOptions& options, const std::filesystem::path& directory,
                FileSystem& files, const ProgressCallback& on_progress)
      : options_(options), directory_(directory), files_(files), on_progress_(on_progress) {}
  BackupAttempt(const BackupAttempt&) = delete;
  BackupAttempt& operator=(const BackupAttempt&) = delete;
  ~BackupAttempt() { is_cancelled_ = true; }

  BackupManifest Run() {
    BackupManifest manifest{.slot_count = slot_count_, .lost_versions = layout_.lost_versions()};
    WriteCheckpoint(
        files_, kBackupUpdatesName, {.version = log_version_}, [&](const BlockSink& sink) {
          // The start of the log is truncated soonest, so it is copied before the long downloads.
          CopyUpdatesThroughTree(/*is_linearizable=*/false, sink);
          while (downloads_.size() < kDownloadThreadCount) {
            downloads_.push_back(std::async(std::launch::async, [this] { DownloadSlots(); }));
          }
          for (std::future<void>& download : downloads_) {
            while (download.wait_for(kPollInterval) != std::future_status::ready) {
              CopyUpdatesThroughTree(/*is_linearizable=*/false, sink);
            }
            download.get();
          }
          manifest.tree = CopyUpdatesThroughTree(/*is_linearizable=*/true, sink);
        });

    // A name never changes, and is stored before a link uses it.
    wire::BackupRequest request;
    request.mutable_catalog()->mutable_find_site_names();
    WriteCheckpoint(files_, kBackupSiteNamesName, {}, [&](const BlockSink& sink) {
      sink(client_.Call(request).catalog().site_names());
    });
    if (client_.FetchLayout().forced_recovery_count() != layout_.forced_recovery_count()) {
      throw CallError({wire::HISTORY_TRUNCATED, "a forced log recovery overlapped the backup"});
    }
    for (const char* name : {kBackupUpdatesName, kBackupSiteNamesName}) {
      checksums_.push_back(ScanBlocks(OpenBackupFile(directory_ / name)));
    }
    manifest.files_checksum = CombineChecksums(checksums_);
    manifest.unix_time_ms = GetUnixTimeMs();
    WriteManifest(files_, manifest);
    return manifest;
  }

 private:
  // Returns the tree. Only a linearizable read names a version that no checkpoint exceeds, but it
  // waits while the cluster is overloaded.
  boost::json::object CopyUpdatesThroughTree(bool is_linearizable, const BlockSink& sink) {
    boost::json::object tree =
        client_.FetchObject("GET", is_linearizable ? "/v1/tree" : "/v1/tree?min_version=0");
    while (log_version_.value < tree.at("version").to_number<uint64_t>()) {
      wire::BackupRequest request;
      request.set_updates_after_version(log_version_.value);
      const wire::BackupReply reply = client_.Call(request);
      sink(reply.updates().encoded_updates());
      ReportProgress(Version(reply.updates().version()) - log_version_);
      log_version_ = Version(reply.updates().version());
    }
    return tree;
  }

  void DownloadSlots() {
    SlotCopier copier(options_, layout_, files_, [this](uint64_t link_count) {
      if (is_cancelled_) throw std::runtime_error("the backup attempt is cancelled");
      ReportProgress(link_count);
    });
    for (uint32_t index = next_slot_++; index < slot_count_; index = next_slot_++) {
      copier.CopySlot(Slot(index, slot_count_));
      checksums_[index] = ScanBlocks(OpenBackupFile(directory_ / GetBackupSlotName(index)));
    }
  }

  void ReportProgress(uint64_t row_count) {
    const std::scoped_lock lock(progress_mutex_);
    on_progress_(row_count_ += row_count);
  }

  const ClientOptions& options_;
  const std::filesystem::path& directory_;
  FileSystem& files_;
  const ProgressCallback& on_progress_;
  BackupClient client_{options_};
  const wire::BackupReply::Layout layout_ = client_.FetchLayout();
  Version log_version_{layout_.truncated_version()};
  const uint32_t slot_count_ = Slot(layout_.slots(0).slot()).count();
  std::vector<uint64_t> checksums_ = std::vector<uint64_t>(slot_count_);
  std::mutex progress_mutex_;
  uint64_t row_count_ = 0;
  std::atomic<uint32_t> next_slot_ = 0;
  std::atomic<bool> is_cancelled_ = false;
  std::vector<std::future<void>> downloads_;  // Last, so that they end before the other members.
};

}  // namespace

BackupManifest CreateBackup(const ClientOptions& options, const std::filesystem::path& directory,
                            const ProgressCallback& on_progress) {
  const std::unique_ptr<FileSystem> files = OpenPosixFileSystem(directory);
  if (!files->ListFiles().empty()) {
    throw IoError(fmt::format("directory {} is not empty", directory.native()));
  }
  for (int attempt = 1;; ++attempt) {
    try {
      return BackupAttempt(options, directory, *files, on_progress).Run();
    } catch (const CallError& error) {
      if (error.code() != wire::HISTORY_TRUNCATED || attempt == kMaxBackupAttempts) throw;
    }
  }
}

}  // namespace spantree
