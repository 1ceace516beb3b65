#include "shard/cut_search.h"

#include "shard/index_search.h"

namespace spantree {

std::optional<CutSearchResult> TrySearchWithoutFullScan(std::span<const Tier> tiers,
                                                        const NetChanges& attempt,
                                                        const Fragments& fragments, SearchMode mode,
                                                        SearchPolicy& policy) {
  if (fragments.count == 1 || tiers.empty()) return CutSearchResult();
  const uint64_t budget_ns = policy.GetIndexBudgetNs(mode, CountStoredLinks(tiers));
  if (mode == SearchMode::kFlatScan) return std::nullopt;
  // Without an index too, mapping the fragments down is faster than composing the pending splices.
  if (policy.IsEager() && !CanSearchIndex(tiers, fragments, budget_ns)) return std::nullopt;
  CutSearchResult result = SearchIndex(tiers, attempt, fragments, budget_ns);
  policy.RecordIndexSearch(result.has_exceeded_budget);
  return result;
}

}  // namespace spantree
