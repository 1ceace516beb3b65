#pragma once

#include <atomic>
#include <cstdint>

namespace spantree {

// Counts the estimated CPU time of one search, on any threads. No clock is read, and no certificate
// depends on the limit.
class SearchBudget {
 public:
  static constexpr uint64_t kUnlimitedNs = UINT64_MAX;

  explicit SearchBudget(uint64_t limit_ns) : limit_ns_(limit_ns) {}

  void AddCost(uint64_t cost_ns) { cost_ns_ += cost_ns; }
  void AddExaminedLinks(uint64_t link_count) { examined_count_ += link_count; }

  bool IsUnlimited() const { return limit_ns_ == kUnlimitedNs; }
  // Whether the limit is exceeded once `pending_cost_ns` is added.
  bool IsExceeded(uint64_t pending_cost_ns = 0) const {
    return cost_ns_.load(std::memory_order_relaxed) + pending_cost_ns > limit_ns_;
  }
  uint64_t examined_count() const { return examined_count_; }

 private:
  uint64_t limit_ns_;
  std::atomic<uint64_t> cost_ns_ = 0;
  std::atomic<uint64_t> examined_count_ = 0;
};

}  // namespace spantree
