// Answers the analyses that need only a view of the forest: paths, connecting subtrees, the
// heaviest links, and the subtrees behind links.
#pragma once

#include "cluster/query/subtree_server.h"

namespace spantree {

class TreeAnalysisServer {
 public:
  using SharedView = std::shared_ptr<const ForestView>;

  TreeAnalysisServer(QueryContext& context, ViewWaiter& views)
      : context_(context), subtree_server_(context, views) {}

  static bool CanAnswer(const wire::AnalysisRequest& request) {
    return request.has_path() || request.has_connecting_subtree() ||
           request.has_heaviest_link_limit() || request.has_subtrees();
  }
  // `view` must have its path index.
  void AnswerQuery(const Caller& caller, const SharedView& view, AnalysisQuery query);

 private:
  // Query is a PathQuery or a ConnectingSubtreeQuery.
  template <class Query>
  void AnswerPaths(const Caller& caller, const SharedView& view, const Query& query);
  std::shared_ptr<MemoryReservation> CreateReservation() const;
  // Holds `memory` until the answer is sent.
  void ComputeOnPathLane(const Caller& caller, bool is_short,
                         std::shared_ptr<MemoryReservation> memory,
                         std::function<Result<wire::ClusterMessage>()> compute_answer);

  QueryContext& context_;
  size_t short_path_count_ = 0;  // On Lane::kQuery.
  size_t long_path_count_ = 0;   // On Lane::kLongPath.
  SubtreeServer subtree_server_;
};

}  // namespace spantree
