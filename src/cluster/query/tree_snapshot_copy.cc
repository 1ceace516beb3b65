#include "cluster/query/tree_snapshot_copy.h"

#include "forest/forest.h"
#include "graph/array_codec.h"
#include "graph/thread_priority.h"

namespace spantree {
namespace {

constexpr uint64_t kPeakBytesPerLink = 130;

// Leaves the compute threads to the epochs.
template <class Work>
auto RunOnOneThread(Work work) {
  static const std::atomic<size_t> thread_limit = 1;
  const auto* previous_limit = std::exchange(GetSharedThreadLimit(), &thread_limit);
  auto result = work();
  GetSharedThreadLimit() = previous_limit;
  return result;
}

}  // namespace

TreeSnapshotCopy::TreeSnapshotCopy(QueryContext& context, NodeId source, Version version,
                                   Callback<std::shared_ptr<const ForestView>> callback)
    : context_(context), source_(source), version_(version), callback_(std::move(callback)) {
  RequestPage();
}

void TreeSnapshotCopy::CancelExport() {
  if (cursor_.export_id() == 0) return;
  cursor_.set_cancels(true);
  context_.rpc.Call({source_, ServiceKind::kQuery}, MakeRequest(),
                    context_.node.options.timeouts.call_timeout,
                    [](const Result<wire::Message>&) {});
}

wire::Message TreeSnapshotCopy::MakeRequest() const {
  wire::Message message;
  wire::ForestRequest& request = *message.mutable_cluster()->mutable_forest_request();
  request.set_min_version(version_.value);
  request.set_is_at_snapshot(true);
  *request.mutable_export_cursor() = cursor_;
  return message;
}

void TreeSnapshotCopy::RequestPage() {
  context_.rpc.Call({source_, ServiceKind::kQuery}, MakeRequest(),
                    context_.node.options.timeouts.GetExportPageTimeout(),
                    lifetime_.Guard([this](Result<wire::Message> reply) {
                      if (!reply) return Complete(reply.error());
                      AddPage(std::move(*reply->mutable_cluster()->mutable_export_reply()));
                    }));
}

void TreeSnapshotCopy::AddPage(wire::ExportReply page) {
  const bool is_first_page = cursor_.export_id() == 0;
  const bool is_last_page = !page.has_next();
  cursor_ = page.next();
  if (auto error = reservation_->TryResize(page.link_count() * kPeakBytesPerLink))
    return Complete(std::move(*error));
  context_.ComputeOnLane(
      Lane::kTreeSnapshot,
      [kruskal = kruskal_, is_first_page, page = std::move(page)] {
        return RunOnOneThread([&] {
          if (is_first_page) {
            kruskal->ReserveSites(page.link_count());
            kruskal->ReserveBatch(page.link_count());
          }
          kruskal->AddLinks(DecodeArray<Link>(page.links()));
          return std::monostate();
        });
      },
      lifetime_.Guard(
          [this, is_last_page](std::monostate) { is_last_page ? BuildView() : RequestPage(); }));
}

void TreeSnapshotCopy::BuildView() {
  context_.ComputeOnLane(
      Lane::kTreeSnapshot,
      [kruskal = std::move(kruskal_), reservation = std::move(reservation_),
       version = version_]() mutable {
        // The build takes its memory also if this object is destroyed meanwhile.
        const auto held_reservation = std::move(reservation);
        return RunOnOneThread([&] {
          // All link ids are distinct, so no link is replaced.
          kruskal->MergeBatch(StreamingKruskal::ReplacedLinks::kSelect);
          IndexedForest links = std::exchange(kruskal, nullptr)->TakeForest();
          // No read of a snapshot uses its epoch.
          return Forest::BuildFromIndexes(std::move(links), Epoch(0), version)->GetView();
        });
      },
      lifetime_.Guard(
          [this](std::shared_ptr<const ForestView> view) { Complete(std::move(view)); }));
}

void TreeSnapshotCopy::Complete(Result<std::shared_ptr<const ForestView>> result) {
  CancelExport();
  std::exchange(callback_, nullptr)(std::move(result));
}

}  // namespace spantree
