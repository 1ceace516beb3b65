// Answers a forest replica's analysis queries. Paths run on two lanes. The other queries wait
// in one queue and share slot queries, of which one is active at a time.
#pragma once

#include <list>

#include "cluster/reads/slot_query_round.h"

namespace spantree {

class AnalysisServer {
 public:
  AnalysisServer(Member& member, const ForestReplica& replica)
      : member_(member), replica_(replica) {}

  // The replica must have reached the query's min_version and, for no-ops, its last version.
  void HandleRequest(const Caller& caller, const wire::AnalysisRequest& request);
  void HandleCellResult(const wire::SlotQueryResult& result);
  void HandleProgress();

 private:
  struct PendingQuery {
    Caller caller;
    AnalysisQuery query;
    TimePoint deadline;  // For the start of its round.
  };

  void AnswerPath(const Caller& caller, const PathQuery& query);
  void StartRound();
  // Moves the first waiting query, and those that can share its slot query, to `round_queries_`.
  wire::SlotQuery TakeLinksQueries();
  wire::SlotQuery TakeNoOpsQueries();
  void FinishRound(const Result<SlotQueryOutcome>& outcome);
  void AnswerLinksQueries(const SlotQueryOutcome& outcome);
  void AnswerNoOpsQueries(const SlotQueryOutcome& outcome);
  void SendResult(const Caller& caller, const AnalysisResult& result);
  void RefuseAsOverloaded(const Caller& caller);

  Member& member_;
  const ForestReplica& replica_;
  size_t short_path_count_ = 0;  // On Lane::kQuery.
  size_t long_path_count_ = 0;   // On Lane::kLongPath.
  std::list<PendingQuery> waiting_queries_;
  std::list<PendingQuery> round_queries_;
  std::unique_ptr<SlotQueryRound> round_;
  bool is_pausing_ = false;
  std::set<Slot> late_slots_;  // Hedged from the start of the next round.
  Lifetime lifetime_;
};

}  // namespace spantree
