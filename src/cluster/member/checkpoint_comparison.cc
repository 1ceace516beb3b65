#include "cluster/member/checkpoint_comparison.h"

#include "cluster/member/diverged_checkpoint.h"
#include "io/checksum.h"
#include "io/disk_task.h"
#include "io/slot_checkpoint.h"
#include "io/struct_codec.h"

namespace spantree {
namespace {

using Reader = std::shared_ptr<CheckpointReader>;

Reader OpenCheckpoint(FileSystem& files, const std::string& file_name, const std::string& name) {
  std::shared_ptr<File> file = files.OpenFile(file_name);
  if (!file) throw IoError(fmt::format("{} does not exist", file_name));
  return std::make_shared<CheckpointReader>(std::move(file), name);
}

}  // namespace

CheckpointComparison::CheckpointComparison(Member& member, Slot slot, std::string name,
                                           std::vector<Address> peers, const LogBounds& bounds,
                                           uint64_t min_free_bytes,
                                           Callback<CheckpointHeader> callback)
    : member_(member),
      slot_(slot),
      name_(std::move(name)),
      remaining_peers_(std::move(peers)),
      bounds_(bounds),
      min_free_bytes_(min_free_bytes),
      callback_(std::move(callback)),
      equal_nodes_{member.node()} {
  ComputeDigest(name_, [this](const Result<uint64_t>& digest) {
    if (!digest) return Finish(digest.error());
    own_digest_ = *digest;
    CompareNextPeer();
  });
}

void CheckpointComparison::ComputeDigest(const std::string& file_name,
                                         const Callback<uint64_t>& callback) {
  const auto sum_links = [this, file_name, callback](const Reader& reader,
                                                     const Result<EncodedUpdates>& updates) {
    if (!updates) return callback(updates.error());
    RunDiskTask<uint64_t>(
        member_.runtime(), wire::INTERNAL,
        [&files = member_.runtime().GetFileSystem(), file_name, is_copy = file_name != name_,
         reader, slot = slot_, slot_count = member_.slot_count(), updates = *updates] {
          uint64_t digest = 0;
          ReplaySlot(reader.get(), slot, slot_count, *updates, [&](std::span<const Link> links) {
            for (const Link& link : links) digest += ComputeChecksum(GetStructBytes(link));
          });
          if (is_copy) files.RemoveFile(file_name);
          return digest;
        },
        lifetime_.Guard(callback));
  };
  RunDiskTask<Reader>(
      member_.runtime(), wire::INTERNAL,
      std::bind_front(OpenCheckpoint, std::ref(member_.runtime().GetFileSystem()), file_name,
                      name_),
      lifetime_.Guard([this, file_name, callback, sum_links](const Result<Reader>& reader) {
        if (!reader) return callback(reader.error());
        if (file_name == name_) is_unnamed_and_empty_ = (*reader)->IsUnnamedAndEmpty();
        const Version version = (*reader)->header().version;
        if (version > bounds_.last_epoch_version) {
          return callback(Error{wire::STALE_EPOCH, "the checkpoint is beyond the last epoch"});
        }
        ReadSlotUpdates(member_, lifetime_, slot_, version, bounds_.last_epoch_version,
                        std::bind_front(sum_links, *reader));
      }));
}

void CheckpointComparison::CompareNextPeer() {
  const size_t opposing_count =
      differing_nodes_.size() + remaining_peers_.size() + silent_nodes_.size();
  if (equal_nodes_.size() > opposing_count) return RewriteFile();
  if (remaining_peers_.empty() && is_unnamed_and_empty_ && differing_nodes_.empty()) {
    return Finish(Error{
        wire::NOT_FOUND,
        fmt::format("it is an empty file of an earlier release, which may be another slot's, and "
                    "the nodes [{}] have not answered. Start those nodes; if the disk of one is "
                    "lost, start it with an empty data directory",
                    fmt::join(silent_nodes_, " "))});
  }
  if (remaining_peers_.empty()) {
    return Finish(
        Error{wire::NOT_FOUND,
              fmt::format(
                  "it follows a forced recovery of release 0.1.0, and no majority confirms it: "
                  "the nodes [{}] have its links, [{}] have others, and [{}] have not answered. "
                  "Start the latter; only if the disk of one is lost, start it with an empty data "
                  "directory. If no majority results, stop each node that was down during the "
                  "recovery, rename its directory shard, and start it again",
                  fmt::join(equal_nodes_, " "), fmt::join(differing_nodes_, " "),
                  fmt::join(silent_nodes_, " "))});
  }
  download_ = std::make_unique<CheckpointDownload>(
      member_.rpc(), member_.source_speeds(), std::vector{remaining_peers_.back()}, name_,
      CheckpointHeader{Epoch(0), bounds_.truncated_version}, min_free_bytes_,
      std::bind_front(CheckSlotBlock, slot_, member_.slot_count()),
      [this](const Result<CheckpointHeader>& header) {
        if (!header) return RecordPeerResult(header.error());
        ComputeDigest(GetComparisonFileName(name_),
                      std::bind_front(&CheckpointComparison::RecordPeerResult, this));
      },
      /*is_for_comparison=*/true);
}

void CheckpointComparison::RecordPeerResult(const Result<uint64_t>& digest) {
  const NodeId node = remaining_peers_.back().node;
  remaining_peers_.pop_back();
  if (digest) {
    (*digest == own_digest_ ? equal_nodes_ : differing_nodes_).push_back(node);
  } else if (digest.error().code == wire::DISK_FULL) {
    return Finish(digest.error());
  } else if (!download_->HasEverySourceRefused()) {
    silent_nodes_.push_back(node);
  }
  CompareNextPeer();
}

void CheckpointComparison::RewriteFile() {
  const std::optional<wire::History> history = member_.GetOwnHistory();
  if (!history) return Finish(Error{wire::UNAVAILABLE, "the history has been replaced"});
  RunDiskTask<CheckpointHeader>(
      member_.runtime(), wire::DISK_FULL,
      [&files = member_.runtime().GetFileSystem(), name = name_, history = *history] {
        const Reader reader = OpenCheckpoint(files, name, name);
        const auto copy_blocks = [&](const BlockSink& sink) {
          while (const std::optional<std::string> block = reader->ReadBlock()) sink(*block);
        };
        WriteCheckpoint(files, name, reader->header(), copy_blocks, history);
        return reader->header();
      },
      lifetime_.Guard(std::bind_front(&CheckpointComparison::Finish, this)));
}

void CheckpointComparison::Finish(Result<CheckpointHeader> result) {
  std::exchange(callback_, nullptr)(std::move(result));
}

}  // namespace spantree
