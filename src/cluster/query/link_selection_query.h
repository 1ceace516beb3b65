// The start of a link export: it brings snapshots of all slot replicas to one version, and tells
// them which links to list. LinkExportServer then reads them page by page.
#pragma once

#include "cluster/query/snapshot_query.h"

namespace spantree {

// Pages are in LinkKey order, so any replica's snapshot can continue after another's page.
struct LinkPageRequest {
  LinkKey last_key{Cost::FromKey(INT64_MIN), {}};  // Of the previous page, or below every link.
  uint64_t first_hash = 0;  // An overlapping slot lists the links with a lower GetSlotHash.
  uint64_t max_link_count = 0;
};

// Its shared input is a wire::LinkSelection.
extern const SlotFunction kSelectLinksFunction;  // NOLINT(readability-identifier-naming)
// Its input is a LinkPageRequest, and its output an array of Link. Only the last page is not full.
extern const SlotFunction kReadLinkPageFunction;  // NOLINT(readability-identifier-naming)

class LinkSelectionQuery : public SnapshotSteps {
 public:
  explicit LinkSelectionQuery(const wire::LinkSelection& selection)
      : selection_(selection.SerializeAsString()) {}

  std::optional<SlotTask> StartQuery(const SnapshotContext& context) override {
    return context.CreateTaskForAllSlots(kSelectLinksFunction, selection_);
  }
  std::optional<SlotTask> ContinueQuery(const SnapshotContext& /*context*/,
                                        std::string_view /*output*/) override {
    return std::nullopt;
  }

 private:
  const std::string selection_;
};

}  // namespace spantree
