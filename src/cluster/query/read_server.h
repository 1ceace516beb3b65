// Answers the queries, exports and watches that gateways send to a forest replica, from what that
// replica has published.
#pragma once

#include "cluster/query/analysis_server.h"
#include "cluster/query/export_handover.h"
#include "cluster/query/tree_analysis_server.h"
#include "forest/site_components.h"

namespace spantree {

class ForestReadServer {
 public:
  ForestReadServer(QueryContext& context, ViewWaiter& views, SlotClient& client,
                   ExportHandover& handover)
      : context_(context),
        views_(views),
        handover_(handover),
        analysis_server_(context, views, client) {}

  void HandleRequest(const Caller& caller, wire::ForestRequest request);
  // See ExportHandover::IsAwaited.
  bool HasAwaitedExport() const;

 private:
  using SharedView = std::shared_ptr<const ForestView>;

  struct ExportSource {
    SharedView view;
    std::shared_ptr<SiteComponents> components;  // Used on Lane::kExport. Null for links.
    std::shared_ptr<MemoryReservation> memory;   // Of `components`.
    SharedView old_view;  // If set, the difference from it replaces the links.
  };
  struct PinnedExport {
    ExportSource source;
    TimePoint use_time;
    std::optional<NodeId> gateway;  // Absent for the copy of a tree snapshot.
  };

  void AnswerRequest(const Caller& caller, wire::ForestRequest request);
  // Returns the replica, or the reason why it cannot answer `request` now. For a read of a
  // snapshot, which needs neither the slots nor the history, it has only that view.
  Result<PublishedReplica> CheckReplica(const wire::ForestRequest& request) const;
  Result<SharedView> GetSnapshot(Version version) const;
  void AnswerQueries(const Caller& caller, const SharedView& view, wire::ForestRequest request);
  void SendChanges(const Caller& caller, const PublishedReplica& replica, Version from_version);
  void StartExport(const Caller& caller, const SharedView& view,
                   const wire::ForestRequest::ExportCursor& cursor);
  void SendExportPage(const Caller& caller, const ExportSource& source,
                      const wire::ForestRequest::ExportCursor& cursor);
  void ContinueExport(const Caller& caller, const wire::ForestRequest::ExportCursor& cursor);
  // Returns the id of the new export.
  Result<uint64_t> PinExport(Address reader, const ExportSource& source);
  void EvictLongestIdleExport();
  void ScheduleExportExpiry();
  void EndOutdatedExports();

  QueryContext& context_;
  ViewWaiter& views_;
  ExportHandover& handover_;
  AnalysisServer analysis_server_;
  TreeAnalysisServer tree_analysis_server_{context_, views_};
  uint64_t waiting_bytes_ = 0;
  uint64_t pending_query_bytes_ = 0;  // On the query lane.
  std::map<uint64_t, PinnedExport> exports_;
  bool is_expiry_scheduled_ = false;
};

}  // namespace spantree
