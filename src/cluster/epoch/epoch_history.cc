#include "cluster/epoch/epoch_history.h"

#include <algorithm>

#include "cluster/codec/tour_codec.h"
#include "io/struct_codec.h"

namespace spantree {
namespace {

// In a larger graph a shard's pauses are longer, and so is the reload of one that falls behind.
constexpr uint64_t kSitesPerHistorySize = 13'000'000;
constexpr uint64_t kMaxRetainedSpliceBytes = 64 << 20;
// The limit for the epochs of min_history_duration, if history_bytes is smaller.
constexpr uint64_t kMaxRecentEpochBytes = 32 << 20;

}  // namespace

<<<<<<< HEAD
EpochHistory::EpochHistory(const ForestView& view, const ClusterOptions& options)
    : max_bytes_(options.history_bytes),
      min_duration_(options.min_history_duration),
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
EpochHistory::EpochHistory(const ForestView& view, uint64_t max_bytes)
    : max_bytes_(max_bytes),
=======
std::vector<Update> UpdateRange::DecodeRecords() const {
  std::vector<Update> updates;
  if (!records.empty()) updates.reserve(records.back()->version - records.front()->from_version);
  for (const auto& record : records) AppendDecodedUpdates(record->encoded_updates, updates);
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

wire::SpliceRun DescribeSpliceRun(const ForestView& view, Version committed_version) {
  wire::SpliceRun run;
  run.set_epoch(view.GetEpoch().value);
  run.set_version(view.GetVersion().value);
  run.set_tour_hash(view.GetTourHash());
  run.set_committed_version(committed_version.value);
  return run;
}

EpochHistory::EpochHistory(const ForestView& view, uint64_t max_bytes)
    : max_bytes_(max_bytes),
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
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
  if (record.encoded_updates.empty()) gap_end_version_ = record.version;
  byte_count_ += GetByteCount(record);
  backlog_bytes_ += GetByteCount(record);
  updates_.push_back(std::make_shared<const UpdateRecord>(std::move(record)));
}

<<<<<<< HEAD
void EpochHistory::AddEpoch(const ForestView& view, const Splice* splice, const TreeChange& change,
                            TimePoint now) {
  const auto backlog_begin = FindRecordAfter(view.GetVersion());
  for (auto record = FindRecordAfter(epoch_version_); record != backlog_begin; ++record) {
    backlog_bytes_ -= GetByteCount(*record);
  }
  Change& encoded = changes_.emplace_back();
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
void EpochHistory::AddEpoch(const ForestView& view, const Splice* splice,
                            const TreeChange& change) {
  const auto backlog_begin = FindRecordAfter(view.GetVersion());
  for (auto record = FindRecordAfter(epoch_version_); record != backlog_begin; ++record) {
    backlog_bytes_ -= GetByteCount(*record);
  }
  Change& encoded = changes_.emplace_back();
=======
void EpochHistory::AddEpoch(const ForestView& view, EncodedEpoch epoch) {
  const auto committed = std::make_shared<CommittedEpoch>(
      CommittedEpoch{.epoch = view.GetEpoch(), .base_tour_hash = tour_hash_});
  committed->updates.assign(FindRecordAfter(epoch_version_), FindRecordAfter(view.GetVersion()));
  for (const auto& record : committed->updates) backlog_bytes_ -= GetByteCount(*record);
  wire::ChangesReply::Change& encoded = committed->change = std::move(epoch.change);
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  SpliceEntry& entry = splices_.emplace_back();
  entry.time = now;
  entry.base_tour_hash = std::exchange(tour_hash_, view.GetTourHash());
  encoded.set_from_version(epoch_version_.value);
  epoch_ = view.GetEpoch();
  entry.version = epoch_version_ = view.GetVersion();
  encoded.set_version(epoch_version_.value);
  entry.splice = std::move(epoch.splice);
  if (entry.splice) {
    committed->splice = {entry.splice, &entry.splice->bytes};
  } else {
    reset_epoch_ = epoch_;
  }
<<<<<<< HEAD
  byte_count_ += GetByteCount(encoded) + GetByteCount(entry);
  const uint64_t max_bytes = GetMaxBytes(view.GetSummary().site_count);
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  byte_count_ += GetByteCount(encoded) + GetByteCount(entry);
  const uint64_t max_bytes =
      max_bytes_ * std::max<uint64_t>(view.GetSummary().site_count / kSitesPerHistorySize, 1);
=======
  epochs_.push_back(committed);
  committed_epochs_->AddEpoch(committed);
  byte_count_ += CountChangeBytes(encoded) + GetByteCount(entry);
  const uint64_t max_bytes =
      max_bytes_ * std::max<uint64_t>(view.GetSummary().site_count / kSitesPerHistorySize, 1);
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  // The backlog of an overload can exceed max_bytes, just when shards and watches lag most.
  const uint64_t exempt_bytes = backlog_bytes_ - std::min(backlog_bytes_, max_bytes / 3);
  // Shards are normally one epoch behind, and the slower replicas of a slot two.
<<<<<<< HEAD
  while (byte_count_ - exempt_bytes > max_bytes && changes_.size() > 2) {
    const bool is_recent = now - GetSpliceOfOldestEpoch().time < min_duration_;
    if (is_recent && byte_count_ - exempt_bytes <= kMaxRecentEpochBytes) break;
    DropOldestEpoch();
  }
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  while (byte_count_ - exempt_bytes > max_bytes && changes_.size() > 2) DropOldestEpoch();
=======
  while (byte_count_ - exempt_bytes > max_bytes && epochs_.size() > 2) DropOldestEpoch();
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  while (retained_splice_bytes_ > (retains_splices_ ? kMaxRetainedSpliceBytes : 0)) {
    retained_splice_bytes_ -= GetByteCount(splices_.front());
    splices_.pop_front();
  }
}

const EpochHistory::SpliceEntry& EpochHistory::GetSpliceOfOldestEpoch() const {
  return splices_[splices_.size() - changes_.size()];
}

void EpochHistory::DropOldestEpoch() {
<<<<<<< HEAD
  first_version_ = Version(changes_.front().version());
  const uint64_t splice_bytes = GetByteCount(GetSpliceOfOldestEpoch());
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  first_version_ = Version(changes_.front().version());
  const uint64_t splice_bytes = GetByteCount(splices_[splices_.size() - changes_.size()]);
=======
  first_version_ = epochs_.front()->GetVersion();
  const uint64_t splice_bytes = GetByteCount(splices_[splices_.size() - epochs_.size()]);
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  retained_splice_bytes_ += splice_bytes;
  byte_count_ -= CountChangeBytes(epochs_.front()->change) + splice_bytes;
  committed_epochs_->DropOldestEpoch();
  epochs_.pop_front();
  while (!updates_.empty() && updates_.front()->version <= first_version_) {
    byte_count_ -= GetByteCount(*updates_.front());
    updates_.pop_front();
  }
}

EpochHistory::Records::const_iterator EpochHistory::FindRecordAfter(Version version) const {
  return std::ranges::upper_bound(updates_, version, {}, &UpdateRecord::version);
}

<<<<<<< HEAD
std::vector<Update> EpochHistory::GetUpdates(Version from_version, Version version) const {
  std::vector<Update> updates;
  const bool may_have_gap = from_version < gap_end_version_;
  if (!may_have_gap) updates.reserve(version - from_version);
  const auto end = FindRecordAfter(version);
  for (auto record = FindRecordAfter(from_version); record != end; ++record) {
    AppendDecodedUpdates(record->encoded_updates, updates);
  }
  SPANTREE_CHECK(may_have_gap || updates.size() == version - from_version,
                 "update_count={} from_version={} version={}", updates.size(), from_version,
                 version);
  return updates;
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
std::vector<Update> EpochHistory::GetUpdates(Version from_version, Version version) const {
  std::vector<Update> updates;
  updates.reserve(version - from_version);
  const auto end = FindRecordAfter(version);
  for (auto record = FindRecordAfter(from_version); record != end; ++record) {
    AppendDecodedUpdates(record->encoded_updates, updates);
  }
  SPANTREE_CHECK(updates.size() == version - from_version,
                 "update_count={} from_version={} version={}", updates.size(), from_version,
                 version);
  return updates;
=======
UpdateRange EpochHistory::GetUpdates(Version from_version, Version version) const {
  UpdateRange range = {{FindRecordAfter(from_version), FindRecordAfter(version)}};
  SPANTREE_CHECK(!range.records.empty() && range.records.front()->from_version == from_version &&
                     range.records.back()->version == version,
                 "from_version={} version={}", from_version, version);
  return range;
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
}

Version EpochHistory::FindBoundary(Version from_version, uint64_t update_count) const {
  const auto record = FindRecordAfter(from_version + (update_count - 1));
  return record == updates_.end() ? last_version_ : (*record)->version;
}

bool EpochHistory::CanTranslate(Epoch epoch, uint64_t tour_hash, Version link_version) const {
  if (epoch == epoch_) return tour_hash == tour_hash_;
  if (epoch > epoch_ || epoch < reset_epoch_ || epoch_ - epoch > splices_.size()) return false;
  const SpliceEntry& next = splices_[splices_.size() - (epoch_ - epoch)];
  return next.base_tour_hash == tour_hash && next.version >= link_version;
}

<<<<<<< HEAD
bool EpochHistory::ExceedsSpliceLimit(Epoch from_epoch) const {
  uint64_t byte_count = 0;
  for (size_t index = splices_.size() - (epoch_ - from_epoch); index < splices_.size(); ++index) {
    byte_count += GetByteCount(splices_[index]);
  }
  return byte_count > kMaxRetainedSpliceBytes;
}

void EpochHistory::FillSpliceRun(Epoch from_epoch, wire::SpliceRun& run) const {
  run.set_epoch(epoch_.value);
  run.set_version(epoch_version_.value);
  run.set_tour_hash(tour_hash_);
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
void EpochHistory::FillSpliceRun(Epoch from_epoch, wire::SpliceRun& run) const {
  run.set_epoch(epoch_.value);
  run.set_version(epoch_version_.value);
  run.set_tour_hash(tour_hash_);
=======
std::vector<std::shared_ptr<const SharedPayload>> EpochHistory::ListSplices(
    Epoch from_epoch) const {
  std::vector<std::shared_ptr<const SharedPayload>> splices;
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  for (size_t index = splices_.size() - (epoch_ - from_epoch); index < splices_.size(); ++index) {
    splices.push_back(splices_[index].splice);
  }
  return splices;
}

}  // namespace spantree
