// The minimum spanning forest of a synthetic graph before any update. Update streams use it to
// target tree links.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "workload/synthetic_graph.h"

namespace spantree::workload {

// Returns the link indexes of the forest, in increasing (cost, link id) order. Filter-Kruskal: a
// few passes over the links, of which only the candidates in one cost range are stored.
std::vector<uint32_t> ComputeInitialTree(const SyntheticGraph& graph, size_t thread_count);
// The same from `cache_file`, which is written if it is missing or damaged.
std::vector<uint32_t> LoadInitialTree(const SyntheticGraph& graph, size_t thread_count,
                                      const std::filesystem::path& cache_file);

}  // namespace spantree::workload
