#include "upgrade/checkpoints/checkpoint_comparison.h"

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

CheckpointComparison::CheckpointComparison(ServiceContext& service, SourceSpeedTable& source_speeds,
                                           Slot slot, std::string name, ComparisonCause cause,
                                           std::vector<Address> peers, const LogBounds& bounds,
                                           uint64_t min_free_bytes,
                                           Callback<CheckpointHeader> callback)
    : service_(service),
      source_speeds_(source_speeds),
      slot_(slot),
      name_(std::move(name)),
      cause_(cause),
      remaining_peers_(std::move(peers)),
      bounds_(bounds),
      min_free_bytes_(min_free_bytes),
      callback_(std::move(callback)),
      equal_nodes_{service.node()} {
  ComputeDigest(name_, [this](const Result<uint64_t>& digest) {
    if (!digest) return Finish(digest.error());
    own_digest_ = *digest;
    CompareNextPeer();
  });
}

void CheckpointComparison::ComputeDigest(const std::string& file_name,
                                         const Callback<uint64_t>& callback) {
  const auto replay = std::make_shared<SlotReplay>(service_.runtime(), name_, min_free_bytes_);
  const auto sum_links = [this, file_name, callback, replay](const Reader& reader,
                                                             const Result<std::monostate>& result) {
    if (!result) return callback(result.error());
    RunDiskTask<uint64_t>(
        service_.runtime(), wire::INTERNAL,
        [&files = service_.runtime().GetFileSystem(), file_name, is_copy = file_name != name_,
         reader, slot = slot_, replay] {
          uint64_t digest = 0;
          replay->ReplayLinks(reader.get(), slot, [&](std::span<const Link> links) {
            for (const Link& link : links) digest += ComputeChecksum(GetStructBytes(link));
          });
          if (is_copy) files.RemoveFile(file_name);
          return digest;
        },
        lifetime_.Guard(callback));
  };
  RunDiskTask<Reader>(
      service_.runtime(), wire::INTERNAL,
      std::bind_front(OpenCheckpoint, std::ref(service_.runtime().GetFileSystem()), file_name,
                      name_),
      lifetime_.Guard([this, file_name, callback, replay, sum_links](const Result<Reader>& reader) {
        if (!reader) return callback(reader.error());
        const Version version = (*reader)->header().version;
        if (version > bounds_.last_epoch_version) {
          return callback(Error{wire::STALE_EPOCH, "the checkpoint is beyond the last epoch"});
        }
        replay->ReadUpdates(service_.log(), lifetime_, slot_, version, bounds_.last_epoch_version,
                            std::bind_front(sum_links, *reader));
      }));
}

std::optional<std::string> CheckpointComparison::FindObstacle() const {
  const auto describe_nodes = [this](std::vector<NodeId> nodes) {
    std::ranges::sort(nodes);
    return DescribeNodes(service_.placement(), nodes);
  };
  if (!differing_nodes_.empty()) {
    return fmt::format(
        "the links on {} differ from those on {}. Choose the links to keep. Stop each node that "
        "has others, rename its directory shard, and start it again",
        describe_nodes(equal_nodes_), describe_nodes(differing_nodes_));
  }
  // A misplaced file is an accident of one node, but many can miss the same forced recovery.
  if (!silent_nodes_.empty() &&
      (cause_ != ComparisonCause::kEmptyFile || equal_nodes_.size() == 1)) {
    return fmt::format(
        "some replicas have not answered: {}. Start those nodes; only if the disk of one is lost, "
        "start it with an empty data directory",
        describe_nodes(silent_nodes_));
  }
  // Each epoch after the recovery has used a replica of this slot, whose file may be a missing one.
  if (cause_ == ComparisonCause::kForcedRecoveryAfterMap &&
      std::cmp_less(equal_nodes_.size(),
                    FindSlotReplicas(service_.placement(), slot_).home_nodes_size())) {
    return fmt::format(
        "the only files, on {}, may be of a history that a forced recovery of release 0.1.0 has "
        "discarded. Restore the file of another replica. Or, to keep these links, stop the other "
        "replicas, copy shard/{} to them, and start them again",
        describe_nodes(equal_nodes_), name_);
  }
  return std::nullopt;
}

void CheckpointComparison::CompareNextPeer() {
  if (remaining_peers_.empty()) {
    const std::optional<std::string> obstacle = FindObstacle();
    if (!obstacle) return RewriteFile();
    return Finish(Error{
        wire::NOT_FOUND,
        fmt::format("slot {} has checkpoints of an earlier release, and {}; see docs/upgrading.md",
                    slot_.index(), *obstacle)});
  }
  download_ = std::make_unique<CheckpointDownload>(
      service_.rpc(), source_speeds_, std::vector{remaining_peers_.back()}, name_,
      CheckpointHeader{Epoch(0), bounds_.truncated_version}, min_free_bytes_,
      std::bind_front(CheckSlotBlock, slot_),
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
  const std::optional<wire::History> history = service_.GetOwnHistory();
  if (!history) return Finish(Error{wire::UNAVAILABLE, "the history has been replaced"});
  RunDiskTask<CheckpointHeader>(
      service_.runtime(), wire::DISK_FULL,
      [&files = service_.runtime().GetFileSystem(), name = name_, history = *history] {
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
