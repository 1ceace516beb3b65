#include "cluster/query/what_if_query.h"

#include "cluster/codec/tour_codec.h"
#include "cluster/query/what_if_attempt.h"
#include "cluster/topology/epoch_memory.h"
#include "graph/parallel_for.h"

namespace spantree {
namespace {

std::string SearchSnapshotForWhatIf(SlotSnapshot& snapshot, std::string_view encoded_fragments,
                                    std::string_view updates, Runtime& runtime) {
  const Fragments fragments = DecodeFragments(encoded_fragments);
  runtime.RecordComputation(Computation::kCutSearch, fragments.count - 1);
  return SearchWhatIfSlot(snapshot.store(), fragments, DecodeUpdates(updates));
}

std::string CombineOutputs(std::string_view encoded_fragments,
                           std::span<const std::string> outputs) {
  return MergeWhatIfOutputs(DecodeFragments(encoded_fragments), outputs);
}

uint64_t EstimateSearchBytes(SlotSnapshot& snapshot, std::string_view encoded_fragments,
                             std::string_view updates) {
  return ComputeSearchBytes(DecodeCutCount(encoded_fragments), ValidateEncodedUpdates(updates),
                            snapshot.store().GetLinkCount(), GetComputeThreadCount());
}

uint64_t EstimateCombineBytes(std::string_view encoded_fragments, uint64_t output_bytes) {
  return ComputeOutputMergeBytes(DecodeCutCount(encoded_fragments), output_bytes);
}

class WhatIfSnapshotQuery : public SnapshotQuery {
 public:
  explicit WhatIfSnapshotQuery(WhatIfQuery query) : query_(std::move(query)) {}

  std::optional<SlotTask> StartQuery(const SnapshotContext& context) override {
    if (updates_.empty()) updates_ = DecodeUpdates(query_.encoded_updates);
    cuts_ = FindCuts(*context.view, updates_);
    std::vector<std::string> inputs(context.slots.size());
    AppendUpdatesBySlot(query_.encoded_updates, inputs);
    SlotTask task{&kWhatIfFunction, EncodeFragments(cuts_.fragments)};
    for (size_t index = 0; index < inputs.size(); ++index) {
      if (cuts_.links.empty() && inputs[index].empty()) continue;
      task.inputs[context.slots[index]] = std::move(inputs[index]);
    }
    return task;
  }

  std::optional<SlotTask> ContinueQuery(const SnapshotContext& context,
                                        std::string_view output) override {
    result_ = {.version = context.view->GetVersion(),
               .what_if = PlanWhatIf(*context.view, updates_, cuts_, output)};
    return std::nullopt;
  }

  // No other request shares this query.
  Result<AnalysisResult> GetResult(const AnalysisQuery& /*request*/) override {
    return std::move(result_);
  }

  // FindCuts of many updates takes longer than an epoch.
  bool PinsSlotsFirst() const override { return true; }

 private:
  const WhatIfQuery query_;
  std::vector<Update> updates_;
  EpochCuts cuts_;
  AnalysisResult result_;
};

}  // namespace

const SlotFunction kWhatIfFunction = {.run = SearchSnapshotForWhatIf,
                                      .combine = CombineOutputs,
                                      .needs_labels = true,
                                      .estimate_run_bytes = EstimateSearchBytes,
                                      .estimate_combine_bytes = EstimateCombineBytes};

std::unique_ptr<SnapshotQuery> CreateWhatIfQuery(WhatIfQuery query) {
  return std::make_unique<WhatIfSnapshotQuery>(std::move(query));
}

}  // namespace spantree
