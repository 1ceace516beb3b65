// Passes changes from the thread that receives them to the one that stores them. Small transactions
// that wait together share a batch. It holds one batch, so a slow consumer blocks the producer.
#pragma once

#include <condition_variable>
#include <mutex>

#include "postgres/row_change.h"

namespace spantree::postgres {

class ChangeQueue {
 public:
  ChangeQueue(Lsn start_lsn, size_t max_request_update_count)
      : end_lsn_(start_lsn), max_request_update_count_(max_request_update_count) {}

  // `batch` is one transaction, a part of one, or only an LSN between transactions.
  // Moves from it, or returns false after `timeout`.
  bool TryPush(ChangeBatch& batch, Duration timeout);
  // Pop throws `error` after the batches that were pushed before.
  void Fail(std::exception_ptr error);
  // After `timeout`, returns a batch without changes, with the latest LSN if no transaction is
  // open.
  ChangeBatch Pop(Duration timeout);

 private:
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::optional<ChangeBatch> batch_;
  bool is_batch_shareable_ = false;
  std::optional<Lsn> end_lsn_;  // Of the last push.
  size_t max_request_update_count_;
  std::exception_ptr error_;
};

}  // namespace spantree::postgres
