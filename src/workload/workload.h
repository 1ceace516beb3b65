// The benchmark workloads: a seeded graph with endless streams of updates and queries.
//
// The share of tree hits does not decay: the graph stays within a bounded distance of the initial
// one, or the stream follows its tree. Output depends on the options alone, not on thread_count.
// A Workload is thread-safe and must outlive its streams; a stream belongs to one thread.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "graph/parallel_for.h"
#include "graph/query.h"
#include "graph/update.h"
#include "workload/raise_rounds.h"
#include "workload/synthetic_graph.h"

namespace spantree::workload {

// The share of the choices of a link or site that follow a Zipf law.
inline constexpr double kZipfShare = 0.2;

enum class WorkloadKind : uint8_t {
  kMetro,
  kRandom,
  kTreeHits,
  kTreeDeletes,
  kMiddleCuts,
  kSingleCuts,
  kHubs,
  kBurst,
  kPriceRegions,
  kTies,
  kTreeBurst,
  kTreeRaises,
  kRegionReprice,
  kCentralCuts,
  kBoundaryCuts,
  kTrunkCuts
};

const std::map<std::string, WorkloadKind>& GetWorkloadNames();
const std::map<std::string, Topology>& GetTopologyNames();

struct WorkloadOptions {
  Topology GetTopology() const;
  bool HasBursts() const {
    return kind == WorkloadKind::kBurst || kind == WorkloadKind::kTreeBurst;
  }
  bool HasRepricing() const { return kind == WorkloadKind::kRegionReprice; }

  WorkloadKind kind = WorkloadKind::kMetro;
  uint64_t site_count = 100'000;
  uint64_t seed = 1;
  std::optional<Topology> topology;  // Absent selects the default of `kind`.
  size_t thread_count = GetCoreCount();
  std::string cache_directory;  // For the initial tree; empty for none.
};

// Builds the graph alone, which takes no time.
std::unique_ptr<SyntheticGraph> CreateGraph(const WorkloadOptions& options);

// One of `count` concurrent streams. Update streams of different partitions touch disjoint links.
struct Partition {
  uint32_t index = 0;
  uint32_t count = 1;
  uint64_t stream_seed = 0;  // Selects another sequence of updates on the same graph.

  bool OwnsLink(uint64_t link_index) const { return MixBits(link_index) % count == index; }
  // The results of all partitions add up to `update_count`.
  uint64_t GetShare(uint64_t update_count) const { return (update_count + index) / count; }
};

class UpdateStream {
 public:
  virtual ~UpdateStream() = default;
  virtual Update DrawUpdate() = 0;
};

// 45% in-tree, 45% path-max, 10% total; a fifth of the links and sites follow a Zipf law.
class QueryStream {
 public:
  QueryStream(const SyntheticGraph& graph, uint32_t stream_index);
  Query DrawQuery();

 private:
  uint64_t DrawIndex(uint64_t limit);

  const SyntheticGraph& graph_;
  Random random_;
};

class Workload {
 public:
  // Computes the initial tree: O(links) time and O(sites) memory.
  explicit Workload(const WorkloadOptions& options);

  const SyntheticGraph& graph() const { return *graph_; }
  // Link indexes, in increasing (cost, link id) order.
  const std::vector<uint32_t>& initial_tree() const { return initial_tree_; }

  // Computes what the first `update_count` updates of all partitions need, so that no stream pauses
  // for it. It does not change the updates.
  void PrecomputeUpdates(uint64_t update_count) const;
  // For a workload with bursts this is the background traffic, equal to that of kMetro.
  std::unique_ptr<UpdateStream> CreateUpdateStream(Partition partition = {}) const;
  // Reprices one region, alternately up and down. For kTreeBurst it alternately modifies and
  // restores tree links, and for kRegionReprice it is a RepricingStream.
  std::unique_ptr<UpdateStream> CreateBurstStream(Partition partition = {}) const;
  // The updates of one periodic burst, over all partitions.
  uint64_t GetBurstSize() const;
  // For kSingleCuts, the crossing links of each of its cuts, in their order. Otherwise empty.
  std::vector<uint64_t> CountCrossingLinks(size_t thread_count) const;

 private:
  WorkloadKind kind_;
  std::unique_ptr<SyntheticGraph> graph_;
  std::vector<uint32_t> initial_tree_;
  std::vector<uint32_t> middle_links_;         // The tree links that a workload of cuts prefers.
  std::vector<uint32_t> crossing_links_;       // Only for kBoundaryCuts.
  std::unique_ptr<RaiseRounds> raise_rounds_;  // Only for kTreeRaises.
};

}  // namespace spantree::workload
