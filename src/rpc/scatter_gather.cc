#include "rpc/scatter_gather.h"

#include <algorithm>

namespace spantree {

ScatterGather::ScatterGather(Timing timing, TimePoint now, std::vector<Slot> required_slots)
    : timing_(timing),
      start_time_(now),
      required_slots_(std::move(required_slots)),
      retry_time_(now + timing.retry_interval) {
  for (const Slot slot : required_slots_) required_.AddSlot(slot);
}

bool ScatterGather::AddResult(Slot slot, ReplicaRole role, TimePoint now) {
  has_primary_result_[slot] |= role == ReplicaRole::kPrimary;
  if (coverage_.ContainsSlot(slot)) return false;
  coverage_.AddSlot(slot);
  if (!hedge_time_ && 2 * coverage_.GetFraction() >= required_.GetFraction()) {
    hedge_time_ = now + timing_.min_hedge_delay +
                  duration_cast<Duration>((now - start_time_) * timing_.hedge_latency_factor);
  }
  return true;
}

bool ScatterGather::IsComplete() const {
  return std::ranges::all_of(required_slots_,
                             [this](Slot slot) { return coverage_.ContainsSlot(slot); });
}

TimePoint ScatterGather::GetDeadline() const {
  if (IsComplete()) return TimePoint::max();
  return std::min(retry_time_, hedge_time_.value_or(TimePoint::max()));
}

std::optional<ScatterGather::Request> ScatterGather::TakeDueRequest(std::span<const Slot> slots,
                                                                    TimePoint now) {
  if (now < GetDeadline()) return std::nullopt;
  hedge_time_ = TimePoint::max();
  const bool is_retry = now >= retry_time_;
  if (is_retry) retry_time_ = now + timing_.retry_interval;
  return Request{ListMissingSlots(slots), is_retry};
}

std::vector<Slot> ScatterGather::ListMissingSlots(std::span<const Slot> slots) const {
  std::vector<Slot> missing_slots;
  std::ranges::copy_if(slots, std::back_inserter(missing_slots), [this](Slot slot) {
    return required_.OverlapsSlot(slot) && !coverage_.ContainsSlot(slot);
  });
  return missing_slots;
}

std::vector<Slot> ScatterGather::ListLateSlots() const {
  std::vector<Slot> slots;
  for (const auto& [slot, has_primary_result] : has_primary_result_) {
    if (!has_primary_result) slots.push_back(slot);
  }
  return slots;
}

void GatherRelay::StopAwaitingPrimary(Slot slot, TimePoint now) {
  if (awaited_slots_[ReplicaRole::kPrimary].erase(slot) > 0 &&
      !AwaitsResults(ReplicaRole::kPrimary) && forwarding_time_ != TimePoint::max()) {
    forwarding_time_ = now;
  }
}

bool GatherRelay::AddResult(Slot slot, ReplicaRole role, TimePoint now) {
  awaited_slots_[role].erase(slot);
  const bool is_new = !coverage_.ContainsSlot(slot);
  if (is_new) {
    coverage_.AddSlot(slot);
    forwarding_time_ = std::min(forwarding_time_, now + min_delay_ + (now - start_time_) / 2);
  }
  if (forwarding_time_ != TimePoint::max() && (!AwaitsResults(role) || coverage_.IsComplete())) {
    forwarding_time_ = now;
  }
  return is_new;
}

bool GatherRelay::TakeDueForwarding(TimePoint now) {
  if (now < forwarding_time_) return false;
  forwarding_time_ = TimePoint::max();
  return true;
}

}  // namespace spantree
