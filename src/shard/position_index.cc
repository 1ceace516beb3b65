#include "shard/position_index.h"

#include <numeric>

#include "graph/parallel_for.h"
#include "shard/run_classifier.h"

namespace spantree {
namespace {

constexpr uint32_t kLinksPerBucket = 4;
constexpr size_t kLinksPerTask = 1 << 15;

using RunArray = std::array<Run, RunClassifier::kRunCount>;

// Extends the bounds of `run` to those of `part`, which has heavier links. Run::end is the link
// count in both.
inline void ExtendRun(const Run& part, Run& run) {
  if (run.end == 0) [[unlikely]] {
    run = part;
    return;
  }
  run.end += part.end;
  run.max_span = std::max(run.max_span, part.max_span);
  run.min_position = std::min(run.min_position, part.min_position);
  run.max_position = std::max(run.max_position, part.max_position);
}

// Two counting sorts by (run, bucket): one of the links, then one of their higher positions.
class IndexBuilder {
 public:
  IndexBuilder(std::span<const Link> links, std::span<const Label> labels,
               const LinkBitmap& is_live)
      : links_(links),
        labels_(labels),
        is_live_(is_live),
        entry_count_(is_live.CountSetBits(0, links.size())) {}

  PositionIndex Build() && {
    AssignRuns(SampleLinks());
    LayOutRuns();
    AssignEntries();
    WriteEntries();
    RunInParallel(2, entry_count_ < kLinksPerTask ? 1 : GetComputeThreadCount(), [&](size_t task) {
      if (task == 0) SortHighEnds();
      if (task == 1) index_.occupancy = Occupancy(index_.labels);
    });
    return std::move(index_);
  }

 private:
  RunClassifier SampleLinks() const {
    const size_t stride = RunClassifier::GetSampleStride(links_.size());
    std::vector<RunClassifier::Sample> samples;
    for (uint32_t index = 0; index < links_.size(); index += stride) {
      if (is_live_.IsSet(index)) samples.push_back({index, labels_[index]});
    }
    return {samples, entry_count_};
  }

  // Leaves each run's link count in Run::end, and each link's run in `targets_`.
  void AssignRuns(const RunClassifier& classifier) {
    targets_ = LargeArray<uint32_t>(links_.size());
    std::vector<RunArray> task_runs(links_.size() / kLinksPerTask + 1);
    RunRangesInParallel(links_.size(), kLinksPerTask, [&](size_t begin, size_t end) {
      RunArray& runs = task_runs[begin / kLinksPerTask];
      is_live_.VisitSetBits(begin, end, [&](size_t index) {
        const Label label = labels_[index];
        const uint32_t low = label.GetLow();
        const uint32_t high = label.GetHigh();
        Run& run = runs[targets_[index] = classifier.GetRunIndex(index, label)];
        ExtendRun({0, 1, {}, high - low, low, high}, run);
        if (run.end == 1) run.min_key = GetKey(links_[index]);
      });
    });
    for (const RunArray& parts : task_runs) {
      for (size_t index = 0; index < runs_.size(); ++index) {
        if (parts[index].end > 0) ExtendRun(parts[index], runs_[index]);
      }
    }
  }

  void LayOutRuns() {
    uint32_t entry_offset = 0;
    for (size_t index = 0; index < runs_.size(); ++index) {
      Run& run = runs_[index];
      if (run.end == 0) continue;
      const uint32_t max_bucket = run.end / kLinksPerBucket + 1;
      while (((run.max_position - run.min_position) >> run.bucket_shift) > max_bucket) {
        ++run.bucket_shift;
      }
      run.first_bucket = bucket_count_;
      bucket_count_ = run.GetBucket(run.max_position) + 1;
      run.begin = entry_offset;
      run.end = entry_offset += run.end;
      run.has_high_ends = !RunClassifier::IsInFirstClass(index);
      if (run.has_high_ends) {
        high_end_count_ = run.end;
        high_bucket_count_ = bucket_count_;
      }
      index_.runs.push_back(run);
    }
  }

  // `visit_all(count)` must call `count(bucket)` once per link. Element b + 1 of the result is the
  // start of bucket b. Used as that bucket's write cursor, it ends as the start of bucket b + 1.
  template <class VisitAll>
  static LargeArray<uint32_t> CountBuckets(uint32_t bucket_count, VisitAll visit_all) {
    LargeArray<uint32_t> offsets(bucket_count + 2);
    visit_all([counts = offsets.data() + 2](uint32_t bucket) { ++counts[bucket]; });
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
    return offsets;
  }

  void AssignEntries() {
    RunRangesInParallel(links_.size(), kLinksPerTask, [&](size_t begin, size_t end) {
      is_live_.VisitSetBits(begin, end, [&](size_t index) {
        targets_[index] = runs_[targets_[index]].GetBucket(labels_[index].GetLow());
      });
    });
    index_.low_offsets = CountBuckets(bucket_count_, [&](auto count) {
      is_live_.VisitSetBits([&](size_t index) { count(targets_[index]); });
    });
    is_live_.VisitSetBits([cursors = &index_.low_offsets[1], targets = targets_.data()](
                              size_t index) { targets[index] = cursors[targets[index]]++; });
  }

  void WriteEntries() {
    index_.labels = LargeArray<Label>(entry_count_, Contents::kArbitrary);
    index_.link_indexes = LargeArray<uint32_t>(entry_count_, Contents::kArbitrary);
    RunRangesInParallel(links_.size(), kLinksPerTask, [&](size_t begin, size_t end) {
      is_live_.VisitSetBits(begin, end, [&](size_t index) {
        const uint32_t later_entry = targets_[std::min(index + kPrefetchDistance, end - 1)];
        __builtin_prefetch(&index_.labels[later_entry]);
        __builtin_prefetch(&index_.link_indexes[later_entry]);
        index_.labels[targets_[index]] = labels_[index];
        index_.link_indexes[targets_[index]] = index;
      });
    });
    targets_ = {};
  }

  // Calls `visit(bucket, high_end)` for each entry that has one.
  template <class Visit>
  void VisitHighEnds(Visit visit) const {
    for (const Run run : index_.runs) {
      if (!run.has_high_ends) break;
      const int index_bit_count = run.GetIndexBitCount();
      for (uint32_t index = run.begin; index < run.end; ++index) {
        const uint32_t position = index_.labels[index].GetHigh();
        visit(run.GetBucket(position), (position << index_bit_count) + (index - run.begin));
      }
    }
  }

  void SortHighEnds() {
    index_.high_offsets = CountBuckets(high_bucket_count_, [&](auto count) {
      VisitHighEnds([&](uint32_t bucket, uint32_t) { count(bucket); });
    });
    index_.high_ends = LargeArray<uint32_t>(high_end_count_, Contents::kArbitrary);
    uint32_t* cursors = &index_.high_offsets[1];
    VisitHighEnds([&](uint32_t bucket, uint32_t high_end) {
      index_.high_ends[cursors[bucket]++] = high_end;
    });
  }

  std::span<const Link> links_;
  std::span<const Label> labels_;
  const LinkBitmap& is_live_;
  size_t entry_count_;
  // By link index: the link's run, then its bucket, then its entry. 0 for a dead link.
  LargeArray<uint32_t> targets_;
  RunArray runs_;
  uint32_t bucket_count_ = 0;
  // The links and buckets of the runs with high ends, which precede the others.
  uint32_t high_end_count_ = 0;
  uint32_t high_bucket_count_ = 0;
  PositionIndex index_;
};

}  // namespace

PositionIndex BuildPositionIndex(std::span<const Link> links, std::span<const Label> labels,
                                 const LinkBitmap& is_live) {
  return IndexBuilder(links, labels, is_live).Build();
}

}  // namespace spantree
