// Answers SubtreesQuery, one at a time on Lane::kSubtree.
//
// The first request indexes the forest's layers. For a minute after each request that index
// follows the published view, so the next request finds little left to index. It is freed after
// that, or once the node is full.
#pragma once

#include <deque>

#include "cluster/query/query_context.h"
#include "cluster/query/view_waiter.h"
#include "forest/subtree_sums.h"

namespace spantree {

class SubtreeServer {
 public:
  using SharedView = std::shared_ptr<const ForestView>;

  SubtreeServer(QueryContext& context, ViewWaiter& views) : context_(context), views_(views) {}

  // `view` must have its path index.
  void AnswerQuery(const Caller& caller, const SharedView& view, SubtreesQuery query);

 private:
  struct PendingRequest {
    Caller caller;
    SharedView view;
    SubtreesQuery query;
    TimePoint deadline;  // For the start of its computation.
  };
  using Computation = std::function<void(SubtreeCalculator&)>;

  void AnswerNextRequest();
  // Unless it returns an error, it runs `computation` on the lane, and then `on_finished`.
  std::optional<Error> StartComputation(const ForestView& view, Computation computation,
                                        Task on_finished);
  void ScheduleIndexUpdate();
  void ReleaseIndexes();
  void RefuseAsOverloaded(const Caller& caller);

  QueryContext& context_;
  ViewWaiter& views_;
  std::deque<PendingRequest> waiting_requests_;
  bool is_computing_ = false;  // The lane then has the only access to calculator_.
  std::shared_ptr<SubtreeCalculator> calculator_ = std::make_shared<SubtreeCalculator>();
  MemoryReservation memory_{context_.runtime.GetMemoryAccount(), MemoryUse::kQuery};
  std::optional<TimePoint> last_request_time_;  // Set while index updates are scheduled.
};

}  // namespace spantree
