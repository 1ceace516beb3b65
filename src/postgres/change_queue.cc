#include "postgres/change_queue.h"

#include <algorithm>

namespace spantree::postgres {

bool ChangeQueue::TryPush(ChangeBatch& batch, Duration timeout) {
  std::unique_lock lock(mutex_);
  // A shared batch must fit into one request. A changed key takes two updates, and a TRUNCATE any
  // number.
  const bool is_shareable =
      end_lsn_ && batch.end_lsn && std::ranges::none_of(batch.changes, &RowChange::is_truncate);
  if (is_shareable && batch.changes.empty()) {
    end_lsn_ = std::max(end_lsn_, batch.end_lsn);
    return true;
  }
  const bool has_capacity = condition_.wait_for(lock, timeout, [&] {
    return !batch_ ||
           (is_shareable && is_batch_shareable_ && !batch_->IsFull() &&
            2 * (batch_->changes.size() + batch.changes.size()) <= max_request_update_count_);
  });
  if (!has_capacity) return false;
  end_lsn_ = batch.end_lsn;
  is_batch_shareable_ = is_shareable;
  if (batch_) {
    for (RowChange& change : batch.changes) batch_->AddChange(std::move(change));
    batch_->end_lsn = batch.end_lsn;
  } else {
    batch_ = std::move(batch);
  }
  condition_.notify_all();
  return true;
}

void ChangeQueue::Fail(std::exception_ptr error) {
  const std::lock_guard lock(mutex_);
  error_ = std::move(error);
  condition_.notify_all();
}

ChangeBatch ChangeQueue::Pop(Duration timeout) {
  std::unique_lock lock(mutex_);
  if (!condition_.wait_for(lock, timeout, [&] { return batch_ || error_; })) {
    return {.end_lsn = end_lsn_};
  }
  if (!batch_) std::rethrow_exception(error_);
  condition_.notify_all();
  return *std::exchange(batch_, std::nullopt);
}

}  // namespace spantree::postgres
