// The links of a slot at a later version than its checkpoint's, without a slot replica.
//
// The memory does not depend on the number of updates. They are kept in a temporary file, and are
// applied in as many passes over the checkpoint as needed, each for a partition of the link ids.
#pragma once

#include <atomic>
#include <variant>

#include "graph/net_updates.h"
#include "io/checkpoint_file.h"
#include "io/lifetime.h"
#include "io/temporary_file.h"
#include "log/log_client.h"

namespace spantree {

// Create it with std::make_shared, since the bulk disk lane shares it.
class SlotReplay : public std::enable_shared_from_this<SlotReplay> {
 public:
  // The temporary file is named after `file_stem`, and leaves `min_free_bytes` of the disk free.
  SlotReplay(Runtime& runtime, const std::string& file_stem, uint64_t min_free_bytes)
      : SlotReplay(runtime, file_stem, min_free_bytes, runtime.GetMemoryLimitBytes()) {}
  SlotReplay(Runtime& runtime, const std::string& file_stem, uint64_t min_free_bytes,
             uint64_t memory_limit_bytes);

  // Reads the updates of `slot` in (after_version, through_version]. Waits for the log, and fails
  // if that does not continue `after_version`, or with DISK_FULL. `lifetime` cancels it.
  void ReadUpdates(LogClient& log, Lifetime& lifetime, Slot slot, Version after_version,
                   Version through_version, const Callback<std::monostate>& callback);

  // Blocking; call it once, after ReadUpdates. Passes each link of `checkpoint`, as it is after the
  // updates, to `sink` once. A null `checkpoint` is the empty slot.
  void ReplayLinks(const CheckpointReader* checkpoint, Slot slot,
                   const std::function<void(std::span<const Link>)>& sink);

  // Blocking; ReplayLinks calls it. Without it, the next replay with the same `file_stem`, or the
  // next start, removes the file. The destructor cannot, since it may run on the service's thread.
  void RemoveFile();

  // Thread-safe. Changes with each reply of the log, and with each block that is read.
  uint64_t progress_count() const { return progress_count_; }

 private:
  struct Block {
    uint64_t offset = 0;
    size_t byte_count = 0;
    uint64_t checksum = 0;
  };

  // These two block.
  void WriteBuffer();
  NetUpdates ReadPartition(uint64_t partition_index, uint64_t partition_count);

  Runtime& runtime_;
  FileSystem& files_;
  const uint64_t min_free_bytes_;
  const uint64_t max_pass_update_count_;
  TemporaryFile file_;
  std::vector<Block> blocks_;  // Of `file_`, in log order.
  std::string buffer_;         // The encoded updates that follow `blocks_`.
  uint64_t written_update_count_ = 0;
  std::atomic<uint64_t> progress_count_ = 0;
};

}  // namespace spantree
