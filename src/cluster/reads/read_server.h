// Answers the queries, exports and watches that gateways send to a forest replica.
#pragma once

#include <map>
#include <memory>

#include "cluster/member/published_view.h"
#include "cluster/reads/analysis_server.h"

namespace spantree {

class ForestReadServer {
 public:
  ForestReadServer(Member& member, const ForestReplica& replica,
                   const PublishedView& published_view)
      : member_(member),
        replica_(replica),
        published_view_(published_view),
        analysis_server_(member, replica) {}

  AnalysisServer& analysis_server() { return analysis_server_; }

  void HandleRequest(const Caller& caller, wire::ForestRequest request);
  // Answers the waiting reads that the replica has reached.
  void HandleProgress();
  // Ends the exports that keep a superseded base of the forest in memory.
  void ExpireSupersededExports();

 private:
  struct WaitingRead {
    Caller caller;
    wire::ForestRequest request;
    TimePoint deadline;
  };
  struct PinnedExport {
    std::shared_ptr<const ForestView> view;
    TimePoint use_time;
  };

  void AnswerRequest(const Caller& caller, const wire::ForestRequest& request);
  void AnswerQueriesInBackground(const Caller& caller, const std::string& queries);
  void SendAnswer(const Caller& caller, Result<wire::ClusterMessage> answer);
  // Returns the reason why the replica cannot answer `request` now.
  std::optional<Error> CheckReplica(const wire::ForestRequest& request) const;
  Result<wire::ClusterMessage> GetExportPage(const wire::ForestRequest::ExportCursor& cursor);
  Result<wire::ClusterMessage> GetChanges(Version from_version) const;
  void ScheduleExpiry();
  void ExpireExports();
  void EvictLongestIdleExport();

  Member& member_;
  const ForestReplica& replica_;
  const PublishedView& published_view_;
  AnalysisServer analysis_server_;
  std::multimap<Version, WaitingRead> waiting_reads_;  // By min_version.
  uint64_t waiting_bytes_ = 0;
  uint64_t pending_query_bytes_ = 0;  // On the query lane.
  std::map<uint64_t, PinnedExport> exports_;
  bool is_expiry_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace spantree
