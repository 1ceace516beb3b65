#include "shard/cut_search.h"

#include "shard/index_search.h"

namespace spantree {

std::optional<CutSearchResult> TrySearchWithoutFullScan(std::span<const Tier> tiers,
                                                        const NetChanges& attempt,
                                                        const Fragments& fragments, SearchMode mode,
                                                        SearchPolicy& policy) {
  if (fragments.count == 1 || tiers.empty()) return CutSearchResult();
  const uint64_t budget_ns = GetIndexBudgetNs(mode, CountStoredLinks(tiers));
  if (!CanSearchIndex(tiers, fragments, budget_ns)) return std::nullopt;
  std::optional<CutSearchResult> result = SearchIndex(tiers, attempt, fragments, budget_ns);
  if (!result) policy.RecordAbandonedIndexSearch();
  return result;
}

}  // namespace spantree
