// Reads the pages of link exports from slot snapshots, for the gateway of the same node. It reads
// ahead by one page from each of a bounded number of slots, and continues a slot on another
// replica's snapshot after a failure.
#pragma once

#include <list>

#include "cluster/query/link_selection_query.h"
#include "cluster/query/slot_call.h"

namespace spantree {

// Several renewals may be lost within it.
inline constexpr Duration kLinkExportLease = std::chrono::seconds(30);

// Destroying it releases the snapshots.
class LinkExport {
 public:
  // `on_progress` runs when a page has arrived or the export has failed. It may destroy the export.
  LinkExport(QueryContext& context, SlotClient& client, const wire::PinnedSnapshots& snapshots,
             Task on_progress);
  ~LinkExport() { RenewSnapshots(Duration(0), /*relay_rank=*/0); }

  Version version() const { return version_; }
  // The most memory that its pages take.
  uint64_t GetMaxBytes() const;
  bool IsFinished() const { return readers_.empty(); }
  // Returns at most one page of the links that have arrived, and requests further ones.
  Result<std::string> TakeLinks();

 private:
  struct SlotReader {
    Slot slot;
    std::vector<wire::SlotReply::Replica> replicas;  // The one that answered last is first.
    LinkPageRequest next_page;
    std::unique_ptr<SlotCall> call;
    std::optional<std::string> links;  // A page that has not been taken.
  };

  void RequestPages();
  void RequestPage(SlotReader& reader);
  void HandlePage(SlotReader& reader, Result<SlotCallResult> result);
  void RenewSnapshots(Duration lease, size_t relay_rank);
  void ScheduleRenewal(size_t renewal_count);

  QueryContext& context_;
  SlotClient& client_;
  const uint64_t snapshot_id_;
  const Version version_;
  const size_t page_bytes_ = context_.node.options.links_per_export_page * sizeof(Link);
  const Task on_progress_;
  std::list<SlotReader> readers_;  // Of the unfinished slots.
  std::optional<Error> error_;
  Lifetime lifetime_;
};

class LinkExportServer {
 public:
  LinkExportServer(QueryContext& context, SlotClient& client)
      : context_(context), client_(client) {}

  // The reply is a page without links.
  void OpenExport(const Caller& caller, const wire::PinnedSnapshots& snapshots);
  bool HasExport(uint64_t export_id) const { return exports_.contains(export_id); }
  // Requires HasExport. The page is empty if no link arrives within a second.
  void ContinueExport(const Caller& caller, const wire::ForestRequest::ExportCursor& cursor);

 private:
  struct OpenedExport {
    std::unique_ptr<LinkExport> links;
    uint64_t page_count = 0;
    std::optional<Caller> waiting_caller;
    TimePoint use_time;
  };

  void SendPage(uint64_t export_id, bool may_be_empty);
  void ScheduleExpiry(uint64_t export_id);

  QueryContext& context_;
  SlotClient& client_;
  std::map<uint64_t, OpenedExport> exports_;
};

}  // namespace spantree
