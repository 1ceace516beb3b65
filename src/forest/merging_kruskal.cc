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
  const IndexedLink* link;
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
        *next = {batch[index], roots[2 * index], roots[2 * index + 1]};
        next += roots[2 * index] != roots[2 * index + 1] ? 1 : 0;
      }
    }
    candidates.resize(next - candidates.data());
  }
};

// Whether each link of two lists is in the forest.
class Selection {
 public:
  explicit Selection(const SortedLists& links) : links_(links), flags_(links.size()) {}

  void SetFlag(const IndexedLink* link, bool is_selected) {
    const auto get_index = [link](std::span<const IndexedLink> list) {
      return (reinterpret_cast<uintptr_t>(link) - reinterpret_cast<uintptr_t>(list.data())) /
             sizeof(IndexedLink);
    };
    const size_t old_count = links_.old_links.size();
    const std::array indexes = {old_count + get_index(links_.new_links),
                                get_index(links_.old_links)};
    flags_[indexes[indexes[1] < old_count ? 1 : 0]] = is_selected ? 1 : 0;
  }
  std::span<const uint8_t> old_flags() const { return {flags_.data(), links_.old_links.size()}; }
  std::span<const uint8_t> new_flags() const {
    return {flags_.data() + links_.old_links.size(), links_.new_links.size()};
  }

 private:
  SortedLists links_;
  LargeArray<uint8_t> flags_;
};

void UniteCandidates(std::span<const Candidate> candidates, BatchUnionFind& components,
                     Selection& selection) {
  for (size_t index = 0; index < candidates.size(); ++index) {
    const Candidate& later = candidates[std::min(index + kPrefetchDistance, candidates.size() - 1)];
    components.Prefetch(later.root_a);
    components.Prefetch(later.root_b);
    const auto& [link, root_a, root_b] = candidates[index];
    selection.SetFlag(link, components.Unite(root_a, root_b));
  }
}

Selection SelectLinks(SortedLists links, size_t site_count) {
  Selection selection(links);
  BatchUnionFind components(site_count);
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
        UniteCandidates(task.candidates, components, selection);
      }
    });
  }
  return selection;
}

// Merges `new_links` with the `old_links` whose flag is set.
IndexedLinks MergeSelectedLinks(std::span<const IndexedLink> old_links,
                                std::span<const uint8_t> old_flags, IndexedLinks new_links) {
  if (old_links.empty()) return new_links;
  const auto count_new_links_before = [&](size_t old_index) -> size_t {
    if (old_index == 0) return 0;
    if (old_index == old_links.size()) return new_links.size();
    return std::ranges::upper_bound(new_links, old_links[old_index].key, {}, &IndexedLink::key) -
           new_links.begin();
  };
  const IndexRanges ranges(old_links.size());
  const std::vector<size_t> offsets = ranges.ComputeOffsets([&](size_t begin, size_t end) {
    return std::ranges::count(old_flags.subspan(begin, end - begin), 1) +
           count_new_links_before(end) - count_new_links_before(begin);
  });
  IndexedLinks forest(offsets.back());
  ranges.VisitRanges([&](size_t range, size_t begin, size_t end) {
    const IndexedLink* new_link = new_links.data() + count_new_links_before(begin);
    const IndexedLink* const new_end = new_links.data() + count_new_links_before(end);
    IndexedLink* next = forest.data() + offsets[range];
    for (size_t index = begin; index < end; ++index) {
      if (old_flags[index] == 0) continue;
      while (new_link != new_end && new_link->key <= old_links[index].key) *next++ = *new_link++;
      *next++ = old_links[index];
    }
    std::copy(new_link, new_end, next);
  });
  return forest;
}

}  // namespace

IndexedLinks SelectForestLinks(std::span<const IndexedLink> old_links, IndexedLinks new_links,
                               size_t site_count) {
  const Selection selection = SelectLinks({old_links, new_links}, site_count);
  IndexedLinks selected_links;
  AppendSelected(
      new_links.size(), selected_links,
      [flags = selection.new_flags()](size_t index) { return flags[index] != 0; },
      [&](size_t index) { return new_links[index]; });
  new_links = IndexedLinks();
  return MergeSelectedLinks(old_links, selection.old_flags(), std::move(selected_links));
}

}  // namespace spantree
