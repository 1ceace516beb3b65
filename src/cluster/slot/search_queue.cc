#include "cluster/slot/search_queue.h"

#include <algorithm>

namespace spantree {

void SearchQueue::AddSearch(Slot slot, const wire::AttemptId& attempt, BackgroundJob job) {
  if (!searches_.empty()) {
    const auto waiting =
        std::ranges::find(searches_.begin() + 1, searches_.end(), slot, &Search::slot);
    if (waiting != searches_.end()) searches_.erase(waiting);
  }
  searches_.push_back({slot, attempt, std::move(job)});
  if (searches_.size() == 1) StartFirstSearch();
}

const wire::AttemptId* SearchQueue::FindAttempt(Slot slot) const {
  const auto search = std::ranges::find(searches_.rbegin(), searches_.rend(), slot, &Search::slot);
  return search == searches_.rend() ? nullptr : &search->attempt;
}

void SearchQueue::StartFirstSearch() {
  runtime_.RunInBackground(Lane::kEpoch, std::exchange(searches_.front().job.run, nullptr),
                           lifetime_.Guard([this] {
                             searches_.front().job.finish();
                             searches_.pop_front();
                             if (!searches_.empty()) StartFirstSearch();
                           }));
}

}  // namespace spantree
