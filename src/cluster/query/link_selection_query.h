// The start of a link export: it brings snapshots of all slot replicas to one version, and tells
// them which links to list. LinkExport then reads them page by page.
#pragma once

#include "cluster/query/snapshot_query.h"

namespace spantree {

inline constexpr LinkKey kKeyBelowAllLinks{Cost::FromKey(INT64_MIN), {}};

// Pages are in LinkKey order, so any replica's snapshot can continue after another's page.
struct LinkPageRequest {
  LinkKey last_key = kKeyBelowAllLinks;  // Of the previous page.
  uint64_t max_link_count = 0;
};

struct SlotLinkCount {
  uint64_t slot = 0;  // Slot::value.
  uint64_t link_count = 0;
};

// Its shared input is a wire::LinkSelection.
extern const SlotFunction kSelectLinksFunction;  // NOLINT(readability-identifier-naming)
// Its output is one SlotLinkCount.
extern const SlotFunction kCountLinksFunction;  // NOLINT(readability-identifier-naming)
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
