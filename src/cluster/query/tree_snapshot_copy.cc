#include "cluster/query/tree_snapshot_copy.h"

#include "forest/epoch.h"
#include "forest/forest.h"
#include "graph/array_codec.h"
#include "graph/thread_priority.h"
#include "io/logging.h"
#include "io/struct_codec.h"

namespace spantree {
namespace {

constexpr uint64_t kPeakBytesPerLink = 130;
// A larger difference would save little memory, and its epoch could take more than a full copy.
constexpr uint64_t kMinLinksPerChange = 8;

// Leaves the compute threads to the epochs.
template <class Work>
auto RunOnOneThread(Work work) {
  static const std::atomic<size_t> thread_limit = 1;
  const auto* previous_limit = std::exchange(GetSharedThreadLimit(), &thread_limit);
  auto result = work();
  GetSharedThreadLimit() = previous_limit;
  return result;
}

// The new tree is the only spanning forest of its own links, so no other link is a candidate.
std::shared_ptr<const ForestView> ApplyTreeDiff(const std::shared_ptr<const ForestView>& view,
                                                const TreeDiffPart& diff, Version version) {
  std::vector<Update> updates;
  updates.reserve(diff.CountLinks());
  for (const Link& link : diff.left) updates.push_back(Update::MakeDelete(link.id));
  for (const Link& link : diff.entered) updates.push_back(Update::MakePut(link));
  std::vector<Link> changed_links = diff.entered;  // As SearchResult::changed_links.
  for (size_t index = 0; index < diff.repriced.size(); ++index) {
    const Link& link = diff.repriced[index];
    updates.push_back(Update::MakeReprice(link.id, link.cost));
    if (GetKey(link) < GetKey(diff.repriced_at_old_costs[index])) changed_links.push_back(link);
  }
  const EpochCuts cuts = FindCuts(*view, updates);
  Candidates candidates;
  ClassifyLinks(*view, cuts, changed_links, candidates);
  Forest forest(view);
  forest.ApplyDelta(PlanDelta(*view, cuts, std::move(candidates)), version);
  return forest.GetView()->CreateReservedView();
}

}  // namespace

TreeSnapshotCopy::TreeSnapshotCopy(QueryContext& context, NodeId source, Version version,
                                   std::shared_ptr<const ForestView> base_view,
                                   Callback<std::shared_ptr<const ForestView>> callback)
    : context_(context),
      source_(source),
      version_(version),
      base_view_(std::move(base_view)),
      callback_(std::move(callback)) {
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
  if (base_view_ && cursor_.export_id() == 0)
    request.mutable_export_cursor()->set_diff_from_version(base_view_->GetVersion().value);
  return message;
}

void TreeSnapshotCopy::RequestPage() {
  context_.rpc.Call({source_, ServiceKind::kQuery}, MakeRequest(),
                    context_.node.options.timeouts.GetExportPageTimeout(),
                    lifetime_.Guard([this](Result<wire::Message> reply) {
                      if (!reply && base_view_ && reply.error().code == wire::SNAPSHOT_EXPIRED)
                        return RestartWithoutBase();
                      if (!reply) return Complete(reply.error());
                      if (base_view_) return AddDiffPage(reply->cluster().export_reply());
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

void TreeSnapshotCopy::AddDiffPage(const wire::ExportReply& page) {
  cursor_ = page.next();
  const wire::ExportReply::Diff& diff = page.diff();
  const TreeSummary summary = DecodeStruct<TreeDiffHeader>(diff.header()).after;
  // The epoch may rebuild the base.
  if (auto error = reservation_->TryResize(summary.link_count * kPeakBytesPerLink))
    return Complete(std::move(*error));
  const auto append_links = [](const std::string& encoded, std::vector<Link>& links) {
    std::ranges::copy(DecodeArray<Link>(encoded), std::back_inserter(links));
  };
  append_links(diff.entered(), diff_.entered);
  append_links(diff.left(), diff_.left);
  append_links(diff.repriced(), diff_.repriced);
  append_links(diff.repriced_at_old_costs(), diff_.repriced_at_old_costs);
  if (diff_.CountLinks() * kMinLinksPerChange > summary.link_count) return RestartWithoutBase();
  page.has_next() ? RequestPage() : ApplyDiff(summary);
}

void TreeSnapshotCopy::ApplyDiff(const TreeSummary& expected_summary) {
  context_.ComputeOnLane(
      Lane::kTreeSnapshot,
      [base_view = base_view_, diff = std::move(diff_), reservation = reservation_,
       version = version_]() mutable {
        const auto held_reservation = std::move(reservation);
        return RunOnOneThread(
            [&] { return ApplyTreeDiff(std::exchange(base_view, nullptr), diff, version); });
      },
      lifetime_.Guard([this, expected_summary](std::shared_ptr<const ForestView> view) {
        if (view->GetSummary() == expected_summary) {
          reservation_.reset();
          return Complete(std::move(view));
        }
        LogWarning(context_.runtime,
                   "the difference to the snapshot at version {} has given another summary",
                   version_);
        RestartWithoutBase();
      }));
}

void TreeSnapshotCopy::RestartWithoutBase() {
  CancelExport();
  cursor_.Clear();
  diff_ = {};
  // This may be the last reference, and the destruction may take long.
  context_.runtime.RunInBackground(
      Lane::kExport, [view = std::move(base_view_)]() mutable { view.reset(); }, [] {});
  RequestPage();
}

void TreeSnapshotCopy::Complete(Result<std::shared_ptr<const ForestView>> result) {
  CancelExport();
  std::exchange(callback_, nullptr)(std::move(result));
}

}  // namespace spantree
