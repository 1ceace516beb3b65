// A backup is what a replica recovers from: a checkpoint of each slot, and the log from before the
// oldest of them. The cluster retains nothing for it, so one thread follows the log throughout.
#include <future>
#include <random>
#include <ranges>

#include "backup/backup.h"
#include "backup/backup_client.h"
#include "io/checkpoint_transfer.h"
#include "io/directory_lock.h"
#include "io/posix_file_system.h"
#include "io/slot_checkpoint.h"
#include "io/struct_codec.h"
#include "io/temporary_file.h"
#include "log/job_table.h"

namespace spantree {
namespace {

using Clock = std::chrono::steady_clock;
using Layout = wire::BackupReply::Layout;

constexpr size_t kDownloadThreadCount = 4;
constexpr int kMaxBackupAttempts = 20;
constexpr int kMaxTransferAttempts = 3;
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

// One replica's checkpoint is unusable.
class SourceError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

Layout FetchLayout(BackupClient& client) {
  wire::BackupRequest request;
  request.mutable_layout();
  request.set_accepts_sources(true);
  return client.Call(request).layout();
}

wire::CheckpointMessage CallSource(BackupClient& client, const wire::BackupRequest& request) {
  for (int attempt = 1;; ++attempt) {
    wire::BackupReply reply = client.Call(request);
    if (reply.has_transfer()) return std::move(*reply.mutable_transfer());
    // Only a transfer that has begun is worth waiting for.
    if (attempt == kMaxTransferAttempts || request.transfer().message().has_open()) {
      throw SourceError(reply.transfer_error().message());
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

class BackupAttempt {
 public:
  BackupAttempt(const ClientOptions& options, const std::filesystem::path& directory,
                FileSystem& files, const ProgressCallback& on_progress)
      : options_(options), directory_(directory), files_(files), on_progress_(on_progress) {}
  BackupAttempt(const BackupAttempt&) = delete;
  BackupAttempt& operator=(const BackupAttempt&) = delete;
  ~BackupAttempt() { is_cancelled_ = true; }

  BackupManifest Run() {
    BackupManifest manifest{.slot_count = static_cast<uint32_t>(layout_.slots_size()),
                            .lost_versions = layout_.lost_versions()};
    // A node of release 0.1.0 does not send the field. Any version before its restore may be lost.
    if (!layout_.has_lost_versions()) {
      AddLostVersions(manifest.lost_versions, Version(0), Version(layout_.base_version()));
    }
    WriteCheckpoint(
        files_, kBackupUpdatesName, {.version = log_version_}, [&](const BlockSink& sink) {
          // The start of the log is truncated soonest, so it is copied before the long downloads.
          CopyUpdatesThroughTree(/*is_linearizable=*/false, sink);
          while (downloads_.size() < kDownloadThreadCount) {
            downloads_.push_back(std::async(std::launch::async, [this] { DownloadSlots(); }));
          }
          for (std::future<void>& download : downloads_) {
            while (download.wait_for(kRetryDelay) != std::future_status::ready) {
              CopyUpdatesThroughTree(/*is_linearizable=*/false, sink);
            }
            download.get();
          }
          manifest.tree = CopyUpdatesThroughTree(/*is_linearizable=*/true, sink);
          manifest.sources = FetchSources(manifest.GetVersion());
        });

    // A name never changes, and is stored before a link uses it.
    wire::BackupRequest request;
    request.mutable_catalog()->mutable_find_site_names();
    WriteCheckpoint(files_, kBackupSiteNamesName, {}, [&](const BlockSink& sink) {
      sink(client_.Call(request).catalog().site_names());
    });
    if (FetchLayout(client_).forced_recovery_count() != layout_.forced_recovery_count()) {
      throw CallError({wire::HISTORY_TRUNCATED, "a recovery overlapped the backup"});
    }
    for (const char* name : {kBackupUpdatesName, kBackupSiteNamesName}) {
      checksums_.push_back(ScanBlocks(OpenBackupFile(directory_ / name)));
    }
    manifest.protocol_version = client_.protocol_version();
    if (source_) manifest.cluster_id = source_->cluster_id;
    manifest.files_checksum = CombineChecksums(checksums_);
    manifest.has_version_gap = has_version_gap_;
    manifest.unix_time_ms = GetUnixTimeMs();
    WriteManifest(files_, manifest);
    return manifest;
  }

 private:
  // Returns the tree. Only a linearizable read names a version that no checkpoint exceeds, but it
  // waits while the cluster is overloaded.
  boost::json::object CopyUpdatesThroughTree(bool is_linearizable, const BlockSink& sink) {
    boost::json::object tree = client_.FetchObject(
        "GET", is_linearizable ? "/v1/tree" : FormatLocalTotalTarget(Version(0)));
    while (log_version_.value < tree.at("version").to_number<uint64_t>()) {
      wire::BackupRequest request;
      request.set_updates_after_version(log_version_.value);
      request.set_accepts_version_gap(true);
      const wire::BackupReply reply = client_.Call(request);
      const Version version(reply.updates().version());
      if (reply.updates().encoded_updates().empty() && version > log_version_) {
        sink(std::string(GetStructBytes(version)));
        has_version_gap_ = true;
      } else {
        sink(reply.updates().encoded_updates());
        ReportProgress(version - log_version_);
      }
      log_version_ = version;
    }
    return tree;
  }

  std::vector<SourceState> FetchSources(Version version) {
    wire::BackupRequest request;
    wire::SourceQuery& query = *request.mutable_catalog()->mutable_find_sources();
    // A query with at_version makes the leader replay its log.
    if (client_.Call(request).catalog().sources().empty()) return {};
    query.set_at_version(version.value);
    std::random_device random;
    query.set_query_id(std::uniform_int_distribution<uint64_t>()(random));
    std::vector<SourceState> sources = DecodeSources(client_.Call(request).catalog());
    for (SourceState& source : sources) source.session.reset();
    return sources;
  }

  void DownloadSlots() {
    BackupClient client(options_, source_);
    const uint32_t slot_count = layout_.slots_size();
    for (uint32_t index = next_slot_index_++; index < slot_count; index = next_slot_index_++) {
      checksums_[index] = DownloadSlot(client, Slot(index, slot_count));
    }
  }

  static wire::ReplicaSet FetchReplicas(BackupClient& client, Slot slot) {
    const Layout layout = FetchLayout(client);
    if (std::cmp_not_equal(layout.slots_size(), slot.count())) {
      throw CallError(
          {wire::HISTORY_TRUNCATED, "a change of the slot count overlapped the backup"});
    }
    return layout.slots(static_cast<int>(slot.index()));
  }

  // A file records the name under which it was written, and that in a backup has no slot count.
  void CommitSlotFile(TemporaryFile& file, Slot slot) {
    const std::string name = GetBackupSlotName(slot.index());
    const std::string source_name = FormatSlotCheckpointName(slot, layout_.founding_slot_count());
    if (std::filesystem::path(source_name).stem() == name) return file.Commit(name);
    if (!file.file()) throw SourceError("its checkpoint is empty");
    CheckpointReader reader(file.file(), source_name);
    file.Discard();  // The reader keeps it open, and the copy uses the same temporary name.
    const CheckpointHeader header = reader.header();
    const wire::History history = reader.history();
    WriteCheckpoint(
        files_, name, header, [&](const BlockSink& sink) { ScanBlocks(std::move(reader), sink); },
        history);
  }

  uint64_t DownloadSlot(BackupClient& client, Slot slot) {
    const std::string name = GetBackupSlotName(slot.index());
    const auto deadline = Clock::now() + options_.retry_timeout;
    for (wire::ReplicaSet replicas = layout_.slots(slot.index());;
         replicas = FetchReplicas(client, slot)) {
      std::string causes;
      // The primary is on the critical path of every epoch, so it comes last.
      for (const NodeId node : std::views::reverse(replicas.nodes())) {
        try {
          DownloadCheckpoint(client, slot, node);
          return ScanBlocks(OpenBackupFile(directory_ / name),
                            std::bind_front(CheckSlotBlock, slot));
        } catch (const SourceError& error) {
          causes += fmt::format("; node {}: {}", node, error.what());
        } catch (const CorruptionError& error) {
          causes += fmt::format("; node {}: {}", node, error.what());
        }
      }
      if (layout_.truncated_version() == layout_.base_version()) {
        // The copied log holds every update of the slot.
        WriteCheckpoint(files_, name, {.version = Version(layout_.base_version())},
                        [](const BlockSink&) {});
        return ScanBlocks(OpenBackupFile(directory_ / name));
      }
      if (Clock::now() > deadline) {
        throw CallError({wire::UNAVAILABLE,
                         fmt::format("slot {} has no usable checkpoint{}", slot.index(), causes)});
      }
      std::this_thread::sleep_for(kRetryDelay);
    }
  }

  void DownloadCheckpoint(BackupClient& client, Slot slot, NodeId node) {
    wire::BackupRequest request;
    request.mutable_transfer()->set_node(node);
    request.mutable_transfer()->set_slot_index(slot.index());
    request.mutable_transfer()->set_slot_count(slot.count());
    wire::CheckpointMessage& message = *request.mutable_transfer()->mutable_message();
    std::random_device random;
    message.set_transfer_id(std::uniform_int_distribution<uint64_t>()(random));
    const auto call_source = [&] {
      if (is_cancelled_) throw std::runtime_error("the backup attempt is cancelled");
      return CallSource(client, request);
    };
    message.mutable_open();
    const wire::CheckpointOffer offer = call_source().offer();
    const bool is_continued = offer.version() >= layout_.truncated_version();
    TemporaryFile file(files_, GetBackupSlotName(slot.index()));
    for (uint64_t offset = 0; is_continued && offset < offer.byte_count();
         offset += kCheckpointChunkBytes) {
      message.mutable_read()->set_offset(offset);
      const wire::CheckpointMessage reply = call_source();
      file.Write(offset, reply.chunk());
      ReportProgress(reply.chunk().size() / sizeof(Link));
    }
    message.mutable_close();
    call_source();
    if (!is_continued) {
      throw SourceError(fmt::format("its version {} is below truncated_version={}", offer.version(),
                                    layout_.truncated_version()));
    }
    CommitSlotFile(file, slot);
  }

  void ReportProgress(uint64_t row_count) {
    const std::scoped_lock lock(progress_mutex_);
    on_progress_(row_count_ += row_count);
  }

  const ClientOptions& options_;
  const std::filesystem::path& directory_;
  FileSystem& files_;
  const ProgressCallback& on_progress_;
  bool has_version_gap_ = false;
  BackupClient client_{options_};
  const Layout layout_ = FetchLayout(client_);
  const std::optional<ClusterGeneration> source_ = client_.source();
  Version log_version_{layout_.truncated_version()};
  std::vector<uint64_t> checksums_ = std::vector<uint64_t>(layout_.slots_size());
  std::mutex progress_mutex_;
  uint64_t row_count_ = 0;
  std::atomic<uint32_t> next_slot_index_ = 0;
  std::atomic<bool> is_cancelled_ = false;
  std::vector<std::future<void>> downloads_;  // Last, so that they end before the other members.
};

void CheckDirectoryIsEmpty(FileSystem& files, const std::filesystem::path& directory) {
  std::vector<std::string> names = files.ListFiles();
  std::erase(names, kLockFileName);
  if (!names.empty()) throw IoError(fmt::format("directory {} is not empty", directory.native()));
}

}  // namespace

BackupManifest CreateBackup(const ClientOptions& options, const std::filesystem::path& directory,
                            const ProgressCallback& on_progress) {
  const std::unique_ptr<FileSystem> files = OpenPosixFileSystem(directory);
  // The first check keeps the lock file out of another directory.
  CheckDirectoryIsEmpty(*files, directory);
  const FileDescriptor lock = LockDirectory(directory, Duration::zero());
  CheckDirectoryIsEmpty(*files, directory);
  for (int attempt = 1;; ++attempt) {
    try {
      BackupManifest manifest = BackupAttempt(options, directory, *files, on_progress).Run();
      // Only a directory that is not empty may lose its lock file, or two could be locked at once.
      files->RemoveFile(kLockFileName);
      return manifest;
    } catch (const CallError& error) {
      if (error.code() != wire::HISTORY_TRUNCATED || attempt == kMaxBackupAttempts) throw;
    }
  }
}

}  // namespace spantree
