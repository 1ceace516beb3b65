#include "io/memory_account.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace spantree {
namespace {

// The guaranteed shares of all uses fit into the default margin above the threshold.
constexpr uint64_t kLimitBytesPerGuaranteedByte = 64;
// One reservation leaves most of the share to the others.
constexpr uint64_t kMinGuaranteedReservationCount = 4;
// Releasing free pages takes milliseconds, so a flood of small requests must not cause it.
constexpr uint64_t kMinBytesToReleasePages = 1 << 20;

uint64_t SubtractOrZero(uint64_t left, uint64_t right) { return left - std::min(left, right); }

double ToMebibytes(uint64_t byte_count) { return static_cast<double>(byte_count) / (1 << 20); }

}  // namespace

void MemoryAccount::SetPeakArrayBytes(ServiceKind service, uint64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  peak_array_bytes_[service] = byte_count;
}

uint64_t MemoryAccount::GetPeakArrayBytes(ServiceKind service) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = peak_array_bytes_.find(service);
  return entry == peak_array_bytes_.end() ? 0 : entry->second;
}

uint64_t MemoryAccount::MeasureRequiredBytes(uint64_t max_bytes) const {
  return MeasureWithPendingBytes(
      totals_[static_cast<size_t>(MemoryUse::kSnapshot)].unallocated_bytes, max_bytes);
}

bool MemoryAccount::CanHoldArrays(ServiceKind service, uint64_t byte_count) const {
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [other, other_bytes] : peak_array_bytes_) {
      if (other != service) byte_count += other_bytes;
    }
  }
  return measure_(byte_count, limit_bytes_) <= limit_bytes_;
}

uint64_t MemoryAccount::GetReservedBytes(MemoryUse use) const {
  const UseTotals& totals = totals_[static_cast<size_t>(use)];
  return totals.guaranteed_bytes + totals.further_bytes;
}

uint64_t MemoryAccount::MeasureWithPendingBytes(uint64_t pending_bytes, uint64_t max_bytes,
                                                uint64_t excess_array_bytes) const {
  uint64_t array_bytes = excess_array_bytes;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [service, byte_count] : peak_array_bytes_) array_bytes += byte_count;
  }
  return measure_(array_bytes, SubtractOrZero(max_bytes, pending_bytes)) + pending_bytes;
}

void PeakExcess::SetByteCount(uint64_t byte_count) {
  account_->excess_bytes_ += byte_count - std::exchange(byte_count_, byte_count);
}

bool PeakExcess::FitsFreeMemory() const {
  if (byte_count_ == 0) return true;
  const uint64_t max_bytes = account_->threshold_bytes();
  const auto& snapshots = account_->totals_[static_cast<size_t>(MemoryUse::kSnapshot)];
  return account_->MeasureWithPendingBytes(snapshots.unallocated_bytes, max_bytes,
                                           account_->excess_bytes_) <= max_bytes;
}

MemoryReservation::MemoryReservation(MemoryReservation&& other) noexcept
    : account_(std::move(other.account_)),
      use_(other.use_),
      grant_(std::exchange(other.grant_, {})) {}

MemoryReservation& MemoryReservation::operator=(MemoryReservation&& other) noexcept {
  std::swap(account_, other.account_);
  std::swap(use_, other.use_);
  std::swap(grant_, other.grant_);
  other.Release();
  return *this;
}

std::optional<Error> MemoryReservation::TryResize(uint64_t byte_count, uint64_t related_bytes) {
  if (byte_count <= grant_.byte_count) {
    Shrink(grant_.byte_count - byte_count);
    return std::nullopt;
  }
  const uint64_t added_bytes = byte_count - grant_.byte_count;
  if (TryGrowWithinGuarantee(added_bytes)) return std::nullopt;
  return TryGrowBeyondGuarantee(added_bytes, related_bytes);
}

void MemoryReservation::Release() { Shrink(grant_.byte_count); }

void MemoryReservation::MarkAllocated() {
  if (grant_.unallocated_bytes == 0) return;
  totals().unallocated_bytes -= std::exchange(grant_.unallocated_bytes, 0);
}

bool MemoryReservation::TryGrowWithinGuarantee(uint64_t added_bytes) {
  const uint64_t share_bytes = account_->limit_bytes() / kLimitBytesPerGuaranteedByte;
  if (grant_.byte_count + added_bytes > share_bytes / kMinGuaranteedReservationCount) return false;
  if (totals().guaranteed_bytes.fetch_add(added_bytes) + added_bytes > share_bytes) {
    totals().guaranteed_bytes -= added_bytes;
    return false;
  }
  grant_.byte_count += added_bytes;
  grant_.guaranteed_bytes += added_bytes;
  return true;
}

std::optional<Error> MemoryReservation::TryGrowBeyondGuarantee(uint64_t added_bytes,
                                                               uint64_t related_bytes) {
  const uint64_t byte_count = grant_.byte_count + added_bytes;
  const uint64_t max_bytes =
      use_ == MemoryUse::kWrite ? account_->limit_bytes() : account_->threshold_bytes();
  // Added before the measurement, so that of two concurrent calls at least one sees the other.
  totals().unallocated_bytes += added_bytes;
  uint64_t pending_bytes = 0;
  uint64_t reserved_bytes = 0;
  for (const MemoryAccount::UseTotals& each : account_->totals_) {
    pending_bytes += each.unallocated_bytes;
    reserved_bytes += each.guaranteed_bytes + each.further_bytes;
  }
  const uint64_t required_bytes = account_->MeasureWithPendingBytes(
      pending_bytes, byte_count < kMinBytesToReleasePages ? UINT64_MAX : max_bytes);
  const bool may_overdraw = byte_count <= MemoryAccount::kMaxOverdraftBytes;
  if (required_bytes > max_bytes && may_overdraw && !grant_.is_overdraft) {
    grant_.is_overdraft = !totals().has_overdraft.exchange(true);
  }
  if (required_bytes <= max_bytes || (may_overdraw && grant_.is_overdraft)) {
    totals().further_bytes += added_bytes;
    grant_.byte_count = byte_count;
    grant_.unallocated_bytes += added_bytes;
    return std::nullopt;
  }

  totals().unallocated_bytes -= added_bytes;
  const uint64_t other_bytes = SubtractOrZero(reserved_bytes, grant_.byte_count + related_bytes);
  if (may_overdraw || required_bytes <= max_bytes + other_bytes) {
    return Error{
        wire::OVERLOADED,
        fmt::format("the request needs {:.1f} MiB, but other requests hold the free memory "
                    "of this node, whose --memory-limit is {:.0f} MiB",
                    ToMebibytes(byte_count), ToMebibytes(account_->limit_bytes()))};
  }
  const uint64_t missing_bytes = required_bytes - other_bytes - max_bytes;
  return Error{
      wire::MEMORY_FULL,
      fmt::format("the request needs {:.0f} MiB, but this node has {:.0f} MiB free of its "
                  "--memory-limit of {:.0f} MiB; give it more memory, or send a smaller "
                  "request",
                  ToMebibytes(byte_count), ToMebibytes(SubtractOrZero(byte_count, missing_bytes)),
                  ToMebibytes(account_->limit_bytes())),
      /*is_size_refusal=*/true};
}

// The guaranteed bytes go last, since they are the ones that a smaller reservation would have.
void MemoryReservation::Shrink(uint64_t removed_bytes) {
  if (removed_bytes == 0) return;
  const uint64_t further_bytes =
      std::min(removed_bytes, grant_.byte_count - grant_.guaranteed_bytes);
  if (further_bytes > 0) {
    const uint64_t unallocated_bytes = std::min(further_bytes, grant_.unallocated_bytes);
    totals().further_bytes -= further_bytes;
    totals().unallocated_bytes -= unallocated_bytes;
    grant_.unallocated_bytes -= unallocated_bytes;
  }
  totals().guaranteed_bytes -= removed_bytes - further_bytes;
  grant_.guaranteed_bytes -= removed_bytes - further_bytes;
  grant_.byte_count -= removed_bytes;
  if (grant_.is_overdraft && grant_.byte_count == grant_.guaranteed_bytes) {
    grant_.is_overdraft = false;
    totals().has_overdraft = false;
  }
}

}  // namespace spantree
