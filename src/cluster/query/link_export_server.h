// Serves the link exports of the gateway on the same node.
#pragma once

#include "cluster/query/link_export.h"

namespace spantree {

class LinkExportServer {
 public:
  LinkExportServer(QueryContext& context, SlotClient& client)
      : context_(context), client_(client) {}

  // Both reply with an empty page if the next one is not complete within a second.
  void OpenExport(const Caller& caller, const wire::PinnedSnapshots& snapshots);
  void ContinueExport(const Caller& caller, const wire::ForestRequest::ExportCursor& cursor);
  // ContinueExport requires it.
  bool HasExport(uint64_t export_id) const { return exports_.contains(export_id); }

 private:
  struct OpenedExport {
    std::unique_ptr<LinkExport> links;
    MemoryReservation reservation;
    std::optional<Caller> waiting_caller;
    wire::ForestRequest::ExportCursor cursor;  // Of its request; the offset counts links.
    TimePoint use_time;
  };

  void SendPage(uint64_t export_id, bool may_be_empty);
  void ScheduleExpiry(uint64_t export_id);

  QueryContext& context_;
  SlotClient& client_;
  std::map<uint64_t, OpenedExport> exports_;
};

}  // namespace spantree
