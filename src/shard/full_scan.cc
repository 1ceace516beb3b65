#include "shard/full_scan.h"

#include <atomic>
#include <mutex>

#include "graph/parallel_for.h"
#include "shard/fragment_groups.h"
#include "shard/key_ranges.h"

namespace spantree {
namespace {

LinkKey GetCrossingKey(const CrossingLink& crossing) { return GetKey(crossing.link); }

struct Candidate {
  const Link* link;
  FragmentPair fragments;
};

// Each task reads one key range of all tiers, and threads take the tasks in increasing order. A
// thread's private groups contain only unions by lighter links, so a link within one of them is in
// no minimum spanning forest. The remaining links are the task's candidates.
//
// One thread at a time runs Kruskal's algorithm on the candidates of finished tasks, in order.
// Which redundant candidates it sees depends on the scheduling, but the links that it selects do
// not.
class FullScan {
 public:
  FullScan(std::span<const Tier> tiers, const NetChanges& attempt, const Fragments& fragments,
           LabelOutputs label_outputs)
      : tiers_(tiers),
        fragments_(fragments),
        label_outputs_(label_outputs),
        mappers_(CreateMappers(tiers, fragments.by_position)),
        ranges_(CountStoredLinks(tiers)),
        groups_(fragments.count) {
    ApplyAttempt(attempt);
    for (const Tier& tier : tiers) ranges_.DivideArray(tier.segment().links(), GetKey);
    ranges_.DivideArray(repriced_links_, GetCrossingKey);
    ranges_.DivideArray(fragments.dearer_links, GetCrossingKey);
    tasks_ = std::vector<Task>(ranges_.GetRangeCount());
    result_.certificate.reserve(std::min<size_t>(fragments.count, CountStoredLinks(tiers)));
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

  void ApplyAttempt(const NetChanges& attempt) {
    for (const Tier& tier : tiers_) is_unchanged_.push_back(tier.is_live());
    for (const NetChange& change : attempt.changes()) {
      if (change.tier_index == NetChange::kAbsent || change.change == Change::kNone) continue;
      is_unchanged_[change.tier_index].ClearBit(change.link_index);
      if (change.change != Change::kDearer) continue;
      Label label = (*tiers_[change.tier_index].segment().labels)[change.link_index];
      FragmentPair pair{};
      mappers_[change.tier_index]->MapBatch({&label, 1}, &label, &pair);
      if (pair.fragment_a == pair.fragment_b) continue;
      repriced_links_.push_back({*change.after, pair.fragment_a, pair.fragment_b});
    }
    std::ranges::sort(repriced_links_, {}, GetCrossingKey);
  }

  bool IsConnected() const { return selected_count_ + 1 == fragments_.count; }

  void RunTasks() {
    if (next_task_index_ >= tasks_.size()) return;
    FragmentGroups groups(fragments_.count);
    while (!label_outputs_.empty() || !IsConnected()) {
      const size_t task_index = next_task_index_++;
      if (task_index >= tasks_.size()) return;
      FindCandidates(task_index, groups);
      if (const std::unique_lock lock(selection_mutex_, std::try_to_lock); lock) SelectCandidates();
    }
  }

  void FindCandidates(size_t task_index, FragmentGroups& groups) {
    std::vector<Candidate> candidates;
    std::vector<size_t> offsets = {0};
    for (const auto* links : {&fragments_.dearer_links, &std::as_const(repriced_links_)}) {
      const auto [begin, end] = ranges_.FindIndexes(task_index, *links, GetCrossingKey);
      for (const auto& [link, fragment_a, fragment_b] :
           std::span(*links).subspan(begin, end - begin)) {
        if (groups.FindRoot(fragment_a) == groups.FindRoot(fragment_b)) continue;
        candidates.push_back({&link, {fragment_a, fragment_b}});
      }
      offsets.push_back(candidates.size());
    }
    std::vector<TierRange> tier_ranges;
    for (size_t index = 0; index < tiers_.size(); ++index) {
      const auto [begin, end] =
          ranges_.FindIndexes(task_index, tiers_[index].segment().links(), GetKey);
      if (begin < end) tier_ranges.push_back({index, begin, end});
      tasks_[task_index].link_count += end - begin;
    }
    // The keys of the tiers interleave, so only the last and largest may unite groups.
    std::ranges::sort(tier_ranges, {}, [](TierRange range) { return range.end - range.begin; });
    for (const TierRange& range : tier_ranges) {
      ScanTier(range, &range == &tier_ranges.back(), groups, candidates);
      offsets.push_back(candidates.size());
    }
    MergeSortedParts(candidates, std::move(offsets));
    tasks_[task_index].candidates = std::move(candidates);
    tasks_[task_index].is_finished = true;
  }

  struct TierRange {
    size_t tier_index;
    size_t begin;
    size_t end;
  };

  void ScanTier(TierRange range, bool unites_groups, FragmentGroups& groups,
                std::vector<Candidate>& candidates) const {
    const Segment& segment = tiers_[range.tier_index].segment();
    const Link* links = segment.links().data();
    const LinkBitmap& is_unchanged = is_unchanged_[range.tier_index];
    mappers_[range.tier_index]->VisitCrossingLinks(
        segment.labels->data(), label_outputs_.empty() ? nullptr : label_outputs_[range.tier_index],
        range.begin, range.end, groups.parents(), [&](size_t index, FragmentPair pair) {
          if (!is_unchanged.IsSet(index)) return;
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
           !IsConnected();
         ++decided_task_count_) {
      Task& task = tasks_[decided_task_count_];
      size_t selected_count = selected_count_;
      for (const auto [link, pair] : std::exchange(task.candidates, {})) {
        if (!groups_.UniteSets(pair.fragment_a, pair.fragment_b)) continue;
        ++selected_count;
        if (!dearer_keys_.ContainsKey(GetKey(*link))) {
          result_.certificate.push_back({*link, pair.fragment_a, pair.fragment_b});
        }
      }
      selected_count_ = selected_count;
      result_.examined_count += task.link_count;
    }
  }

  std::span<const Tier> tiers_;
  const Fragments& fragments_;
  LabelOutputs label_outputs_;
  TierMappers mappers_;
  std::vector<LinkBitmap> is_unchanged_;      // By tier: the live links that the attempt leaves.
  std::vector<CrossingLink> repriced_links_;  // Those that it makes dearer, in LinkKey order.
  KeyRanges ranges_;
  std::vector<Task> tasks_;
  std::atomic<size_t> next_task_index_ = 0;

  // Guards the members below. Any thread may read `selected_count_`.
  std::mutex selection_mutex_;
  size_t decided_task_count_ = 0;
  FragmentGroups groups_;
  std::atomic<size_t> selected_count_ = 0;
  DearerKeys dearer_keys_{fragments_};
  CutSearchResult result_;
};

}  // namespace

CutSearchResult ScanAllLinks(std::span<const Tier> tiers, const NetChanges& attempt,
                             const Fragments& fragments, LabelOutputs label_outputs) {
  return FullScan(tiers, attempt, fragments, label_outputs).FindCertificate();
}

}  // namespace spantree
