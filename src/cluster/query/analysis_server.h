// Runs a forest replica's queries that need the slots. Requests of one kind wait in one queue, and
// share the next query of that kind, so a lookup never waits for a search.
#pragma once

#include <list>

#include "cluster/query/query_runner.h"
#include "io/memory_account.h"

namespace spantree {

class AnalysisServer {
 public:
  AnalysisServer(QueryContext& context, ViewWaiter& views, SlotClient& client)
      : context_(context), views_(views), client_(client) {}

  // `request` has an analysis that needs the slots.
  void HandleRequest(const Caller& caller, const wire::ForestRequest& request);
  // Replies with the snapshots from which a link export reads.
  void SelectLinks(const Caller& caller, const wire::ForestRequest& request);

 private:
  struct PendingRequest {
    Caller caller;
    AnalysisQuery query;
    Version min_version;
    uint64_t byte_count = 0;
    TimePoint deadline;  // For the start of its round.
    Duration round_timeout{};
    MemoryReservation memory;  // For its round.
  };
  using RequestList = std::list<PendingRequest>;
  struct RequestQueue {
    RequestList waiting_requests;
    std::unique_ptr<QueryRunner> runner;
  };

  void StartRound(RequestQueue& queue);
  // Returns the refusal of a request that is next in its queue.
  std::optional<Error> AdmitRequest(PendingRequest& request, size_t pending_count);
  void SendResults(const std::shared_ptr<SnapshotQuery>& query,
                   const std::shared_ptr<const RequestList>& requests);
  Error MakeOverloadError(size_t pending_count) const;

  QueryContext& context_;
  ViewWaiter& views_;
  SlotClient& client_;
  // By the type of the request, and by needs_tolerance.
  std::map<std::pair<wire::AnalysisRequest::QueryCase, bool>, RequestQueue> queues_;
  std::list<std::unique_ptr<QueryRunner>> selection_runners_;
};

}  // namespace spantree
