// One node's disk, with one directory per service. It is usable without a World.
//
// LosePower and Restore detach all FileSystem and File objects: they keep working, on state that
// nobody else sees. A power loss in the middle of a callback thus needs no exception.
#pragma once

#include "sim_runtime/directory.h"

namespace spantree::sim {

using DiskImage = std::map<ServiceKind, DirectoryImage>;

struct DiskOptions {
  // A write beyond it stores what fits and throws IoError.
  uint64_t capacity_bytes = uint64_t{1} << 40;
  // The following determine how long background work occupies its lane.
  Duration sync_latency{500};
  uint64_t bytes_per_second = 500'000'000;
};

enum class SyncFailure : uint8_t {
  kDataDropped,      // Reads no longer return the unsynced data.
  kDataStillCached,  // Reads return it until the next power loss, but it never becomes durable.
};

enum class RestoreMode : uint8_t {
  kBlockImage,  // The files keep their identities.
  kFileCopy,
};

class Disk {
 public:
  explicit Disk(uint64_t seed) : random_(seed) {}
  Disk(const Disk&) = delete;
  Disk& operator=(const Disk&) = delete;

  DiskOptions& options() { return options_; }
  // The result and its files must not be used after this object is destroyed.
  std::unique_ptr<FileSystem> OpenDirectory(ServiceKind service = ServiceKind::kLog);

  // Under a World, use Machine::CutPower, which also stops the node.
  void LosePower(PowerLossMode mode = PowerLossMode::kRandom);
  // Lets `operation_count` more modifying operations (create, write, truncate, sync, rename,
  // remove) succeed, and loses power just before the next. A World then stops the node.
  void LosePowerAfter(uint64_t operation_count, PowerLossMode mode = PowerLossMode::kRandom);
  // The next File::Sync throws IoError.
  void FailNextSync(SyncFailure failure = SyncFailure::kDataDropped) { sync_failure_ = failure; }
  // Cancels LosePowerAfter and FailNextSync.
  void CancelScheduledFaults();

  // Under a World, the disk lanes of `service` start no work until EndStalls.
  void BeginStall(ServiceKind service) { stall_durations_.try_emplace(service); }
  void EndStalls() { stall_durations_.clear(); }
  // Returns false unless `service` is stalled.
  bool RecordBlockedCall(ServiceKind service, Duration duration);

  // The files as reads see them.
  DiskImage TakeSnapshot() const;
  // Replaces all files. The node must be down.
  void Restore(const DiskImage& image, RestoreMode mode = RestoreMode::kBlockImage);
  void Erase() { Restore({}); }
  // Flips a bit of synced data. `byte_offset` must lie within it.
  void FlipBit(ServiceKind service, const std::string& name, uint64_t byte_offset,
               int bit_index = 0);
  // Returns false if `service` has no synced data.
  bool FlipRandomBit(ServiceKind service);

  uint64_t GetUsedBytes() const;
  uint64_t operation_count() const { return operation_count_; }  // Modifying operations.
  uint64_t power_loss_count() const { return power_loss_count_; }
  // The total duration of all operations so far.
  Duration busy_time() const { return busy_time_; }

 private:
  class Mount;
  class OpenInode;

  struct ScheduledPowerLoss {
    uint64_t operation_count = 0;
    PowerLossMode mode = PowerLossMode::kRandom;
  };

  std::shared_ptr<Directory> GetDirectory(ServiceKind service);
  // Precedes each modifying operation through a handle that was opened in `generation`.
  void BeginOperation(uint64_t generation);
  void ChargeTransfer(uint64_t byte_count);
  uint64_t GetFreeBytes() const;

  Random random_;
  DiskOptions options_;
  std::map<ServiceKind, std::shared_ptr<Directory>> directories_;
  uint64_t generation_ = 0;  // Handles of earlier generations are detached.
  uint64_t copy_count_ = 0;  // Consecutive file copies. It determines the directories' identity.
  uint64_t operation_count_ = 0;
  uint64_t power_loss_count_ = 0;
  Duration busy_time_{};
  std::map<ServiceKind, Duration> stall_durations_;  // Of the oldest blocked call.
  std::optional<ScheduledPowerLoss> scheduled_power_loss_;
  std::optional<SyncFailure> sync_failure_;
};

}  // namespace spantree::sim
