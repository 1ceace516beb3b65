// The links are taken in rounds. Many tasks merge the next round's links, find their roots and drop
// those that already close a cycle. Meanwhile one task unites the roots of the previous round, in
// key order. That task alone decides, so the result does not depend on the threads.
#include "forest/merging_kruskal.h"

#include <ranges>

#include "forest/batch_union_find.h"
#include "graph/packed_key.h"

namespace spantree {
namespace {

constexpr size_t kLinksPerTask = 2048;
constexpr size_t kTasksPerThread = 8;

struct SortedLists {
  std::span<const IndexedLink> old_links;
  std::span<const IndexedLink> new_links;

  size_t size() const { return old_links.size() + new_links.size(); }

  // Which list has the lightest link cannot be predicted, so the usual case has no branch.
  const IndexedLink* PopLightestLink() {
    const size_t takes_old = old_links.empty() || new_links.empty()
                                 ? new_links.empty()
                                 : PackKey(old_links[0].key) < PackKey(new_links[0].key);
    const std::array links = {new_links.data(), old_links.data()};
    old_links = old_links.subspan(takes_old);
    new_links = new_links.subspan(1 - takes_old);
    return links[takes_old];
  }

  // Removes and returns the links of the next `count` calls of PopLightestLink.
  SortedLists PopLightestLinks(size_t count) {
    const size_t min_old_count = count - std::min(count, new_links.size());
    const auto old_counts = std::views::iota(min_old_count, std::min(count, old_links.size()));
    const auto end = std::ranges::partition_point(old_counts, [&](size_t index) {
      return old_links[index].key < new_links[count - index - 1].key;
    });
    const size_t old_count = min_old_count + (end - old_counts.begin());
    const SortedLists prefix{old_links.first(old_count), new_links.first(count - old_count)};
    *this = {old_links.subspan(old_count), new_links.subspan(count - old_count)};
    return prefix;
  }
};

struct Candidate {
  IndexedLink link;
  int32_t root_a = 0;
  int32_t root_b = 0;
};

struct alignas(64) FilterTask {
  SortedLists links;
  UninitializedVector<Candidate> candidates;

  void FindCandidates(BatchUnionFind& components) {
    std::array<const IndexedLink*, BatchUnionFind::kMaxBatchSize / 2> batch;
    std::array<int32_t, BatchUnionFind::kMaxBatchSize> roots;
    candidates.resize(links.size());
    Candidate* next = candidates.data();
    for (SortedLists rest = links; rest.size() > 0;) {
      const size_t size = std::min(batch.size(), rest.size());
      for (size_t index = 0; index < size; ++index) {
        batch[index] = rest.PopLightestLink();
        roots[2 * index] = batch[index]->site_a;
        roots[2 * index + 1] = batch[index]->site_b;
      }
      components.FindRoots(std::span(roots).first(2 * size));
      for (size_t index = 0; index < size; ++index) {
        *next = {*batch[index], roots[2 * index], roots[2 * index + 1]};
        next += roots[2 * index] != roots[2 * index + 1] ? 1 : 0;
      }
    }
    candidates.resize(next - candidates.data());
  }
};

void UniteCandidates(std::span<const Candidate> candidates, BatchUnionFind& components,
                     IndexedLinks& forest) {
  forest.resize(forest.size() + candidates.size());
  IndexedLink* next = forest.data() + forest.size() - candidates.size();
  for (size_t index = 0; index < candidates.size(); ++index) {
    const Candidate& later = candidates[std::min(index + kPrefetchDistance, candidates.size() - 1)];
    components.Prefetch(later.root_a);
    components.Prefetch(later.root_b);
    const auto& [link, root_a, root_b] = candidates[index];
    if (components.Unite(root_a, root_b)) *next++ = link;
  }
  forest.resize(next - forest.data());
}

}  // namespace

IndexedLinks SelectForestLinks(std::span<const IndexedLink> old_links,
                               std::span<const IndexedLink> new_links, size_t site_count) {
  SortedLists links{old_links, new_links};
  BatchUnionFind components(site_count);
  IndexedLinks forest;
  forest.reserve(std::min(links.size(), site_count + kLinksPerTask));
  const size_t max_task_count = 1 + kTasksPerThread * (GetComputeThreadCount() - 1);
  std::vector<FilterTask> tasks;
  for (std::vector<FilterTask> previous_tasks; links.size() > 0 || !previous_tasks.empty();
       previous_tasks.swap(tasks)) {
    tasks.resize(std::min(max_task_count, (links.size() + kLinksPerTask - 1) / kLinksPerTask));
    for (FilterTask& task : tasks) {
      task.links = links.PopLightestLinks(std::min(kLinksPerTask, links.size()));
    }
    RunInParallel(1 + tasks.size(), [&](size_t index) {
      if (index > 0) return tasks[index - 1].FindCandidates(components);
      for (const FilterTask& task : previous_tasks) {
        UniteCandidates(task.candidates, components, forest);
      }
    });
  }
  return forest;
}

}  // namespace spantree
