#include "cluster/epoch/epoch_history.h"

#include <algorithm>

#include "cluster/codec/tour_codec.h"
#include "io/struct_codec.h"

namespace spantree {
namespace {

constexpr uint64_t kMaxChangesReplyBytes = 1 << 20;
// In a larger graph a shard's pauses are longer, and so is the reload of one that falls behind.
constexpr uint64_t kSitesPerHistorySize = 13'000'000;
constexpr uint64_t kMaxRetainedSpliceBytes = 64 << 20;
// The limit for the epochs of min_history_duration, if history_bytes is smaller.
constexpr uint64_t kMaxRecentEpochBytes = 32 << 20;

}  // namespace

EpochHistory::EpochHistory(const ForestView& view, const ClusterOptions& options)
    : max_bytes_(options.history_bytes),
      min_duration_(options.min_history_duration),
      first_version_(view.GetVersion()),
      last_version_(view.GetVersion()),
      epoch_(view.GetEpoch()),
      epoch_version_(view.GetVersion()),
      tour_hash_(view.GetTourHash()) {}

uint64_t EpochHistory::GetByteCount(const Change& change) {
  return 2 * sizeof(change) + change.removed().size() + change.added().size();
}

uint64_t EpochHistory::GetByteCount(const SpliceEntry& entry) {
  return 2 * sizeof(entry) + entry.splice.size();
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
  updates_.push_back(std::move(record));
}

void EpochHistory::AddEpoch(const ForestView& view, const Splice* splice, const TreeChange& change,
                            TimePoint now) {
  const auto backlog_begin = FindRecordAfter(view.GetVersion());
  for (auto record = FindRecordAfter(epoch_version_); record != backlog_begin; ++record) {
    backlog_bytes_ -= GetByteCount(*record);
  }
  Change& encoded = changes_.emplace_back();
  SpliceEntry& entry = splices_.emplace_back();
  entry.time = now;
  entry.base_tour_hash = std::exchange(tour_hash_, view.GetTourHash());
  encoded.set_from_version(epoch_version_.value);
  epoch_ = view.GetEpoch();
  epoch_version_ = view.GetVersion();
  encoded.set_version(epoch_version_.value);
  encoded.set_removed(EncodeArray(change.removed));
  encoded.set_added(EncodeArray(change.added));
  encoded.set_total_cost(std::string(GetStructBytes(change.total_cost)));
  if (splice != nullptr) {
    entry.splice = EncodeSplice(*splice);
  } else {
    reset_epoch_ = epoch_;
  }
  byte_count_ += GetByteCount(encoded) + GetByteCount(entry);
  const uint64_t max_bytes = GetMaxBytes(view.GetSummary().site_count);
  // The backlog of an overload can exceed max_bytes, just when shards and watches lag most.
  const uint64_t exempt_bytes = backlog_bytes_ - std::min(backlog_bytes_, max_bytes / 3);
  // Shards are normally one epoch behind, and the slower replicas of a slot two.
  while (byte_count_ - exempt_bytes > max_bytes && changes_.size() > 2) {
    const bool is_recent = now - GetSpliceOfOldestEpoch().time < min_duration_;
    if (is_recent && byte_count_ - exempt_bytes <= kMaxRecentEpochBytes) break;
    DropOldestEpoch();
  }
  while (retained_splice_bytes_ > (retains_splices_ ? kMaxRetainedSpliceBytes : 0)) {
    retained_splice_bytes_ -= GetByteCount(splices_.front());
    splices_.pop_front();
  }
}

const EpochHistory::SpliceEntry& EpochHistory::GetSpliceOfOldestEpoch() const {
  return splices_[splices_.size() - changes_.size()];
}

void EpochHistory::DropOldestEpoch() {
  first_version_ = Version(changes_.front().version());
  const uint64_t splice_bytes = GetByteCount(GetSpliceOfOldestEpoch());
  retained_splice_bytes_ += splice_bytes;
  byte_count_ -= GetByteCount(changes_.front()) + splice_bytes;
  changes_.pop_front();
  while (!updates_.empty() && updates_.front().version <= first_version_) {
    byte_count_ -= GetByteCount(updates_.front());
    updates_.pop_front();
  }
}

std::deque<UpdateRecord>::const_iterator EpochHistory::FindRecordAfter(Version version) const {
  return std::ranges::upper_bound(updates_, version, {}, &UpdateRecord::version);
}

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
}

Version EpochHistory::FindBoundary(Version from_version, uint64_t update_count) const {
  const auto record = FindRecordAfter(from_version + (update_count - 1));
  return record == updates_.end() ? last_version_ : record->version;
}

bool EpochHistory::CanTranslate(Epoch epoch, uint64_t tour_hash) const {
  if (epoch == epoch_) return tour_hash == tour_hash_;
  return epoch < epoch_ && epoch >= reset_epoch_ && epoch_ - epoch <= splices_.size() &&
         splices_[splices_.size() - (epoch_ - epoch)].base_tour_hash == tour_hash;
}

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
  for (size_t index = splices_.size() - (epoch_ - from_epoch); index < splices_.size(); ++index) {
    run.add_splices(splices_[index].splice);
  }
}

void EpochHistory::FillChanges(Version from_version, wire::ChangesReply& reply) const {
  auto entry = std::ranges::upper_bound(changes_, from_version.value, {}, &Change::version);
  for (uint64_t byte_count = 0; entry != changes_.end() && byte_count < kMaxChangesReplyBytes;
       ++entry) {
    if (entry->version() == entry->from_version()) continue;  // A tour reset.
    *reply.add_changes() = *entry;
    byte_count += GetByteCount(*entry);
  }
}

}  // namespace spantree
