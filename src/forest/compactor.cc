#include "forest/compactor.h"

#include <algorithm>
#include <cmath>

namespace spantree {
namespace {

// A path query can triple in each layer.
constexpr size_t kMaxLayerCount = 5;

size_t SumLayerSizes(const LayeredTree& tree, size_t first_layer) {
  size_t size = 0;
  for (const auto& layer : std::span(tree.layers).subspan(first_layer)) {
    size += layer->change().GetSize();
  }
  return size;
}

// The time to rebuild one base node, relative to the time to merge one layer entry.
constexpr double kRelativeRebuildCost = 0.7;
// Bounds the layers' memory, in entries per base node.
constexpr double kMaxLayerShare = 0.12;
constexpr double kSmoothingEpochCount = 16;

}  // namespace

// With e entries per epoch, a merge at T entries and a rebuild of n nodes at B entries, one entry
// costs T / 2e + B / 2T + kRelativeRebuildCost * n / B merges. This returns the minimum.
// See journal/forest-compaction.md.
Compactor::Thresholds Compactor::ComputeThresholds(const LayeredTree& tree) const {
  const double node_count = tree.base->nodes().size();
  const double scaled_count = 2 * kRelativeRebuildCost * node_count;
  const double rebuild_size = std::min(std::cbrt(scaled_count * scaled_count * mean_change_size_),
                                       kMaxLayerShare * node_count);
  const double merge_size = std::sqrt(rebuild_size * mean_change_size_);
  return {static_cast<size_t>(merge_size) + 2, static_cast<size_t>(rebuild_size) + 8};
}

size_t Compactor::ChooseFirstMergedLayer(const LayeredTree& tree, size_t change_size) const {
  // The top layer absorbs changes until a job merges it, or until it is a fifth overdue. The
  // second limit keeps the small epochs after a burst from rebuilding the burst's large layer.
  const auto sqrt_node_count = static_cast<size_t>(std::sqrt(tree.base->nodes().size()));
  const size_t max_open_size = std::min(ComputeThresholds(tree).merge_size * 6 / 5,
                                        std::max(40 * change_size, 8 * sqrt_node_count));
  size_t first = tree.layers.size();
  for (; first > job_layer_count_; --first) {
    const size_t size = tree.layers[first - 1]->change().GetSize();
    const bool is_open =
        first == tree.layers.size() && first > sealed_layer_count_ && size < max_open_size;
    if (!is_open && size > 4 * change_size) break;
  }
  // Two layers above those of a job keep the cost of an epoch low even if that job never finishes.
  const size_t max_layer_count = std::max(kMaxLayerCount, job_layer_count_ + 2);
  return first < max_layer_count ? first : std::max<size_t>(job_layer_count_, 1);
}

void Compactor::ApplyChange(TourChange change, LayeredTree& tree) {
  const size_t change_size = change.GetSize();
  mean_change_size_ +=
      (static_cast<double>(change_size) - mean_change_size_) / kSmoothingEpochCount;
  if (SumLayerSizes(tree, 0) + change_size > tree.base->nodes().size() + 32) {
    tree.RebuildBase(std::move(change));
    job_layer_count_ = sealed_layer_count_ = 0;
    return;
  }
  const size_t first_layer = ChooseFirstMergedLayer(tree, change_size);
  tree.PushChange(std::move(change), first_layer);
  sealed_layer_count_ = std::min(sealed_layer_count_, first_layer);
}

std::optional<BackgroundJob> Compactor::StartJob(const LayeredTree& tree,
                                                 std::function<void(LayeredTree)> on_finished) {
  if (is_job_running_) return std::nullopt;
  const Thresholds thresholds = ComputeThresholds(tree);
  // While the retired base is in use, a rebuild would hold three bases.
  const bool rebuilds_base =
      SumLayerSizes(tree, 0) >= thresholds.rebuild_size * (retired_base_.expired() ? 1 : 2);
  if (!rebuilds_base && SumLayerSizes(tree, sealed_layer_count_) < thresholds.merge_size) {
    return std::nullopt;
  }
  sealed_layer_count_ = tree.layers.size();
  if (!rebuilds_base && tree.layers.size() == 1) return std::nullopt;

  is_job_running_ = true;
  job_layer_count_ = tree.layers.size();
  auto result = std::make_shared<LayeredTree>(tree);
  return BackgroundJob{
      [result, rebuilds_base] { rebuilds_base ? result->RebuildBase() : result->MergeLayers(); },
      [result, on_finished = std::move(on_finished)] { on_finished(std::move(*result)); }};
}

void Compactor::InstallResult(LayeredTree result, LayeredTree& tree) {
  is_job_running_ = false;
  if (job_layer_count_ == 0) return;
  if (result.base != tree.base) retired_base_ = tree.base;
  sealed_layer_count_ = result.layers.size();
  result.layers.insert(result.layers.end(), tree.layers.begin() + job_layer_count_,
                       tree.layers.end());
  tree = std::move(result);
  job_layer_count_ = 0;
}

}  // namespace spantree
