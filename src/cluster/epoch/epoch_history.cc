#include "cluster/epoch/epoch_history.h"

#include <algorithm>

#include "cluster/codec/tour_codec.h"
#include "forest/parallel_tasks.h"
#include "io/struct_codec.h"

namespace spantree {
namespace {

// In a larger graph a shard's pauses are longer, and so is the reload of one that falls behind.
constexpr uint64_t kSitesPerHistorySize = 13'000'000;

bool IsVersionGap(const UpdateRecord& record) { return record.encoded_updates.empty(); }

}  // namespace

UninitializedVector<Update> UpdateRange::DecodeRecords() const {
  std::vector<size_t> offsets = {0};
  for (const auto& record : records) {
    offsets.push_back(offsets.back() +
                      (IsVersionGap(*record) ? 0 : record->version - record->from_version));
  }
  UninitializedVector<Update> updates(offsets.back());
  const StageThreadLimit limit(updates.size());
  RunInParallel(records.size(), [&](size_t index) {
    std::vector<Update> decoded;
    decoded.reserve(offsets[index + 1] - offsets[index]);
    AppendDecodedUpdates(records[index]->encoded_updates, decoded);
    SPANTREE_CHECK(decoded.size() == offsets[index + 1] - offsets[index],
                   "update_count={} from_version={} version={}", decoded.size(),
                   records[index]->from_version, records[index]->version);
    std::ranges::copy(decoded, updates.data() + offsets[index]);
  });
  return updates;
}

EncodedEpoch EncodeEpoch(const Splice* splice, const TreeChange& change) {
  EncodedEpoch encoded;
  encoded.change.set_removed(EncodeArray(change.removed));
  encoded.change.set_added(EncodeArray(change.added));
  encoded.change.set_total_cost(std::string(GetStructBytes(change.total_cost)));
  if (splice != nullptr) encoded.splice = std::make_shared<SharedPayload>(EncodeSplice(*splice));
  return encoded;
}

wire::SpliceRun DescribeSpliceRun(const ForestView& view) {
  wire::SpliceRun run;
  run.set_epoch(view.GetEpoch().value);
  run.set_version(view.GetVersion().value);
  run.set_tour_hash(view.GetTourHash());
  return run;
}

EpochHistory::EpochHistory(const ForestView& view, const ClusterOptions& options)
    : max_bytes_(options.history_bytes),
      min_duration_(options.min_history_duration),
      max_recent_bytes_(options.max_recent_history_bytes),
      max_retained_splice_bytes_(options.max_retained_splice_bytes),
      first_version_(view.GetVersion()),
      last_version_(view.GetVersion()),
      committed_epochs_(std::make_shared<CommittedEpochs>(view.GetVersion())),
      epoch_(view.GetEpoch()),
      epoch_version_(view.GetVersion()),
      tour_hash_(view.GetTourHash()) {}

uint64_t EpochHistory::GetByteCount(const SpliceEntry& entry) {
  return 2 * sizeof(entry) + (entry.splice ? entry.splice->bytes.size() : 0);
}

uint64_t EpochHistory::GetByteCount(const UpdateRecord& record) {
  return sizeof(record) + record.encoded_updates.size();
}

uint64_t EpochHistory::GetMaxBytes(uint64_t site_count) const {
  return max_bytes_ * std::max<uint64_t>(site_count / kSitesPerHistorySize, 1);
}

uint64_t EpochHistory::GetUnusedBytes(uint64_t site_count) const {
  return GetMaxBytes(site_count) - std::min(GetMaxBytes(site_count), byte_count_);
}

void EpochHistory::AddUpdates(UpdateRecord record) {
  SPANTREE_CHECK(record.from_version == last_version_, "from_version={} last_version={}",
                 record.from_version, last_version_);
  last_version_ = record.version;
  if (IsVersionGap(record)) {
    gaps_.push_back({record.from_version, record.version});
    committed_epochs_->DropEpochsBefore(record.version);
  }
  byte_count_ += GetByteCount(record);
  backlog_bytes_ += GetByteCount(record);
  updates_.push_back(std::make_shared<const UpdateRecord>(std::move(record)));
}

void EpochHistory::AddEpoch(const ForestView& view, EncodedEpoch epoch, TimePoint now) {
  const auto committed = std::make_shared<CommittedEpoch>(
      CommittedEpoch{.epoch = view.GetEpoch(), .base_tour_hash = tour_hash_});
  committed->updates.assign(FindRecordAfter(epoch_version_), FindRecordAfter(view.GetVersion()));
  for (const auto& record : committed->updates) backlog_bytes_ -= GetByteCount(*record);
  wire::ChangesReply::Change& encoded = committed->change = std::move(epoch.change);
  SpliceEntry& entry = splices_.emplace_back();
  entry.time = now;
  entry.base_tour_hash = std::exchange(tour_hash_, view.GetTourHash());
  encoded.set_from_version(epoch_version_.value);
  epoch_ = view.GetEpoch();
  epoch_version_ = view.GetVersion();
  encoded.set_version(epoch_version_.value);
  entry.splice = std::move(epoch.splice);
  if (entry.splice) {
    committed->splice = {entry.splice, &entry.splice->bytes};
  } else {
    reset_epoch_ = epoch_;
  }
  epochs_.push_back(committed);
  committed_epochs_->AddEpoch(committed);
  byte_count_ += CountChangeBytes(encoded) + GetByteCount(entry);
  TrimEpochs(view, /*slot_version=*/std::nullopt, now);
}

void EpochHistory::TrimEpochs(const ForestView& view, std::optional<Version> slot_version,
                              TimePoint now) {
  const uint64_t max_bytes = GetMaxBytes(view.GetSummary().site_count);
  // The backlog of an overload can exceed max_bytes, just when shards and watches lag most.
  const uint64_t exempt_bytes = backlog_bytes_ - std::min(backlog_bytes_, max_bytes / 3);
  // Shards are normally one epoch behind, and the slower replicas of a slot two.
  const auto can_drop_epoch = [&] {
    return epochs_.size() > 2 ||
           (!epochs_.empty() && slot_version >= epochs_.front()->GetVersion());
  };
  while (byte_count_ - exempt_bytes > max_bytes && can_drop_epoch()) {
    const bool is_recent = now - GetSpliceOfOldestEpoch().time < min_duration_;
    if (is_recent && byte_count_ - exempt_bytes <= max_recent_bytes_) break;
    DropOldestEpoch();
  }
  while (retained_splice_bytes_ > (retains_splices_ ? max_retained_splice_bytes_ : 0)) {
    retained_splice_bytes_ -= GetByteCount(splices_.front());
    splices_.pop_front();
  }
}

const EpochHistory::SpliceEntry& EpochHistory::GetSpliceOfOldestEpoch() const {
  return splices_[splices_.size() - epochs_.size()];
}

void EpochHistory::DropOldestEpoch() {
  first_version_ = epochs_.front()->GetVersion();
  const uint64_t splice_bytes = GetByteCount(GetSpliceOfOldestEpoch());
  retained_splice_bytes_ += splice_bytes;
  byte_count_ -= CountChangeBytes(epochs_.front()->change) + splice_bytes;
  committed_epochs_->DropEpochsBefore(first_version_);
  epochs_.pop_front();
  while (!updates_.empty() && updates_.front()->version <= first_version_) {
    byte_count_ -= GetByteCount(*updates_.front());
    updates_.pop_front();
  }
}

EpochHistory::Records::const_iterator EpochHistory::FindRecordAfter(Version version) const {
  return std::ranges::upper_bound(updates_, version, {}, &UpdateRecord::version);
}

UpdateRange EpochHistory::GetUpdates(Version from_version, Version version) const {
  UpdateRange range = {{FindRecordAfter(from_version), FindRecordAfter(version)}};
  SPANTREE_CHECK(!range.records.empty() && range.records.front()->from_version == from_version &&
                     range.records.back()->version == version,
                 "from_version={} version={}", from_version, version);
  return range;
}

uint64_t EpochHistory::CountUpdates(Version from_version, Version version) const {
  uint64_t update_count = version - from_version;
  for (const VersionGap& gap : gaps_) {
    if (from_version <= gap.from_version && gap.version <= version) {
      update_count -= gap.version - gap.from_version;
    }
  }
  return update_count;
}

Version EpochHistory::FindBoundary(Version from_version, uint64_t update_count,
                                   uint64_t max_combined_count) const {
  const auto found =
      FindRecordAfter(from_version + (std::min(update_count, max_combined_count) - 1));
  if (found == updates_.end()) return last_version_;
  const UpdateRecord& record = **found;
  const bool is_excess = CountUpdates(from_version, record.from_version) > 0 &&
                         CountUpdates(from_version, record.version) > max_combined_count;
  return is_excess ? record.from_version : record.version;
}

bool EpochHistory::CanTranslate(Epoch epoch, uint64_t tour_hash) const {
  if (epoch == epoch_) return tour_hash == tour_hash_;
  if (epoch > epoch_ || epoch < reset_epoch_ || epoch_ - epoch > splices_.size()) return false;
  return splices_[splices_.size() - (epoch_ - epoch)].base_tour_hash == tour_hash;
}

bool EpochHistory::ExceedsSpliceLimit(Epoch from_epoch) const {
  uint64_t byte_count = 0;
  for (size_t index = splices_.size() - (epoch_ - from_epoch); index < splices_.size(); ++index) {
    byte_count += GetByteCount(splices_[index]);
  }
  return byte_count > max_retained_splice_bytes_;
}

std::vector<std::shared_ptr<const SharedPayload>> EpochHistory::ListSplices(
    Epoch from_epoch) const {
  std::vector<std::shared_ptr<const SharedPayload>> splices;
  for (size_t index = splices_.size() - (epoch_ - from_epoch); index < splices_.size(); ++index) {
    splices.push_back(splices_[index].splice);
  }
  return splices;
}

}  // namespace spantree
