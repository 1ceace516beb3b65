// The searches of a node's secondary replicas. They run one at a time beside the shard service's
// thread, because a hedge that occupied that thread would delay the node's primary, whose slot
// would then be hedged too (journal/search-holes-and-hedges.md).
#pragma once

#include <deque>

#include "graph/background.h"
#include "graph/slot.h"
#include "io/lifetime.h"
#include "io/runtime.h"

namespace spantree {

class SearchQueue {
 public:
  explicit SearchQueue(Runtime& runtime) : runtime_(runtime) {}

  // Replaces a search of `slot` that has not started.
  void AddSearch(Slot slot, const wire::AttemptId& attempt, BackgroundJob job);
  bool IsEmpty() const { return searches_.empty(); }
  // Returns the attempt of the last unfinished search of `slot`, or null.
  const wire::AttemptId* FindAttempt(Slot slot) const;

 private:
  struct Search {
    Slot slot;
    wire::AttemptId attempt;
    BackgroundJob job;
  };

  void StartFirstSearch();

  Runtime& runtime_;
  std::deque<Search> searches_;  // The first is running.
  Lifetime lifetime_;
};

}  // namespace spantree
