#include <algorithm>
#include <atomic>
#include <variant>

#include "io/checkpoint_transfer.h"
#include "io/disk_task.h"
#include "io/logging.h"
#include "io/temporary_file.h"

namespace spantree {
namespace {

// Requests are repeated after a retry interval without a reply. Earlier copies stay valid, so a
// slow disk or network delays a transfer but never restarts it.
constexpr Duration kInitialRetryInterval = std::chrono::milliseconds(400);
constexpr Duration kMaxRetryInterval = std::chrono::seconds(5);
constexpr Duration kRequestTimeout = std::chrono::minutes(2);
// A source that replies to nothing for this many intervals is considered unreachable.
constexpr int kMaxSilentIntervals = 8;
// Once there is a usable offer, other sources have this many intervals to offer a newer file.
constexpr int kOfferIntervals = 2;
// A source that replies, but delivers no chunk for this long, is left if there is another.
constexpr Duration kChunkTimeout = std::chrono::seconds(20);
// A source is also left after each kChunkTimeout if another is expected to be this much faster.
constexpr double kMinSpeedupFactor = 4;
constexpr int kAttemptsPerSource = 3;

struct Offer {
  Address source;
  CheckpointHeader header;
  uint64_t byte_count = 0;
};

Offer DecodeOffer(Address source, const wire::Message& reply) {
  const wire::CheckpointOffer& offer = reply.checkpoint().offer();
  return {source, {Epoch(offer.epoch()), Version(offer.version())}, offer.byte_count()};
}

// Shared with the disk lane.
struct OutputFile {
  TemporaryFile file;
  // Set on cancellation, so that queued tasks do nothing.
  std::atomic<bool> is_abandoned = false;
};

double ComputeSecondsPerByte(Duration duration, uint64_t byte_count) {
  return byte_count == 0 ? 0 : std::chrono::duration<double>(duration).count() / byte_count;
}

void VerifyCheckpoint(const TemporaryFile& file, const std::string& name,
                      const CheckpointHeader& expected_header, const BlockSink& check_block) {
  CheckpointReader reader(file.file(), name);
  if (reader.header() != expected_header) {
    throw CorruptionError(fmt::format("checkpoint {} has epoch {}, expected {}", name,
                                      reader.header().epoch, expected_header.epoch));
  }
  while (const std::optional<std::string> block = reader.ReadBlock()) check_block(*block);
}

}  // namespace

std::string GetComparisonFileName(const std::string& name) {
  return fmt::format("{}.comparison{}", name, TemporaryFile::kSuffix);
}

void SourceSpeedTable::RecordChunk(Address source, uint64_t byte_count, Duration duration) {
  Entry& entry = entries_[source];
  entry.sample_byte_count += byte_count;
  entry.sample_duration += duration;
  if (entry.sample_duration <= kChunkTimeout) return;
  entry = {.seconds_per_byte =
               ComputeSecondsPerByte(entry.sample_duration, entry.sample_byte_count)};
}

double SourceSpeedTable::GetSecondsPerByte(Address source) const {
  const auto entry = entries_.find(source);
  return entry == entries_.end() ? 0 : entry->second.seconds_per_byte;
}

std::optional<Duration> SourceSpeedTable::EstimateDuration(Address source,
                                                           uint64_t byte_count) const {
  if (IsUnused(source)) return std::nullopt;
  const Entry& entry = entries_.at(source);
  const double seconds_per_byte =
      entry.seconds_per_byte > 0
          ? entry.seconds_per_byte
          : ComputeSecondsPerByte(entry.sample_duration, entry.sample_byte_count);
  if (seconds_per_byte == 0) return std::nullopt;
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds_per_byte * byte_count));
}

// Collects offers from all sources, then copies the newest file. It ends by calling Finish or
// AbandonSource, which destroy it.
class CheckpointDownload::Attempt {
 public:
  explicit Attempt(CheckpointDownload& download)
      : download_(download),
        runtime_(download.rpc_.runtime()),
        transfer_id_(runtime_.GetRandom()),
        output_(std::make_shared<OutputFile>(TemporaryFile(
            runtime_.GetFileSystem(), fmt::format("{}.{:016x}", download.name_, transfer_id_)))) {
    for (const auto& [source, attempt_count] : download.remaining_attempts_) {
      silent_intervals_[source] = 0;
      RequestOffer(source);
    }
    ScheduleRetry();
  }

  ~Attempt() {
    if (offer_) SendClose(offer_->source);
    for (const auto& [source, interval_count] : silent_intervals_) SendClose(source);
    for (const Address source : late_sources_) SendClose(source);
    output_->is_abandoned = true;
    runtime_.RunInBackground(
        Lane::kBulkDisk, [output = output_] { output->file.Discard(); }, [] {});
  }

 private:
  wire::Message CreateRequest() const {
    wire::Message request;
    request.mutable_checkpoint()->set_transfer_id(transfer_id_);
    return request;
  }

  void SendClose(Address source) {
    wire::Message request = CreateRequest();
    request.mutable_checkpoint()->mutable_close();
    runtime_.Send(source, std::move(request));
  }

  void ScheduleRetry() {
    runtime_.Schedule(retry_interval_, lifetime_.Guard([this] {
      ScheduleRetry();
      is_copying_ ? RetryChunks() : RetryOffers();
    }));
  }

  // Phase 1: offers.

  void RequestOffer(Address source) {
    wire::Message request = CreateRequest();
    request.mutable_checkpoint()->mutable_open()->set_name(download_.name_);
    request.mutable_checkpoint()->mutable_open()->set_is_for_comparison(
        download_.is_for_comparison_);
    download_.rpc_.Call(source, std::move(request), kRequestTimeout,
                        lifetime_.Guard([this, source](const Result<wire::Message>& reply) {
                          HandleOffer(source, reply);
                        }));
  }

  void HandleOffer(Address source, const Result<wire::Message>& reply) {
    if (reply || reply.error().code != wire::TIMEOUT) {
      download_.source_speeds_.RecordOfferReply(source);
    }
    if (!silent_intervals_.contains(source)) {
      // A late offer is still an alternative to a slow source.
      if (reply && late_sources_.erase(source) > 0) {
        SendClose(source);
        if (IsUsable(DecodeOffer(source, *reply))) usable_sources_.insert(source);
      }
      return;
    }
    if (reply) {
      CompareOffer(DecodeOffer(source, *reply));
    } else if (reply.error().code == wire::NOT_FOUND) {
      download_.unrefused_sources_.erase(source);
    } else {
      const auto deadline = download_.busy_deadlines_.find(source);
      const bool is_expired =
          deadline != download_.busy_deadlines_.end() && runtime_.GetTime() >= deadline->second;
      if (reply.error().code == wire::OVERLOADED && !is_expired) silent_intervals_[source] = 0;
      return;
    }
    silent_intervals_.erase(source);
    // Otherwise each of many sequential downloads would wait for the same dead node.
    if (offer_ && std::ranges::all_of(silent_intervals_, [this](const auto& entry) {
          return download_.source_speeds_.IsSilent(entry.first);
        })) {
      for (const auto& [silent_source, count] : silent_intervals_)
        late_sources_.insert(silent_source);
      silent_intervals_.clear();
    }
    if (silent_intervals_.empty()) StartCopy();
  }

  bool IsUsable(const Offer& offer) const {
    const CheckpointHeader& minimum = download_.minimum_;
    return offer.header.epoch >= minimum.epoch && offer.header.version >= minimum.version;
  }

  void CompareOffer(const Offer& offer) {
    const bool is_usable = IsUsable(offer);
    if (is_usable) usable_sources_.insert(offer.source);
    if (!is_usable) download_.unrefused_sources_.erase(offer.source);
    // Sources without a measurement first, then the fastest.
    const auto get_rank = [this](const Offer& each) {
      return std::tuple(-download_.chunk_durations_[each.source],
                        download_.source_speeds_.IsUnused(each.source),
                        -download_.source_speeds_.GetSecondsPerByte(each.source), each.header.epoch,
                        each.header.version);
    };
    if (!is_usable || (offer_ && get_rank(offer) <= get_rank(*offer_))) {
      SendClose(offer.source);
      return;
    }
    if (offer_) SendClose(offer_->source);
    offer_ = offer;
  }

  void RetryOffers() {
    const bool is_expired = offer_ && ++offer_intervals_ >= kOfferIntervals;
    for (auto entry = silent_intervals_.begin(); entry != silent_intervals_.end();) {
      // The offer may be queued behind the chunks of another download.
      if (download_.rpc_.IsTransferring(entry->first)) entry->second = 0;
      if (is_expired || ++entry->second > kMaxSilentIntervals) {
        late_sources_.insert(entry->first);
        download_.source_speeds_.RecordSilence(entry->first);
        entry = silent_intervals_.erase(entry);
      } else {
        RequestOffer((entry++)->first);
      }
    }
    if (silent_intervals_.empty()) StartCopy();
  }

  // Phase 2: chunks.

  void StartCopy() {
    if (!offer_) {
      Finish(Error{
          wire::NOT_FOUND,
          fmt::format("no source has checkpoint {} at epoch {} and version {} or later",
                      download_.name_, download_.minimum_.epoch, download_.minimum_.version)});
      return;
    }
    is_copying_ = true;
    download_.source_speeds_.RecordStart(offer_->source);
    progress_time_ = chunk_time_ = runtime_.GetTime();
    StartRateSample();
    FillWindow();
  }

  void FillWindow() {
    while (next_offset_ < offer_->byte_count &&
           requested_offsets_.size() + queued_write_count_ < kCheckpointWindowChunks) {
      requested_offsets_.insert(next_offset_);
      RequestChunk(next_offset_);
      next_offset_ += kCheckpointChunkBytes;
    }
    if (requested_offsets_.empty() && queued_write_count_ == 0) InstallFile();
  }

  void RequestChunk(uint64_t offset) {
    wire::Message request = CreateRequest();
    request.mutable_checkpoint()->mutable_read()->set_offset(offset);
    download_.rpc_.Call(offer_->source, std::move(request), kRequestTimeout,
                        lifetime_.Guard([this, offset](Result<wire::Message> reply) {
                          HandleChunk(offset, std::move(reply));
                        }));
  }

  void HandleChunk(uint64_t offset, Result<wire::Message> reply) {
    if (!reply && reply.error().code == wire::TIMEOUT) return;
    silent_copy_intervals_ = 0;
    if (!requested_offsets_.contains(offset)) {
      // Both copies of a chunk arrived, so the retry was premature.
      if (reply) retry_interval_ = std::min(2 * retry_interval_, kMaxRetryInterval);
    } else if (reply) {
      requested_offsets_.erase(offset);
      progress_time_ = runtime_.GetTime();
      download_.source_speeds_.RecordChunk(
          offer_->source, reply->checkpoint().chunk().size(),
          progress_time_ - std::exchange(chunk_time_, progress_time_));
      WriteChunk(offset, std::move(*reply->mutable_checkpoint()->mutable_chunk()));
    } else if (reply.error().code != wire::OVERLOADED) {
      AbandonSource(reply.error());
    }
  }

  void StartRateSample() {
    sample_start_time_ = runtime_.GetTime();
    sample_start_bytes_ = received_bytes_;
  }

  // Returns true if a sample of kChunkTimeout has ended. A wait for the local disk discards it.
  bool CompleteRateSample() {
    if (requested_offsets_.empty()) StartRateSample();
    const Duration duration = runtime_.GetTime() - sample_start_time_;
    if (duration <= kChunkTimeout) return false;
    const int64_t chunk_count = (received_bytes_ - sample_start_bytes_) / kCheckpointChunkBytes;
    download_.chunk_durations_[offer_->source] = duration / std::max<int64_t>(chunk_count, 1);
    StartRateSample();
    return true;
  }

  // A source without a measurement is expected to need as long as the download has taken so far.
  // That bounds the time that is lost if all are equally slow.
  bool HasFasterSource() const {
    const auto estimate_duration = [this](Address source, uint64_t byte_count) {
      return download_.chunk_durations_[source] *
             static_cast<int64_t>(byte_count / kCheckpointChunkBytes);
    };
    // The requested chunks occupy this node's link in any case.
    const Duration remaining_duration = estimate_duration(
        offer_->source, offer_->byte_count - std::min(next_offset_, offer_->byte_count));
    return std::ranges::any_of(usable_sources_, [&](Address source) {
      if (source == offer_->source) return false;
      // Other downloads can show that this node's link is not the bottleneck.
      const std::optional<Duration> known_duration =
          download_.source_speeds_.EstimateDuration(source, offer_->byte_count);
      if (known_duration &&
          kMinSpeedupFactor * *known_duration <
              estimate_duration(offer_->source,
                                offer_->byte_count - received_bytes_ + kCheckpointChunkBytes - 1)) {
        return true;
      }
      Duration duration = estimate_duration(source, offer_->byte_count);
      if (duration == Duration::zero()) duration = runtime_.GetTime() - download_.start_time_;
      return kMinSpeedupFactor * duration < remaining_duration;
    });
  }

  void RetryChunks() {
    if (CompleteRateSample() && HasFasterSource()) {
      AbandonSource({wire::TIMEOUT, "the source is too slow"});
    } else if (requested_offsets_.empty() || download_.rpc_.IsTransferring(offer_->source)) {
      // The local disk or the network is the bottleneck.
      silent_copy_intervals_ = 0;
      progress_time_ = runtime_.GetTime();
      wire::Message request = CreateRequest();
      request.mutable_checkpoint()->mutable_renew();
      runtime_.Send(offer_->source, std::move(request));
    } else if (++silent_copy_intervals_ > kMaxSilentIntervals) {
      AbandonSource({wire::TIMEOUT, "the source stopped replying"});
    } else if (runtime_.GetTime() - progress_time_ > kChunkTimeout && usable_sources_.size() > 1) {
      AbandonSource({wire::NOT_FOUND, "the source stopped reading the file"});
    } else if (silent_copy_intervals_ > 1) {
      for (const uint64_t offset : requested_offsets_) RequestChunk(offset);
    }
  }

  void WriteChunk(uint64_t offset, std::string chunk) {
    ++queued_write_count_;
    const uint64_t required_bytes =
        download_.min_free_bytes_ + offer_->byte_count - received_bytes_;
    received_bytes_ += chunk.size();
    RunOnOutput(
        [output = output_, &files = runtime_.GetFileSystem(), name = download_.name_,
         required_bytes, offset, chunk = std::move(chunk)](TemporaryFile& file) {
          if (const uint64_t free_bytes = files.GetFreeBytes(); free_bytes < required_bytes) {
            // Now, so that the next chunk of a concurrent download finds the space.
            output->is_abandoned = true;
            file.Discard();
            throw IoError(fmt::format("the download of {} needs {} more bytes, and {} are free",
                                      name, required_bytes, free_bytes));
          }
          file.Write(offset, chunk);
        },
        [this] {
          ++*download_.progress_count_;
          --queued_write_count_;
          FillWindow();
        });
  }

  // Phase 3: verification and rename. They are separate tasks, so that a download which is
  // cancelled during verification replaces nothing.

  void InstallFile() {
    RunOnOutput(
        [name = download_.name_, header = offer_->header, check_block = download_.check_block_,
         progress_count = download_.progress_count_](TemporaryFile& file) {
          VerifyCheckpoint(file, name, header, [&](std::string_view block) {
            check_block(block);
            ++*progress_count;
          });
        },
        [this] {
          RunOnOutput([name = download_.output_name_](TemporaryFile& file) { file.Commit(name); },
                      [this] { Finish(offer_->header); });
        });
  }

  void RunOnOutput(std::function<void(TemporaryFile&)> work, Task on_success) {
    RunDiskTask<std::monostate>(
        runtime_, wire::DISK_FULL,
        [output = output_, work = std::move(work)] {
          if (!output->is_abandoned) work(output->file);
          return std::monostate();
        },
        lifetime_.Guard(
            [this, on_success = std::move(on_success)](const Result<std::monostate>& result) {
              if (result) {
                on_success();
              } else if (result.error().code == wire::NOT_FOUND) {
                AbandonSource(result.error());
              } else {
                Finish(result.error());
              }
            }));
  }

  void AbandonSource(const Error& error) {
    LogWarning(runtime_, "download of {} from node {} failed: {}", download_.name_,
               offer_->source.node, error.message);
    const auto entry = download_.remaining_attempts_.find(offer_->source);
    if (error.code == wire::NOT_FOUND || --entry->second == 0) {
      download_.remaining_attempts_.erase(entry);
    }
    download_.StartAttempt();
  }

  void Finish(Result<CheckpointHeader> result) {
    const Callback<CheckpointHeader> callback = std::move(download_.callback_);
    download_.attempt_.reset();
    callback(std::move(result));
  }

  CheckpointDownload& download_;
  Runtime& runtime_;
  const uint64_t transfer_id_;
  const std::shared_ptr<OutputFile> output_;
  Duration retry_interval_ = kInitialRetryInterval;

  std::map<Address, int> silent_intervals_;  // Of each source that has not answered yet.
  std::optional<Offer> offer_;               // The best usable one.
  std::set<Address> usable_sources_;
  std::set<Address> late_sources_;  // The copy does not wait for their offers.
  int offer_intervals_ = 0;

  bool is_copying_ = false;
  uint64_t next_offset_ = 0;
  std::set<uint64_t> requested_offsets_;
  uint64_t received_bytes_ = 0;
  size_t queued_write_count_ = 0;
  int silent_copy_intervals_ = 0;
  TimePoint progress_time_;
  TimePoint chunk_time_;  // Of the last chunk, or of the start of the copy.
  TimePoint sample_start_time_;
  uint64_t sample_start_bytes_ = 0;

  Lifetime lifetime_;
};

CheckpointDownload::CheckpointDownload(Rpc& rpc, SourceSpeedTable& source_speeds,
                                       const std::vector<Address>& sources, std::string name,
                                       CheckpointHeader minimum, uint64_t min_free_bytes,
                                       BlockSink check_block, Callback<CheckpointHeader> callback,
                                       bool is_for_comparison)
    : rpc_(rpc),
      source_speeds_(source_speeds),
      unrefused_sources_(sources.begin(), sources.end()),
      name_(std::move(name)),
      output_name_(is_for_comparison ? GetComparisonFileName(name_) : name_),
      minimum_(minimum),
      min_free_bytes_(min_free_bytes),
      check_block_(std::move(check_block)),
      callback_(std::move(callback)),
      is_for_comparison_(is_for_comparison) {
  for (const Address source : sources) remaining_attempts_[source] = kAttemptsPerSource;
  StartAttempt();
}

CheckpointDownload::~CheckpointDownload() = default;

void CheckpointDownload::StartAttempt() { attempt_ = std::make_unique<Attempt>(*this); }

}  // namespace spantree
