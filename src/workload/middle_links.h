// The links that cut a spanning forest near its middle. `tree` and the results hold link indexes.
#pragma once

#include <cstdint>
#include <vector>

#include "workload/synthetic_graph.h"

namespace spantree::workload {

inline constexpr size_t kMaxCountedCuts = 32;

// Returns the links of `tree` whose smaller side has at least half as many sites as that of the
// most balanced link, in the order of `tree`. They lie on at most a few paths.
std::vector<uint32_t> FindMiddleLinks(const SyntheticGraph& graph,
                                      const std::vector<uint32_t>& tree);

// Returns the `count` links of `tree` with the most sites on their smaller side, the most first.
std::vector<uint32_t> FindMostBalancedLinks(const SyntheticGraph& graph,
                                            const std::vector<uint32_t>& tree, size_t count);

// Returns links of `tree`, in random order, that divide it into fragments of at least
// `min_site_count` sites. Only the root's fragment can be smaller.
std::vector<uint32_t> PartitionTree(const SyntheticGraph& graph, const std::vector<uint32_t>& tree,
                                    uint32_t min_site_count);

// Returns `tree` without `cuts`.
std::vector<uint32_t> SelectOtherTreeLinks(const SyntheticGraph& graph,
                                           const std::vector<uint32_t>& tree,
                                           const std::vector<uint32_t>& cuts);

// Returns the `count` lightest links outside `tree` that join two of the fragments that `cuts`
// leave, the lightest first.
std::vector<uint32_t> FindLightestCrossingLinks(const SyntheticGraph& graph,
                                                const std::vector<uint32_t>& tree,
                                                const std::vector<uint32_t>& cuts, size_t count,
                                                size_t thread_count);

// For each of at most kMaxCountedCuts links of `tree`, the links of `graph` that have one site on
// each of its sides, itself included.
std::vector<uint64_t> CountCrossingLinks(const SyntheticGraph& graph,
                                         const std::vector<uint32_t>& tree,
                                         const std::vector<uint32_t>& cuts, size_t thread_count);

}  // namespace spantree::workload
