#include "workload/workload.h"

#include <fmt/format.h>

#include <algorithm>

#include "workload/initial_tree.h"
#include "workload/middle_links.h"
#include "workload/mixed_stream.h"
#include "workload/region_stream.h"
#include "workload/tree_streams.h"

namespace spantree::workload {
namespace {

constexpr uint64_t kQuerySeedOffset = 0x3000'0000'0000;
constexpr uint64_t kMaxBurstSize = 400'000;
constexpr uint64_t kSitesPerCentralLink = 50;
constexpr uint64_t kLinksPerWithdrawnLink = 25;
constexpr uint64_t kSitesPerRegion = 500;  // For kTrunkCuts and kBoundaryCuts.
constexpr uint64_t kMinCutCount = 200;

std::vector<uint32_t> GetInitialTree(const SyntheticGraph& graph, const WorkloadOptions& options) {
  if (options.cache_directory.empty()) return ComputeInitialTree(graph, options.thread_count);
  // The version must change whenever the file, or the graph drawn from a seed, changes.
  return LoadInitialTree(
      graph, options.thread_count,
      fmt::format("{}/initial-tree-v1-{}-{}-{}", options.cache_directory,
                  static_cast<int>(options.GetTopology()), options.site_count, options.seed));
}

// In a graph of regions, the upper half of the sites forms the most expensive ones.
std::vector<uint32_t> SelectUpperTreeLinks(const Workload& workload) {
  const SyntheticGraph& graph = workload.graph();
  std::vector<uint32_t> link_indexes = workload.initial_tree();
  std::erase_if(link_indexes, [&](uint32_t link_index) {
    return graph.GetIndexedLink(link_index).site_a < graph.site_count() / 2;
  });
  return link_indexes;
}

}  // namespace

Topology WorkloadOptions::GetTopology() const {
  if (topology) return *topology;
  if (kind == WorkloadKind::kRandom || kind == WorkloadKind::kMiddleCuts ||
      kind == WorkloadKind::kSingleCuts)
    return Topology::kRandom;
  if (kind == WorkloadKind::kPriceRegions) return Topology::kTwoRegions;
  if (kind == WorkloadKind::kTies) return Topology::kTies;
  return kind == WorkloadKind::kHubs ? Topology::kHubs : Topology::kMetro;
}

const std::map<std::string, WorkloadKind>& GetWorkloadNames() {
  static const std::map<std::string, WorkloadKind> names = {
      {"metro", WorkloadKind::kMetro},
      {"random", WorkloadKind::kRandom},
      {"tree-hits", WorkloadKind::kTreeHits},
      {"middle-cuts", WorkloadKind::kMiddleCuts},
      {"central-cuts", WorkloadKind::kCentralCuts},
      {"boundary-cuts", WorkloadKind::kBoundaryCuts},
      {"trunk-cuts", WorkloadKind::kTrunkCuts},
      {"hubs", WorkloadKind::kHubs},
      {"burst", WorkloadKind::kBurst},
      {"price-regions", WorkloadKind::kPriceRegions},
      {"ties", WorkloadKind::kTies},
      {"tree-burst", WorkloadKind::kTreeBurst},
      {"tree-deletes", WorkloadKind::kTreeDeletes},
      {"tree-raises", WorkloadKind::kTreeRaises},
      {"region-reprice", WorkloadKind::kRegionReprice},
      {"single-cuts", WorkloadKind::kSingleCuts}};
  return names;
}

const std::map<std::string, Topology>& GetTopologyNames() {
  static const std::map<std::string, Topology> names = {
      {"metro", Topology::kMetro},
      {"random", Topology::kRandom},
      {"clusters", Topology::kClusters},
      {"towns", Topology::kTowns},
      {"hubs", Topology::kHubs},
      {"ties", Topology::kTies},
      {"regions-2", Topology::kTwoRegions},
      {"regions-64", Topology::kSixtyFourRegions}};
  return names;
}

std::unique_ptr<SyntheticGraph> CreateGraph(const WorkloadOptions& options) {
  return SyntheticGraph::Create(options.GetTopology(), options.site_count, options.seed);
}

QueryStream::QueryStream(const SyntheticGraph& graph, uint32_t stream_index)
    : graph_(graph), random_(graph.seed() + kQuerySeedOffset, stream_index) {}

Query QueryStream::DrawQuery() {
  const uint64_t percentile = random_.DrawBelow(100);
  if (percentile < 10) return TotalQuery{};
  if (percentile < 55) return InTreeQuery{graph_.GetLinkId(DrawIndex(graph_.link_count()))};
  return PathMaxQuery{graph_.GetSiteId(DrawIndex(graph_.site_count())),
                      graph_.GetSiteId(DrawIndex(graph_.site_count()))};
}

uint64_t QueryStream::DrawIndex(uint64_t limit) {
  return random_.DrawBool(kZipfShare) ? random_.DrawZipf(limit) : random_.DrawBelow(limit);
}

Workload::Workload(const WorkloadOptions& options)
    : kind_(options.kind),
      graph_(CreateGraph(options)),
      initial_tree_(GetInitialTree(*graph_, options)) {
  if (kind_ == WorkloadKind::kMiddleCuts) middle_links_ = FindMiddleLinks(*graph_, initial_tree_);
  if (kind_ == WorkloadKind::kSingleCuts) {
    middle_links_ = FindMostBalancedLinks(*graph_, initial_tree_, kMaxCountedCuts);
  }
  const uint64_t cut_count =
      std::max(kMinCutCount,
               graph_->site_count() /
                   (kind_ == WorkloadKind::kCentralCuts ? kSitesPerCentralLink : kSitesPerRegion));
  if (kind_ == WorkloadKind::kCentralCuts) {
    middle_links_ = FindMostBalancedLinks(*graph_, initial_tree_, cut_count);
  }
  if (kind_ == WorkloadKind::kTrunkCuts) {
    middle_links_.assign(initial_tree_.rbegin(), initial_tree_.rbegin() + cut_count);
  }
  if (kind_ == WorkloadKind::kBoundaryCuts) {
    middle_links_ = PartitionTree(*graph_, initial_tree_, graph_->site_count() / cut_count);
    crossing_links_ = FindLightestCrossingLinks(*graph_, initial_tree_, middle_links_,
                                                graph_->link_count() / kLinksPerWithdrawnLink,
                                                options.thread_count);
  }
  if (kind_ == WorkloadKind::kTreeRaises) {
    raise_rounds_ = std::make_unique<RaiseRounds>(*graph_, initial_tree_, options.thread_count);
  }
}

void Workload::PrecomputeUpdates(uint64_t update_count) const {
  if (!raise_rounds_) return;
  // A partition that owns fewer links than the mean reaches the next round early.
  update_count += update_count / 32;
  for (uint64_t round_index = 0, computed_count = 0; computed_count < update_count; ++round_index) {
    computed_count += raise_rounds_->GetRound(round_index).size();
  }
}

std::unique_ptr<UpdateStream> Workload::CreateUpdateStream(Partition partition) const {
  if (kind_ == WorkloadKind::kTreeHits || kind_ == WorkloadKind::kTies ||
      kind_ == WorkloadKind::kTreeDeletes) {
    return std::make_unique<TreeHitStream>(
        *this, initial_tree_, /*delete_share=*/kind_ == WorkloadKind::kTreeDeletes ? 1 : 0.5,
        partition);
  }
  if (raise_rounds_) return std::make_unique<TreeRaiseStream>(*this, *raise_rounds_, partition);
  if (kind_ == WorkloadKind::kPriceRegions) {
    return std::make_unique<TreeHitStream>(*this, SelectUpperTreeLinks(*this), /*delete_share=*/1,
                                           partition);
  }
  if (kind_ == WorkloadKind::kSingleCuts)
    return std::make_unique<SingleCutStream>(*this, middle_links_, partition);
  if (kind_ == WorkloadKind::kMiddleCuts) {
    return std::make_unique<MiddleCutStream>(*this, middle_links_, partition);
  }
  // The second stream draws other random numbers than the first.
  const Partition other_partition{partition.index, partition.count,
                                  MixBits(partition.stream_seed + 1)};
  if (kind_ == WorkloadKind::kCentralCuts || kind_ == WorkloadKind::kTrunkCuts) {
    return std::make_unique<CentralCutStream>(
        *this, middle_links_, partition,
        std::make_unique<TreeHitStream>(*this,
                                        SelectOtherTreeLinks(*graph_, initial_tree_, middle_links_),
                                        /*delete_share=*/0.5, other_partition));
  }
  if (kind_ == WorkloadKind::kBoundaryCuts) {
    return std::make_unique<CentralCutStream>(
        *this, middle_links_, partition,
        std::make_unique<WithdrawalStream>(*this, crossing_links_, other_partition));
  }
  return std::make_unique<MixedStream>(*this, /*hub_share=*/kind_ == WorkloadKind::kHubs ? 0.5 : 0,
                                       partition);
}

std::unique_ptr<UpdateStream> Workload::CreateBurstStream(Partition partition) const {
  if (kind_ == WorkloadKind::kTreeBurst) return std::make_unique<TreeBurstStream>(*this, partition);
  if (kind_ == WorkloadKind::kRegionReprice) {
    return std::make_unique<RepricingStream>(*graph_, partition);
  }
  return std::make_unique<RegionStream>(*this, partition);
}

uint64_t Workload::GetBurstSize() const {
  return std::min(kMaxBurstSize, kind_ == WorkloadKind::kTreeBurst ? graph_->site_count() / 5
                                                                   : graph_->link_count() / 10);
}

std::vector<uint64_t> Workload::CountCrossingLinks(size_t thread_count) const {
  if (kind_ != WorkloadKind::kSingleCuts) return {};
  return workload::CountCrossingLinks(*graph_, initial_tree_, middle_links_, thread_count);
}

}  // namespace spantree::workload
