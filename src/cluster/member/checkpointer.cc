#include "cluster/member/checkpointer.h"

#include "cluster/member/diverged_checkpoint.h"
#include "cluster/member/slot_assembly.h"
#include "io/disk_task.h"
#include "io/diverged_file.h"
#include "io/logging.h"
#include "io/slot_checkpoint.h"
#include "io/supported_protocols.h"
#include "upgrade/checkpoints/checkpoint_comparison.h"

namespace spantree {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

namespace {

// The intervals grow with the graph, which keeps the share of time spent on checkpoints constant.
// The factor is limited, since the log's size and the replay after a restart grow with it.
constexpr uint64_t kForestBytesPerInterval = 512 << 20;
constexpr uint64_t kAllSlotsBytesPerInterval = 5 * kForestBytesPerInterval;
constexpr uint64_t kMaxIntervalFactor = 4;
// A read error can be transient, and the local file may be the only copy.
constexpr Duration kLocalRetryDelay = 5s;
constexpr size_t kMaxUnassignedSourceCount = 8;
constexpr size_t kMaxDoublingCount = 10;

// A former replica keeps its checkpoint while the log continues it, and that may be the last copy.
// The map does not name those nodes, so consecutive values of `retry_index` cover all nodes.
void AddUnassignedSources(const wire::Placement& placement, size_t retry_index,
                          std::vector<Address>& sources) {
  for (size_t offset = 0; offset < kMaxUnassignedSourceCount; ++offset) {
    const size_t index =
        (retry_index * kMaxUnassignedSourceCount + offset) % placement.nodes_size();
    const Address source{placement.nodes(index).id(), ServiceKind::kShard};
    if (std::ranges::count(sources, source) == 0) sources.push_back(source);
  }
}

bool IsCommitted(const CheckpointHeader& header, const LogBounds& bounds) {
  return header.version <= bounds.last_epoch_version && header.epoch <= bounds.last_epoch;
}

// Reads one block per step. The lane runs the steps in sequence, so they can share this object.
class CheckpointVerifier {
 public:
  CheckpointVerifier(FileSystem& files, std::string name, std::optional<Slot> slot,
                     Version claimed_version)
      : files_(files), name_(std::move(name)), slot_(slot), claimed_version_(claimed_version) {}

  std::optional<uint64_t> VerifyNextBlock() {
    if (!reader_) OpenFile();
    const std::optional<std::string> block = reader_->ReadBlock();
    if (!block) {
      reader_.reset();
      return std::nullopt;
    }
    if (slot_) CheckSlotBlock(*slot_, *block);
    return block->size();
  }

 private:
  void OpenFile() {
    // CheckpointReader::Open would sync the file, which is already durable.
    std::shared_ptr<File> file = files_.OpenFile(name_);
    if (!file) throw CorruptionError("the file is missing");
    if (reader_.emplace(std::move(file), name_).header().version < claimed_version_) {
      throw CorruptionError(fmt::format("its version {} is below claimed_version={}",
                                        reader_->header().version, claimed_version_));
    }
  }

  FileSystem& files_;
  const std::string name_;
  const std::optional<Slot> slot_;
  const Version claimed_version_;
  std::optional<CheckpointReader> reader_;  // Absent between two passes.
};

// The last close of a replaced file frees its blocks, which is too slow for the service's thread.
void CloseScrubbedFile(Runtime& runtime, Scrubber::Step& scrub_step) {
  if (!scrub_step) return;
  runtime.RunInBackground(
      Lane::kBulkDisk, [step = std::exchange(scrub_step, nullptr)]() mutable { step = nullptr; },
      [] {});
}

}  // namespace

std::vector<Address> GetAddresses(const wire::ReplicaSet& replicas, ServiceKind service) {
  std::vector<Address> addresses;
  for (const NodeId node : replicas.nodes()) addresses.push_back({node, service});
  return addresses;
}

std::optional<wire::History> GetCheckpointHistory(const ServiceContext& service,
                                                  const LogBounds& bounds, Version version) {
  std::optional<wire::History> history = service.GetOwnHistory();
  if (history && service.protocol().active_version() >= kProtocolVersion7 &&
      bounds.base_version > Version(0) && version < bounds.restored_version) {
    history->set_restored_version(bounds.restored_version.value);
  }
  return history;
}

Checkpointer::Checkpointer(ServiceContext& service, CheckpointStore& store, std::string name,
                           std::optional<Slot> slot)
    : service_(service), store_(store), name_(std::move(name)), slot_(slot) {
  Claim({});
  RestartInterval();
}

Checkpointer::~Checkpointer() {
  scrubber_.reset();
  // The write may have replaced the file that the scrub has open.
  if (is_writing_) CloseScrubbedFile(service_.runtime(), scrub_step_);
}

void Checkpointer::FindRecoveryPoint(const Callback<RecoveryPoint>& callback) {
  lifetime_.Renew();
  download_.reset();
  comparison_.reset();
  assembly_.reset();
  is_writing_ = false;
  Claim({});
  service_.log().ReadBounds(lifetime_.Guard([this, callback](const Result<LogBounds>& bounds) {
    if (!bounds) {
      service_.runtime().Schedule(
          50ms, lifetime_.Guard([this, callback] { FindRecoveryPoint(callback); }));
      return;
    }
    start_bounds_ = *bounds;
    if (local_retry_time_ && service_.runtime().GetTime() < *local_retry_time_) {
      Download(*bounds, callback);
    } else {
      OpenLocalFile(*bounds, callback);
    }
  }));
}

CheckpointHeader Checkpointer::GetMinimumHeader(const LogBounds& bounds) const {
  // A slot replica reads no deltas, so its epoch is irrelevant.
  return {slot_ ? Epoch(0) : bounds.truncated_epoch, bounds.truncated_version};
}

void Checkpointer::OpenLocalFile(const LogBounds& bounds, Callback<RecoveryPoint> callback) {
  using Reader = std::shared_ptr<CheckpointReader>;
  RunDiskTask<Reader>(
      service_.runtime(), wire::INTERNAL,
      [&files = service_.runtime().GetFileSystem(), name = name_, &witness = service_.witness(),
       &context = service_.node_context(), node = service_.node(), bounds,
       minimum = GetMinimumHeader(bounds)] {
        Reader reader = CheckpointReader::Open(files, name);
        if ((!reader || !IsCheckpointInHistory(witness, *reader) ||
             !IsAtLeast(reader->header(), minimum)) &&
            RestoreDivergedCheckpoint(files, name, witness, minimum)) {
          reader = CheckpointReader::Open(files, name);
        }
        if (!reader) return reader;
        if (IsCheckpointInHistory(witness, *reader) && IsCommitted(reader->header(), bounds) &&
            !IsDiscardedCheckpoint(context, node, *reader, bounds)) {
          return reader;
        }
        throw CorruptionError(fmt::format("its version {} is of another history; renamed to {}",
                                          reader->header().version,
                                          RenameDivergedFile(files, name)));
      },
      lifetime_.Guard([this, bounds, callback = std::move(callback)](const Result<Reader>& reader) {
        if (!reader) RejectRecoveryPoint(reader.error().message);
        const CheckpointHeader minimum = GetMinimumHeader(bounds);
        if (!reader || !*reader || (*reader)->header().version < minimum.version ||
            (*reader)->header().epoch < minimum.epoch) {
          Download(bounds, callback);
        } else if (IsUnverifiedCheckpoint(service_.node_context(), **reader)) {
          // A slot of the discarded history may have changed the tree, so that is recomputed.
          if (!slot_) return Download(bounds, callback);
          Download(bounds, callback, GetComparisonCause(service_.node_context(), **reader, bounds));
        } else {
          wait_reason_.clear();
          callback(RecoveryPoint{*reader, bounds});
        }
      }));
}

void Checkpointer::Download(const LogBounds& bounds, Callback<RecoveryPoint> callback,
                            std::optional<ComparisonCause> comparison_cause) {
  if (bounds.truncated_version == bounds.base_version &&
      (slot_ || (bounds.truncated_epoch <= bounds.base_epoch &&
                 !HasUnverifiedDeltas(service_.node_context(), bounds)))) {
    return callback(RecoveryPoint{nullptr, bounds});
  }

  const wire::Placement& placement = service_.placement();
  const Address self = service_.runtime().GetAddress();
  std::vector<Address> peers =
      GetAddresses(slot_ ? FindSlotReplicas(placement, *slot_) : placement.forest(), self.service);
  const std::vector<Address> assigned_peers = peers;
  // Only the assigned replicas take part in a comparison.
  if (slot_ && IsActiveSlot(placement, *slot_) && !comparison_cause && not_found_count_ > 0) {
    AddUnassignedSources(placement, not_found_count_ - 1, peers);
  }
  std::erase(peers, self);
  // A few serving forests suffice. Before a rebuild, all must have been asked.
  const std::vector<NodeId> nearby_forests = service_.ListNearbyForests(8);
  if (!slot_ && service_.IsForestServing(nearby_forests.back())) {
    std::erase_if(peers,
                  [&](Address peer) { return std::ranges::count(nearby_forests, peer.node) == 0; });
  }
  const auto check_block = [slot = slot_](std::string_view block) {
    if (slot) CheckSlotBlock(*slot, block);
  };
  download_ = std::make_unique<CheckpointDownload>(
      service_.rpc(), store_.source_speeds(), peers, name_, GetMinimumHeader(bounds),
      GetCheckpointMarginBytes(service_.options()), check_block,
      [this, comparison_cause, peers, bounds,
       callback = std::move(callback)](const Result<CheckpointHeader>& header) {
        const bool is_not_found = !header && header.error().code == wire::NOT_FOUND;
        not_found_count_ += is_not_found;
        if (header) {
          LogInfo(service_.runtime(), "downloaded {} at version {}", name_, header->version);
          local_retry_time_.reset();
          // The file can be newer than `bounds`, so it is checked against current ones.
          return FindRecoveryPoint(callback);
        }
        if (is_not_found && slot_ &&
            std::cmp_equal(slot_->count(), service_.placement().next_slots_size())) {
          return AssembleSlot(bounds, callback);
        }
        if (comparison_cause && is_not_found) {
          return CompareLocalFile(*comparison_cause, peers, bounds, callback);
        }
        if (header.error().code == wire::DISK_FULL) RecordFailure(header.error().message);
        callback(header.error());
      });
  // The hung disk of an unrelated node must not prevent the next attempt. The timeout doubles with
  // each one, because the last copy may be on a slow disk.
  const std::chrono::seconds busy_timeout(1 << std::min(not_found_count_, kMaxDoublingCount));
  for (const Address peer : peers) {
    if (slot_ && std::ranges::count(assigned_peers, peer) == 0)
      download_->SetBusyTimeout(peer, busy_timeout);
  }
}

void Checkpointer::AssembleSlot(const LogBounds& bounds, Callback<RecoveryPoint> callback) {
  assembly_ = std::make_unique<SlotAssembly>(
      service_, store_.source_speeds(), *slot_, bounds,
      [this, callback = std::move(callback)](const Result<CheckpointHeader>& header) {
        if (!header) {
          // The report of the failure cancels the resize.
          if (header.error().code == wire::DISK_FULL) RecordFailure(header.error().message);
          return callback(header.error());
        }
        LogInfo(service_.runtime(), "assembled {} at version {}", name_, header->version);
        local_retry_time_.reset();
        FindRecoveryPoint(callback);
      });
}

void Checkpointer::CompareLocalFile(ComparisonCause cause, std::vector<Address> peers,
                                    const LogBounds& bounds, Callback<RecoveryPoint> callback) {
  comparison_ = std::make_unique<CheckpointComparison>(
      service_, store_.source_speeds(), *slot_, name_, cause, std::move(peers), bounds,
      GetCheckpointMarginBytes(service_.options()),
      [this, callback = std::move(callback)](const Result<CheckpointHeader>& header) {
        if (header) return FindRecoveryPoint(callback);
        if (header.error().code == wire::DISK_FULL) RecordFailure(header.error().message);
        if (header.error().code == wire::NOT_FOUND) wait_reason_ = header.error().message;
        RejectRecoveryPoint(header.error().message);
        callback(header.error());
      });
}

void Checkpointer::ClaimRecoveryPoint(const RecoveryPoint& point) {
  failure_time_.reset();
  not_found_count_ = 0;
  stored_bytes_ = point.reader ? point.reader->file_bytes() : 0;
  Claim(point.GetHeader());
  if (point.reader) StartScrub();
}

// The replica's memory is intact, so the repair is its next checkpoint.
void Checkpointer::StartScrub() {
  Runtime& runtime = service_.runtime();
  scrub_step_ = std::bind_front(
      &CheckpointVerifier::VerifyNextBlock,
      std::make_shared<CheckpointVerifier>(runtime.GetFileSystem(), name_, slot_, claim_.version));
  scrubber_.emplace(
      runtime, service_.options().checkpoint_interval, [this] { return scrub_step_; },
      [this](const std::string& cause) {
        store_.RecordCorruptCheckpoint();
        RejectRecoveryPoint(cause);
        Claim({});
        MakeDue();
      });
}

void Checkpointer::RejectRecoveryPoint(std::string_view cause) {
  LogWarning(service_.runtime(), "{} is unusable: {}", name_, cause);
  local_retry_time_ = service_.runtime().GetTime() + kLocalRetryDelay;
}

void Checkpointer::Claim(const CheckpointHeader& header) {
  claim_ = header;
  scrubber_.reset();
  CloseScrubbedFile(service_.runtime(), scrub_step_);
  is_due_ = false;
  interval_updates_ = service_.options().checkpoint_interval_updates * DrawPercent() / 100;
}

// A reload does not restart the interval: a replica that reloads often must still release the log.
void Checkpointer::RestartInterval() {
  interval_start_time_ = service_.runtime().GetTime();
  interval_ = service_.options().checkpoint_interval * DrawPercent() / 100;
}

bool Checkpointer::IsDue(Version version, uint64_t estimated_bytes) const {
  const uint64_t factor =
      std::clamp<uint64_t>(slot_ ? estimated_bytes * slot_->count() / kAllSlotsBytesPerInterval
                                 : estimated_bytes / kForestBytesPerInterval,
                           1, kMaxIntervalFactor);
  return is_due_ || failure_time_.has_value() ||
         store_.IsCheckpointRequired(claim_.version, version) ||
         version >= claim_.version + interval_updates_ * factor ||
         service_.runtime().GetTime() >=
             interval_start_time_ + interval_ * static_cast<int64_t>(factor);
}

// The jitter keeps the replicas of one slot from writing at the same time.
int64_t Checkpointer::DrawPercent() {
  return 70 + static_cast<int64_t>(service_.runtime().GetRandom() % 31);
}

void Checkpointer::WriteIfDue(const CheckpointHeader& state, uint64_t estimated_bytes,
                              const std::function<BlockWriter()>& take_snapshot) {
  Runtime& runtime = service_.runtime();
  const TimePoint now = runtime.GetTime();
  estimated_bytes_ = estimated_bytes;
  if (is_writing_ || now < retry_time_) return;
  if (state == claim_ || !IsDue(state.version, estimated_bytes)) return;

  FileSystem& files = runtime.GetFileSystem();
  const uint64_t required_bytes = estimated_bytes + GetCheckpointMarginBytes(service_.options());
  if (const uint64_t free_bytes = files.GetFreeBytes(); free_bytes < required_bytes) {
    return HandleWriteFailure(
        fmt::format("{} needs {} bytes, and {} are free", name_, required_bytes, free_bytes));
  }

  const std::optional<wire::History> history =
      GetCheckpointHistory(service_, start_bounds_, state.version);
  if (!history) return;
  is_writing_ = true;
  written_bytes_ = std::make_shared<std::atomic<uint64_t>>(0);
  RunDiskTask<CheckpointHeader>(
      runtime, wire::INTERNAL,
      [&files, name = name_, state, history, written_bytes = written_bytes_,
       write_blocks = take_snapshot()] {
        const auto write_counted_blocks = [&](const BlockSink& sink) {
          write_blocks([&](std::string_view block) {
            sink(block);
            *written_bytes += block.size();
          });
        };
        WriteCheckpoint(files, name, state, write_counted_blocks, *history);
        return state;
      },
      lifetime_.Guard([this](const Result<CheckpointHeader>& header) {
        is_writing_ = false;
        if (!header) return HandleWriteFailure(header.error().message);
        local_retry_time_.reset();
        failure_time_.reset();
        stored_bytes_ = *written_bytes_;
        Claim(*header);
        StartScrub();
        RestartInterval();
      }));
}

void Checkpointer::RecordFailure(std::string_view cause) {
  store_.RecordStorageFailure(cause);
  if (!failure_time_) failure_time_ = service_.runtime().GetTime();
}

// The next attempt writes a new file from memory, so it never relies on a failed sync.
void Checkpointer::HandleWriteFailure(std::string_view cause) {
  RecordFailure(cause);
  retry_time_ = service_.runtime().GetTime() +
                std::min<Duration>(5s, service_.options().replacement_timeout / 4);
}

void Checkpointer::FillClaim(wire::ReplicaReport& report) const {
  report.set_slot(slot_.value_or(Slot()).value);
  report.set_checkpoint_version(claim_.version.value);
  report.set_checkpoint_epoch(claim_.epoch.value);
  report.set_checkpoint_bytes(std::max(estimated_bytes_, stored_bytes_));
  report.set_disk_bytes(stored_bytes_ + (is_writing_ ? written_bytes_->load() : 0));
  report.set_progress_count(progress_count_ + (download_ ? download_->progress_count() : 0) +
                            (assembly_ ? assembly_->GetProgressCount() : 0));
  if (!wait_reason_.empty()) report.set_wait_reason(wait_reason_);
  if (failure_time_) report.set_stall_ms((service_.runtime().GetTime() - *failure_time_) / 1ms + 1);
}

}  // namespace spantree
