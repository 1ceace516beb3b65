#include "log/slot_replay.h"

#include "io/checksum.h"
#include "io/disk_task.h"
#include "io/slot_checkpoint.h"

namespace spantree {
namespace {

constexpr size_t kMaxBufferBytes = 256 << 10;
// A pass uses a part of the memory above the threshold at which a node is full, a tenth by default.
// Only one pass of a service runs at a time.
constexpr uint64_t kMemoryLimitPerPassByte = 16;
// An entry of NetUpdates takes 49 bytes. A table that doubles at a load of 7/8 has 24/7 buckets per
// entry while it is rehashed.
constexpr uint64_t kPassBytesPerUpdate = 168;

}  // namespace

SlotReplay::SlotReplay(Runtime& runtime, const std::string& file_stem, uint64_t min_free_bytes,
                       uint64_t memory_limit_bytes)
    : runtime_(runtime),
      files_(runtime.GetFileSystem()),
      min_free_bytes_(min_free_bytes),
      max_pass_update_count_(memory_limit_bytes / kMemoryLimitPerPassByte / kPassBytesPerUpdate +
                             1),
      file_(files_, file_stem + ".updates") {}

void SlotReplay::ReadUpdates(LogClient& log, Lifetime& lifetime, Slot slot, Version after_version,
                             Version through_version, const Callback<std::monostate>& callback) {
  const auto self = shared_from_this();
  const auto continue_reading = [=, &log, &lifetime](Version version) {
    self->ReadUpdates(log, lifetime, slot, version, through_version, callback);
  };
  if (buffer_.size() > kMaxBufferBytes) {
    return RunDiskTask<std::monostate>(
        runtime_, wire::DISK_FULL,
        [self] {
          self->WriteBuffer();
          return std::monostate();
        },
        lifetime.Guard([=](const Result<std::monostate>& result) {
          result ? continue_reading(after_version) : callback(result);
        }));
  }
  if (after_version == through_version) return callback(std::monostate());
  const ReadRequest request{
      .after_version = after_version, .through_version = through_version, .filter = slot};
  log.Read(request, lifetime.Guard([=](const Result<ReadResult>& records) {
    // INVALID_ARGUMENT: `after_version` is not a request boundary of the log.
    if (!records && (records.error().code == wire::HISTORY_TRUNCATED ||
                     records.error().code == wire::INVALID_ARGUMENT)) {
      return callback(records.error());
    }
    if (!records || records->updates.empty()) return continue_reading(after_version);
    ++self->progress_count_;
    for (const UpdateRecord& record : records->updates) self->buffer_ += record.encoded_updates;
    continue_reading(records->updates.back().version);
  }));
}

void SlotReplay::WriteBuffer() {
  const std::string bytes = std::exchange(buffer_, {});
  const uint64_t required_bytes = min_free_bytes_ + bytes.size();
  if (const uint64_t free_bytes = files_.GetFreeBytes(); free_bytes < required_bytes) {
    RemoveFile();
    throw IoError(fmt::format("the replay of the log needs {} bytes, and {} are free",
                              required_bytes, free_bytes));
  }
  const uint64_t offset = blocks_.empty() ? 0 : blocks_.back().offset + blocks_.back().byte_count;
  file_.Write(offset, bytes);
  blocks_.push_back({offset, bytes.size(), ComputeChecksum(bytes)});
  written_update_count_ += ValidateEncodedUpdates(bytes);
}

NetUpdates SlotReplay::ReadPartition(uint64_t partition_index, uint64_t partition_count) {
  NetUpdates net_updates;
  std::vector<Update> updates;
  const auto add_updates = [&](std::string_view encoded_updates) {
    updates.clear();
    AppendDecodedUpdates(encoded_updates, updates);
    std::erase_if(updates, [&](const Update& update) {
      return HashClientId(update.link.id.value) % partition_count != partition_index;
    });
    net_updates.AddUpdates(updates);
    ++progress_count_;
  };
  for (const Block& block : blocks_) {
    const std::string bytes = file_.file()->Read(block.offset, block.byte_count);
    if (ComputeChecksum(bytes) != block.checksum) {
      throw CorruptionError(
          fmt::format("the temporary file of updates is corrupt at offset {}", block.offset));
    }
    add_updates(bytes);
  }
  add_updates(buffer_);
  return net_updates;
}

void SlotReplay::ReplayLinks(const CheckpointReader* checkpoint, Slot slot,
                             const std::function<void(std::span<const Link>)>& sink) {
  const uint64_t partition_count = written_update_count_ / max_pass_update_count_ + 1;
  for (uint64_t partition_index = 0; partition_index < partition_count; ++partition_index) {
    const NetUpdates net_updates = ReadPartition(partition_index, partition_count);
    std::optional<CheckpointReader> reader;
    if (checkpoint != nullptr) reader = *checkpoint;
    while (const std::optional<std::string> block = reader ? reader->ReadBlock() : std::nullopt) {
      if (partition_index == 0) CheckSlotBlock(slot, *block);
      std::vector<Link> links = DecodeArray<Link>(*block);
      if (partition_count > 1) {
        std::erase_if(links, [&](const Link& link) {
          return HashClientId(link.id.value) % partition_count != partition_index;
        });
      }
      net_updates.FilterLinks(links);
      sink(links);
      ++progress_count_;
    }
    std::vector<Link> links = net_updates.ListPutLinks();
    // The order of the hash table differs between processes.
    std::ranges::sort(links, {}, &Link::id);
    sink(links);
  }
  RemoveFile();
}

void SlotReplay::RemoveFile() {
  if (file_.file()) file_.Discard();
}

}  // namespace spantree
