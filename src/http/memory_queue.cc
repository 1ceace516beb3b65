#include "http/memory_queue.h"

#include <algorithm>

namespace spantree {
namespace {

// A class that holds less admits any request, so that a full node still takes reads and deletes.
constexpr uint64_t kMinClassBytes = 8 << 20;
// The parsed rows, their copies on the way to a replica, and the results. The limit on the rows of
// a request bounds them.
constexpr uint64_t kRowBytesPerBodyByte = 6;
constexpr uint64_t kMaxRowBytes = 24 << 20;

}  // namespace

MemoryQueue::Ticket::Ticket(MemoryQueue& queue, RequestClass request_class, uint64_t body_bytes)
    : queue_(queue),
      class_index_(static_cast<size_t>(request_class)),
      byte_count_(body_bytes + std::min(kRowBytesPerBodyByte * body_bytes, kMaxRowBytes)) {
  const std::scoped_lock lock(queue_.mutex_);
  queue_.classes_[class_index_].waiting_tickets.push_back(this);
}

MemoryQueue::Ticket::~Ticket() {
  const std::scoped_lock lock(queue_.mutex_);
  ClassState& state = queue_.classes_[class_index_];
  if (is_admitted_) {
    state.admitted_bytes -= byte_count_;
    queue_.admitted_bytes_ -= byte_count_;
  } else {
    state.waiting_tickets.remove(this);
  }
  queue_.AdmitTickets();
}

bool MemoryQueue::Ticket::TryAdmit() {
  const std::scoped_lock lock(queue_.mutex_);
  if (!is_admitted_) queue_.AdmitTickets();
  return is_admitted_;
}

void MemoryQueue::Ticket::AwaitAdmission(Callback<std::monostate> callback) {
  const std::scoped_lock lock(queue_.mutex_);
  callback_ = std::move(callback);
  if (is_admitted_) callback_(std::monostate());
}

// An admitted request may not have allocated its memory yet, so none of it counts as measured.
void MemoryQueue::AdmitTickets() {
  for (ClassState& state : classes_) {
    for (; !state.waiting_tickets.empty(); state.waiting_tickets.pop_front()) {
      Ticket& ticket = *state.waiting_tickets.front();
      if (state.admitted_bytes >= kMinClassBytes &&
          admitted_bytes_ + ticket.byte_count_ > measure_free_bytes_()) {
        break;
      }
      state.admitted_bytes += ticket.byte_count_;
      admitted_bytes_ += ticket.byte_count_;
      ticket.is_admitted_ = true;
      if (ticket.callback_) ticket.callback_(std::monostate());
    }
  }
}

}  // namespace spantree
