#include "cluster/slot/no_op_log.h"

#include <algorithm>

namespace spantree {

void NoOpLog::AddBatch(Version from_version, Version version, uint64_t update_count,
                       std::vector<uint32_t> indexes) {
  if (indexes.empty()) return;
  indexes.shrink_to_fit();
  const std::scoped_lock lock(mutex_);
  batches_.push_back({from_version, version, update_count, std::move(indexes)});
  for (byte_count_ += batches_.back().GetByteCount(); byte_count_ > max_bytes_;
       batches_.pop_front()) {
    byte_count_ -= batches_.front().GetByteCount();
    first_version_ = batches_.front().version + 1;
  }
}

void NoOpLog::FillResult(VersionRange versions, wire::NoOpReport::Slot& result) const {
  const std::scoped_lock lock(mutex_);
  result.set_first_version(first_version_.value);
  for (auto batch = std::ranges::lower_bound(batches_, versions.first, {}, &Batch::version);
       batch != batches_.end() && batch->from_version < versions.last; ++batch) {
    wire::NoOpBatch& encoded = *result.add_no_ops();
    encoded.set_from_version(batch->from_version.value);
    encoded.set_version(batch->version.value);
    encoded.set_update_count(batch->update_count);
    encoded.mutable_indexes()->Add(batch->indexes.begin(), batch->indexes.end());
  }
}

}  // namespace spantree
