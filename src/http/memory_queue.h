// Admits requests with a large body while the node has the memory for them, in the order of their
// arrival within each RequestClass. Thread-safe.
#pragma once

#include <list>
#include <mutex>
#include <variant>

#include "http/reservation.h"
#include "io/result.h"

namespace spantree {

class MemoryQueue {
 public:
  // A request with a smaller body needs no Ticket.
  static constexpr uint64_t kMinBodyBytes = 128 << 10;

  // One request. It waits, or holds its memory, until it is destroyed.
  class Ticket {
   public:
    Ticket(MemoryQueue& queue, RequestClass request_class, uint64_t body_bytes);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

    // Returns true if the request is admitted, for which it may measure the memory again.
    bool TryAdmit();
    // Calls `callback`, which must not use the queue, on any thread once the request is admitted.
    void AwaitAdmission(Callback<std::monostate> callback);

   private:
    friend class MemoryQueue;

    MemoryQueue& queue_;
    const size_t class_index_;
    const uint64_t byte_count_;
    bool is_admitted_ = false;
    Callback<std::monostate> callback_;
  };

  // `measure_free_bytes` runs on any thread.
  explicit MemoryQueue(std::function<uint64_t()> measure_free_bytes)
      : measure_free_bytes_(std::move(measure_free_bytes)) {}

 private:
  struct ClassState {
    std::list<Ticket*> waiting_tickets;
    uint64_t admitted_bytes = 0;
  };

  // Requires `mutex_`.
  void AdmitTickets();

  const std::function<uint64_t()> measure_free_bytes_;
  std::mutex mutex_;
  std::array<ClassState, kRequestClassCount> classes_;
  uint64_t admitted_bytes_ = 0;
};

}  // namespace spantree
