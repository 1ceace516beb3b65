#include "io/checkpoint_transfer.h"
#include "io/disk_task.h"

namespace spantree {
namespace {

constexpr Duration kPinTimeout = std::chrono::seconds(30);

struct OpenedFile {
  std::shared_ptr<File> file;
  wire::Message offer;
};

OpenedFile OpenCheckpointFile(FileSystem& file_system, const wire::OpenCheckpoint& request,
                              const CheckpointServer::Filter& can_offer) {
  const std::string& name = request.name();
  OpenedFile opened{file_system.OpenFile(name)};
  if (!opened.file) throw IoError(fmt::format("checkpoint {} does not exist", name));
  const CheckpointReader reader(opened.file, name);
  if (!can_offer(reader, request.is_for_comparison())) {
    throw IoError(fmt::format("checkpoint {} may be of another history", name));
  }
  const CheckpointHeader& header = reader.header();
  wire::CheckpointOffer& offer = *opened.offer.mutable_checkpoint()->mutable_offer();
  offer.set_epoch(header.epoch.value);
  offer.set_version(header.version.value);
  offer.set_byte_count(opened.file->GetSize());
  return opened;
}

}  // namespace

void CheckpointServer::HandleRequest(const Caller& caller, const wire::CheckpointMessage& request) {
  const uint64_t transfer_id = request.transfer_id();
  const auto entry = pins_.find(transfer_id);
  if (entry == pins_.end()) {
    if (request.has_open()) OpenFile(caller, transfer_id, request.open());
    if (request.has_read()) {
      rpc_.ReplyWithError(
          caller, {wire::UNAVAILABLE, fmt::format("transfer {} has no pinned file", transfer_id)});
    }
    return;
  }
  Pin& pin = entry->second;
  pin.last_use_time = rpc_.runtime().GetTime();
  if (request.has_close()) {
    ReleasePin(transfer_id);
  } else if (request.has_renew()) {
    return;
  } else if (!pin.file) {
    rpc_.ReplyWithError(caller, {wire::OVERLOADED, "the checkpoint is being opened"});
  } else if (request.has_read()) {
    ReadChunk(caller, pin, request.read().offset());
  } else {
    rpc_.Reply(caller, pin.offer);
  }
}

void CheckpointServer::OpenFile(const Caller& caller, uint64_t transfer_id,
                                const wire::OpenCheckpoint& request) {
  if (pins_.size() == kMaxPinCount) {
    rpc_.ReplyWithError(
        caller, {wire::OVERLOADED, fmt::format("{} transfers are in progress", kMaxPinCount)});
    return;
  }
  Runtime& runtime = rpc_.runtime();
  Pin& pin = pins_[transfer_id];
  pin.last_use_time = runtime.GetTime();
  ScheduleExpiry(transfer_id);
  RunDiskTask<OpenedFile>(
      runtime, wire::NOT_FOUND,
      [&file_system = runtime.GetFileSystem(), request, can_offer = can_offer_] {
        return OpenCheckpointFile(file_system, request, can_offer);
      },
      pin.lifetime.Guard([this, &pin, caller, transfer_id](Result<OpenedFile> opened) {
        if (!opened) {
          rpc_.ReplyWithError(caller, opened.error());
          ReleasePin(transfer_id);
          return;
        }
        pin.file = opened->file;
        pin.offer = opened->offer;
        rpc_.Reply(caller, pin.offer);
      }),
      Lane::kUrgentDisk);
}

void CheckpointServer::ReadChunk(const Caller& caller, Pin& pin, uint64_t offset) {
  // Repeated requests must not add work for a disk that is already slow.
  if (pin.queued_offsets.size() == kCheckpointWindowChunks ||
      !pin.queued_offsets.insert(offset).second) {
    rpc_.ReplyWithError(
        caller, {wire::OVERLOADED, fmt::format("the chunk at offset {} is queued", offset)});
    return;
  }
  RunDiskTask<std::string>(
      rpc_.runtime(), wire::NOT_FOUND,
      [file = pin.file, offset] { return file->Read(offset, kCheckpointChunkBytes); },
      pin.lifetime.Guard([this, &pin, caller, offset](Result<std::string> chunk) {
        pin.queued_offsets.erase(offset);
        if (!chunk) {
          rpc_.ReplyWithError(caller, chunk.error());
          return;
        }
        wire::Message reply;
        reply.mutable_checkpoint()->set_chunk(std::move(*chunk));
        rpc_.Reply(caller, std::move(reply));
      }),
      Lane::kUrgentDisk);
}

void CheckpointServer::ScheduleExpiry(uint64_t transfer_id) {
  const Pin& pin = pins_.at(transfer_id);
  const Duration remaining_time = pin.last_use_time + kPinTimeout - rpc_.runtime().GetTime();
  if (remaining_time <= Duration::zero()) {
    ReleasePin(transfer_id);
    return;
  }
  rpc_.runtime().Schedule(remaining_time,
                          pin.lifetime.Guard([this, transfer_id] { ScheduleExpiry(transfer_id); }));
}

void CheckpointServer::ReleasePin(uint64_t transfer_id) {
  // Closing the last descriptor of a replaced file frees its blocks, which blocks the caller.
  rpc_.runtime().RunInBackground(
      Lane::kBulkDisk, [file = std::move(pins_.at(transfer_id).file)]() mutable { file.reset(); },
      [] {});
  pins_.erase(transfer_id);
}

}  // namespace spantree
