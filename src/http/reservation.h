// Accounts for the resources that docs/limits.md bounds, per node and per client IP address.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

namespace spantree {

// Each class has its own buffered bytes and threads, so that it cannot block another.
enum class RequestClass : uint8_t { kWrite, kQuery, kStream };
inline constexpr size_t kRequestClassCount = 3;

struct ResourceGauges {
  std::atomic<uint64_t> connection_count = 0;
  std::atomic<uint64_t> reader_connection_count = 0;  // Their latest request is not a write.
  std::atomic<uint64_t> stream_count = 0;
  std::array<std::atomic<uint64_t>, kRequestClassCount> buffered_bytes{};
};

// Holds an amount of one resource until it is destroyed.
class Reservation {
 public:
  Reservation(std::atomic<uint64_t>& node_gauge, std::atomic<uint64_t>& client_gauge,
              uint64_t node_limit)
      : node_gauge_(node_gauge), client_gauge_(client_gauge), node_limit_(node_limit) {}
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation() { TryResize(0); }

  uint64_t amount() const { return amount_; }

  // Fails, without effect, if growing would take the node above its limit, or the client above
  // three quarters of it.
  bool TryResize(uint64_t amount) {
    if (amount == amount_) return true;
    const uint64_t increase = amount - amount_;  // Wraps around for a decrease.
    const uint64_t node_total = node_gauge_ += increase;
    const uint64_t client_total = client_gauge_ += increase;
    if (amount > amount_ &&
        (node_total > node_limit_ || client_total > node_limit_ - node_limit_ / 4)) {
      node_gauge_ -= increase;
      client_gauge_ -= increase;
      return false;
    }
    amount_ = amount;
    return true;
  }

 private:
  std::atomic<uint64_t>& node_gauge_;
  std::atomic<uint64_t>& client_gauge_;
  const uint64_t node_limit_;
  uint64_t amount_ = 0;
};

// Increments a counter until it is destroyed.
class ScopedCount {
 public:
  explicit ScopedCount(std::atomic<uint64_t>& counter) : counter_(counter) { ++counter_; }
  ScopedCount(const ScopedCount&) = delete;
  ScopedCount& operator=(const ScopedCount&) = delete;
  ~ScopedCount() { --counter_; }

 private:
  std::atomic<uint64_t>& counter_;
};

}  // namespace spantree
