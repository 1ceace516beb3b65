#include "cluster/bulk/bulk_feed.h"

#include <algorithm>

namespace spantree {
namespace {

constexpr size_t kMaxReplyBytes = 2 << 20;

}  // namespace

void BulkFeed::AddRecord(const UpdateRecord& record, uint64_t max_bytes) {
  const size_t record_bytes = record.encoded_updates.size();
  Partition partition{record.version, record_bytes + slot_count_ * sizeof(std::string),
                      std::vector<std::string>(slot_count_)};
  for (std::string& updates : partition.slot_updates) {
    updates.reserve(record_bytes / slot_count_ * 9 / 8);
  }
  AppendUpdatesBySlot(record.encoded_updates, partition.slot_updates);
  byte_count_ += partition.byte_count;
  partitions_.push_back(std::move(partition));
  for (; byte_count_ > max_bytes && partitions_.size() > 1; partitions_.pop_front()) {
    first_version_ = partitions_.front().version;
    byte_count_ -= partitions_.front().byte_count;
  }
}

wire::RunUpdatesReply BulkFeed::GetUpdates(Slot slot, Version after_version) const {
  wire::RunUpdatesReply reply;
  if (after_version < first_version_) {
    reply.set_is_missing(true);
    return reply;
  }
  reply.set_version(after_version.value);
  auto partition = std::ranges::upper_bound(partitions_, after_version, {}, &Partition::version);
  for (; partition != partitions_.end() && reply.updates().size() < kMaxReplyBytes; ++partition) {
    reply.set_version(partition->version.value);
    for (const Slot source : ListOverlappingSlots(slot, slot_count_)) {
      const std::string& updates = partition->slot_updates[source.index()];
      if (source == slot) {
        reply.mutable_updates()->append(updates);
      } else {
        AppendUpdatesOfSlot(updates, slot, *reply.mutable_updates());
      }
    }
  }
  return reply;
}

}  // namespace spantree
