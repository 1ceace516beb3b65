#include "cluster/member/slot_assembly.h"

#include "cluster/member/checkpointer.h"
#include "io/disk_task.h"
#include "io/slot_checkpoint.h"
#include "io/temporary_file.h"

namespace spantree {

SlotAssembly::SlotAssembly(ServiceContext& service, SourceSpeedTable& source_speeds, Slot slot,
                           const LogBounds& bounds, Callback<CheckpointHeader> callback)
    : service_(service),
      source_speeds_(source_speeds),
      slot_(slot),
      bounds_(bounds),
      callback_(std::move(callback)) {
  for (const Slot source : ListOverlappingSlots(slot, service.slot_count())) {
    const std::string name = GetSlotCheckpointName(service.placement(), source);
    const std::string stem = fmt::format("{}.{:016x}", name, service.runtime().GetRandom());
    // With this suffix, the next start removes the copy after a crash.
    sources_.push_back({source, name, stem + std::string(TemporaryFile::kSuffix),
                        CheckpointHeader(),
                        std::make_shared<SlotReplay>(service.runtime(), stem,
                                                     GetCheckpointMarginBytes(service.options()))});
  }
  DownloadSource(0);
}

SlotAssembly::~SlotAssembly() {
  download_.reset();
  RunDiskTask<std::monostate>(
      service_.runtime(), wire::INTERNAL,
      [&files = service_.runtime().GetFileSystem(), sources = std::move(sources_)] {
        for (const Source& source : sources) {
          source.replay->RemoveFile();
          if (files.OpenFile(source.copy_name)) files.RemoveFile(source.copy_name);
        }
        return std::monostate();
      },
      [](const Result<std::monostate>&) {});
}

uint64_t SlotAssembly::GetProgressCount() const {
  uint64_t progress_count = progress_count_ + (download_ ? download_->progress_count() : 0);
  for (const Source& source : sources_) progress_count += source.replay->progress_count();
  return progress_count;
}

void SlotAssembly::DownloadSource(size_t index) {
  if (index == sources_.size()) return ReadUpdates(0);
  const Source& source = sources_[index];
  if (download_) progress_count_ += download_->progress_count();
  download_ = std::make_unique<CheckpointDownload>(
      service_.rpc(), source_speeds_,
      GetAddresses(FindSlotReplicas(service_.placement(), source.slot), ServiceKind::kShard),
      source.name, CheckpointHeader{Epoch(0), bounds_.truncated_version},
      GetCheckpointMarginBytes(service_.options()), std::bind_front(CheckSlotBlock, source.slot),
      [this, index](const Result<CheckpointHeader>& header) {
        if (!header) return FinishAssembly(header);
        sources_[index].header = *header;
        if (header->version >= header_.version) header_ = *header;
        DownloadSource(index + 1);
      });
  download_->SetOutputName(source.copy_name);
}

void SlotAssembly::ReadUpdates(size_t index) {
  if (index == sources_.size()) return WriteFile();
  const Source& source = sources_[index];
  const Slot smaller_slot = source.slot.count() > slot_.count() ? source.slot : slot_;
  source.replay->ReadUpdates(service_.log(), lifetime_, smaller_slot, source.header.version,
                             header_.version, [this, index](const Result<std::monostate>& result) {
                               if (!result) return FinishAssembly(result.error());
                               ReadUpdates(index + 1);
                             });
}

void SlotAssembly::WriteFile() {
  const std::optional<wire::History> history =
      GetCheckpointHistory(service_, bounds_, header_.version);
  if (!history) return FinishAssembly(Error{wire::NOT_FOUND, "the node has left its history"});
  FileSystem& files = service_.runtime().GetFileSystem();
  auto write_blocks = [&files, &context = service_.node_context(), slot = slot_, sources = sources_,
                       block_size = service_.options().links_per_checkpoint_block,
                       margin_bytes =
                           GetCheckpointMarginBytes(service_.options())](const BlockSink& sink) {
    std::vector<Link> block;
    for (const Source& source : sources) {
      std::shared_ptr<File> file = files.OpenFile(source.copy_name);
      if (!file) throw IoError(fmt::format("{} is missing", source.copy_name));
      CheckpointReader reader(std::move(file), source.name);
      // The new file gets this node's history, which the node that offered the source may lack.
      if (!CanOfferCheckpoint(context, reader, /*is_for_comparison=*/false)) {
        throw CorruptionError(fmt::format("{} may be of another history", source.name));
      }
      const uint64_t required_bytes =
          margin_bytes +
          reader.file_bytes() * std::min(source.slot.count(), slot.count()) / slot.count();
      if (const uint64_t free_bytes = files.GetFreeBytes(); free_bytes < required_bytes) {
        throw IoError(fmt::format("slot {} needs {} bytes, and {} are free", slot, required_bytes,
                                  free_bytes));
      }
      source.replay->ReplayLinks(&reader, source.slot, [&](std::span<const Link> links) {
        for (const Link& link : links) {
          if (!slot.ContainsLink(link.id) || !source.slot.ContainsLink(link.id)) continue;
          block.push_back(link);
          if (block.size() < block_size) continue;
          sink(AsBytes(block));
          block.clear();
        }
      });
    }
    if (!block.empty()) sink(AsBytes(block));
  };
  RunDiskTask<CheckpointHeader>(
      service_.runtime(), wire::DISK_FULL,
      [&files, name = GetSlotCheckpointName(service_.placement(), slot_), header = header_, history,
       write_blocks = std::move(write_blocks)] {
        WriteCheckpoint(files, name, header, write_blocks, *history);
        return header;
      },
      lifetime_.Guard(std::bind_front(&SlotAssembly::FinishAssembly, this)));
}

void SlotAssembly::FinishAssembly(const Result<CheckpointHeader>& result) {
  std::exchange(callback_, nullptr)(result);
}

}  // namespace spantree
