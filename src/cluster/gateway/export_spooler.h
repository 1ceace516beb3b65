// Reads the pages of this gateway's exports, and lets an export outlast the nodes that hold its
// view or its slot snapshots.
//
// A page is normally fetched when the client asks for it. A holder that is stopping or has lost its
// replica calls for the remaining pages to be fetched at once (query/export_handover.h). They are
// then spooled: written to an unlinked file, from which the client gets them at its own rate.
//
// Invariants: an export has at most one fetch or disk task in progress. The files take at most half
// of the disk space that the log and the checkpoints do not need. Without disk space, an export
// continues to read from its holders.
#pragma once

#include "cluster/gateway/api.h"
#include "cluster/gateway/forest_router.h"

namespace spantree {

class ExportSpooler {
 public:
  ExportSpooler(ServiceContext& service, ForestRouter& router)
      : service_(service), router_(router) {}

  // Call it with the first page of each export. `reads_slots` is true for a link export.
  void AddExport(const ForestReply& first_page, bool reads_slots);
  // As Api::ContinueExport.
  void ReadPage(ExportCursor cursor, Callback<ForestReply> callback);
  // Starts to spool the exports that may read from `holder`. Returns false if there are none.
  bool SpoolExports(NodeId holder);

 private:
  struct Extent {
    uint64_t file_offset = 0;
    uint64_t byte_count = 0;
    uint64_t checksum = 0;
  };
  struct PageRequest {
    ExportCursor cursor;
    Callback<ForestReply> callback;
  };
  struct Export {
    NodeId node = 0;  // Of its cursors.
    bool reads_slots = false;
    // The first page that is not spooled and that the client may still ask for, also in a second
    // pass. Absent once the last page is spooled.
    std::optional<uint64_t> unspooled_offset;
    TimePoint use_time;
    bool is_spooling = false;
    bool is_busy = false;
    std::optional<PageRequest> request;
    std::map<uint64_t, Extent> extents;  // By ExportCursor::offset.
    std::shared_ptr<File> file;
    uint64_t file_bytes = 0;
  };

  // Starts the next fetch or disk task of the export, if there is one.
  void AdvanceExport(uint64_t export_id);
  // Marks the export as busy until the result is called. That calls `step` unless it has ended.
  template <class Value>
  Callback<Value> StartStep(uint64_t export_id, std::function<void(Export&, Result<Value>)> step);
  void FetchPage(ExportCursor cursor, Callback<ForestReply> callback);
  void FetchRequestedPage(uint64_t export_id);
  void SpoolNextPage(uint64_t export_id);
  void WritePage(uint64_t export_id, const wire::ExportReply& page);
  void ReadSpooledPage(uint64_t export_id);
  void CompleteRequest(uint64_t export_id, Result<ForestReply> page);
  void CancelAtHolder(uint64_t export_id);
  void EndExport(uint64_t export_id);
  void EndIdleExports();
  // The free disk space that the log and the checkpoints do not need.
  uint64_t GetSpareDiskBytes() const;
  bool HasDiskSpace() const;

  ServiceContext& service_;
  ForestRouter& router_;
  std::map<uint64_t, Export> exports_;  // By export id.
};

wire::ForestRequest EncodeExportCursor(ExportCursor cursor);

}  // namespace spantree
