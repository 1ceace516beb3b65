#include "cluster/slot/sent_results.h"

#include <utility>

namespace spantree {

bool SentResults::HasPartOf(const wire::SlotResult& search) const {
  return !parts_.empty() && parts_.front().slot() == search.slot() &&
         parts_.front().attempt().SerializeAsString() == search.attempt().SerializeAsString();
}

void SentResults::AddResult(const wire::SlotResult& result, NodeId cell) {
  const bool is_second_part = result.part() == wire::SlotResult::CERTIFICATE;
  if (!is_second_part) parts_.clear();
  if (is_second_part && !HasPartOf(result)) return;
  uint64_t byte_count = result.ByteSizeLong();
  for (const wire::SlotResult& part : parts_) byte_count += part.ByteSizeLong();
  if (byte_count > max_byte_count_) return parts_.clear();
  parts_.push_back(result);
  cell_ = cell;
}

std::vector<wire::SlotResult> SentResults::TakeResults(const wire::SlotResult& search,
                                                       NodeId cell) {
  // A cell that asks again lacks the memory for the result, or has restarted.
  if (cell == cell_ || !HasPartOf(search) ||
      parts_.back().part() == wire::SlotResult::CHANGED_LINKS) {
    return {};
  }
  return std::exchange(parts_, {});
}

void SentResults::DropResultsBefore(Epoch epoch) {
  if (!parts_.empty() && Epoch(parts_.front().attempt().base_epoch()) < epoch) parts_.clear();
}

}  // namespace spantree
