// Kruskal's algorithm at chosen versions of a history. It shares no tree or union-find code with
// the service.
//
// Every state that a link has at one of the chosen versions is sorted once, together with the range
// of versions at which it holds. The tree at one version is then a single pass over that list.
// Const methods are thread-safe.
#pragma once

#include <vector>

#include "graph/query.h"
#include "verify/history.h"
#include "verify/site_sets.h"

namespace spantree::verify {

// Holds at the oracle's versions with the indexes `begin_index` to `end_index` - 1.
struct LinkState {
  LinkKey key;
  uint32_t site_a;
  uint32_t site_b;
  uint32_t begin_index;
  uint32_t end_index;
};

// The minimum spanning forest at one version. It refers to its oracle's sites and states.
class OracleTree {
 public:
  static constexpr size_t kBytesPerSite = 20;

  // `states` is in increasing (cost, link id) order.
  OracleTree(const SiteTable& sites, std::span<const LinkState> states, size_t version_index);

  std::vector<QueryResult> AnswerQueries(std::span<const Query> queries) const;
  size_t link_count() const { return state_indexes_.size(); }
  // By increasing (cost, link id).
  Link GetLink(size_t rank) const;

 private:
  static constexpr uint32_t kNoRank = UINT32_MAX;

  // The union-by-size forest without path compression. Ranks increase towards a root, and the
  // highest rank between two sites is that of the link that connected them: their path maximum.
  struct Merge {
    uint32_t parent = 0;
    uint32_t link_rank = kNoRank;
    uint32_t site_count = 1;
  };

  void OfferLink(uint32_t state_index);
  bool HasLink(uint32_t site) const;
  TreeSummary ComputeSummary() const;
  PathMaxResult FindPathMax(const PathMaxQuery& query) const;

  const SiteTable& sites_;
  std::span<const LinkState> states_;
  SiteSets sets_;  // The same sets as merges_, with path compression.
  LargeArray<Merge> merges_;
  std::vector<uint32_t> state_indexes_;  // Of the tree's links, by rank.
};

class Oracle {
 public:
  // `versions` is strictly increasing, and not empty.
  Oracle(History history, std::vector<Version> versions, size_t thread_count);

  OracleTree ComputeTree(size_t version_index) const { return {sites_, states_, version_index}; }
  size_t site_count() const { return sites_.size(); }

 private:
  std::vector<LinkState> ReplayBucket(History::Bucket bucket) const;
  void DropUnselectableStates();

  SiteTable sites_;
  std::vector<Version> versions_;
  std::vector<LinkState> states_;
};

}  // namespace spantree::verify
