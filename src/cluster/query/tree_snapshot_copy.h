// Copies the view of a tree snapshot from another forest replica: it exports the links, and builds
// their canonical tour on one thread of low priority. If the tree differs little from that of a
// base snapshot, it applies their difference instead, so that the two share memory as at the
// source.
#pragma once

#include "cluster/query/query_context.h"
#include "forest/forest_view.h"
#include "forest/streaming_kruskal.h"
#include "graph/tree_snapshot.h"
#include "io/lifetime.h"
#include "io/memory_account.h"

namespace spantree {

class TreeSnapshotCopy {
 public:
  // `base_view` is null, or that of a snapshot before `version`. `callback` may destroy this
  // object, and does not run after its destruction.
  TreeSnapshotCopy(QueryContext& context, NodeId source, Version version,
                   std::shared_ptr<const ForestView> base_view,
                   Callback<std::shared_ptr<const ForestView>> callback);

  Version version() const { return version_; }
  // Frees the capacity at the source, before a destruction that precedes the callback.
  void CancelExport();

 private:
  void RequestPage();
  void AddPage(wire::ExportReply page);
  void BuildView();
  void AddDiffPage(const wire::ExportReply& page);
  void ApplyDiff(const TreeSummary& expected_summary);
  void RestartWithoutBase();
  void Complete(Result<std::shared_ptr<const ForestView>> result);
  wire::Message MakeRequest() const;

  QueryContext& context_;
  const NodeId source_;
  const Version version_;
  std::shared_ptr<const ForestView> base_view_;
  TreeDiffPart diff_;  // From `base_view_` to `version_`.
  std::shared_ptr<MemoryReservation> reservation_ = std::make_shared<MemoryReservation>(
      context_.runtime.GetMemoryAccount(), MemoryUse::kSnapshot);
  Callback<std::shared_ptr<const ForestView>> callback_;
  wire::ForestRequest::ExportCursor cursor_;  // Of the next page.
  // Used on the lane only.
  std::shared_ptr<StreamingKruskal> kruskal_ = std::make_shared<StreamingKruskal>();
  Lifetime lifetime_;
};

}  // namespace spantree
