#include "single_cuts.h"

#include "graph/check.h"
#include "measurement.h"

namespace spantree {
namespace {

// It reads all labels, so the search that follows starts with cold caches.
size_t CountCrossingLinks(const SingleCutTrace& trace, const StepFunction& fragments) {
  size_t crossing_count = 0;
  for (const auto& [updates, labels] : trace.initial_blocks) {
    for (size_t index = 0; index < labels.size(); index += 2) {
      crossing_count +=
          fragments.GetValue(labels[index].value) != fragments.GetValue(labels[index + 1].value);
    }
  }
  return crossing_count;
}

}  // namespace

void TimeSingleCuts(const SingleCutTrace& trace) {
  LinkStore store;
  for (const auto& [updates, labels] : trace.initial_blocks) store.ApplyUpdates(updates, labels);
  FinishCompactions(store);
  std::vector<double> crossing_counts;
  std::vector<double> examined_counts;
  std::vector<double> search_us;
  std::vector<double> flat_scan_us;
  for (const TracedEpoch& attempt : trace.attempts) {
    const auto measure_search_us = [&](SearchMode mode, SearchResult& result) {
      return 1e3 * MeasureMs([&] {
               result = store.Search(attempt.slots[0].updates, attempt.fragments, mode);
             });
    };
    crossing_counts.push_back(CountCrossingLinks(trace, attempt.fragments.by_position));
    SearchResult result;
    SearchResult flat_result;
    search_us.push_back(measure_search_us(SearchMode::kAutomatic, result));
    flat_scan_us.push_back(measure_search_us(SearchMode::kFlatScan, flat_result));
    examined_counts.push_back(result.examined_count);
    SPANTREE_CHECK(result.certificate == flat_result.certificate, "link_id={}",
                   attempt.slots[0].updates[0].link.id);
  }
  fmt::print("slot 0: {} links\n", store.GetLinkCount());
  PrintDistribution("crossing links", std::move(crossing_counts));
  PrintDistribution("examined links", std::move(examined_counts));
  PrintDistribution("search us", std::move(search_us));
  PrintDistribution("flat scan us", std::move(flat_scan_us));
}

}  // namespace spantree
