#include "shard/kruskal_scan.h"

#include <atomic>
#include <mutex>

#include "graph/parallel_for.h"
#include "shard/key_ranges.h"

namespace spantree {
namespace {

size_t CountLinks(std::span<const ScannedLinks> segments) {
  size_t link_count = 0;
  for (const ScannedLinks& segment : segments) link_count += segment.links.size();
  return link_count;
}

struct Candidate {
  const Link* link;
  FragmentPair fragments;
};

// Each task reads one key range of all segments, and threads take the tasks in increasing order. A
// thread's private groups contain only unions by lighter links, so a link within one of them is in
// no minimum spanning forest. The remaining links are the task's candidates.
//
// One thread at a time runs Kruskal's algorithm on the candidates of finished tasks, in order.
// Which redundant candidates it sees depends on the scheduling, but the links that it selects do
// not.
class KruskalScan {
 public:
  KruskalScan(const ScanInput& input, FragmentGroups& groups)
      : input_(input),
        writes_labels_(std::ranges::any_of(input.segments, &ScannedLinks::translated_labels)),
        initial_groups_(groups),
        ranges_(CountLinks(input.segments)),
        groups_(groups),
        is_connected_(groups.IsConnected()),
        omitted_keys_(input.omitted_links) {
    for (const ScannedLinks& segment : input.segments) ranges_.DivideArray(segment.links, GetKey);
    for (const auto links : input.extra_links) ranges_.DivideArray(links, GetCrossingKey);
    tasks_ = std::vector<Task>(ranges_.GetRangeCount());
    size_t link_count = CountLinks(input.segments);
    for (const auto links : input.extra_links) link_count += links.size();
    result_.certificate.reserve(std::min(groups.set_count(), link_count));
  }

  CutSearchResult FindCertificate() && {
    RunInParallel(ranges_.GetThreadCount(), [&](size_t) { RunTasks(); });
    SelectCandidates();
    return std::move(result_);
  }

 private:
  struct Task {
    std::vector<Candidate> candidates;  // In LinkKey order.
    size_t link_count = 0;
    std::atomic<bool> is_finished = false;
  };

  void RunTasks() {
    if (next_task_index_ >= tasks_.size()) return;
    FragmentGroups groups = initial_groups_;
    while (writes_labels_ || !is_connected_) {
      const size_t task_index = next_task_index_++;
      if (task_index >= tasks_.size()) return;
      FindCandidates(task_index, groups);
      if (const std::unique_lock lock(selection_mutex_, std::try_to_lock); lock) SelectCandidates();
    }
  }

  void FindCandidates(size_t task_index, FragmentGroups& groups) {
    std::vector<Candidate> candidates;
    std::vector<size_t> offsets = {0};
    for (const auto links : input_.extra_links) {
      const auto [begin, end] = ranges_.FindIndexes(task_index, links, GetCrossingKey);
      for (const auto& [link, fragment_a, fragment_b] : links.subspan(begin, end - begin)) {
        if (groups.FindRoot(fragment_a) == groups.FindRoot(fragment_b)) continue;
        candidates.push_back({&link, {fragment_a, fragment_b}});
      }
      offsets.push_back(candidates.size());
    }
    std::vector<SegmentRange> segment_ranges;
    for (size_t index = 0; index < input_.segments.size(); ++index) {
      const auto [begin, end] =
          ranges_.FindIndexes(task_index, input_.segments[index].links, GetKey);
      if (begin < end) segment_ranges.push_back({index, begin, end});
      tasks_[task_index].link_count += end - begin;
    }
    // The keys of the segments interleave, so only the last and largest may unite groups.
    std::ranges::sort(segment_ranges, {},
                      [](SegmentRange range) { return range.end - range.begin; });
    for (const SegmentRange& range : segment_ranges) {
      ScanSegment(range, &range == &segment_ranges.back(), groups, candidates);
      offsets.push_back(candidates.size());
    }
    MergeSortedParts(candidates, std::move(offsets));
    tasks_[task_index].candidates = std::move(candidates);
    tasks_[task_index].is_finished = true;
  }

  struct SegmentRange {
    size_t segment_index;
    size_t begin;
    size_t end;
  };

  void ScanSegment(SegmentRange range, bool unites_groups, FragmentGroups& groups,
                   std::vector<Candidate>& candidates) const {
    const ScannedLinks& segment = input_.segments[range.segment_index];
    const Link* links = segment.links.data();
    segment.mapper->VisitCrossingLinks(
        segment.labels, segment.translated_labels, range.begin, range.end, groups.parents(),
        [&](size_t index, FragmentPair pair) {
          if (!segment.is_candidate.IsSet(index)) return;
          if (unites_groups
                  ? groups.UniteSets(pair.fragment_a, pair.fragment_b)
                  : groups.FindRoot(pair.fragment_a) != groups.FindRoot(pair.fragment_b)) {
            __builtin_prefetch(&links[index]);
            candidates.push_back({&links[index], pair});
          }
        });
  }

  void SelectCandidates() {
    for (; decided_task_count_ < tasks_.size() && tasks_[decided_task_count_].is_finished &&
           !is_connected_;
         ++decided_task_count_) {
      Task& task = tasks_[decided_task_count_];
      for (const auto [link, pair] : std::exchange(task.candidates, {})) {
        if (!groups_.UniteSets(pair.fragment_a, pair.fragment_b)) continue;
        if (!omitted_keys_.ContainsKey(GetKey(*link))) {
          result_.certificate.push_back({*link, pair.fragment_a, pair.fragment_b});
        }
      }
      is_connected_ = groups_.IsConnected();
      result_.examined_count += task.link_count;
    }
  }

  const ScanInput& input_;
  bool writes_labels_;
  FragmentGroups initial_groups_;
  KeyRanges ranges_;
  std::vector<Task> tasks_;
  std::atomic<size_t> next_task_index_ = 0;

  // Guards the members below. Any thread may read `is_connected_`.
  std::mutex selection_mutex_;
  size_t decided_task_count_ = 0;
  FragmentGroups& groups_;
  std::atomic<bool> is_connected_;
  DearerKeys omitted_keys_;
  CutSearchResult result_;
};

}  // namespace

CutSearchResult RunKruskalScan(const ScanInput& input, FragmentGroups& groups) {
  return KruskalScan(input, groups).FindCertificate();
}

}  // namespace spantree
