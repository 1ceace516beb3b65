// Reads the links of one export from slot snapshots. It reads ahead by one page from each of a
// bounded number of slots, and continues a slot on another replica's snapshot after a failure.
//
// It takes the slots' pages in turn, whichever arrives first. So a second pass has the same pages,
// which an HTTP/1.0 response needs for its Content-Length.
#pragma once

#include <deque>

#include "cluster/query/link_selection_query.h"
#include "cluster/query/slot_call.h"

namespace spantree {

// Several renewals may be lost within it.
inline constexpr Duration kLinkExportLease = std::chrono::seconds(30);

// Destroying it releases the snapshots.
class LinkExport {
 public:
  // `on_progress` runs when a reply has arrived or the export has failed. It may destroy the
  // export.
  LinkExport(QueryContext& context, SlotClient& client, const wire::PinnedSnapshots& snapshots,
             Task on_progress);
  ~LinkExport() { RenewSnapshots(Duration(0), /*relay_rank=*/0); }

  Version version() const { return version_; }
  // Absent until the slots have counted their links.
  std::optional<uint64_t> link_count() const { return link_count_; }
  // The most memory that its pages take.
  uint64_t GetMaxBytes() const { return (active_slot_count_ + 2) * page_bytes_; }
  // Returns the page that follows the first `offset` links, or nothing until that has arrived. Only
  // the last page is not full. An `offset` before the end of the previous page starts a new pass.
  Result<std::string> TakePage(uint64_t offset);

 private:
  struct SlotReader {
    std::vector<wire::SlotReply::Replica> replicas;  // The one that answered last is first.
    LinkKey last_key = kKeyBelowAllLinks;
    std::unique_ptr<SlotCall> call;
    std::optional<std::string> links;  // A page that has not been taken.
  };

  void StartPass();
  // Returns false if the page of the slot whose turn it is has not arrived.
  bool BufferSlotPage();
  void RequestPages();
  void HandlePage(SlotReader& reader, Result<SlotCallResult> result);
  void HandleLinkCounts(Result<SlotCallResult> result);
  std::unique_ptr<SlotCall> CallSlots(const SlotFunction& function, std::vector<Slot> slots,
                                      std::string_view input, Callback<SlotCallResult> callback);
  void RenewSnapshots(Duration lease, size_t relay_rank);
  void ScheduleRenewal(size_t renewal_count);

  QueryContext& context_;
  SlotClient& client_;
  const uint64_t snapshot_id_;
  const Version version_;
  const size_t page_bytes_ = context_.node.options.links_per_export_page * sizeof(Link);
  const Task on_progress_;
  std::map<Slot, SlotReader> readers_;
  size_t active_slot_count_ = 0;
  std::deque<Slot> unfinished_slots_;  // In the order of their turns.
  std::string buffer_;                 // The links that follow the first `buffer_offset_`.
  uint64_t buffer_offset_ = 0;
  std::unique_ptr<SlotCall> count_call_;
  std::optional<uint64_t> link_count_;
  std::optional<Error> error_;
  bool has_sent_links_ = false;
  Lifetime lifetime_;
};

}  // namespace spantree
