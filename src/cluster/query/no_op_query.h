// Answers NoOpsQuery requests. Slots record no-ops by index (slot/no_op_log.h); only a forest's
// history knows their versions.
#pragma once

#include "cluster/query/snapshot_query.h"

namespace spantree {

// Its input is a VersionRange, and its output a wire::NoOpReport.
extern const SlotFunction kFindNoOpsFunction;  // NOLINT(readability-identifier-naming)

class NoOpVersionsQuery : public SnapshotQuery {
 public:
  explicit NoOpVersionsQuery(VersionRange versions) : versions_(versions) {}

  bool AddRequest(const AnalysisQuery& request) override;
  std::optional<SlotTask> StartQuery(const SnapshotContext& context) override;
  std::optional<SlotTask> ContinueQuery(const SnapshotContext& context,
                                        std::string_view output) override;
  Result<AnalysisResult> GetResult(const AnalysisQuery& request) override;
  bool IsSmall() const override { return no_op_versions_.size() <= kMaxSmallNoOpCount; }
  bool IsContinuationSmall(std::span<const std::string> outputs) const override;

 private:
  static constexpr size_t kMaxSmallNoOpCount = 1024;

  VersionRange versions_;
  Version view_version_;
  Version first_retained_version_;       // `no_op_versions_` is complete from here on.
  std::vector<Version> no_op_versions_;  // Ascending.
};

}  // namespace spantree
