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

namespace spantree::verify {

// The minimum spanning forest at one version. It refers to its oracle's site table.
class OracleTree {
 public:
  explicit OracleTree(const SiteTable& sites);

  // Links must be offered in increasing (cost, link id) order.
  void OfferLink(LinkKey key, uint32_t site_a, uint32_t site_b);

  bool AreConnected(uint32_t site_a, uint32_t site_b) {
    return FindLeader(site_a) == FindLeader(site_b);
  }
  // A sufficient test for AreConnected, without a branch.
  bool HaveSameLeader(uint32_t site_a, uint32_t site_b) const {
    return leaders_[site_a] == leaders_[site_b];
  }

  std::vector<QueryResult> AnswerQueries(std::span<const Query> queries) const;
  size_t link_count() const { return links_.size(); }
  // By increasing (cost, link id).
  Link GetLink(size_t rank) const;

 private:
  static constexpr uint32_t kNoRank = UINT32_MAX;

  struct TreeLink {
    LinkKey key;
    uint32_t site_a;
    uint32_t site_b;
  };
  // The union-by-size forest without path compression. Ranks increase towards a root, and the
  // highest rank between two sites is that of the link that connected them: their path maximum.
  struct Merge {
    uint32_t parent = 0;
    uint32_t link_rank = kNoRank;
    uint32_t site_count = 1;
  };

  uint32_t FindLeader(uint32_t site);
  bool HasLink(uint32_t site) const;
  TreeSummary ComputeSummary() const;
  PathMaxResult FindPathMax(const PathMaxQuery& query) const;

  const SiteTable& sites_;
  std::vector<uint32_t> leaders_;  // The same sets as merges_, with path compression.
  std::vector<Merge> merges_;
  std::vector<TreeLink> links_;
};

class Oracle {
 public:
  // `versions` is strictly increasing.
  Oracle(History history, std::vector<Version> versions, size_t thread_count);

  OracleTree ComputeTree(size_t version_index) const;

 private:
  // Holds at versions_[begin_index] to versions_[end_index - 1].
  struct LinkState {
    LinkKey key;
    uint32_t site_a;
    uint32_t site_b;
    uint32_t begin_index;
    uint32_t end_index;
  };

  std::vector<LinkState> ReplayBucket(History::Bucket bucket) const;
  void DropUnselectableStates();

  SiteTable sites_;
  std::vector<Version> versions_;
  std::vector<LinkState> states_;
};

}  // namespace spantree::verify
