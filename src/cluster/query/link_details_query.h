// Answers LinksQuery requests. Those that share one query also share one search of the slots.
#pragma once

#include "cluster/query/snapshot_query.h"
#include "forest/link_analysis.h"

namespace spantree {

// Their input is a wire::LinkLookup, and their output a wire::FoundLinks. The shared input of the
// second has the fragments.
extern const SlotFunction kFindLinksFunction;         // NOLINT(readability-identifier-naming)
extern const SlotFunction kFindReplacementsFunction;  // NOLINT(readability-identifier-naming)

class LinkDetailsQuery : public SnapshotQuery {
 public:
  explicit LinkDetailsQuery(const LinksQuery& request) : link_ids_(request.link_ids) {
    if (request.needs_tolerance) tolerance_link_ids_ = link_ids_;
  }

  bool AddRequest(const AnalysisQuery& request) override;
  std::optional<SlotTask> StartQuery(const SnapshotContext& context) override;
  std::optional<SlotTask> ContinueQuery(const SnapshotContext& context,
                                        std::string_view output) override;
  Result<AnalysisResult> GetResult(const AnalysisQuery& request) override;
  bool IsSmall() const override { return link_ids_.size() <= kMaxSmallLinkCount; }

 private:
  static constexpr size_t kMaxSmallLinkCount = 32;

  std::vector<LinkId> link_ids_;
  std::vector<LinkId> tolerance_link_ids_;
  std::optional<LinkAnalysis> analysis_;
  boost::unordered_flat_map<LinkId, LinkDetails> details_;
};

}  // namespace spantree
