// Answers the analyses that need only a view of the forest: paths, connecting subtrees, the
// heaviest links, and the subtrees behind links.
#pragma once

#include <deque>

#include "cluster/query/query_context.h"
#include "forest/subtree_sums.h"

namespace spantree {

class TreeAnalysisServer {
 public:
  using SharedView = std::shared_ptr<const ForestView>;

  explicit TreeAnalysisServer(QueryContext& context) : context_(context) {}

  static bool CanAnswer(const wire::AnalysisRequest& request) {
    return request.has_path() || request.has_connecting_subtree() ||
           request.has_heaviest_link_limit() || request.has_subtrees();
  }
  // `view` must have its path index.
  void AnswerQuery(const Caller& caller, const SharedView& view, AnalysisQuery query);

 private:
  struct PendingSubtrees {
    Caller caller;
    SharedView view;
    SubtreesQuery query;
    TimePoint deadline;  // For the start of its computation.
  };

  // Query is a PathQuery or a ConnectingSubtreeQuery.
  template <class Query>
  void AnswerPaths(const Caller& caller, const SharedView& view, const Query& query);
  void ComputeOnPathLane(const Caller& caller, bool is_short, uint64_t max_link_count,
                         std::function<Result<wire::ClusterMessage>()> compute_answer);
  void EnqueueSubtrees(PendingSubtrees request);
  void ComputeNextSubtrees();
  void ScheduleCacheExpiry();
  void RefuseAsOverloaded(const Caller& caller, std::string_view load);

  QueryContext& context_;
  size_t short_path_count_ = 0;  // On Lane::kQuery.
  size_t long_path_count_ = 0;   // On Lane::kLongPath.
  std::deque<PendingSubtrees> waiting_subtrees_;
  bool is_computing_subtrees_ = false;
  std::shared_ptr<SubtreeCalculator> calculator_;  // Used on Lane::kSubtree. Null while idle.
  MemoryReservation calculator_memory_{context_.runtime.GetMemoryAccount(), MemoryUse::kRead};
  TimePoint calculator_use_time_;
};

}  // namespace spantree
