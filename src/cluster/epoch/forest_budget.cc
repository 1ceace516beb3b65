#include "cluster/epoch/forest_budget.h"

#include <utility>

#include "cluster/topology/sizing.h"
#include "io/runtime.h"

namespace spantree {
namespace {

constexpr uint64_t kNegligibleBytes = 1 << 20;

}  // namespace

std::function<void(const BlockSink&)> ForestBudget::PrepareCheckpoint(
    std::shared_ptr<const ForestView> view) {
  const LayeredTree& tree = view->lookup_tree();
  const BaseNodes& nodes = tree.base->nodes();
  auto input = std::make_shared<const CheckpointInput>(
      &nodes, nodes.CountBytes() + nodes.keys()->CountBytes() + tree.CountBytes().layer_bytes);
  checkpoint_input_ = input;
  // The copies of the function must retain neither of the two after its call.
  using Holder = std::pair<std::shared_ptr<const ForestView>, std::shared_ptr<const void>>;
  return [holder =
              std::make_shared<Holder>(std::move(view), std::move(input))](const BlockSink& sink) {
    Holder owner = std::move(*holder);
    ForestView::WriteBlocks(std::move(owner.first), sink);
  };
}

void ForestBudget::RecordView(const ForestView& view) {
  const LayeredTree& tree = view.GetIndexedTree();
  const std::shared_ptr<const CheckpointInput> input = checkpoint_input_.lock();
  has_retained_base_ = input && input->nodes != &tree.base->nodes();
  const TreeBytes bytes = tree.CountBytes();
  // A merge of layers holds its inputs, its previous partial result, and its output.
  const uint64_t peak_bytes = 2 * bytes.base_bytes + bytes.path_index_bytes +
                              3 * bytes.layer_bytes + (has_retained_base_ ? input->byte_count : 0);
  const uint64_t reserved_bytes = view.GetSummary().site_count * kMemoryBytesPerSite;
  excess_.SetByteCount(peak_bytes - std::min(peak_bytes, reserved_bytes));
  // Half of the layers' size stands for the next delta and its index.
  const uint64_t min_peak_bytes = peak_bytes - 3 * bytes.layer_bytes / 2;
  min_excess_bytes_ = min_peak_bytes - std::min(min_peak_bytes, reserved_bytes + kNegligibleBytes);
}

bool ForestBudget::CanGrowLayersDuringRebuild() const {
  return min_excess_bytes_ == 0 ||
         account_->CanHoldArrays(
             ServiceKind::kForest,
             account_->GetPeakArrayBytes(ServiceKind::kForest) + min_excess_bytes_);
}

}  // namespace spantree
