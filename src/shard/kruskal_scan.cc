#include "shard/kruskal_scan.h"

#include <atomic>
#include <mutex>

#include "graph/parallel_for.h"
#include "shard/group_filter.h"
#include "shard/key_ranges.h"

namespace spantree {
namespace {

// A task's binary searches for its key range take about as long as filtering 4,000 labels.
constexpr size_t kMaxLinksPerTask = 1 << 16;
constexpr size_t kBatchSize = LabelMapper::kBatchSize;

size_t CountLinks(std::span<const ScannedLinks> segments) {
  size_t link_count = 0;
  for (const ScannedLinks& segment : segments) link_count += segment.links.size();
  return link_count;
}

struct Candidate {
  const Link* link;
  FragmentPair fragments;
};

// Calls `visit(index, fragment pair)`, in order, for each of at most kBatchSize `labels` whose
// fragments have different `parents`, as they are at the start.
template <class Visit>
void VisitCrossingLabels(const LabelMapper& mapper, std::span<const Label> labels,
                         Label* translated, const uint32_t* parents, Visit visit) {
  std::array<FragmentPair, kBatchSize> pairs;
  mapper.MapBatch(labels, translated, pairs.data());
  // Two passes without an unpredictable branch. The first spares the links within one fragment the
  // cache misses of `parents`.
  std::array<uint16_t, kBatchSize> indexes;
  size_t count = 0;
  for (size_t index = 0; index < labels.size(); ++index) {
    indexes[count] = index;
    count += pairs[index].fragment_a != pairs[index].fragment_b;
  }
  size_t crossing_count = 0;
  for (const uint16_t index : std::span(indexes).first(count)) {
    indexes[crossing_count] = index;
    crossing_count += parents[pairs[index].fragment_a] != parents[pairs[index].fragment_b];
  }
  for (const uint16_t index : std::span(indexes).first(crossing_count)) visit(index, pairs[index]);
}

// The segments that can share a GroupFilter.
struct FilterInput {
  const StepFunction* fragments;
  std::vector<size_t> segment_indexes;
  size_t label_count = 0;

  size_t GetCellCount() const { return GroupFilter::ChooseCellCount(*fragments, label_count); }
};

std::vector<FilterInput> ChooseFilterInputs(std::span<const ScannedLinks> segments) {
  std::vector<FilterInput> inputs;
  for (size_t index = 0; index < segments.size(); ++index) {
    const ScannedLinks& segment = segments[index];
    // A filter cannot save the mapping of labels that are translated.
    if (segment.translated_labels != nullptr || segment.mapper->splice().piece_count() > 1)
      continue;
    const StepFunction* fragments = &segment.mapper->fragments();
    if (inputs.empty() || inputs.back().fragments != fragments) inputs.push_back({fragments});
    inputs.back().segment_indexes.push_back(index);
    inputs.back().label_count += segment.links.size();
  }
  std::erase_if(inputs, [](const FilterInput& input) { return input.GetCellCount() == 0; });
  return inputs;
}

using SegmentFilters = std::vector<std::shared_ptr<const GroupFilter>>;  // Each may be null.

// The groups after the links of some first tasks, for the threads that run later tasks.
struct DecidedGroups {
  FragmentGroups groups;
  SegmentFilters filters;
};

// Each task reads one key range of all segments, and threads take the tasks in increasing order. A
// thread's private groups contain only unions by lighter links, so a link within one of them is in
// no minimum spanning forest. The remaining links are the task's candidates.
//
// One thread at a time runs Kruskal's algorithm on the candidates of finished tasks, in order.
// Which redundant candidates it sees depends on the scheduling, but the links that it selects do
// not. From time to time it publishes its groups, with a GroupFilter that spares the later tasks
// the mapping of most labels.
class KruskalScan {
 public:
  KruskalScan(const ScanInput& input, FragmentGroups& groups)
      : input_(input),
        writes_labels_(std::ranges::any_of(input.segments, &ScannedLinks::translated_labels)),
        ranges_(CountLinks(input.segments), kMaxLinksPerTask),
        filter_inputs_(ChooseFilterInputs(input.segments)),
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
    PublishGroups();
    RunInParallel(thread_count_, [&](size_t) { RunTasks(); });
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
    FragmentGroups groups(0);
    SegmentFilters filters;
    size_t loaded_set_count = 0;
    while (writes_labels_ || !is_connected_) {
      const size_t task_index = next_task_index_++;
      if (task_index >= tasks_.size()) return;
      if (const auto decided = GetDecidedGroups();
          decided->groups.set_count() != loaded_set_count) {
        groups = decided->groups;
        filters = decided->filters;
        loaded_set_count = groups.set_count();
      }
      FindCandidates(task_index, filters, groups);
      if (const std::unique_lock lock(selection_mutex_, std::try_to_lock); lock) {
        SelectCandidates();
        if (ShouldPublishGroups()) PublishGroups();
      }
    }
  }

  std::shared_ptr<const DecidedGroups> GetDecidedGroups() {
    const std::lock_guard lock(decided_mutex_);
    return decided_;
  }

  // Ski rental: once outdated groups have cost about as much as loading new ones into the cache of
  // each thread, in redundant candidates or in mapped labels.
  bool ShouldPublishGroups() const {
    constexpr size_t kLabelsPerCandidate = 16;
    constexpr size_t kLabelsPerFragment = 4;
    constexpr size_t kLabelsPerStep = 2;
    constexpr size_t kCellsPerLabel = 8;
    if (is_connected_ || groups_.set_count() == published_set_count_) return false;
    size_t label_count = kLabelsPerFragment * groups_.fragment_count();
    for (const FilterInput& input : filter_inputs_) {
      label_count += kLabelsPerStep * input.fragments->steps().size() +
                     input.GetCellCount() * thread_count_ / kCellsPerLabel;
    }
    return mapped_count_ + kLabelsPerCandidate * redundant_count_ > label_count;
  }

  void PublishGroups() {
    const std::span<const uint32_t> roots = groups_.FindAllRoots();
    auto decided = std::make_shared<DecidedGroups>(DecidedGroups{groups_});
    decided->filters.resize(input_.segments.size());
    for (const FilterInput& input : filter_inputs_) {
      const auto filter =
          std::make_shared<const GroupFilter>(*input.fragments, roots, input.GetCellCount());
      for (const size_t index : input.segment_indexes) decided->filters[index] = filter;
    }
    published_set_count_ = groups_.set_count();
    mapped_count_ = 0;
    redundant_count_ = 0;
    const std::lock_guard lock(decided_mutex_);
    decided_ = std::move(decided);
  }

  void FindCandidates(size_t task_index, const SegmentFilters& filters, FragmentGroups& groups) {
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
      ScanSegment(range, filters[range.segment_index].get(), &range == &segment_ranges.back(),
                  groups, candidates);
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

  // `filter` may be null.
  void ScanSegment(SegmentRange range, const GroupFilter* filter, bool unites_groups,
                   FragmentGroups& groups, std::vector<Candidate>& candidates) {
    const ScannedLinks& segment = input_.segments[range.segment_index];
    const auto excluded_end = segment.excluded_indexes.end();
    auto excluded = std::ranges::lower_bound(segment.excluded_indexes, range.begin);
    const auto offer_link = [&](size_t index, FragmentPair pair) {
      while (excluded != excluded_end && *excluded < index) ++excluded;
      if (!segment.is_live->IsSet(index) || (excluded != excluded_end && *excluded == index))
        return;
      if (unites_groups ? groups.UniteSets(pair.fragment_a, pair.fragment_b)
                        : groups.FindRoot(pair.fragment_a) != groups.FindRoot(pair.fragment_b)) {
        __builtin_prefetch(&segment.links[index]);
        candidates.push_back({&segment.links[index], pair});
      }
    };
    std::array<Label, kBatchSize> labels;
    std::array<uint32_t, kBatchSize> indexes;
    const bool has_filter = filter != nullptr;
    size_t mapped_count = 0;
    for (size_t begin = range.begin; begin < range.end; begin += kBatchSize) {
      const std::span batch(segment.labels + begin, std::min(kBatchSize, range.end - begin));
      if (filter == nullptr) {
        Label* const output = segment.translated_labels;
        VisitCrossingLabels(
            *segment.mapper, batch, output != nullptr ? output + begin : labels.data(),
            groups.parents(),
            [&](size_t index, FragmentPair pair) { offer_link(begin + index, pair); });
        mapped_count += batch.size();
        continue;
      }
      const size_t count = filter->SelectLabels(batch, indexes.data());
      for (size_t index = 0; index < count; ++index) labels[index] = batch[indexes[index]];
      VisitCrossingLabels(
          *segment.mapper, {labels.data(), count}, labels.data(), groups.parents(),
          [&](size_t index, FragmentPair pair) { offer_link(begin + indexes[index], pair); });
      mapped_count += count;
      // The filter then costs more than it saves. The next task tries it again.
      if (2 * count > batch.size()) filter = nullptr;
    }
    if (has_filter) mapped_count_ += mapped_count;
  }

  void SelectCandidates() {
    for (; decided_task_count_ < tasks_.size() && tasks_[decided_task_count_].is_finished &&
           !is_connected_;
         ++decided_task_count_) {
      Task& task = tasks_[decided_task_count_];
      redundant_count_ += task.candidates.size();
      for (const auto [link, pair] : std::exchange(task.candidates, {})) {
        if (!groups_.UniteSets(pair.fragment_a, pair.fragment_b)) continue;
        --redundant_count_;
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
  KeyRanges ranges_;
  size_t thread_count_ = ranges_.GetThreadCount();
  std::vector<FilterInput> filter_inputs_;
  std::vector<Task> tasks_;
  std::atomic<size_t> next_task_index_ = 0;
  // Since the last publication, of the labels that a filter could have discarded.
  std::atomic<size_t> mapped_count_ = 0;
  std::mutex decided_mutex_;
  std::shared_ptr<const DecidedGroups> decided_;  // Guarded by `decided_mutex_`.

  // Guards the members below. Any thread may read `is_connected_`.
  std::mutex selection_mutex_;
  size_t decided_task_count_ = 0;
  FragmentGroups& groups_;
  std::atomic<bool> is_connected_;
  size_t published_set_count_ = 0;
  size_t redundant_count_ = 0;  // Of the candidates since the last publication.
  DearerKeys omitted_keys_;
  CutSearchResult result_;
};

}  // namespace

CutSearchResult RunKruskalScan(const ScanInput& input, FragmentGroups& groups) {
  return KruskalScan(input, groups).FindCertificate();
}

}  // namespace spantree
