#include "verify/initial_graph.h"

#include <algorithm>
#include <boost/sort/block_indirect_sort/block_indirect_sort.hpp>
#include <mutex>

#include "graph/parallel_for.h"
#include "verify/site_sets.h"

namespace spantree::verify {
namespace {

using Row = InitialGraph::Row;

// Kruskal's algorithm takes the permanent rows in passes, each with one range of keys.
constexpr uint8_t kPassCount = 16;
constexpr uint8_t kNoPass = kPassCount;
constexpr uint64_t kRowsPerTask = 1 << 16;

void RunRowRanges(uint64_t row_count, size_t thread_count,
                  const std::function<void(uint64_t, uint64_t)>& function) {
  RunInParallel((row_count + kRowsPerTask - 1) / kRowsPerTask, thread_count, [&](size_t index) {
    function(index * kRowsPerTask, std::min(row_count, (index + 1) * kRowsPerTask));
  });
}

// The lowest key of each pass after the first. They are quantiles of a sample, and affect only the
// time and the memory.
std::vector<LinkKey> ChoosePassKeys(const InitialGraph& graph) {
  constexpr size_t kSamplesPerPass = 256;
  std::vector<LinkKey> sample(kPassCount * kSamplesPerPass);
  for (size_t index = 0; index < sample.size(); ++index) {
    sample[index] = graph.GetRow(MixBits(index) % graph.GetRowCount()).key;
  }
  std::ranges::sort(sample);
  std::vector<LinkKey> keys;
  for (size_t pass = 1; pass < kPassCount; ++pass) keys.push_back(sample[pass * kSamplesPerPass]);
  return keys;
}

// Returns the pass of each row. A row that is not permanent gets kNoPass, and goes to `add_rows`.
std::vector<uint8_t> AssignPasses(const InitialGraph& graph, const LinkIdFilter& updated_links,
                                  Version min_version, size_t thread_count,
                                  const RowConsumer& add_rows) {
  const std::vector<LinkKey> pass_keys = ChoosePassKeys(graph);
  std::vector<uint8_t> passes(graph.GetRowCount());
  RunRowRanges(passes.size(), thread_count, [&](uint64_t begin, uint64_t end) {
    std::vector<Row> rows(end - begin);
    for (uint64_t index = begin; index < end; ++index) {
      const Row& row = rows[index - begin] = graph.GetRow(index);
      passes[index] = std::ranges::upper_bound(pass_keys, row.key) - pass_keys.begin();
    }
    // A loop of its own lets the cache misses overlap.
    std::erase_if(rows, [&](const Row& row) {
      return row.version <= min_version && !updated_links.MayContainId(row.key.id);
    });
    for (const Row& row : rows) passes[row.version.value - 1] = kNoPass;
    add_rows(rows);
  });
  return passes;
}

// Returns the rows of `pass` whose sites are in different sets, in increasing key order.
std::vector<Row> CollectCandidates(const InitialGraph& graph, const std::vector<uint8_t>& passes,
                                   uint8_t pass, const SiteSets& sets, size_t thread_count) {
  std::vector<Row> candidates;
  candidates.reserve(2 * passes.size() / kPassCount);
  std::mutex mutex;
  RunRowRanges(passes.size(), thread_count, [&](uint64_t begin, uint64_t end) {
    std::vector<Row> rows;
    for (uint64_t index = begin; index < end; ++index) {
      if (passes[index] == pass) rows.push_back(graph.GetRow(index));
    }
    std::erase_if(rows,
                  [&](const Row& row) { return sets.HaveSameLeader(row.site_a, row.site_b); });
    const std::lock_guard lock(mutex);
    candidates.insert(candidates.end(), rows.begin(), rows.end());
  });
  boost::sort::block_indirect_sort(
      candidates.begin(), candidates.end(),
      [](const Row& left, const Row& right) { return left.key < right.key; }, thread_count);
  return candidates;
}

// Merges the sets of each row's sites, and removes the rows that close a cycle.
void RemoveCycleRows(std::vector<Row>& rows, SiteSets& sets) {
  constexpr size_t kPrefetchDistance = 16;
  size_t kept_count = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    const Row& later_row = rows[std::min(index + kPrefetchDistance, rows.size() - 1)];
    sets.PrefetchSite(later_row.site_a);
    sets.PrefetchSite(later_row.site_b);
    if (sets.MergeSets(rows[index].site_a, rows[index].site_b)) rows[kept_count++] = rows[index];
  }
  rows.resize(kept_count);
}

}  // namespace

void SelectRows(const InitialGraph& graph, const LinkIdFilter& updated_links, Version min_version,
                size_t thread_count, const RowConsumer& add_rows) {
  const std::vector<uint8_t> passes =
      AssignPasses(graph, updated_links, min_version, thread_count, add_rows);
  SiteSets sets(graph.GetSiteCount());
  for (uint8_t pass = 0; pass < kPassCount; ++pass) {
    std::vector<Row> rows = CollectCandidates(graph, passes, pass, sets, thread_count);
    RemoveCycleRows(rows, sets);
    sets.CompressPaths();
    RunRowRanges(rows.size(), thread_count, [&](uint64_t begin, uint64_t end) {
      add_rows(std::span(rows).subspan(begin, end - begin));
    });
  }
}

}  // namespace spantree::verify
