#include "workload/initial_tree.h"

#include <algorithm>
#include <array>
#include <boost/sort/block_indirect_sort/block_indirect_sort.hpp>
#include <limits>
#include <mutex>
#include <numeric>

#include "format/file_streams.h"
#include "graph/array_codec.h"
#include "graph/parallel_for.h"
#include "graph/union_find.h"

namespace spantree::workload {
namespace {

constexpr uint64_t kLinksPerTask = 1 << 16;

struct Candidate {
  int64_t cost_units;
  uint32_t link_index;
  uint32_t site_a;
  uint32_t site_b;
};

// The inclusive upper cost limit of each pass, from a sample's quantiles.
std::vector<int64_t> ChooseCostLimits(const SyntheticGraph& graph) {
  Random random(graph.seed(), graph.link_count());
  std::vector<int64_t> sample(1000);
  for (int64_t& cost_units : sample) {
    cost_units = graph.GetIndexedLink(random.DrawBelow(graph.link_count())).cost_units;
  }
  std::ranges::sort(sample);
  return {sample[150], sample[400], sample[800], std::numeric_limits<int64_t>::max()};
}

// The first pass fills `link_passes`, so that a later one generates only its own links.
std::vector<Candidate> CollectCandidates(const SyntheticGraph& graph,
                                         const std::vector<uint32_t>& components,
                                         const std::vector<int64_t>& cost_limits, uint8_t pass,
                                         std::vector<uint8_t>& link_passes, size_t thread_count) {
  std::vector<Candidate> candidates;
  std::mutex mutex;
  RunInParallel(graph.link_count() / kLinksPerTask + 1, thread_count, [&](size_t task_index) {
    std::vector<Candidate> found;
    const uint64_t end = std::min(graph.link_count(), (task_index + 1) * kLinksPerTask);
    for (uint32_t index = task_index * kLinksPerTask; index < end; ++index) {
      if (link_passes[index] != pass) continue;
      const IndexedLink link = graph.GetIndexedLink(index);
      link_passes[index] = std::ranges::count_if(
          cost_limits, [&](int64_t cost_limit) { return link.cost_units > cost_limit; });
      if (link_passes[index] != pass) continue;
      found.push_back({link.cost_units, index, static_cast<uint32_t>(link.site_a),
                       static_cast<uint32_t>(link.site_b)});
    }
    // A loop of its own lets the cache misses overlap.
    std::erase_if(found, [&](const Candidate& link) {
      return components[link.site_a] == components[link.site_b];
    });
    const std::lock_guard lock(mutex);
    candidates.insert(candidates.end(), found.begin(), found.end());
  });
  return candidates;
}

uint32_t ComputeChecksum(const std::vector<uint32_t>& tree) {
  uint64_t checksum = 1;
  for (const uint32_t link_index : tree) checksum = MixBits(checksum + link_index);
  return checksum;
}

}  // namespace

std::vector<uint32_t> ComputeInitialTree(const SyntheticGraph& graph, size_t thread_count) {
  const auto is_lighter = [&](const Candidate& left, const Candidate& right) {
    if (left.cost_units != right.cost_units) return left.cost_units < right.cost_units;
    return graph.GetLinkId(left.link_index) < graph.GetLinkId(right.link_index);
  };
  std::vector<uint32_t> tree;
  UnionFind sets(graph.site_count());
  std::vector<uint32_t> components(graph.site_count());
  const std::vector<int64_t> cost_limits = ChooseCostLimits(graph);
  std::vector<uint8_t> link_passes(graph.link_count());
  for (size_t pass = 0; pass < cost_limits.size(); ++pass) {
    for (uint32_t site = 0; site < components.size(); ++site)
      components[site] = sets.FindRoot(site);
    std::vector<Candidate> candidates =
        CollectCandidates(graph, components, cost_limits, pass, link_passes, thread_count);
    boost::sort::block_indirect_sort(candidates.begin(), candidates.end(), is_lighter,
                                     thread_count);
    for (const Candidate& link : candidates) {
      if (sets.Unite(link.site_a, link.site_b)) tree.push_back(link.link_index);
    }
  }
  return tree;
}

// The file has the link indexes, and then their checksum.
std::vector<uint32_t> LoadInitialTree(const SyntheticGraph& graph, size_t thread_count,
                                      const std::filesystem::path& cache_file) {
  std::vector<uint32_t> tree;
  if (std::ifstream input(cache_file, std::ios::binary); input) {
    tree.resize(std::filesystem::file_size(cache_file) / sizeof(uint32_t));
    input.read(reinterpret_cast<char*>(tree.data()), std::ssize(AsBytes(tree)));
  }
  if (!tree.empty()) {
    const uint32_t checksum = tree.back();
    tree.pop_back();
    if (checksum == ComputeChecksum(tree)) return tree;
  }
  tree = ComputeInitialTree(graph, thread_count);
  std::filesystem::create_directories(cache_file.parent_path());
  OutputFile output(cache_file);
  output.AppendText(AsBytes(tree));
  output.AppendText(AsBytes(std::array{ComputeChecksum(tree)}));
  return tree;
}

}  // namespace spantree::workload
