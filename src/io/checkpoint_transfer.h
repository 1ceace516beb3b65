// Copies checkpoint files between nodes. Timeouts apply to each chunk, never to a whole transfer,
// and a transfer continues when the source replaces its file.
#pragma once

#include <atomic>
#include <map>
#include <set>

#include "io/checkpoint_file.h"
#include "io/lifetime.h"
#include "io/rpc.h"

namespace spantree {

inline constexpr uint64_t kCheckpointChunkBytes = 512 << 10;
// The most chunks of one transfer that are requested and not yet written.
inline constexpr size_t kCheckpointWindowChunks = 8;

// Serves the checkpoint files of one service's directory. A transfer pins its file by keeping it
// open; pins are limited in number and expire when unused. It reads on Lane::kUrgentDisk, so that a
// peer does not wait until this service has written or verified a whole file.
class CheckpointServer {
 public:
  static constexpr size_t kMaxPinCount = 64;

  // Runs on another thread.
  using Filter = std::function<bool(const CheckpointReader&, bool is_for_comparison)>;

  CheckpointServer(Rpc& rpc, Filter can_offer) : rpc_(rpc), can_offer_(std::move(can_offer)) {}

  void HandleRequest(const Caller& caller, const wire::CheckpointMessage& request);

  size_t GetPinCount() const { return pins_.size(); }

 private:
  struct Pin {
    std::shared_ptr<File> file;  // Null while it is being opened.
    wire::Message offer;
    std::set<uint64_t> queued_offsets;
    TimePoint last_use_time;
    Lifetime lifetime;
  };

  void OpenFile(const Caller& caller, uint64_t transfer_id, const wire::OpenCheckpoint& request);
  void ReadChunk(const Caller& caller, Pin& pin, uint64_t offset);
  void ScheduleExpiry(uint64_t transfer_id);
  void ReleasePin(uint64_t transfer_id);

  Rpc& rpc_;
  const Filter can_offer_;
  std::map<uint64_t, Pin> pins_;  // By transfer id.
};

// A start removes a file of this name.
std::string GetComparisonFileName(const std::string& name);

// The speed of each source over all downloads of one service. Small files end before their own
// download has measured it.
class SourceSpeedTable {
 public:
  void RecordStart(Address source) { entries_.try_emplace(source); }
  void RecordChunk(Address source, uint64_t byte_count, Duration duration);
  // A source is silent from an offer that it has not made in time, until its next reply to one.
  void RecordSilence(Address source) { silent_sources_.insert(source); }
  void RecordOfferReply(Address source) { silent_sources_.erase(source); }
  bool IsSilent(Address source) const { return silent_sources_.contains(source); }
  bool IsUnused(Address source) const { return !entries_.contains(source); }
  // An incomplete first sample counts too. Returns nullopt if `source` has delivered no chunk.
  std::optional<Duration> EstimateDuration(Address source, uint64_t byte_count) const;
  // Of the last complete sample, or 0.
  double GetSecondsPerByte(Address source) const;

 private:
  struct Entry {
    uint64_t sample_byte_count = 0;
    Duration sample_duration{};
    double seconds_per_byte = 0;
  };

  std::map<Address, Entry> entries_;
  std::set<Address> silent_sources_;
};

// One download. Destroying it cancels it, also from within its callback.
class CheckpointDownload {
 public:
  // Copies the newest file `name` that a node in `sources` has, and whose epoch and version are at
  // least those of `minimum`, to the same name here: verified, atomically and durably. It moves on
  // to the next source if one fails, is damaged or is too slow. The error is NOT_FOUND if no source
  // that responds has a usable file, and DISK_FULL if the file cannot be stored, or would leave
  // less than `min_free_bytes` free.
  // `check_block` runs on another thread, and refuses a file by throwing CorruptionError.
  // With `is_for_comparison`, sources offer unverified files too, and `name` stays unchanged: the
  // copy is GetComparisonFileName(name).
  CheckpointDownload(Rpc& rpc, SourceSpeedTable& source_speeds, const std::vector<Address>& sources,
                     std::string name, CheckpointHeader minimum, uint64_t min_free_bytes,
                     BlockSink check_block, Callback<CheckpointHeader> callback,
                     bool is_for_comparison = false);
  ~CheckpointDownload();

  // Stores the copy as `output_name`. Call it before control returns to the event loop.
  void SetOutputName(std::string output_name) { output_name_ = std::move(output_name); }
  // After `timeout`, `source` counts as silent while its disk is too busy for an offer.
  void SetBusyTimeout(Address source, Duration timeout) {
    busy_deadlines_[source] = start_time_ + timeout;
  }

  // The chunks that all attempts have written, and the blocks that they have verified.
  uint64_t progress_count() const { return *progress_count_; }
  // False if any source has offered a file at `minimum` or later, or has been silent.
  bool HasEverySourceRefused() const { return unrefused_sources_.empty(); }

 private:
  class Attempt;

  void StartAttempt();

  Rpc& rpc_;
  SourceSpeedTable& source_speeds_;
  std::map<Address, int> remaining_attempts_;    // By source; always positive.
  std::map<Address, Duration> chunk_durations_;  // By source; 0 without a measurement.
  const TimePoint start_time_ = rpc_.runtime().GetTime();
  std::set<Address> unrefused_sources_;
  std::map<Address, TimePoint> busy_deadlines_;
  std::string name_;
  std::string output_name_;
  CheckpointHeader minimum_;
  uint64_t min_free_bytes_;
  BlockSink check_block_;
  Callback<CheckpointHeader> callback_;
  bool is_for_comparison_;
  // Shared with the disk lane.
  const std::shared_ptr<std::atomic<uint64_t>> progress_count_ =
      std::make_shared<std::atomic<uint64_t>>(0);
  std::unique_ptr<Attempt> attempt_;
};

}  // namespace spantree
