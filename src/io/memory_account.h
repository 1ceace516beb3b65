// The memory of one node (docs/limits.md). Whatever takes an amount of memory that a client or a
// peer chooses reserves it here first.
//
// The node's required memory is measured, so nobody declares its small allocations. It is the sum
// of the resident memory, the planned growth of the replicas' large arrays, and the reservations
// that are not allocated yet. The node is full while that exceeds the threshold.
//
// A reservation is granted in the first of three ways that applies:
// 1. It fits into the small guaranteed share of its MemoryUse. This takes no lock or system call.
// 2. The required memory stays below the threshold, or below the limit for a write.
// 3. It has at most kMaxOverdraftBytes, and no other reservation of its MemoryUse is granted in
//    this way. So even a full node serves ordinary requests, one at a time.
//
// MemoryAccount is thread-safe. One thread at a time may use a MemoryReservation.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "io/result.h"

namespace spantree {

enum class ServiceKind : uint8_t;

enum class MemoryUse : uint8_t {
  kWrite,     // A write in progress: its body, and its parsed and encoded updates.
  kRead,      // A read in progress, in the HTTP server: its body, results and response.
  kQuery,     // The same in the query service. One read may need an overdraft of both at once.
  kSnapshot,  // State that outlives a request. Puts cannot take its unallocated bytes.
};
inline constexpr size_t kMemoryUseCount = static_cast<size_t>(MemoryUse::kSnapshot) + 1;

class MemoryAccount {
 public:
  static constexpr uint64_t kMaxOverdraftBytes = 64 << 20;

  // Returns the resident memory once the large arrays have grown to `peak_array_bytes`. If that
  // exceeds `max_bytes`, it releases free pages and measures again.
  using Measurer = std::function<uint64_t(uint64_t peak_array_bytes, uint64_t max_bytes)>;

  MemoryAccount(uint64_t limit_bytes, Measurer measure)
      : limit_bytes_(limit_bytes), measure_(std::move(measure)) {}

  uint64_t limit_bytes() const { return limit_bytes_; }
  uint64_t threshold_bytes() const { return threshold_bytes_; }
  void SetThreshold(double max_utilization) { threshold_bytes_ = max_utilization * limit_bytes_; }

  // The size that the large arrays of `service` reach in a rebuild or an epoch. It cannot be
  // refused, because the updates that need it are stored.
  void SetPeakArrayBytes(ServiceKind service, uint64_t byte_count);
  uint64_t GetPeakArrayBytes(ServiceKind service) const;

  // Omits the unallocated bytes of requests in progress, which must not make the node full. A
  // result above `max_bytes` includes no memory that could be released. It reads a file.
  uint64_t MeasureRequiredBytes(uint64_t max_bytes) const;
  bool IsFull() const { return MeasureRequiredBytes(threshold_bytes()) > threshold_bytes(); }

  // True if the node stays within its limit when the large arrays of `service` have `byte_count`.
  bool CanHoldArrays(ServiceKind service, uint64_t byte_count) const;

  uint64_t GetReservedBytes(MemoryUse use) const;

 private:
  friend class MemoryReservation;
  friend class PeakExcess;

  struct UseTotals {
    std::atomic<uint64_t> guaranteed_bytes = 0;
    std::atomic<uint64_t> further_bytes = 0;      // Granted in the second or third way.
    std::atomic<uint64_t> unallocated_bytes = 0;  // A part of further_bytes.
    std::atomic<bool> has_overdraft = false;
  };

  uint64_t MeasureWithPendingBytes(uint64_t pending_bytes, uint64_t max_bytes,
                                   uint64_t excess_array_bytes = 0) const;

  const uint64_t limit_bytes_;
  const Measurer measure_;
  std::atomic<uint64_t> threshold_bytes_ = limit_bytes_;
  std::array<UseTotals, kMemoryUseCount> totals_;
  std::atomic<uint64_t> excess_bytes_ = 0;  // Of all PeakExcess objects.
  mutable std::mutex mutex_;
  std::map<ServiceKind, uint64_t> peak_array_bytes_;  // Requires mutex_.
};

// By how much one replica's arrays exceed their planned peak, because its compaction is behind. The
// replicas of a node share its free memory for that, and wait for their compaction without it. An
// excess is temporary, so it does not make the node full.
class PeakExcess {
 public:
  explicit PeakExcess(std::shared_ptr<MemoryAccount> account) : account_(std::move(account)) {}
  PeakExcess(const PeakExcess&) = delete;
  PeakExcess& operator=(const PeakExcess&) = delete;
  ~PeakExcess() { SetByteCount(0); }

  void SetByteCount(uint64_t byte_count);
  // True if this excess is 0, or if that of all replicas fits below the threshold. The margin above
  // the threshold is left to epochs and requests. It may read a file.
  bool FitsFreeMemory() const;

 private:
  const std::shared_ptr<MemoryAccount> account_;
  uint64_t byte_count_ = 0;
};

// Holds bytes of a MemoryAccount until it is destroyed. It starts with none.
class MemoryReservation {
 public:
  MemoryReservation(std::shared_ptr<MemoryAccount> account, MemoryUse use)
      : account_(std::move(account)), use_(use) {}
  MemoryReservation(MemoryReservation&& other) noexcept;
  MemoryReservation& operator=(MemoryReservation&& other) noexcept;
  ~MemoryReservation() { Release(); }

  // Shrinking always succeeds, and a refusal has no effect. The error is OVERLOADED if other
  // reservations hold the memory, and MEMORY_FULL if the node is too small or too full without
  // them. `related_bytes` are in another reservation of the same request, so waiting cannot free
  // them.
  [[nodiscard]] std::optional<Error> TryResize(uint64_t byte_count, uint64_t related_bytes = 0);
  void Release();
  // The bytes reserved so far are resident now. Until this call, they may be counted twice.
  void MarkAllocated();

  uint64_t byte_count() const { return grant_.byte_count; }

 private:
  struct Grant {
    uint64_t byte_count = 0;
    uint64_t guaranteed_bytes = 0;   // A part of byte_count.
    uint64_t unallocated_bytes = 0;  // A part of the rest.
    bool is_overdraft = false;
  };

  MemoryAccount::UseTotals& totals() const { return account_->totals_[static_cast<size_t>(use_)]; }
  bool TryGrowWithinGuarantee(uint64_t added_bytes);
  std::optional<Error> TryGrowBeyondGuarantee(uint64_t added_bytes, uint64_t related_bytes);
  void Shrink(uint64_t removed_bytes);

  std::shared_ptr<MemoryAccount> account_;
  MemoryUse use_;
  Grant grant_;
};

}  // namespace spantree
