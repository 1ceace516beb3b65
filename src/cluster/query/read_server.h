// Answers the queries, exports and watches that gateways send to a forest replica, from what that
// replica has published.
#pragma once

#include "cluster/query/analysis_server.h"

namespace spantree {

class ForestReadServer {
 public:
  ForestReadServer(QueryContext& context, ViewWaiter& views, SlotClient& client)
      : context_(context), views_(views), analysis_server_(context, views, client) {}

  void HandleRequest(const Caller& caller, wire::ForestRequest request);

 private:
  using SharedView = std::shared_ptr<const ForestView>;

  struct PinnedExport {
    SharedView view;
    TimePoint use_time;
  };

  void AnswerRequest(const Caller& caller, wire::ForestRequest request);
  // Returns the replica, or the reason why it cannot answer `request` now. For a read of a
  // snapshot, which needs neither the slots nor the history, it has only that view.
  Result<PublishedReplica> CheckReplica(const wire::ForestRequest& request) const;
  Result<SharedView> GetSnapshot(Version version) const;
  void AnswerQueries(const Caller& caller, const SharedView& view, wire::ForestRequest request);
  void AnswerPath(const Caller& caller, const SharedView& view, const PathQuery& query);
  void SendChanges(const Caller& caller, const PublishedReplica& replica, Version from_version);
  void SendExportPage(const Caller& caller, const SharedView& view,
                      const wire::ForestRequest::ExportCursor& cursor);
  void ContinueExport(const Caller& caller, const wire::ForestRequest::ExportCursor& cursor);
  // Returns the id of the new export.
  Result<uint64_t> PinExport(const SharedView& view);
  void EvictLongestIdleExport();
  void ScheduleExportExpiry();
  Error MakeOverloadError(std::string_view load) const;

  QueryContext& context_;
  ViewWaiter& views_;
  AnalysisServer analysis_server_;
  uint64_t waiting_bytes_ = 0;
  uint64_t pending_query_bytes_ = 0;  // On the query lane.
  size_t short_path_count_ = 0;       // On Lane::kQuery.
  size_t long_path_count_ = 0;        // On Lane::kLongPath.
  std::map<uint64_t, PinnedExport> exports_;
  bool is_expiry_scheduled_ = false;
};

}  // namespace spantree
